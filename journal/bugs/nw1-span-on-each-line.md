# NW1 and NW4. Valid JSON in Kafka was skipped

**Status:** fixed

**Found by** an independent check of files and Kafka.

**How it showed.** NW1: with each span on an unindented line, a request of 100 spans was read, and one of 1,000 was lost. NW4: of one compact and two indented requests in a record, only the first was read. The status warned.

**Cause.** A record's layout was guessed once, from its first 64 KiB ([NK6](nk6-indented-json-in-kafka.md)).

**Fix.** Each newline is judged by itself (`kafka/src/json_layout.rs`). It becomes a space if a request is open, unless the next line begins another one. After `[`, `,` or `:` an inner object could begin there too, and then the keys in the next 1 KiB decide, since no inner object of OTLP has those of an outermost one.
A reopened file now uses the same test of keys, so Tempo's and Jaeger's forms are no longer joined to a fragment either ([NS3](ns3-new-line-joined-to-a-fragment.md)).

| Option | Why not |
|---|---|
| Parse each document to its end before passing it on | It is exact, but a value may have 1 GiB and be compressed, so that takes a second decoder or a file |
| Judge by the bytes beside the newline alone | It needs no pass over a compact request. But a stray line that begins with `]` or `,` would then ruin the valid line before it |
| A flag in the manifest, as for NK6 | Existing stores would keep the bug for ever |

A first version took any `:` at depth 1 for that of a wrapper. The test that tears each form at every byte showed that `{"sent":` then swallowed the next request.

**Old stores.** A block's description counts its lines. So a block whose digest differs is indexed again with the layout that its store had (`earlier_layouts.rs`). New blocks of any store get the new one.

**Cost.** A value that is read in several pieces gets one more pass, 64 bytes at a time, where it had a copy of its first 64 KiB.

**What remains.** A torn line swallows one request if it ends in `[`, `,` or `:`, and that request has another form than the torn one and could stand there. That is reported and marked. Two requests on one line are still malformed.

**Tests.** `json_layout` and `no_request_is_judged_by_the_beginning_of_its_record` and `a_block_of_json_from_before_version_15_…` in `etg-kafka`, `program`'s `kafka::reading::json_is_read_wherever_its_newlines_are`, and the checks NW1 and NW4.
