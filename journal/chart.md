# The chart

A trial as a new user found that the chart installed at the first try, but asked for 70 pods and 38 GiB, needed four secrets made by hand, ignored mistyped values, and lost rules at each upgrade.

## Settings that were changed by hand

The store's settings have two writers: the chart's hook, and an operator with `etg reconfigure` ([bug 580](bugs/580-helm-upgrade-removes-rules.md)).

| Option | Verdict |
|---|---|
| Render the hook only if `lookup` shows other settings | Scaling is then safe, but a change of the hold still removes the rules. Argo CD has no `lookup` |
| Merge the three, as `kubectl apply` does | Nodes accept a file only if the store has had its whole list of rules. After a merge it has not, and that check is what refuses a wrong `etg up` |
| Store the file's settings, and then the merged ones | A window can be planned between the two, without the rule |
| Compare the three, and stop if a change would be undone | Chosen at first. The hook mounts the live ConfigMap, so it needs no `lookup`. Helm prints the hook's log, which names what to add |

That took the live ConfigMap for what the store had last got, which is wrong after a failed upgrade. [The three are now merged](settings-one-by-one.md).

## Old values

`helm upgrade --reuse-values` replaces the new chart's defaults by the installed chart's. Every key that is added is then absent, and a template that reads below one fails.
So an absent key must give the former behaviour, and a test renders the templates with the first release's `values.yaml`.

## Secrets

The first guide had users make `etg-tls` and `etg-receiver`, under the default names. Generating secrets under those names would collide with theirs, and with a second release.
New default names would replace their token at an upgrade. So a secret is generated, under the release's name, only where the value is the default and no such secret exists.
A name that the user has typed is never replaced, since cert-manager may be about to fill it.

## Presets

The nodes for 2M spans/s are those that `etg-lab bench target-sale` starts. For 12M that would be 180 nodes of 512 MB. The preset has the same memory in a third as many, since each receiver costs requests. Only the smallest was run on Kubernetes, at a low rate.

## Policies

The configuration names its policies by a path. If the hook found the coming ones at the present path, a return to earlier policies would look like no change, and their removal would fail.
So pods find theirs in `/etc/etg/policies`, the hook mounts the present ones there, and its own configuration names another folder.

## On a real Kubernetes

[`lab/kubernetes/check`](../lab/kubernetes/README.md) ran once with a development build just after store version 11, on Kubernetes 1.34.3 with one node, at about 1,000 spans/s for each release. The machine was busy.
All 11,609 failing traces were in the store once and whole, and reached the backend. Both namespaces enforced the `restricted` security standard, and uninstalling left nothing.

| Step | Longest wait at the backend (s) | Traces marked |
|---|---|---|
| Scaling, two upgrades, a restart of every pod, a killed collector | 8.7 | 0 of 5,579 |
| The upgrade from c4ec0c4, whose store has version 10 | 11.0 | 0 of 1,711 |
| A killed assembler, and then a killed receiver | 27.6 | 1,549 of 2,000 |

The receiver's new pod has another address, so every trace stayed late and marked until the run ended ([bug 71](bugs/71-receiver-not-replaced.md)). The chart cannot declare `--failover`, since a Service does not close the connections of a lost pod.

The first run failed, rightly: the upgrade from c4ec0c4 was stopped because it added `balanced` to a store with a rule that was added by hand. That led to leaving declarations to `etg init`.

The page was tried apart from Kubernetes, in Chromium: nginx removed the prefix `/etg/` and passed requests to oauth2-proxy with a password file. The list of failures and a link to a trace both loaded, and no request left the prefix.

### Again, at 1089c6f6

The check now also adds, replaces, restores and removes policies, and runs two pods of the exporter. All 16,019 failing traces came out whole and once, on a busy machine.

| Step | Longest wait at the backend (s) | Traces marked |
|---|---|---|
| Scaling, upgrades, changes of policies, a restart of every pod, a killed collector | 13.7 | 0 of 8,486 |
| The upgrade from c4ec0c4 | 83.8 | 4,365 of 4,944 |
| A killed assembler, and then a killed receiver | 27.1 | 1,520 of 1,978 |

The second row was [bug 1040](bugs/1040-older-leader-drops-new-settings.md). The check had passed, as it only prints waits and marks. The waits of over 10 s in the first row were not traced.

### Again, with store version 13

A third release has the preset for 100,000 spans/s, a policy, redaction, and two replicas of the page behind Traefik under a prefix. The upgrade now ends with `etg upgrade`.
Two runs found [bug 1180](bugs/1180-page-refuses-in-a-rolling-update.md). An earlier one stopped in the third release, with a program that did not read `ETG_ZONE` yet.
The last two, of a release build on a busy machine, passed: all 23,855 wanted traces came out whole and once.

| Step | Longest wait at the backend (s) | Traces marked |
|---|---|---|
| Scaling, a restart of every pod, a killed collector, and the third release | 7.7 | 0 |
| Changes of the settings and the policies ([bug 1181](bugs/1181-backend-waits-in-a-helm-upgrade.md)) | 13.5 | 0 |
| The upgrade from c4ec0c4 | 11.6 | 0 of 3,242 |
| The upgrade from 7b795f7b | 8.4 | 0 of 1,860 |
| A killed assembler, and then a killed receiver (bug 71) | 31.4 | All, from just before the receiver's kill |

## Mistyped settings

The schema lets any key pass under `settings`, so `retian=7d` would have been found only by the pods. Listing the flags in the schema would repeat the command line, and check neither values nor policies.
So a hook runs `etg check --offline`. It needs no service account, as none exists before an installation. `skipHooks` is meant for Argo CD, which was not run.
