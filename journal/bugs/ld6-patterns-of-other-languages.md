# LD6. Patterns of other languages are accepted, and miss

**Status:** fixed

**Found by** an independent check of the error rules.

**How it showed.** `error.type=~/Timeout/i` and `error.type=~%Timeout%` got no warning, and a span with `error.type=Timeout` was not output.

**Cause.** Both are valid regular expressions, and the advice knew SQL's wildcard only in plain values.

**Fix.** Both forms are refused with the pattern that means them, unless they are in double quotes. Slashes are taken as they stand if the key names a path, such as `http.route`.

**Cost.** A store that has such a rule keeps it, with a warning. A new store needs the quotes if the rule is meant as it stands.

**Test.** `another_notation_within_a_pattern_is_refused_with_a_pattern_that_means_it`.

An independent check of the fix found further forms (FA7): `%ORA-00060%`, the flags `s` and `u`, and the key `security.error`, which has `uri` in it. Those are refused too.
