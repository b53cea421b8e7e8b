# NM5. A shorter reach soon after a restart marks whole traces

**Status:** fixed in version 15

**Found by** an independent check of the page and the operator's tools.

**How it showed.** The reach was halved 20 s after a restart. All 224 waiting traces got `reach_shortened`, although they had been quiet for 10 s.

**Cause.** `was_hurried` in `table/src/row.rs` does not ask for how long a pending trace has been quiet.

**Fix.** A trace that had been quiet for the old reach when the new one was adopted is not marked. By then all spans have entered that were due.

**Tests.** The case NM5.
