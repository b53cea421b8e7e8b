# US6. `follow = true` in the configuration file makes `etg cat` wait for ever

**Status:** fixed

**Found by** an independent check of plain use by the manual.

**How it showed.** The manual prescribes that key for growing files, and says to give the file to every command.

**Cause.** `etg cat` has a flag of that name with another meaning.

**Fix.** It takes that key only from its own section.

**Tests.** `cargo test -p etg --test program follow_at_the_top`.
