# NK5. Span metrics stay behind while the streams are quiet

**Status:** fixed

**How it showed.** In an independent check of the connectors, the leader was killed twice just after a burst, with a reach in lines. A minute later the totals had 40% of the spans.

**Cause.** The new leader counted its backlog of plans within 3 s, so no checkpoint was due yet. It looked at the time again only after a further plan, and quiet streams make none.

**Fix.** A checkpoint is also made when it falls due while no plan is waiting.

**Cost.** At most one more checkpoint when the streams fall quiet.

**Tests.** `cargo test -p etg-sim --test scripted although_the_streams_fall_quiet`.
