# NT10. Two damaged old plans stop retention for good

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With `--retain-size 1MB`, a store grew from 0.9 to 4.7 MB in a minute, with a green status.

**Cause.** Retention measures from the oldest plan, and searches the others. Any that it could not read ended each pass. A single plan is restored from its copy in the next.

**Fix.** The next intact plan stands for a damaged one. That window so counts as a little younger than it is, and nothing is deleted early by age.

**Tests.** `retention::damaged_plans_expire_like_any_others`, and the case NT10.
