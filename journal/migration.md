# Migrating stores of versions 1, 2 and 5

Stores before version 10 could only be read by the release that wrote them. Copying their traces is easy. The hard part is what they had not output yet: held traces, and healthy spans in the lookback whose error is still to come.

## Options

| Option | Why not, or why |
|---|---|
| Decode the old plans and tables in the engine, as for version 10 | Versions 1 and 2 had no table of traces, so the engine would keep two more ways of deciding for ever |
| Run the old window's rule to the end within the migration | Held traces would be cut short, and the command would need the streams |
| **Copy the output, and let the new cluster read the old lookback again** | Chosen. The engine finds the open traces by its own rules |

Reading again must repeat nothing. With OTLP and a reach in time the engine already knows copies by its records, so the migration writes those. Lines have no copies, and the window rule has no records. For those the manifest says how far
the old store had come, which costs the engine two checks. Positions alone were not enough: a window with only some of its parts had been visible to readers, so the manifest also lists that window's traces.

Copied windows say that they are of version 10. In a later version a trace without notes counts as complete, which the old releases never claimed.

## Wrong guesses

- A cursor's check of 0 seemed to mean "unknown". For a file it does not, and the stream was called rewritten. The old checks turned out to be today's, and are kept.
- A malformed request was to stand in for a segment that had been given up, so that traces near it were still marked. But the old plans start after such a segment, so it was never met. Gaps are now carried over as gaps.
- Reading the old lookback again was thought to find the same errors, and the log to have all spans of held traces. Neither holds: see [OP2](bugs/op2-migration-judges-anew.md) and [OP1](bugs/op1-migration-loses-held-traces.md).

## Limits

Learned verdicts, and the checkpoints of Kafka exporters, are not carried over.

## Under traffic

Each version was killed after 15 of 25 s of live files, migrated, resumed and verified: lines with either kind of reach, and OTLP. Eight of the nine runs were right, and one found [820](bugs/820-migrated-line-is-repeated.md).
`lab/scripts/upgrade.py --migrate` gave all 7,440 traces whole from version 5. From version 2, 160 of 7,680 were cut short, as many as that release had already output short. Four of the checked-in stores, of all three versions, were also migrated within an S3 server, and printed the same traces and late records. Topics were not tried.
