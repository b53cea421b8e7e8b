# LD3 and TL5. A cluster on a copy of a store used the nodes of its original

**Status:** fixed

**Found by** an independent check of the operator's tools, and from its leads.

**How it showed.** A cluster on a snapshot halted with "a damaged or missing segment" for as long as the original ran. Under the same name at another endpoint, its assembler exited again and again.

**Cause.** The copy has the original's reports and announcements. The key of the calls to receivers covered only IDs, and an announcement had only a hash of the URL.

**Fix.** Both now cover the URL and the endpoint or account (`etg/src/node/place.rs`). An announcement with another endpoint counts once it is seen to be written in this very store.

**Cost.** If machines reach one bucket by different endpoints, a new assembler finds the others' nodes up to two minutes late, and collectors list such receivers' reports in place of asking for them. So do old collectors beside new receivers during the upgrade.

**Test.** `a_copy_of_a_store_has_another_key` in `report_calls.rs`, and `a_node_with_another_way_to_the_store_is_a_member_only_once_it_is_seen_to_write_there` in `announced.rs`.
