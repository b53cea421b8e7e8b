use super::*;

const LOOKS_PER_SECOND: u64 = 5;

/// A small request from the `host` with this number, which has come without trouble.
fn small(host: u8) -> Delivery {
    let address = [127, 0, 0, host].into();
    Delivery {
        address,
        sender: 0,
        bytes: 100,
        is_large: false,
        is_strained: false,
        queueing: Duration::ZERO,
    }
}

fn large(host: u8) -> Delivery {
    Delivery { is_large: true, ..small(host) }
}

/// One from a Collector whose packets wait on their way.
fn strained(host: u8) -> Delivery {
    Delivery { is_strained: true, queueing: Duration::from_millis(60), ..large(host) }
}

/// The link of a receiver to which host 1 has delivered a large request long ago.
fn knowing_host_1() -> Uplink {
    let uplink = Uplink::default();
    uplink.0.lock().unwrap().witnesses.known.insert(small(1).address);
    uplink
}

/// A gap of host 1 at this `position`.
fn gap(position: u64) -> Option<Gap> {
    Some(Gap {
        connection: 0,
        address: small(1).address,
        position,
        round_trip: Duration::ZERO,
        is_silent: false,
    })
}

/// The verdict after so many `seconds`, in each of which these `deliveries` come. `gap` is given the second.
async fn run(
    uplink: &Uplink,
    seconds: u64,
    gap: impl Fn(u64) -> Option<Gap>,
    deliveries: impl Fn() -> Vec<Delivery>,
) -> Verdict {
    for second in 0..seconds {
        deliveries().into_iter().for_each(|it| uplink.on_delivery(it));
        for _ in 0..LOOKS_PER_SECOND {
            uplink.on_survey(&Survey { gaps: Vec::from_iter(gap(second)), ..Survey::default() });
            uplink.look(None);
            tokio::time::advance(Duration::from_millis(1_000 / LOOKS_PER_SECOND)).await;
        }
    }
    uplink.look(None)
}

/// By how many seconds time is held back, and whether requests count as refused.
fn effect(verdict: Verdict) -> (Option<u64>, bool) {
    (verdict.queued_since.map(|it| it.elapsed().as_secs()), verdict.is_blocked)
}

#[tokio::test(start_paused = true)]
async fn one_gap_that_stays_is_no_refusal_and_holds_nothing_back_beside_another_sender() {
    let beside = async |others: fn() -> Vec<Delivery>| {
        effect(run(&knowing_host_1(), 200, |_| gap(0), others).await)
    };
    assert_eq!(beside(Vec::new).await, (Some(75), false));
    assert_eq!(beside(|| vec![small(2)]).await, (None, false));
    assert_eq!(beside(|| vec![large(2)]).await, (None, false));
}

