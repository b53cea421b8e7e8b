# QU9. One service with many span names takes the detail from all later groups

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** After 10,100 names in another service, two different failures of `pay` were one group.

**Cause.** All services shared one limit of 10,000 groups.

**Fix.** Beyond that, a service gets a further group while it has less than a sixteenth of the room that is left up to 20,000. One over its share loses only the operation at first. A fixed share was rejected, as it would be too small for one large service or too large for many.

**Cost.** There can be 25,000 groups instead of 20,000.

**Tests.** In `cargo test -p etg --test program`: `query::caps::a_service_with_many`.

**What remains.** Which groups of such a service are widened depends on the order of indexing, so servers can differ in that.
