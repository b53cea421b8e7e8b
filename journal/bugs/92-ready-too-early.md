# 92. The page calls itself ready just after a lost part is put back

**Status:** fixed

**How it showed.** A test failed once in CI, and once in 180 runs on six busy cores. `/readyz` answered, but a trace of the store was "not found".

**Cause.** The follower found a part missing, and then checked whether it was lost. If the part had been put back in between, the check passed, and the follower took
the missing part for the end of the output. It read on 100 ms later. The code was the same at bfd119b.

**Fix.** Until it has caught up, the follower looks again after that check.

**Cost.** One more request at the start.

**Tests.** `cargo test -p etg --test program an_index_that_cannot_catch_up`. It meets the race only by chance. With hundreds of runs side by side, it failed 6 times in 1,380 without the fix, and never in 900 with it.
