# PO11. `--export-limit` thins a rare failure whose name is like a frequent one's

**Status:** fixed from version 14 on

**Found by** an independent check of the policies.

**How it showed.** In a storm of `POST /api/v1/checkout`, 1 of 20 failures of `/api/v2/checkout` was exported.

**Cause.** Every word with a digit was taken for an ID, and left out of the kind. That also joined `S3.ListObjectsV2` with `S3.GetObjectV2`, and `import-4711` with `export-4711`.

**Fix.** A word stays if it begins with a letter, has at most two digits, and is short or ends with a digit. Hyphens and underscores divide words too, except in a UUID or a random token.

**Cost.** Short IDs such as `u17` now make further kinds, each with a share of its own.

**Test.** `export_limit::tests::a_version_or_a_product_with_a_digit_is_no_id`.

**What remains.** It is a guess from one name. One or two digits after `api/` now count as a version. Kinds now have 32 bits, and are folded onto 4,096 values only while a shard knows as many.
