# F17. `values: []` is refused

**Status:** fixed

**Found by** an independent check with files as users write them.

**How it showed.** A chart rendered an empty list of tenants. The Collector ran the file, and `etg` said "`values` is empty".

**Cause.** The reader took an empty list for a mistake.

**Fix.** In `string_attribute` and `trace_state` it matches no span, and `etg policies` notes that.

**Test.** `an_empty_list_of_values_matches_nothing_and_is_noted` in `policy/tests/policies.rs`.
