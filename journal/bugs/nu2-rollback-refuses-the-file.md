# NU2. After a rollback, nodes refuse a file that the new release has applied

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A flag had added a silent peer, and an edited file was then merged with it. Nodes of version 13 did not start with that file.

**Cause.** They demand that the store has had exactly the file's values. The new release records the file beside the merged ones.

**Fix.** Below version 14, `etg reconfigure` appends the merged settings twice. Once a plan has the second revision, or no cluster has answered, it rewrites the first: the keys that the old release reads get the file's values,
and the requested ones move to a key that only the new release reads (`settings/rollback.rs`). Leaders adopt only the newest revision, so the file's values alone are never in force.

| Not chosen | Why |
|---|---|
| Append the file's values, and then the merged ones | A leader that looks in between, or a command that dies there, loses the traces of the rules that flags have set |
| Write the later revision first | A command that dies leaves it beyond a hole, where it overtakes the next change |
| Refuse the merge until `etg upgrade` | Nobody can add a value to a `helm rollback` |

**Cost.** One more revision for each such file, and an object of the store that is replaced once. A command that is interrupted must be run again before a rollback.

**Tests.** `program named_settings::until_the_upgrade_…`, and the case NU2, which runs the old release.
