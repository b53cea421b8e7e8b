# LF3. After a change of the policies, an error trace that outgrows its `drop` is never exported

**Status:** open

**Found by** an independent check of the fixes.

**How it showed.** A policy dropped health checks of under 2 s, and so 20 error traces. `etg reconfigure --policies` added an unrelated policy. 80 s later, with a lookback of 5 minutes, each trace got a late span of 3 s.
None was exported, and nothing warned of it, although the store had all 20 late records. All were exported without the change, or if the late spans came 10 s after it.

**Cause.** [CN7](cn7-drop-is-never-judged-again.md) keeps a verdict's evidence under the hash of the whole set of policies, and `Panel::loosens_a_drop` (`assembler/src/table/panel.rs`) asks only the judges with that hash.
A replaced set leaves the plan after about a hold and a reach. No judge matches from then on, so a late span changes nothing.

**The fix to try.** If a dropped trace's evidence matches no judge, judge it again at its next late span, which records new evidence. By a reading of the code, `reopen_dropped` also does nothing once no `drop` is left.

**Test.** The script `keeping::so_it_is_after_an_unrelated_policy_was_added` is expected to fail. It first passes the same case with unchanged policies.
