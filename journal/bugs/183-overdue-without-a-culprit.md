# 183. Output that waited for an absent receiver was called overdue, and put down to overload

**Status:** fixed

**How it showed.** One of two receivers was killed and not replaced. After the failover, traces wait 18 s longer for 10 minutes ([71](71-receiver-not-replaced.md)). The verdict was then `overdue`, with "The cluster is recovering from a
fault, or is overloaded". Only a warning named the receiver, and no command.

**Cause.** The search for the cause of overdue output looked only at collectors, assemblers and the store.

**Fix.** An absent receiver comes first in it, and the sentence says that `etg receiver` at its address ends the wait.

**Cost.** None.

**Tests.** `cargo test -p etg --test program overdue_for_an_absent_receiver`.
