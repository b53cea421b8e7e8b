//! What `--sender-retry` does after an outage of Kafka or of files.

use etg_senders::{Cause, Faults, SenderModel, StreamsAway};
use etg_stream::LogicalTime;

/// How long after an outage of so many `millis` a span may still enter that was due at its start.
fn awaited_millis(millis: u64, is_otlp: bool, retry_millis: Option<u64>) -> u64 {
    let (mut faults, start) = (Faults::default(), LogicalTime(1_000));
    let away = StreamsAway { millis, has_failed: true, is_otlp, is_log: false };
    faults.record(start..start.plus(millis), Cause::StreamsAway(away));
    let outages = SenderModel { retry_millis, ..SenderModel::default() }.outages(&faults, 1_000);
    outages.deadline(start, 1_000).since(start.plus(millis))
}

#[test]
fn a_long_retry_is_awaited_after_an_outage_that_has_outlasted_the_usual_timeout() {
    for is_otlp in [false, true] {
        let awaited = |millis, retry_millis| awaited_millis(millis, is_otlp, retry_millis);
        assert!((90_000..95_000).contains(&awaited(70_000, Some(90_000))));
        assert!((3_000..8_000).contains(&awaited(70_000, Some(3_000))));
        assert_eq!(awaited(10_000, Some(90_000)), awaited(10_000, None));
    }
}
