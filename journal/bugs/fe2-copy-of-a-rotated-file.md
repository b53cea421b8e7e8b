# FE2. With a reach in time, the copy of a rotated file is read again

**Status:** fixed

**Found by** [an independent check](../check-of-the-new-features.md), at 1c7037c8. It takes no fault.

**How it shows.** logrotate's `renamecopy` renames `app.log` to `app.log.tmp`, has the writer open a new file, copies the old one to `app.log.1`, and deletes it. With a file of 200 MB, all of it was read twice.
Each of 50 error traces got its span again in a late record, the counts doubled, and the log blamed the producers. `cp app.log.1 app.log.20270131` does the same. Files of a few MB escaped, as the `.tmp` file was gone before the next look.

**Cause.** `follow_in_time` in `source/src/files/revising.rs` compares a new file only with the open ones. The renamed file was closed when its successor got a line, so its copy is a newcomer.

**Fix.** A new file with a rotated name is compared with the closed ones too, [by its first span](../files-that-rotate.md#three-regressions).

**Tests.** `lab/checks/scripts/run ETG FE2`, and `an_old_file_that_is_uncompressed_…` in `program`.
