# OP7. A migrated store did not know the folder of its files

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A torn protobuf record halted the cluster again after each `etg accept-gap`. Given another store's files, the command gave up a part that could be rebuilt, as in bug 18.

**Cause.** Old manifests have no folder. Its absence was taken to mean that the store has no files, so accepted tears were not read, and the files were not checked.

**Fix.** Tears depend on the input alone. The first `etg up` or `etg init` that finds the files intact records their folder in `streams-folder`, also in stores that were migrated earlier. Until then, files that differ take `--yes`.

**Cost.** One more object in migrated stores.

**Tests.** `migrate::no_part_is_given_up_because_of_another_stores_files`, and `a_tear_counts_in_a_store_that_does_not_know_its_folder` in `etg-store`