#[tokio::test(start_paused = true)]
async fn a_senders_own_gap_stays_its_own_when_the_witness_falls_quiet() {
    let uplink = knowing_host_1();
    run(&uplink, 5, |_| gap(0), || vec![large(2)]).await;
    assert_eq!(effect(run(&uplink, 60, |_| gap(0), Vec::new).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn the_gap_of_a_sender_that_has_died_holds_nothing_back() {
    let silent = |_| gap(0).map(|it| Gap { is_silent: true, ..it });
    assert_eq!(effect(run(&knowing_host_1(), 20, silent, Vec::new).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn a_lossy_link_holds_one_retry_back_until_a_backoff_after_its_last_gap() {
    let (uplink, lossy) = (knowing_host_1(), || vec![strained(1)]);
    assert_eq!(effect(run(&uplink, 60, gap, lossy).await), (Some(60), false));
    assert_eq!(effect(run(&uplink, 600, gap, lossy).await), (Some(75), false));
    assert_eq!(effect(run(&uplink, 40, |_| None, || vec![large(1)]).await), (Some(75), false));
    assert_eq!(effect(run(&uplink, 6, |_| None, || vec![large(1)]).await), (None, false));

    let beside_another = || vec![strained(1), small(2)];
    assert_eq!(effect(run(&uplink, 60, gap, beside_another).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_is_its_senders_only_if_as_many_others_get_through_untouched() {
    let is_sound = async |all: fn() -> Vec<Delivery>| {
        let uplink = Uplink::default();
        run(&uplink, 5, |_| None, all).await;
        uplink.0.lock().unwrap().witnesses.vouch(None, Instant::now())
    };
    assert!(is_sound(|| vec![strained(1), small(2)]).await);
    assert!(is_sound(|| vec![strained(1), Delivery { sender: 1, ..small(1) }]).await);
    assert!(!is_sound(|| vec![strained(1)]).await);
    assert!(!is_sound(|| vec![strained(1), small(1)]).await, "it vouches for itself");
    assert!(!is_sound(|| vec![strained(1), strained(3), small(2)]).await);
    let in_one_queue =
        || vec![strained(1), Delivery { queueing: Duration::from_millis(40), ..small(2) }];
    assert!(!is_sound(in_one_queue).await);
    assert!(!is_sound(|| vec![Delivery { bytes: 100 << 20, ..strained(1) }, small(2)]).await);
}

#[tokio::test(start_paused = true)]
async fn the_usual_losses_of_a_long_way_hold_nothing_back() {
    let far = |second| gap(second).map(|it| Gap { round_trip: Duration::from_millis(300), ..it });
    assert_eq!(effect(run(&knowing_host_1(), 60, far, || vec![strained(1)]).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_lossy_sender_among_busy_ones_or_ones_that_delay_their_acknowledgements() {
    let busy = || Vec::from_iter((1..4).map(|host| Delivery { bytes: 30 << 20, ..strained(host) }));
    assert_eq!(effect(run(&knowing_host_1(), 60, gap, busy).await), (None, false));
    let delaying =
        || vec![strained(1), Delivery { queueing: Duration::from_millis(40), ..small(2) }];
    assert_eq!(effect(run(&knowing_host_1(), 60, gap, delaying).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn long_round_trips_hold_time_back_before_any_loss_unless_another_address_has_short_ones() {
    let (uplink, congested) =
        (knowing_host_1(), [(small(1).address, Duration::from_millis(500))].into());
    let survey = Survey { congested, ..Survey::default() };
    for (host, held_seconds) in [(1, Some(4)), (2, None)] {
        uplink.on_delivery(small(host));
        uplink.on_survey(&survey);
        assert_eq!(effect(uplink.look(None)), (held_seconds, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lossy_link_that_falls_silent_has_its_backoff_after_the_silence() {
    let uplink = knowing_host_1();
    run(&uplink, 10, gap, Vec::new).await;
    for _ in 0..50 {
        tokio::time::advance(Duration::from_secs(1)).await;
        uplink.on_survey(&Survey { is_cut_off: true, ..Survey::default() });
        uplink.look(None);
    }
    assert_eq!(effect(run(&uplink, 40, |_| None, Vec::new).await), (Some(75), false));
}

#[tokio::test(start_paused = true)]
async fn a_full_link_holds_back_what_a_queue_can_hide_unless_it_is_sound_or_fast() {
    for (delivery, held_seconds) in [
        (strained(1), Some(2)),
        (small(2), None),
        (Delivery { bytes: 100 << 20, ..strained(1) }, None),
    ] {
        let uplink = knowing_host_1();
        uplink.on_delivery(delivery);
        uplink.on_full_link();
        assert_eq!(effect(uplink.look(None)), (held_seconds, false));
    }
}

#[tokio::test(start_paused = true)]
async fn the_gap_of_an_address_that_has_delivered_no_large_request_holds_nothing_back() {
    let uplink = Uplink::default();
    uplink.on_delivery(small(1));
    assert_eq!(effect(run(&uplink, 20, |_| gap(0), Vec::new).await), (None, false));
}

#[tokio::test(start_paused = true)]
async fn gaps_that_stay_at_two_addresses_are_refusals_unless_large_requests_arrive() {
    for (is_large, expected) in [(false, (Some(20), true)), (true, (None, false))] {
        let uplink = knowing_host_1();
        uplink.on_delivery(large(3));
        let other = gap(0).map(|it| Gap { connection: 1, address: small(3).address, ..it });
        let survey =
            Survey { gaps: gap(0).into_iter().chain(other).collect(), ..Survey::default() };
        for _ in 0..20 {
            (4..6).for_each(|host| uplink.on_delivery(Delivery { is_large, ..small(host) }));
            uplink.on_survey(&survey);
            uplink.look(None);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(effect(uplink.look(None)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prompt_sender_at_a_congested_address_shows_that_the_link_is_not_congested() {
    for (is_strained, held_seconds) in [(true, Some(4)), (false, None)] {
        let congested = [(small(1).address, Duration::from_millis(500))].into();
        let (uplink, survey) = (Uplink::default(), Survey { congested, ..Survey::default() });
        uplink.on_survey(&survey);
        tokio::time::advance(Duration::from_secs(1)).await;
        uplink.on_delivery(Delivery { is_strained, ..small(1) });
        uplink.on_survey(&survey);
        assert_eq!(effect(uplink.look(None)), (held_seconds, false));
    }
}

/// An address whose large requests were not counted never becomes known, so its gaps would hold nothing back.
#[tokio::test]
async fn a_grpc_request_of_one_frame_counts_with_all_its_bytes() {
    use crate::route::{Encoding, Protocol};
    let log = etg_log::Log::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
    let appender = log.unstarted_appender(0, etg_log::AppendLimits::default()).0;
    let (evidence, connection) =
        (crate::evidence::Evidence::new(appender.clone()), crate::connections::Connection::new());
    let uploading = &mut crate::uploading::Uploading::new(&appender, &evidence, &connection, false);
    let pool = &crate::pool::Pool::new(1 << 20);
    let message = [&[0][..], &3_000_u32.to_be_bytes(), &[0; 3_000]].concat();
    let body = &mut http_body_util::Full::new(bytes::Bytes::from(message));
    let destination = crate::body::Destination { pool, bytes_max: 1 << 20, uploading };
    assert!(crate::body::read(body, Protocol::Grpc, Encoding::Identity, destination).await.is_ok());
    assert_eq!(connection.body_bytes(), 3_000);
}
