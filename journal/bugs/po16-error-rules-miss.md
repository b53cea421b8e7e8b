# PO16. Error rules miss in silence, also by the advice of `etg`

**Status:** fixed for new rules. A stored rule keeps its meaning, and gets a warning from `etg up` and `etg init`

**Found by** an independent check of the policies.

**How it showed.** `http.response.status_code=4xx,5xx` was refused with the advice `=~4xx|5xx`, which found none of 50 failures. `=500-600` and `=500 OR 503` were accepted, and matched nothing.

**Cause.** The advice copied classes into the pattern, and knew few ways to write a list or a range. Its test compared the text of the advice, and not its meaning.

**Fix.** `span/src/rule_advice.rs` reads a value as a list of words, wildcards, classes, ranges and names of gRPC statuses, and translates each. A wildcard covers line breaks. A pattern such as `4xx|5xx` is refused in the same way.
No list of spellings is complete. So a rule on an HTTP or gRPC status is also tried on every status, and refused if it names none.

**Other options.** Giving lists their meaning would change what stored rules match, and would be a feature.

**Cost.** A literal value that looks like a range, as `18-25` does, needs double quotes in a new rule.

**Test.** The two tests `the_advised_rule_matches_…` take the advice from the message and run it. They and `a_rule_that_names_no_status_is_refused_but_still_opens` failed before.

**What remained** is in [NF7](nf7-advised-rules-miss.md): more forms of lists, and keys of events.
