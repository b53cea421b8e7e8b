# FD3. Files on two volumes are taken for one

**Status:** fixed.

**Found by** an independent check against reports from the field.

**How it showed.** Two links led to files with the same inode number and no time of birth. The second was never read, and 110 of 380 error traces were not output.

**Cause.** The device was no part of a file's identity.

**Fix.** Within a listing, files are told apart by their devices too. Among known files with one inode, names and anchors decide. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** None.

**Test.** `files_on_two_devices_may_have_one_inode` in `crates/source/src/files/recognising.rs`. The case that showed it needs loop devices.
