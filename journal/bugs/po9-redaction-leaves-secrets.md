# PO9, F3, F4, F10. Redaction leaves secrets

**Status:** fixed, in a store of any version. Only version 14 holds a trace for a timeout that was redacted

**Found by** independent checks of the policies, and of inputs from the field.

**How it showed.** `[0-9]{16}` left a card number that was an integer, and six digits of one if `[0-9]{10}` came first. `--redact 'url.*'` left `http.url`, and `url.query` left `http.target`. `password=.*` stopped at a Latin-1 byte.

**Cause.** Only strings and bytes were searched, by one alternation of all patterns, in Unicode mode. Other names were looked up for the key as it was written, wildcard and all.

**Fix.** Every scalar is searched. The mask is the union of each pattern's matches with [Go's meaning](o5-patterns-are-not-gos.md) and the earlier one, and of the alternation's, so that nothing which was masked before is stored.
A key chooses each set of names of which it matches one, and `conventions/src/renamed.rs` adds the names that hold the same data without meaning the same.

Redaction could also hide that a span had failed or timed out, as with `--redact 'http.*'`. Receivers now compare each span that they change with what was sent, and add `error=true` or `etg.ending` if the conclusion would be lost.

**Other options.** Both were rejected on paper. Adding `http.target` to the table of keys would change what stored rules and policies match, and so the digests of old parts. Exempting every attribute that a rule reads would store what the user asked to mask.

**Cost.** A text with a match is searched twice for each pattern, and others once by all patterns together. That was not measured. `[0-9]{16}` also masks a double with 16 digits after the point. `http.*` also masks the new names of such attributes, as `server.address`.
It caused [NF4](nf4-new-rule-misses-masked-values.md), [NF5](nf5-hash-is-masked.md), [NF8](nf8-redaction-hides-a-silent-peer.md), [NU1 and NU5](nu1-retry-is-redacted-differently.md).

**Test.** Five tests in `receive/src/redact`, all of which failed before. Two are properties: one plants a card number as text, as a number and in arrays, in every place and under overlapping patterns. The other compares the mask with each pattern and with their alternation.

**What remains.** `error="1"` is now kept under a pattern for digits, where it was masked. Keys, `tracestate` and the names of scopes [came later](patterns-skip-keys.md). The table of renamed attributes is not the whole of the conventions.
