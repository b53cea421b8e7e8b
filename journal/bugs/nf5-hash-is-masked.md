# NF5. A key that is to be hashed is masked

**Status:** fixed

**Found by** an independent check of [the fix of redaction](po9-redaction-leaves-secrets.md), which had caused it.

**How it showed.** With `--redact 'enduser.*' --redact-by-hash user.id`, all ten users were stored as `****`.

**Cause.** Masks were tried first, and now covered each key's other names.

**Fix.** A key that the user has named wins over one that is only implied. Between equals the mask wins, as it did in 57fcce70. So every key that the release masked or hashed gets the same bytes again.

**Cost.** One more match for each chosen attribute.

**Test.** `a_key_that_is_named_for_hashing_…` in `receive/src/redact`.
