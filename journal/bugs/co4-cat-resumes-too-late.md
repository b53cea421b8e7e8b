# CO4. `etg cat --class all --from` skips traces, or prints them partial

**Status:** fixed

**Found by** an independent check of the readers.

**How it showed.** Of 40 traces that shared their parts with late records, 30 were skipped and 10 were cut, from the checkpoints that `etg show` had printed.

**Cause.** A checkpoint counts all spans of its part, of which the late ones come first. Only the reader of error traces added those that it had skipped, and not that of both classes.

**Fix.** Every reader that skips them adds them. A checkpoint file now says that it counts them, and one that does not is converted when it is read with `--class all`.
An exporter logs checkpoints within large traces, so `etg cat` also goes back to the start of a trace.

**Cost.** The part in which it resumes is read twice.

**Not covered.** A file of 57fcce70 does not name its class, so it must be resumed with the class that wrote it.

**Tests.** `cat_resume::every_class_begins_with_the_whole_trace_at_or_around_a_checkpoint` and `a_file_is_resumed_exactly_whether_or_not_its_release_counted_late_spans`.
