# A test of a frozen store fails from four hours after its freezing

**Status:** fixed

**Found by** a run of CI.

**How it showed.** `old_stores::a_webhook_that_was_told_of_an_incident_is_told_only_of_its_end` got a firing alert from the store of version 15.

**Cause.** That store records when its alert was last sent, and a webhook is rightly told again after four hours. So the test was wrong.

**Fix.** The test sets that time to the present. What it demands is unchanged.

**Cost.** None.

**Tests.** That test, which failed without the fix.
