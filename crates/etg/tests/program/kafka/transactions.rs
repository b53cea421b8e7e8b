//! Producers that always have a transaction open, as exactly-once pipelines such as Flink's do.
//!
//! An open transaction hides its partition's newer records, so traces have to wait for it. But they
//! wait only for the transactions that were open when their reach ended. Transactions that begin
//! later cannot hold any of their spans, and must not prolong the wait.

use std::time::{Duration, Instant};

use rdkafka::producer::{BaseProducer, Producer};

use super::{PATIENCE, Site, put};
use crate::harness::{Process, count_traces, linger, span};

/// The reach is longer than a transaction, so no reach ever passes without one being open.
const FLAGS: &str = "--reach-time 5s --collectors 2";
/// The partition that transactions write to. Error spans go to partition 0, outside any transaction.
const TRANSACTIONAL_PARTITION: u64 = 1;
/// So many traces have to come out while the producers are still at work.
const TRACES_AWAITED: u64 = 5;

impl Site {
    /// A producer whose first transaction has begun.
    fn transactional_producer(&self, id: &str) -> BaseProducer {
        let settings = [("transactional.id", id), ("transaction.timeout.ms", "600000")];
        let producer = self.producer(&settings);
        producer.init_transactions(PATIENCE).unwrap();
        producer.begin_transaction().unwrap();
        producer
    }

    /// Sends a trace with one span in the open transaction of `transactional`, and then its error
    /// span. In this order the trace is whole however slowly the test runs.
    fn send_trace_through(&mut self, transactional: &BaseProducer, plain: &BaseProducer, id: &str) {
        self.world.append(TRANSACTIONAL_PARTITION, span(id, 1, "committed", ""));
        self.send_with(transactional);
        self.world.append(0, span(id, 2, "failing", "error=1"));
        self.send_with(plain);
    }

    /// Calls `round` with 1, 2, 3 and so on until [`TRACES_AWAITED`] traces have been output.
    #[track_caller]
    fn produce_until_traces_come_out(
        &mut self,
        up: &mut Process,
        mut round: impl FnMut(&mut Self, u64),
    ) {
        let (follower, mut rounds) = (self.world.follow(), 0);
        up.runs_until("traces to come out while transactions go on", || {
            rounds += 1;
            round(self, rounds);
            let traces = count_traces(&follower.stdout());
            eprintln!("{traces} traces are out after {rounds} rounds");
            traces >= TRACES_AWAITED
        });
    }
}

fn commit_and_begin_next(producer: &BaseProducer) {
    producer.commit_transaction(PATIENCE).unwrap();
    producer.begin_transaction().unwrap();
}

#[test]
fn a_producer_that_commits_every_two_seconds_does_not_stop_output() {
    let mut site = Site::new(2);
    let (plain, transactional) = (site.producer(&[]), site.transactional_producer("only"));
    let mut up = site.up_live(FLAGS);
    site.produce_until_traces_come_out(&mut up, |site, round| {
        site.send_trace_through(&transactional, &plain, &format!("a{round}"));
        linger(2);
        commit_and_begin_next(&transactional);
    });
    site.finish(&mut up);
}

/// Each producer ends its transaction while the other's is open. So the partition's last stable
/// offset advances all the time, but never reaches its high watermark.
#[test]
fn overlapping_transactions_of_which_some_abort_do_not_stop_output() {
    let mut site = Site::new(2);
    let plain = site.producer(&[]);
    let producers = ["even", "odd"].map(|id| site.transactional_producer(id));
    let will_abort = |round: u64| round % 3 == 2;
    let mut up = site.up_live(FLAGS);
    let end_transaction = |round: u64| {
        let producer = &producers[round as usize % 2];
        if will_abort(round) {
            producer.abort_transaction(PATIENCE).unwrap();
            producer.begin_transaction().unwrap();
        } else {
            commit_and_begin_next(producer);
        }
    };
    let mut last_round = 0;
    site.produce_until_traces_come_out(&mut up, |site, round| {
        let producer = &producers[round as usize % 2];
        if will_abort(round) {
            // These spans are not in the world's files, so the answer must not have them: neither
            // the one that belongs to a failing trace, nor the error that would make a new trace.
            let aborted = span(&format!("a{}", round - 1), 3, "aborted", "")
                + &span(&format!("b{round}"), 3, "aborted", "error=1");
            put(producer, TRANSACTIONAL_PARTITION as usize, aborted.as_bytes());
            producer.flush(PATIENCE).unwrap();
        } else {
            site.send_trace_through(producer, &plain, &format!("a{round}"));
        }
        linger(1);
        end_transaction(round - 1);
        linger(1);
        last_round = round;
    });
    end_transaction(last_round);
    site.finish(&mut up);
}

/// The test keeps its own record of how long each trace has waited, and holds every verdict against
/// that. Short transactions may or may not delay output. The long one at the end certainly does.
#[test]
fn status_gives_no_good_verdict_while_a_trace_is_overdue() {
    /// The reach of 5 s, and the 10 s within which a trace is promised after that.
    const OVERDUE_AFTER: Duration = Duration::from_secs(15);

    let mut site = Site::new(2);
    let (plain, transactional) = (site.producer(&[]), site.transactional_producer("only"));
    let mut up = site.up_live(FLAGS);
    // Returns whether a trace was overdue. The clock is read before the verdicts and the output after
    // them, so such a trace was overdue throughout, however slowly the commands ran.
    let check_verdict = |site: &Site, sent_at: &[Instant]| {
        let due = sent_at.iter().filter(|sent| sent.elapsed() > OVERDUE_AFTER).count() as u64;
        let status = site.world.json("status");
        let text = site.world.status_text();
        let output = count_traces(&site.world.cat());
        if output < due {
            let context = format!("{output} of {due} traces that are due are out:\n{text}");
            assert_ne!(status["verdict"]["condition"], "flowing", "{context}");
            assert!(!text.contains('✓'), "{context}");
        }
        output < due
    };

    let mut sent_at = Vec::new();
    for round in 0..12 {
        site.send_trace_through(&transactional, &plain, &format!("a{round}"));
        let began = Instant::now();
        sent_at.push(began);
        while began.elapsed() < Duration::from_secs(2) {
            check_verdict(&site, &sent_at);
            std::thread::sleep(Duration::from_millis(200));
        }
        commit_and_begin_next(&transactional);
    }

    site.send_trace_through(&transactional, &plain, "b1");
    sent_at.push(Instant::now());
    std::thread::sleep(OVERDUE_AFTER);
    assert!(check_verdict(&site, &sent_at), "a trace came out before its transaction ended");

    transactional.commit_transaction(PATIENCE).unwrap();
    site.world.await_all_traces(&mut up);
    site.world.await_condition("flowing");
    site.finish(&mut up);
}
