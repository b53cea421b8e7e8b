# LD5. Harmless files mark whole traces

**Status:** fixed.

**Found by** an independent check of earlier leads.

**How it showed.** With the pattern `*.json*`, the kubelet's half-made `NAME.tmp` was read although it was gzip, and workers' files such as `app.json.4711` counted as truncations. About a third and a half of all traces were marked.

**Cause.** Compressed files were known only by their endings, and any younger file with a rotated name passed for a copy.

**Fix.** gzip is known by its first bytes. No truncation is assumed of a file that has kept its anchor. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `a_file_beside_one_that_has_kept_its_first_span_is_no_sign_of_a_truncation` in `crates/source/tests/rotated_files`.
