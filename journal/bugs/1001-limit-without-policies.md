# 1001. `--export-limit` is not stored without policies or span metrics

**Status:** fixed

**How it showed.** In the first run of the limit under load, `etg init` said that its new store had never had the limit.

**Cause.** One predicate said both that records need no synopsis, and that these settings need not be stored. Every test of the limit had policies too.

**Fix.** They are two predicates.

**Test.** `export::sampled::the_limit_needs_no_policies_and_holds_for_lines_too`.
