# The split of `core` and `cluster`

**Problem.** `core` had 17,900 lines and `cluster` 14,900, each for several jobs. Unrelated changes met in them, and a change to the planner rebuilt every crate, as all used `core`.

**Choice.** Thirteen crates, cut along the imports that the modules already had. A script moved the files, resolved every path to the item's new crate, and rewrote the planted bugs' paths. The compiler's errors then named
what had to become public. Four inherent `impl` blocks lay apart from their types, and moved to them or became functions. Nothing else was written by hand, apart from comments.

| Option | Why not |
|---|---|
| `core` re-exports the new crates | No import would have changed. But each item would have two names, and the layers would stay hidden |
| A crate `format` for what is stored | Stored types are the plans and blocks that every node computes with, so that is what `core` now is. The copies of version 10 lie beside the types that they convert to |
| The model of the senders inside `planner` | Plans store its faults and settings store its declarations, so it lies below `core`. That is why `stream`, with only places and times, is a crate |
| All of the planner's messages in `planner` | `source` and `log` would depend on it for five small types. Those are in `core/src/indexing.rs` |

**What is not tidy.** `leader` reads fields of the `Assembler` that it runs beside, which had to become public. The logic of `etg accept-gap` is still in the command, not in `recovery`.
Some links in doc comments name a type of a higher crate.

**A wrong step.** To find each planted bug's tests, the list was sourced outside its copy of the tree. Some of its entries edit files directly, which `plant-bugs --check` then showed.
