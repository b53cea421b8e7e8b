# Fresh seeds

**Problem.** CI runs the same few thousand seeds each time, and the fixes were made while looking at those. Only seeds that nobody has tried can show what is left.

A seed's number says its kind and its *twist*, which adds faults that the ten kinds draw rarely or never (`crates/sim/src/generate/twists.rs`). One command takes seeds from each
pair of a twist and a kind in turn:

    cargo run -p etg-sim -- --all-kinds --from 51000000 --seeds 20000 --failures 100

What they led to in the tests is in [changed-tests.md](changed-tests.md#changes-that-fresh-seeds-led-to).
