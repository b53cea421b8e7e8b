# NH2, NH3, NH4, NH6. Four small regressions of fixes

**Status:** fixed

**Found by** an independent check of the fixes of policies, redaction and rules.

**How it showed.** A pattern with `${env:` kept the receiver of `etg up` from starting (NH2). A manifest with kapp's annotation was refused (NH3). The advice for `=~.*refused, retrying.*` missed that very text (NH4). After a rewind of files, 57fcce70 marked whole traces (NH6).

**Cause.** The file of private flags went through the filling in of variables. Strings with quoted keys were searched even when a processor was found. The advice kept only the parts of a list. And that release takes the record of a rewind for a sign of receivers.

**Fix.** The dollar is escaped, quoted keys count only if nothing else is found, and the advice matches the whole text too. Without a log, a rewind is recorded only from version 14 on.

**What remains.** A byte-order mark before a second YAML document is refused.

**Tests.** `a_child_reads_a_value_as_it_was_given`, `the_copy_in_an_annotation_is_no_second_processor` and `each_item_of_a_list_keeps_its_meaning_in_the_advice`. They were not seen to fail without the fixes. NH6 has only the check's script.
