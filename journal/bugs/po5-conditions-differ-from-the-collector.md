# PO5, F1, F5, O4. A condition means something else than in the Collector

**Status:** fixed, in a store of version 14

**Found by** three independent checks that gave the same policies and spans to the Collector.

**How it showed.** With a `drop` of `not HasPrefix(span.attributes["http.route"], "/api")`, the Collector exported 50 of 50 error traces under `/api`, and `etg` none. `IsMatch` never matched an array, such as a captured header.

**Cause.** Conditions had two outcomes, and OTTL has three: a function can fail. Arrays, maps and bytes had no text.

**Fix.** A condition holds, does not hold, or fails, and `error_mode` says what a failure ends. `policy/src/rendering.rs` writes values as the Collector's JSON encoder does. Reading the Collector's source showed more differences, which are gone too:

- A field equalled a constant of another type, and `end_time - start_time` could be compared with a plain number. `etg policies` now has a note for those.
- The string `"2"` equalled the string `"2.0"`.
- An infinite double had no order, and empty bytes were not `nil`.
- A pattern of `string_attribute` passed over a resource's empty string.

The stored form of policies names its dialect, if that makes a difference. Every plan has that form, so old parts are repaired by the old reading, and synopses of the two readings have different hashes. `etg upgrade` adds a revision of the settings in the new dialect.

**Other options.** Choosing the reading by `plan.version` was rejected on paper. Receivers and collectors evaluate conditions before any plan exists, and know only the settings.

**Cost.** A policy that relied on the old reading changes with `etg upgrade`. `IsMatch` on an array, a map or a double allocates its text, twice if it does not match. That was not measured.

**Test.** `policies::generated` gives 400 generated lists of policies and 300 generated traces to the real Collector and to `etg`. Without the fix, 169 of the lists differ. `ETG_POLICY_SEED` chooses another seed. Other seeds showed a mistake in the first fix: the Collector tries all conditions on one event before the next event.
`policies_that_version_13_has_stored_keep_their_meaning` and `old_stores::policies_get_the_collectors_meaning_with_an_upgrade_and_not_before` guard the dialects.

**What remains.** With `error_mode: propagate`, the Collector's verdict can depend on the order of spans. `etg` then keeps the trace.
This entry once named a `not` of an `and` as a further difference. That was a wrong guess: Collector 0.165 refuses to start with one ("unknown sampling policy type and"). The real difference was in `composite`, where a failure ends
the whole policy, while `etg` went on to the next sub-policy. Each sub-policy now also demands that none before it has failed. The test is `a_failure_that_propagates_ends_a_composite`.
Text of over 1 MiB is not rendered. If a span has one key twice, the Collector reads the first value, and `etg` both.
