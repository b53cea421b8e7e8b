# FD12. The chart did not work on pods with IPv6 addresses

**Status:** fixed

**Found by** an independent check against public bug reports and specifications.

**How it showed.** The collector exited with "no other node could reach this one".

**Cause.** The chart writes `0.0.0.0`, and cannot know a pod's family.

**Fix.** It gives every pod its address in `POD_IP`. If that or `--advertise` is an IPv6 address, `0.0.0.0` stands for `[::]`. To write `[::]` for all would have failed on kernels without IPv6.

**Test.** `machines::a_node_in_a_pod_with_an_ipv6_address_listens_there`. No cluster with IPv6 was tried.
