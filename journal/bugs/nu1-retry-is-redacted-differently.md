# NU1, NU5. A retry that is redacted differently doubles its spans

**Status:** open

**Found by** an independent check of the operator's tools.

**How it showed.** A reply was lost, and the retry reached a receiver of the other release, or came after a new error rule on a masked attribute. All 20 traces had a span twice.

**Cause.** Copies are told by their bytes after redaction, which both changes alter.

**Not chosen.** Keeping the old redaction until `etg upgrade` would store secrets for longer, and only move the moment of the change.

**Tests.** The cases NU1 and NU5 are expected failures.
