# CL1. What is set aside starves behind what is refused for ever

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The backend refused 20 traces a second of `dev`, and answered `prod` with 429 for 10 s. Up to 110 traces of those seconds never came, with or without tenants.

**Cause.** The queue took the newest object, and each refusal rested the whole queue. New objects came faster than they were tried.

**Fix.** The object that has been due for longest goes first. Each tenant has its own rests, and so have the objects that were only asked to wait. For its first 40 s an object takes no rest besides its backoff, as long as the backend accepts anything. The oldest-first order alone would not do, as the queue of hopeless objects grows without end. See [A tenant is a destination](../tenants-as-destinations.md).

**Cost.** A trace that is refused for good is tried about eight times in its first 40 s, where the rests used to hold the whole queue to ten refusals a second.

**Tests.** `export::failing::a_trace_that_has_failed_once_is_sent_again_while_others_keep_being_refused`, and `export::tenants::tenants_that_recover_get_each_trace_once`.
