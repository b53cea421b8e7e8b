# 112. A replacement on another machine ends the wait for a lost receiver's quiet senders

**Status:** fixed

**How it showed.** A receiver's machine was lost, and one with its ID was started elsewhere, or had been just before. A sender that was still connected to the old machine exported 15 s later. Its request hung, and the trace was output without it.
**Cause.** Any process with the same ID ended an absence. But only one at the same address ends the old connections.
**Fix.** A process replaces the one that had its address, whatever its ID. For a port on all interfaces, the address now includes the IP address of the default route, because a pod that is moved keeps its name. A receiver that drains beside its replacement still costs nothing.
**Cost.** If a receiver does not drain and is replaced at another address, traces wait 24 s and are marked for ten minutes ([71](71-receiver-not-replaced.md)), and `etg status` lists both. In Kubernetes that follows the loss of a node or a forced deletion, but not the restart of a container.
**Tests.** `cargo test -p etg-sim --test scripted -- that_was_replaced_elsewhere by_a_surge`.
