# KA7. Two ports of a host divide the shares of one name

**Status:** fixed

**Found by** an independent check of bugs that had only been read.

**How it showed.** Two exporters with one `--name` and `--shares 4` sent to two ports. Each backend got half of the traces, and the status was healthy.

**Cause.** The port was left out of a target's identity, as one backend has several.

**Fix.** The port counts like the host. It is a tag of its own, so exporters of version 15 are not displaced by an upgrade.

**Cost.** Copies that reach one backend by different ports need `--same-backend`.

**Tests.** `export::identity::two_ports_of_a_host_do_not_divide_the_shares_of_one_name`.
