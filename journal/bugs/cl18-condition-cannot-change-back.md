# CL18. A condition cannot be changed back

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** Under one name, `--where` went from one team to another and back. The third start was refused, as traces had been sent to another target.

**Cause.** The selection was part of the hash by which a returning target is known.

**Fix.** That hash is now of the destination alone.

**Tests.** `export::identity::a_condition_can_be_changed_back`.
