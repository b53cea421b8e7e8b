# OP8. A restart undoes a change of the declarations about senders

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** After `--sender-patience 3h`, `--sender-retry 3s` and `--sender-retry off`, a restart with `--sender-retry 3s` brought the withdrawn declaration back and reset the patience.

**Cause.** A start compared and replaced all four declarations as one value, with defaults for those that it did not name.

**Fix.** It applies only those that it names, each only if the store has never had that value. See [the decision](../settings-one-by-one.md).

**Cost.** Leaving a declaration out while adding another no longer withdraws it, unless the two [contradict each other](np1-declaration-is-not-taken-back.md).

**Tests.** In `cargo test -p etg --test program named_settings::`, `random_changes_restarts_upgrades_and_rollbacks_change_only_what_they_name`. Also `reconfigure::declarations_about_the_senders`.
