# O2. Alertmanager drops an incident that is told afterwards

**Status:** fixed

**Found by** an independent check with real third-party programs.

**How it showed.** Eight services failed while the page was down, and Alertmanager's receiver heard of none.

**Cause.** The start and the end were sent at once, and the end overwrote the start.

**Fix.** The end is held back until the alert has fired for 45 s, or for 330 s if the incident was over when it was told. An `endsAt` in the future was rejected without a trial, as the later one of an earlier reminder may prevail. Such alerts resolve that much later.

**Tests.** `an_alert_fires_for_as_long_as_its_destination_needs`, and the case O2.
