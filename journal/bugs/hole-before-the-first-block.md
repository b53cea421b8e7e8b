# A file that is truncated before its first block, under a writer that does not append

**Status:** open.

**Found by** the simulation of rotations, in about one seed of 150 when it was allowed this operation.

**How it shows.** A followed file has a span or half of one, and nothing of it is indexed yet. It is truncated without a copy, as by `> app.log`, and its writer goes on at its old offset. The hole is then read as the start of the next line, which is lost as malformed. Protobuf may halt as torn. No truncation is recorded.

**Cause.** A hole covers all that is known of the file. Once a block is indexed and no longer needed, that counts as a truncation. Before, it looks like the freed start of a file whose store was rewound or restored, which an operator must give up.

**A fix to try.** Treat both as a truncation, and skip what is left of a line that the hole has cut.

**Test.** `a_truncation_without_a_copy_is_seen_before_anything_was_indexed_although_it_leaves_a_hole` in `crates/source/tests/rotated_files`, which is expected to fail.
