# PO5, continued. A policy sees every value of a key that comes twice

**Status:** fixed from version 14 on

**Found by** an independent check of the policies.

**How it showed.** OTLP forbids a repeated key, but nothing refuses one. The Collector tests the first value, and `etg` tested all. So a `drop` could withhold a trace that the Collector exports.

**Cause.** The scanner asked whether any attribute with the key passes.

**Fix.** It keeps only the first value of each key, in a span, a resource and an event. The two names of a convention are still two keys. Policies that version 13 has stored keep their meaning until `etg upgrade`.

**Test.** `of_a_key_that_comes_twice_the_first_value_counts` in `policy/tests/policies.rs`.
