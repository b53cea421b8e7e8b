# NK8. The export to Kafka stands still for a minute if it is killed and given more shares

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** Nothing was exported for 60 to 70 s.

**Cause.** A new share read its marker back before it fenced its parent, whose open transaction hid that marker until it timed out.

**Fix.** A share whose marker stays hidden for 3 s fences all its ancestors. Doing so at every start would disturb a sibling that is writing the mark of the division.

**Cost.** Such a restart takes those 3 s.

**Tests.** `export::shares::new_shares_do_not_wait_for_the_open_transaction_of_a_parent_that_was_killed`, and the case NK8.
