# NU1, NU5. A retry that is redacted differently doubles its spans

**Status:** NU5 is fixed in version 14. NU1 is open, and no fix is possible that stores no secret

**Found by** an independent check of the operator's tools.

**How it showed.** A reply was lost, and the retry came after a new error rule on a masked attribute (NU5), or reached a receiver of the other release (NU1). All 20 traces had a span twice.

**Cause.** Copies are told by their bytes after redaction. The receiver adds `error=true` by the rules of the moment, and the new release masks what the old one left.

**Fix of NU5.** What a receiver adds comes last in the span, and ends in a stamp, a field that decoders skip. A span's hash leaves stamped attributes out (`conventions/src/stamp.rs`), and with it the ID by which span metrics know a request.
An older collector would compute another hash than the index has, so receivers stamp only once the store has version 14.

**Cost.** 10 bytes for each added attribute, and a comparison of 9 bytes for each span that is indexed. The first copy is the one that is output, so a trace that only its retry has made an error has no `error=true`.

**Why NU1 has no fix.** Take a request with a value that 57fcce70 stores although the user asked to mask it. A new receiver takes it, the reply is lost, and an old receiver takes the retry.
Until `etg upgrade`, old collectors and assemblers may do the work, and they take two spans for one only if their bytes are equal. The new receiver cannot know whether a retry will come. So it would have to store the secret, in every request.

| Option | Why not |
|---|---|
| Redact as before until `etg upgrade`, or while an old receiver runs | Stores secrets, which cannot be taken back, to spare a copy, which loses nothing |
| Store the hash of the old redaction with the span | Old nodes ignore it, and a card number can be found from such a hash by trying |
| Tell copies by their IDs and times | Old nodes do not, and it would drop spans that differ in anything else |

It takes a lost reply during the one roll from 57fcce70, and a span that the two releases redact differently. Replacing the receivers with a drain loses no reply.
For the same reason, a span with an added attribute can be doubled by a retry across `etg upgrade`, or before it across a change of the rules.

**Tests.** `program redaction::a_retry_is_a_copy_although_…`. The case NU1 is an expected failure.
