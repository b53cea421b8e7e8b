# NF2. A stream stayed ended until it grew, although its `.done` file was gone

**Status:** fixed

**Found by** an independent check of the fix of [US1](us1-lines-after-the-end-are-skipped.md).

**How it showed.** One stream was ended and its marker removed. When the other was ended 4 s later, the store was finished, and the first one's next 10 errors were never output.

**Cause.** The planner opened a stream again only at a greater offset.

**Fix.** It also does so at the same offset. With several copies the leader first asks them all, because a copy whose marker is merely late must not open the stream.

**Cost.** With a reach in lines, traces wait for the silent stream again from when its marker is removed. While copies differ in their markers, a cut can take one more call to each.

**What remains.** While one of several copies is out of reach, a stream is still opened only by growing.

**Tests.** `program`'s `reopened::a_stream_whose_marker_was_removed_is_open_before_it_grows`, and the check NF2.
