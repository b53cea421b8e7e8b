# NE7. After a rollback, `etg cat --class all --checkpoint` skips traces

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** The program was killed within a part that has late spans, and 57fcce70 resumed. 4 to 12 of 801 traces were never printed.

**Cause.** [CO4's fix](co4-cat-resumes-too-late.md) changed what the file's `checkpoint` counts, and said so in a field that 57fcce70 ignores.

**Fix.** Where the two count differently, `checkpoint` is the start of the part, and the new field `further_spans` has the rest. Writing the old count would need the part's number of late spans, which the reader does not tell.

**Cost.** After a kill and a rollback, up to one part is printed again.

**Test.** `cat_resume::a_file_that_is_saved_among_error_traces_makes_no_release_skip_one`.
