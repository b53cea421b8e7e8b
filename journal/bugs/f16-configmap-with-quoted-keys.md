# F16. A ConfigMap with quoted keys seems to have no processor

**Status:** fixed

**Found by** an independent check with files as users write them.

**How it showed.** Terraform's `yamlencode` and JSON quote their keys. Such a ConfigMap gave "there is no `tail_sampling` processor".

**Cause.** A string was parsed only if it had the text `policies:`.

**Fix.** The key may be quoted, and have space before its colon. The JSON in which `kubectl` keeps the last applied object is passed over, or it would now count as a second processor.
Parsing every string that mentions `tail_sampling` would have refused files for a remark.

**Tests.** `a_configuration_within_a_string_may_quote_its_keys` and `the_copy_in_an_annotation_is_no_second_processor` in `policy/tests/policies.rs`.
