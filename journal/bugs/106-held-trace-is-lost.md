# 106. A held trace can be lost if a part is destroyed while the saved table is damaged

**Status:** fixed

**How it showed.** In seed 238000006068, and with the engine of bfd119b too. A trace had a snapshot and three late records, but was never output.

**Cause.** The checker was right: `etg accept-gap` had said that no held trace would be lost. A part's header lists its pages of records, so with the header
gone the placeholder took those for lost, and recorded every trace that the part could have released as released. It declared no loss, because the saved table
had the true records. Once that table was found damaged and was rebuilt from the parts, the placeholder's records counted.

**Fix.** The placeholder keeps the true records (`store/src/give_up.rs`). It finds their pages by name, and checks them against the counts in the part's summary.
If they are lost too, it copies the records out of the saved table, verifying each file. Only if both fail does it make records up, and it then always says that
held traces are lost, unless all of those have been output since.

**Cost.** Giving a part up may read the saved records of its shard.

**Tests.** `cargo run -p etg-sim -- --frozen held_trace_is_lost_after_a_part_is_destroyed`, and
`cargo test -p etg --test program gaps::a_held_trace_outlives` for the saved table.
