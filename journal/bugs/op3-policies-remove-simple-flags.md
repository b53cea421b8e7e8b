# OP3 = PO7. `etg reconfigure --policies FILE` removes `--keep-slower-than` and `--keep-percent`

**Status:** fixed

**Found by** an independent check of the operator's tools, and another of the policies.

**How it showed.** After the file was edited and applied, 0 of 10 slow traces were kept, and a start with the same flags was refused.

**Cause.** The three flags share one stored list, which the file replaced, and which a start compared as a whole.

**Fix.** The list is split into three settings, each compared and replaced alone. So are the four of span metrics, and the hold and the silent peers. See [the decision](../settings-one-by-one.md).

**Cost.** None. `--policies none` still removes all three, as its help has always said.

**Tests.** In `cargo test -p etg --test program named_settings::`, `a_flag_changes_no_other_setting`.
