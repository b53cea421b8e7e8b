# Patterns skip keys, `tracestate` and the names of scopes

**Status:** fixed

**Found by** reading, during [the fix of redaction](po9-redaction-leaves-secrets.md).

**How it showed.** With a pattern for addresses, `to.ann@example` was stored as a key, and `to=ann@example` in a `tracestate`. A map that is keyed by users is a plain way to get such keys.

**Cause.** Only values, the names of spans and events, and status messages were searched.

**Fix.** All three are searched, also in links. Two things are spared (`redact/spared.rs`): names that are plain words, and the sampling fields of `ot=`.

**Not chosen.** Searching every key. A usual pattern for tokens, `\w+\.\w+\.\w+`, matches most keys of the conventions, so an upgrade would have taken those from rules, policies and holds.

**Cost.** A pass over each key. The Collector's `redaction` processor searches none of these places.

**Test.** `patterns_search_keys_scopes_and_trace_states_…` in `receive/src/redact`.

**What remains.** A secret of plain letters in an otherwise plain key cannot be told from a name, and stays.
