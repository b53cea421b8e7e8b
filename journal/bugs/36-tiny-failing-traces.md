# 36. A few requests of tiny failing traces delay all others by a minute

**Status:** partly fixed
**Known issue:** An assembler needs about 2 s for a request of 290,000 tiny failing traces, and other traces wait behind it: up to 9 to 12 s on a busy machine if one comes every 8 s, and longer if they come faster. In a file or in Kafka, where it is not split, one such record delays them to 20 s, and six to about a minute. Nothing is lost. Limit the size and the rate of batches if senders are not trusted. More assemblers share that work.

**How it showed.** Each such request cost an assembler of 96 MB about 12 s of CPU, and other traces waited for 53 and 65 s behind six. Three tests with a million traces timed out on a busy machine. Once, one of them found a sound checkpoint "damaged", and once an assembler of 64MiB was at 135 MB.

**Cause.** A window goes through its rows about nine times. If they exceed their memory, even by a little, each pass moves each row to the temporary database and back, at about 6 µs a time. A profile has a third of that in the kernel and a quarter in SQLite. A small assembler was given up to three times the rows that it had room for. Those passes did not let probes in either, so assemblers took each other's shards over, which doubled the work.

**Fix.** Plans are kept small enough for their rows to fit. A backlog of 1,250,000 failing traces now takes assemblers of 64MiB 9 s, and not 30 to 55 s. The passes yield to probes, and an assembler whose rows do not fit may be silent for as long as its takeover would take. A checkpoint is no longer blamed for a missing file that it does not list, which a table met when another assembler was ahead of it. The number of plans that are read at once now goes by the largest that is needed, even if the cache is too small for it; that fits the 135 MB, which was not seen again.

Receivers split a request with over 8,192 failing spans into records of about 2,048 spans, whose rows fit. Three such requests then cost an assembler of 96 MB 6.5 s of CPU together. What is left is 7 µs for each trace,
with no function above a tenth of it and no use of the database worth naming. Traces are output in the order of their windows, so others wait for that.

A record in a file or in Kafka cannot be divided among windows, so one with far more failing traces than fit is as slow as before. No other database would gain more than about half. The cure is to admit a block's errors a piece at a time.

**Cost.** Assemblers of under 512 MB make more and smaller windows in a backlog. With tens of thousands of held traces beyond its memory, a paused assembler is replaced seconds later.

**Tests.** `cargo test -p etg --test program -- a_million_held _within_one_reach_in_time`, `cargo test -p etg-cluster --lib a_checkpoint_is_not_blamed`, and `cargo test -p etg-core --lib pace`. `pace::requests_of_tiny` in the first of these programs is a known failure.
