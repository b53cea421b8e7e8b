# NF7. Advised and accepted error rules miss in silence

**Status:** fixed for new rules. A stored rule keeps its meaning, and gets a warning from `etg up` and `etg init`

**Found by** an independent check of [the first fix](po16-error-rules-miss.md).

**How it showed.** `=429|5..` was refused with the advice `=~429|5\.\.`, which finds no 503. `=~^(429|5xx)$`, `=~4|13-15`, `=13 14`, `=-32099..-32000` and `=~Timeout,Reset` were accepted. So were a list of phrases, and a rule on `exception.type`.

**Cause.** The advice escaped any item that it did not know. A pattern was looked at only if all of it was a list of HTTP statuses. One item that named a status was enough for the whole rule.

**Fix.** A pattern is parsed, and each of its alternatives is checked by itself: for a class, a range, a comma or a wildcard, and on a status for whether any status passes it. The advice passes that check too before it is given.
An item that is already a pattern stays one. With OTLP, a key of an exception is refused, as SDKs put those on events.

A list of phrases cannot be told from one phrase with a comma or an "or" in it. So it is refused, and the advice matches both readings.

**Cost.** More literal values need double quotes in a new rule, such as `"no such file or directory"`, `"65+"` and the pattern `"a,b"`.

**Tests.** `each_item_of_a_list_keeps_its_meaning_in_the_advice` and `a_rule_is_refused_without_a_pattern_as_advice_…` in `span/src/rule.rs`.

**What remains.** A misspelt key, or a misspelt value of anything but a status, cannot be told from one that no span has had yet.
