# US3. `etg cat --checkpoint` in a pipe skips traces after Ctrl-C

**Status:** fixed

**Found by** an independent check that followed the manual.

**How it showed.** `etg cat --follow --checkpoint FILE | a slow loop` was interrupted and started again. 45 of 60 traces never reached the loop.

**Cause.** The checkpoint was saved once the bytes were in the pipe, which holds 64 KiB that nobody has read.

**Fix.** It is saved only once the pipe is empty. The same goes for a socket, which is what Node.js gives a child. Waiting for all that was printed would repeat minutes of a slow reader's work, so traces go in portions that take the reader about half a second (`etg/src/commands/cat/pipe.rs`).

**Cost.** With `--checkpoint`, `etg cat` no longer exits before its output is read. A parent that waits for the exit before it reads now hangs, as it always did beyond 64 KiB.

**Not covered.** No writer can know what a reader does with the bytes that it has taken, or what waits in a second pipe behind it. Only Linux tells a writer what is unread.

**Test.** `cat_resume::what_the_reader_of_a_pipe_or_a_socket_has_not_taken_is_printed_again`.
