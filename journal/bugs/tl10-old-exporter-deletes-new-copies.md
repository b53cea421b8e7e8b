# TL10. An upgrade loses traces that are set aside

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** Exporters were replaced one at a time while the backend refused a few traces. 9 of those 151 never arrived, and 28 of 89 after a rollback.

**Cause.** A new exporter wrote three fields for each trace into a copy's header. 436a3c48 reads two, took the object for damaged, and deleted it.

**Fix.** The third field is written only for a trace with a tenant, and a store of version 14 has none. An object that cannot be read is no longer deleted: it stays, is logged, and is tried again each minute. Only an operator gives it up.

**Cost.** A damaged copy keeps its warning in the status, and fails the end of a run, until it is restored or deleted.

**Tests.** `traces_without_a_tenant_have_the_header_of_version_14` in `etg-store`, and `export::failing::a_copy_that_cannot_be_read_is_kept_and_is_sent_once_it_is_restored`.
