# CO2. After a pause, spans that were set aside are never sent again

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** While one copy was paused, the other got part of a set-aside object accepted, and replaced it. The first took the share back, and never saw the replacement. 5 to 9 of 36 traces were missing until a restart.

**Cause.** The folder was listed only when a share began or the store ended.

**Fix.** It is also listed when an object is gone, and every 30 s, which finds what another process has added. The listing drops the entries of deleted objects too, and is no longer quadratic.

**Cost.** Two listings a minute for each share.

**Test.** `export::copies::an_exporter_that_wakes_sends_what_another_has_set_aside_in_place_of_its_own`.
