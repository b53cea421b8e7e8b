use super::*;

const STEP_MILLIS: u64 = 200;

#[tokio::test(start_paused = true)]
async fn after_a_pause_only_a_sender_that_goes_on_sending_holds_time_back() {
    let (queues, resource, old) = (SenderQueues::default(), &[ResourceId(1)], Pace::default());
    let look = || queues.look(Duration::ZERO, false);
    queues.on_request(&old, Instant::now(), resource, 1_000);
    look();
    tokio::time::advance(Duration::from_secs(20)).await;
    look();
    queues.on_request(&Pace::default(), Instant::now(), resource, 3_000);
    assert_eq!(look(), None, "a request that has hung is taken for a backlog");
    for step in 0..8 {
        tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
        queues.on_request(&old, Instant::now(), resource, 2_000 + 500 * step);
    }
    assert_eq!(look().map(|it| it.elapsed().as_secs()), Some(17));
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_pause_that_begins_in_the_middle_of_an_upload() {
    let (queues, resource, old) = (SenderQueues::default(), &[ResourceId(1)], Pace::default());
    let (began_at, pause) = (Instant::now(), Duration::from_secs(20));
    queues.on_request(&old, began_at, resource, 1_000);
    queues.look(Duration::ZERO, false);
    tokio::time::advance(pause).await;
    queues.on_request(&old, began_at, resource, 1_100);
    assert_eq!(queues.look(pause, false), None, "its sender seems to have been busy all along");
    queues.on_request(&Pace::default(), Instant::now(), resource, 3_000);
    assert_eq!(queues.look(pause, false), None, "the pause is taken for work");
}

#[tokio::test(start_paused = true)]
async fn a_sender_with_all_its_requests_in_flight_holds_time_back_though_none_is_slow() {
    for (in_flight, held_seconds) in [(IN_FLIGHT_MAX - 1, None), (IN_FLIGHT_MAX, Some(9))] {
        let (queues, pace) = (SenderQueues::default(), Pace::default());
        let _requests = Vec::from_iter((0..in_flight).map(|_| queues.begin(&pace, false)));
        let mut since = None;
        for step in 0..100 {
            tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
            queues.on_request(&pace, Instant::now(), &[], step * STEP_MILLIS / 2);
            since = queues.look(Duration::ZERO, false);
        }
        assert_eq!(since.map(|it| it.elapsed().as_secs()), held_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_falls_silent_is_awaited_only_if_its_request_may_have_failed() {
    for (is_refused, held_seconds) in [(false, None), (true, Some(8))] {
        let (queues, pace, mut since) = (SenderQueues::default(), Pace::default(), None);
        for step in 0..70 {
            tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
            let count = if step < 50 { IN_FLIGHT_MAX } else { 0 };
            let _requests = Vec::from_iter((0..count).map(|_| queues.begin(&pace, false)));
            if step < 50 {
                queues.on_request(&pace, Instant::now(), &[], step * STEP_MILLIS / 2);
            } else if step == 50 && is_refused {
                queues.on_refusal(Duration::ZERO);
            }
            // The thread is busy for one step, which fails no request.
            let worked = Duration::from_millis(if step < 40 { 0 } else { STEP_MILLIS });
            since = queues.look(worked, false);
        }
        assert_eq!(since.map(|it| it.elapsed().as_secs()), held_seconds);
    }
}

/// A connection is 5 s behind at 10 s, and then idle. Another client's request has just taken 3 s.
#[tokio::test(start_paused = true)]
async fn a_slow_request_prolongs_the_wait_for_a_queue_only_if_it_has_failed() {
    for (is_accepted, is_held) in [(true, false), (false, true)] {
        let (queues, [pace, other]) = (SenderQueues::default(), <[Pace; 2]>::default());
        let mut slow = None;
        for step in 0..70 {
            tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
            let count = if step < 50 { IN_FLIGHT_MAX } else { 0 };
            let _requests = Vec::from_iter((0..count).map(|_| queues.begin(&pace, false)));
            if step < 50 {
                queues.on_request(&pace, Instant::now(), &[], step * STEP_MILLIS / 2);
            }
            slow = (35..50)
                .contains(&step)
                .then(|| slow.take().unwrap_or_else(|| queues.begin(&other, false)));
            slow.iter_mut().for_each(|it| it.is_accepted = is_accepted);
            queues.look(Duration::ZERO, false);
        }
        assert_eq!(queues.has_queue(), is_held);
    }
}

/// The sender is 10 s behind at 20 s, and has caught up at 24 s. Its first resource and its first connection have left by then.
#[tokio::test(start_paused = true)]
async fn a_queue_that_has_drained_is_not_awaited_for_a_resource_or_a_connection_that_has_left() {
    let (queues, mut pace, mut since) = (SenderQueues::default(), Pace::default(), None);
    for millis in (0..28_000).step_by(STEP_MILLIS as usize) {
        tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
        if millis == 20_000 {
            queues.on_closed(&std::mem::take(&mut pace));
        }
        let (resources, ended_millis) = match millis {
            ..20_000 => ([1, 2], millis / 2),
            _ => ([2, 1], millis.min(10_000 + (millis - 20_000) * 7 / 2)),
        };
        queues.on_request(&pace, Instant::now(), &resources.map(ResourceId), ended_millis);
        since = queues.look(Duration::ZERO, millis < 20_000);
        assert!(millis != 19_000 || since.is_some_and(|it| it.elapsed().as_secs() >= 8));
    }
    assert_eq!(since.map(|it| it.elapsed()), None);
}

/// By how many seconds time is held back at 69, 99 and 159 s. The receiver is saturated from 10 s until this many `seconds`. A request comes
/// at every so many steps, and `ended` says when its newest span has, given the time in milliseconds.
async fn held_back(seconds: u64, steps: u64, ended: impl Fn(u64) -> u64) -> [u64; 3] {
    held_back_by(false, seconds, steps, ended).await
}

/// How far a sender's queue holds the time back, whether it `reconnects` for each request or not.
async fn held_back_by(
    reconnects: bool,
    seconds: u64,
    steps: u64,
    ended: impl Fn(u64) -> u64,
) -> [u64; 3] {
    let (queues, mut pace, mut all) = (SenderQueues::default(), Pace::default(), Vec::new());
    for step in 0..800 {
        let millis = step * STEP_MILLIS;
        if reconnects {
            pace = Pace::default();
        }
        if step % steps == 0 {
            queues.on_request(&pace, Instant::now(), &[ResourceId(1)], 5_000_000 + ended(millis));
        }
        let since = queues.look(Duration::ZERO, (10_000..1_000 * seconds).contains(&millis));
        all.push(since.map_or(0, |it| it.elapsed().as_secs()));
        tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
    }
    [69, 99, 159].map(|seconds| all[(1_000 * seconds / STEP_MILLIS) as usize])
}

/// Half of what it gets is delivered from 10 to 70 s, and then one and a half times as much until it has caught up.
fn overloaded(millis: u64) -> u64 {
    match millis {
        ..10_000 => millis,
        10_000..70_000 => 5_000 + millis / 2,
        _ => millis.min(40_000 + (millis - 70_000) * 3 / 2),
    }
}

#[tokio::test(start_paused = true)]
async fn time_is_held_back_by_a_senders_backlog_until_it_has_caught_up() {
    assert_eq!(held_back(130, 1, overloaded).await, [29, 15, 0]);
}

#[tokio::test(start_paused = true)]
async fn also_if_the_sender_keeps_opening_connections() {
    assert_eq!(held_back_by(true, 130, 1, overloaded).await, [29, 15, 0]);
    assert_eq!(held_back_by(true, 160, 1, |_| 0).await, [0; 3], "its spans have made-up times");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_for_which_the_receiver_is_not_to_blame_holds_nothing_back() {
    assert_eq!(held_back(0, 1, overloaded).await, [0; 3]);
    assert_eq!(held_back(12, 1, overloaded).await, [0; 3], "it was slow for only a moment");
    assert_eq!(held_back(130, 10, overloaded).await, [0; 3], "the sender takes its time");
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_sender_that_keeps_up_or_whose_spans_have_made_up_times() {
    assert_eq!(held_back(160, 1, |millis| millis).await, [0; 3]);
    assert_eq!(held_back(160, 1, |_| 0).await, [0; 3]);
    assert_eq!(held_back(160, 1, |millis| millis % 5_000).await, [0; 3]);
}

/// By how many milliseconds time is held back in each second of a minute, for a Collector that always has a request in flight. For 30 s its
/// batches have the spans of the last 5 s. Then `ages` gives those of their newest and oldest spans, from the milliseconds since, and they may be sparse.
async fn held_back_for_batches(is_sparse: bool, ages: impl Fn(u64) -> (u64, u64)) -> Vec<u128> {
    let (queues, pace, mut held) = (SenderQueues::default(), Pace::default(), Vec::new());
    for millis in (0..60_000_u64).step_by(STEP_MILLIS as usize) {
        let (newest, oldest) = millis.checked_sub(30_000).map_or((0, 5_000), &ages);
        let ends = Ends {
            newest_millis: 5_000_000 + millis - newest,
            width_millis: oldest - newest,
            is_sparse: is_sparse && millis >= 30_000,
        };
        let now = Instant::now();
        queues.on_request(&pace, now, &[ResourceId(1)], ends);
        tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
        queues.on_answer(&pace, now..now, &[ResourceId(1)]);
        let since = queues.look(Duration::ZERO, false);
        if millis.is_multiple_of(1_000) {
            held.push(since.map_or(0, |it| it.elapsed().as_millis()));
        }
    }
    held
}

/// Once the traffic has ended, only the callees of calls that have timed out go on. Each SDK holds their few spans until its timer fires.
#[tokio::test(start_paused = true)]
async fn traffic_that_thins_out_is_no_queue_even_if_one_host_has_a_slow_clock() {
    let slow_clock = |millis: u64| if millis.is_multiple_of(5_000) { 2_000 } else { 0 };
    let ages = |millis: u64| ((millis / 2).min(4_000), 5_000 + slow_clock(millis));
    assert_eq!(held_back_for_batches(true, ages).await, [0; 60]);
}

#[tokio::test(start_paused = true)]
async fn a_queue_is_awaited_in_thin_traffic_and_when_a_surge_makes_batches_narrow() {
    for (is_sparse, width) in [(true, 5_000), (false, 5_000), (false, 100)] {
        let held =
            held_back_for_batches(is_sparse, |millis| (millis / 2, width + millis / 2)).await;
        assert!(held[36] >= 3_000 && held[59] >= 14_500, "{is_sparse} {width}: {held:?}");
    }
    // If sparse batches get narrow, their spans have been waiting for as long as usual once the queue is 4 s long.
    let held = held_back_for_batches(true, |millis| (millis / 2, 1_000 + millis / 2)).await;
    assert!(held[42] >= 6_000 && held[59] >= 14_500, "{held:?}");
}

#[tokio::test(start_paused = true)]
async fn a_short_queue_of_sparse_exports_is_awaited_if_none_is_as_old_as_a_timer_makes_them() {
    for width in [0, 1_000] {
        let queue = |millis: u64| (millis / 2).min(4_000);
        let held = held_back_for_batches(true, |it| (queue(it), width + queue(it))).await;
        assert!(held[36] >= 3_000 && held[39..].iter().all(|&it| it >= 4_000), "{held:?}");
    }
}

/// The ages are those of thin traffic, but the Collector has a request ready for each of the ten that are answered.
#[tokio::test(start_paused = true)]
async fn and_whatever_their_ages_if_their_sender_has_all_its_requests_in_flight() {
    let (queues, pace, resources) = (SenderQueues::default(), Pace::default(), [ResourceId(1)]);
    for millis in (0..40_000_u64).step_by(STEP_MILLIS as usize) {
        let (now, queue) = (Instant::now(), (millis.saturating_sub(30_000) / 2).min(4_000));
        let (newest_millis, width_millis) = (5_000_000 + millis - queue, 5_000 - queue);
        for _ in 0..IN_FLIGHT_MAX {
            let ends = Ends { newest_millis, width_millis, is_sparse: true };
            queues.on_request(&pace, now, &resources, ends);
        }
        tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
        (0..IN_FLIGHT_MAX).for_each(|_| queues.on_answer(&pace, now..now, &resources));
    }
    assert_eq!(queues.look(Duration::ZERO, false).map(|it| it.elapsed().as_secs()), Some(4));
}
