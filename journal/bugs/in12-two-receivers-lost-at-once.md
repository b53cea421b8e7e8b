# IN12. Two receivers are lost at once

**Status:** fixed

**How it showed.** In an independent check of the intake, two of six receivers lost power. A sender tried both, and delivered after 27 to 33 s. Its trace was out by 26 s, partial and marked.

**Cause.** A second failure added a wait only for requests that were being retried before it began. Counting equal starts too would not have been enough: that rule lets the second try fail within 10 s of the second failure's start, and gives 24 s.

**What was tried.** With nothing declared, a failure allowed for one timeout and one rest at each receiver that was lost at its start: 39 s for two, 66 s for three, and 101 s for more. The case then passed twice. But each form of it broke a seed of CI.

| The form | What failed |
|---|---|
| Every receiver counts until the last is back | 246000000024, where two quick restarts cost 66 s |
| Each counts only until it is back itself | 6000000207, a full log. Its output came 56 s after the last refusal |
| Nor does any while a full log refuses | 379000000037, a full log, which was trimmed 7 s late |

So it was taken back. The last two were not traced to their end. The longer wait may pin a small log for too long, or only shift those runs onto a bound that was tight before.

**Fix.** The last form is back. In 379000000037 the log was erratic for ten minutes, so all four receivers failed again and again by refusing or by failing to report. The rule took that for four lost machines. The log then filled again 53 s after the last fault, and its pin ended late.
A try does not hang at a receiver that refuses it, and a time without any receiver has a full backoff of its own. So the rule now leaves those out, and CI's seeds pass. Which of the two exceptions that seed needs was not tried.

**Cost.** With nothing declared, two receivers that are lost together delay traces by 39 s in place of 20, three by 66 s, and more by 101 s.

**Tests.** `a_request_that_fails_once_at_each_lost_receiver_is_awaited`, and the case IN12.
