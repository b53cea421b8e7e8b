# 19. With `etg query --index DIR`, other programs' files there made retention delete traces

**Status:** fixed

**How it showed.** Another program filled the disk under DIR, and 6,000 of 12,000 traces were deleted.

**Cause.** `etg query` recorded all of DIR as space that `etg` fills, and retention makes up for that.

**Fix.** It records only the folder that it has made within DIR.

**Cost.** None.

**Tests.** `cargo test -p etg --test program only_the_indexs_own_folder`
