# A file that is truncated before its first block, under a writer that does not append

**Status:** fixed in version 16

**Found by** the simulation of rotations, in about one seed of 150 when it was allowed this operation.

**How it showed.** A followed file had a span or half of one, and nothing of it was indexed yet. It was truncated without a copy, as by `> app.log`, and its writer went on at its old offset. The hole was then read as the start of the next line, which was lost as malformed. No truncation was recorded.

**Cause.** A hole covered all that was known of the file. Once a block is indexed and no longer needed, that counts as a truncation. Before, it was taken for the freed start of a file whose store was rewound or restored.

**Fix.** It counts as a truncation too if no block of the extent is indexed. The file is read on behind the hole, and the traces nearby are marked.

**Cost.** A store that is restored to before a file's first block, after that file's start was freed, marks the loss and goes on. It may have halted before.

**Tests.** `a_truncation_without_a_copy_is_seen_before_anything_was_indexed_although_it_leaves_a_hole` in `crates/source/tests/rotated_files`, and the simulation's `so_it_is_if_truncations_leave_holes`.
