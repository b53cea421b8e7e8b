# 152. A receiver can call a very small log full for good

**Status:** fixed

**How it showed.** In the fresh seeds 246041000047 and 6041000547, with logs of about 32 kB. One receiver of four reported a full log for minutes after the others had found room.

**Cause.** Since [bug 11](11-segments-refused.md), a receiver asks for room for a segment as large as the one that failed. A log that keeps its budget may never have that much, and an unready receiver gets no smaller one.

**Fix.** A minute after its last try, it asks for no more than half of what the budget leaves, which is 15% of the limit. Doing so at once would make a log that really is too full for its requests change between stopped and ready every second.

**Cost.** Such a receiver stays unready for that minute.

**Tests.** `cargo test -p etg-log --test log large_request_was_refused`. The frozen `receiver_stays_full_in_a_log_with_room` failed without the fix and passed with it, but other changes have since moved its timing.
