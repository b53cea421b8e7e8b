# 184. The status had a tick while `etg cat` could not get past an old damaged part or plan

**Status:** fixed

**How it showed.** A bit was flipped in the first plan of a running store, and in the first part of a finished one. `etg cat` stopped there and named the remedy, but the verdicts were `flowing` and `done`.

**Cause.** The status learns of such damage from the reports of exporters and indexes, and `etg cat` made none. After the first fix, an independent check found that `etg show` and `etg verify` made none either.

**Fix.** An `etg cat`, `etg show` or `etg verify` that stops at damage leaves a report under `readers/`. The verdict is then `reader_failing`, and names the object and the command. If the cluster is stopped, that is a warning. A successful
`etg repair` or `etg accept-gap` deletes the report, and so does a leader after five minutes. Damage that no reader has met holds up no output, and only a reading of the whole store finds it, as `etg repair` does.

**Cost.** These commands write to the store in this one case. One that may not, as with read-only credentials, still names the damage itself, but the status cannot learn of it. One more request for the status of a cluster without a leader. The readers' metrics have a third `kind`.

**Tests.** `cargo test -p etg --test program -- gaps::the_status_names_an_old gaps::so_it_does_after_show`.
