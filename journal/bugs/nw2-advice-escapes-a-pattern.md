# NW2, NW3 and NW5. Error rules missed in silence

**Status:** fixed

**Found by** an independent check of files and Kafka.

**How it showed.** 17 rules missed errors that they meant.

- NW2: `error.type=(Timeout|Connection)Error` was refused with the advice `=~\(Timeout|Connection\)Error`.
- NW3: `=~SQL*`, `=~Timeout or Reset` and `=~[4,13,14]` were accepted.
- NW5: `=~5..` missed the text `503.0`, which `=5xx` found.

**Cause.** Mistakes were recognised by a few shapes of text. A list was split even within brackets, and a wildcard counted only at the end of a word of four letters.

**Fix.** The checks now go by the syntax tree of `regex_syntax` (`span/src/pattern_advice.rs`). A value with a group of alternatives, flags, a class or an escape is advised as it stands. Within a pattern, a `*` after a plain character, any list, and a range in a class are refused.
Where a text has two readings, the advice matches both. A store's existing rules only get a warning, as before.

The search for the same mistake found more, which are refused too: `^Timeout` and `Error$`, which are written for a search; `Outer$Inner`, which matches nothing; `\|` from grep; `{a,b}` from shells; `%timeout%` from SQL; and `=>=500`.

A text now also stands for its form without a fraction of zeros and without blanks at its end (`rule_test.rs`). That is done for rules only, as a policy's pattern must match as in the Collector.

**Option that was not taken.** To read `SQL*` as a wildcard would change what stored rules mean.

**Cost.** A pattern that really means `0*5` or `a,b` needs double quotes. In a store with rules, the indexes that receivers of earlier releases have stored are made again from their requests.

**What remains.** No list of mistakes is complete. `connection refused or reset` is taken for one text, as `no such file or directory` must be. `etg status` counts each rule's matches.

**Tests.** `rule::tests` and `rule_test::tests` in `etg-span`, and the checks NW2, NW3 and NW5.
