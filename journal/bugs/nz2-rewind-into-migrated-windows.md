# NZ2. A rewind into the windows of a migration never outputs their traces again

**Status:** partly fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With the newest four plans damaged soon after `etg migrate`, `etg accept-gap` promised that their traces would come again, and asked nothing. Up to 8 of 94 never came.

**Cause.** The manifest records that the old store has output them, so their errors start no trace.

**Fix.** The command now refuses such a rewind without `--yes`, and advises migrating again. The old store is never changed, so that loses nothing. Where a stand-in can do, it no longer prefers a rewind.

**What remains.** With `--yes`, those traces are only in `rewound/N`. To output them again, the manifest would have to say which traces each copied window has.

**Tests.** `migrate::copied_traces_are_not_set_aside_unasked`.
