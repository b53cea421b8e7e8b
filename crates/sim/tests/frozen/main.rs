//! Seeds that have failed, as the scenarios that they stood for at the time.

use etg_sim::{Kind, check_frozen, draw, frozen, run};

/// Makes a test of each frozen scenario.
macro_rules! frozen {
    ($($name:ident),* $(,)?) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            fn $name() {
                check_frozen(stringify!($name)).unwrap_or_else(|failure| panic!("{failure}"));
            }
        )*
    };
}

frozen! {
    // With 100 ms to the bucket, one fault leaves less than a second to spare.
    assembler_cannot_write_to_a_slow_store,
    collector_loses_replies_of_a_slow_bucket,
    leader_is_killed_on_a_slow_bucket,
    one_more_fault_on_a_slow_bucket,
    // A new receiver gets no reply from the log, but its reports arrive, while no other is accepting.
    error_is_refused_for_longer_than_the_lookback,
    error_hangs_for_longer_than_the_lookback,
    // Everything is paused, and the senders for two seconds longer.
    senders_stay_paused_while_a_hold_runs_out,
    // A part that is made again, in a run with an accepted gap, has another digest.
    part_differs_after_a_gap,
    // The error came within the reach, and was marked as delivered late.
    prompt_error_of_a_trace_as_old_as_the_lookback,
    // In a backlog, an error that was output with its trace is taken in only afterwards.
    error_is_admitted_after_its_trace_is_released,
    // A leader is lost while a Kafka transaction hides records that only it knows the times of.
    leader_is_lost_between_two_transactions,
    leader_is_lost_while_a_held_trace_is_hidden,
    leader_loses_the_store_during_a_transaction,
    // A broker takes 2.5 to 3 s for each request, so that some calls to collectors run out of time.
    one_slow_broker,
    slow_broker_with_held_traces,
    two_slow_brokers,
    // Its successor has released the records that it asks for, and has died.
    leader_wakes_up_alone,
    // Kafka deletes an error before it is read, and the errors on either side lie over a lookback apart.
    gap_takes_the_error_that_links_two_others,
    // Replies are tiny, and the record is read again for each of them.
    record_larger_than_the_caches,
    // A bucket takes 20 or 100 ms, and whoever takes over makes its requests one after another.
    leader_loses_a_slow_store,
    leader_with_a_table_loses_a_slow_store,
    stand_in_rereads_a_slow_bucket,
    // The saved tables are lost, and so are the blocks that their postings were made from.
    repair_without_tables_on_a_short_log,
    // A write that was made before the cut is answered a second after it.
    slow_reply_arrives_after_the_log_is_cut_off,
    slow_reply_arrives_after_a_refusal,
    // A bucket takes 100 ms, and that comes on top of the outage of a receiver.
    receiver_is_lost_on_a_slow_bucket,
    // The bucket is fast, and a trace waited 35.3 s when it had to wait for the end of a failover.
    receiver_flaps_every_two_seconds,
    // A receiver stores a minute's requests at once, and the collectors have no room for them.
    uncached_backlog_on_a_slow_bucket,
    // A short log drops what a part has read before the part's records are in a checkpoint.
    short_log_outruns_the_checkpoints,
    // Two receivers were given the same number. One restarts, and is taken for the replacement of the other.
    restart_hides_a_silent_receiver_with_the_same_number,
}

#[test]
fn every_frozen_scenario_has_a_test() {
    let mut names = NAMES.to_vec();
    names.sort_unstable();
    assert_eq!(frozen::names().unwrap(), names);
}

#[test]
fn freezing_leaves_out_nothing_that_decides_a_run() {
    for seed in Kind::ALL.into_iter().flat_map(|kind| kind.sample(10)) {
        let scenario = draw(seed);
        let copy = serde_json::from_slice(&serde_json::to_vec(&scenario).unwrap()).unwrap();
        assert!(run(&scenario) == run(&copy), "seed {seed}");
    }
}
