# 3. The OTLP exporter threw good traces away, and bad traces blocked it

**Status:** fixed

**How it showed.** A backend that answered 400 to everything cost the whole backlog. One that was flaky, or recovered slowly, lost up to a
fifth of the traces. Behind one failing trace of 24 MB, or 300 small ones, no later trace arrived.

**Cause.** The exporter guessed whose fault a refusal was. It took a 400, or five failures, for final. It kept failed traces in memory,
stopped reading at 16 MB of them, and paused for up to 10 s after each of a long run of failures.

**Fix.** No refusal is final. The places of refused spans are saved with the checkpoint (`export/src/otlp/backlog.rs`), and are read from
the store and retried until retention takes them. New traces go first. The same holds for a trace that always gets a 503. The status counts
the spans that wait, and those that retention took. At the end of a store the exporter exits with 1 if any is left.

We first meant to read no further while nothing is accepted. That cannot be told from a long run of bad traces, which would then block the
export. So the exporter reads on slowly, resting 100 ms for each refusal, and stops reading only while it cannot connect.

An independent check broke the first version twice. A refused trace that retention had deleted blocked all other retries, and a trickle of traces that always
get a 503 held up the good ones, because a batch was not halved for that answer. Both are fixed, and have tests.

**Cost.** The saved checkpoint has a new format. A trace that is always refused is sent about once a minute for as long as the store keeps
it. Traces can arrive out of order. With over 10,000 separate refused traces, accepted ones between them are sent again.
A good trace that is output in the same moment as a burst of bad ones waits while the exporter searches among them. That is bug
[90](90-good-traces-among-refused.md), which is open. Later traces do not wait.

**Tests.** `cargo test -p etg --test program export::failing`: `a_trace_that_alone_fails_leaves_a_warning_and_is_sent_until_it_is_accepted`,
`neither_a_giant_trace_nor_hundreds_in_a_row_that_fail_block_the_export`,
`a_backend_that_calls_everything_invalid_gets_all_of_it_once_it_is_mended` and
`a_backend_that_fails_two_requests_in_three_gets_every_trace_once`. The first replaces
`a_trace_that_alone_fails_is_given_up_and_leaves_a_warning`, which demanded the loss.
