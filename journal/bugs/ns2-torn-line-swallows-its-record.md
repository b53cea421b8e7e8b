# NS2. A torn line of JSON swallowed the rest of its Kafka record

**Status:** fixed, by undoing the change that caused it

**Found by** an independent check of the fix of [NK6](nk6-indented-json-in-kafka.md), which had caused it. No release had it.

**How it showed.** One of the 20 lines of a record was cut outside a string. Of the 19 valid error traces, 18 were lost.

**Cause.** Every newline within an object was joined, and the torn object never closed.

**Fix.** Only a record whose first line is a lone `{` is joined, as before. The entry of NK6 says why the wider rule was not mended.

**Cost.** NK6 was open again, until its reader could look ahead.

**What remains.** In a store from before that, a record whose first line is torn right after its `{` is one malformed line. The status warns.

**Tests.** `program`'s `kafka::reading::a_torn_line_of_json_costs_no_other_line_of_its_record`, and the check NS2.
