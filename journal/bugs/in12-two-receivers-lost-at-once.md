# IN12. Two receivers are lost at once

**Status:** open
**Known issue:** If a sender times out at two lost receivers in a row, its traces can come out partial and marked. Its spans become late records.

**How it showed.** In an independent check of the intake, two of six receivers lost power. A sender tried both, and delivered after 27 to 33 s. Its trace was out by 26 s, partial and marked.

**Cause.** A second failure added a wait only for requests that were being retried before it began. Counting equal starts too would not have been enough: that rule lets the second try fail within 10 s of the second failure's start, and gives 24 s.

**What was tried.** With nothing declared, a failure allowed for one timeout and one rest at each receiver that was lost at its start: 39 s for two, 66 s for three, and 101 s for more. The case then passed twice. But each form of it broke a seed of CI.

| The form | What failed |
|---|---|
| Every receiver counts until the last is back | 246000000024, where two quick restarts cost 66 s |
| Each counts only until it is back itself | 6000000207, a full log. Its output came 56 s after the last refusal |
| Nor does any while a full log refuses | 379000000037, a full log, which was trimmed 7 s late |

So it was taken back. The last two were not traced to their end. The longer wait may pin a small log for too long, or only shift those runs onto a bound that was tight before.

**Tests.** `a_request_that_fails_once_at_each_lost_receiver_is_awaited` is a known failure, as is the case IN12.
