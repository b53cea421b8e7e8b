# CL11, CN8. A wrong token displaces a healthy exporter

**Status:** fixed

**Found by** two independent checks of the exporters.

**How it showed.** A second copy started with a wrong token. With `--tenant-header`, or if the backend answered 403, the healthy copy exited. It was then refused, as traces were said to have gone to another target.

**Cause.** With tenants the new target was not tried first, and 403 counted as an admission. A target counted as a sender once it had read spans.

**Fix.** The checkpoint names a few tenants that were accepted, and the newcomer tries those. A request without spans gives a firewall nothing to dislike, so 403 refuses it. A sender is recorded only after an acceptance.

**Cost.** If the backend has dropped all of those tenants, a new token is refused too, until one is accepted again or the export gets a new name.

**Tests.** `export::tenants::a_copy_whose_token_is_refused_for_the_accepted_tenants_displaces_nobody` and `export::identity::a_copy_whose_token_is_forbidden_displaces_nobody`.
