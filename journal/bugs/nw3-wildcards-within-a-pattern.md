# NW3. Some wildcards, lists and ranges within a pattern are accepted, and miss

**Status:** open

**Found by** an independent check of files and Kafka.

**How it showed.** Nine rules such as `=~SQL*`, `=~Timeout or Reset` and `=~[4,13,14]` were accepted, and missed errors that they meant.

**Cause.** They are valid regular expressions, and `span/src/rule_advice.rs` and `rule_statuses.rs` recognise only some mistaken forms.

**Fix.** None has been tried.

**Tests.** The case NW3, which is an expected failure.
