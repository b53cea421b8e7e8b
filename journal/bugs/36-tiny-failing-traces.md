# 36. A few requests of tiny failing traces delay all others by a minute

**Status:** open
**Known issue:** One request of 290,000 tiny failing traces delays all other traces to 20 s, and six of them to about a minute. Nothing is lost. Limit the size of batches before the receivers if senders are not trusted.

**How it showed.** Each such request cost an assembler of 96 MB about 12 s of CPU, and other traces waited for 53 and 65 s behind six.

**Cause.** Not pinned down. It is probably the temporary database that takes the rows once they exceed their memory.

**Fix.** Not tried. Move rows to and from that database in bulk, or refuse more failing traces in a request than a window can take.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program pace::requests_of_tiny` is a known failure. It counts the assembler's CPU time.
