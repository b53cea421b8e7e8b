//! The decisions on a row, and what records add up to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use etg_core::{Bounds, Distance, Doubt, Doubts, Hold, Needs, Plan, Settings, TablePlan, WindowId};
use etg_index::EntryHash;
use etg_span::TraceId;
use etg_stream::LogicalTime;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

const REACH: u64 = 6;
const HOLD: u64 = 60;
const LOOKBACK: u64 = 300;
const QUIET: Findings = Findings {
    lacks_lossy_span: false,
    last_end_millis: 0,
    is_as_old_as_expired_postings: false,
    predates_expired_postings: false,
    spans: 1,
    is_large: false,
    is_unsearched: false,
    has_begun_early: false,
    searched_from: None,
    has_open_ends: false,
    awaits_only_unusual_spans: false,
    has_doubtful_excuse: false,
    longest_millis: 0,
    stopped_millis: 0,
    starts_millis: 0,
    lasted_millis: 0,
    began_at_millis: None,
    has_old_error: false,
    mistaken_arrival: None,
    has_old_start: false,
    may_have_old_start: false,
};
const OPEN: Findings = Findings { has_open_ends: true, ..QUIET };

fn id() -> TraceId {
    TraceId::new(7, 32)
}

fn span(number: u64) -> EntryHash {
    EntryHash(number << 2)
}

/// The only block that entered in this second. The window of that number lists it.
fn block(second: u64) -> BlockId {
    BlockId::new(WindowId(second), 0)
}

fn entered(second: u64) -> Range<LogicalTime> {
    LogicalTime(1_000 * second - 200)..LogicalTime(1_000 * second)
}

/// The window of one second. It has owned all blocks that are ripe.
struct Scene {
    plan: Plan,
    unowned: BTreeMap<BlockId, Range<LogicalTime>>,
    is_last: bool,
}

impl Scene {
    fn at(second: u64) -> Self {
        let (reach, lookback) =
            (Distance::millis(1_000 * REACH), Distance::millis(1_000 * LOOKBACK));
        let settings = Settings::new(Bounds { reach, lookback: Some(lookback) }, Vec::new());
        let hold = Some(Hold { millis: 1_000 * HOLD, silent_peers: Vec::new() });
        let (revision, streams, early, early_read_end, first_plan_needed, reads_from) =
            Default::default();
        let (outages, receivers, pending_cuts, finished_below, part_summaries, output) =
            Default::default();
        let plan = Plan {
            version: etg_core::Version::NEWEST,
            window: WindowId(second),
            settings: Settings { hold, ..settings },
            revision,
            streams,
            early,
            early_read_end,
            first_plan_needed,
            shards: 1,
            shard_key: 0,
            errors_max: 0,
            table: Some(TablePlan::default()),
            time: entered(second).end,
            indexed_until: entered(second).end,
            reads_from,
            faults: None,
            outages,
            receivers,
            pending_cuts,
            finished_below,
            part_summaries,
            quiet_windows: 0,
            latest_start_nanos: None,
            stored_bytes: 0,
            output,
        };
        let unowned = (second + 1 - REACH..=second).map(|it| (block(it), entered(it))).collect();
        Self { plan, unowned, is_last: false }
    }

    fn with(mut self, change: impl FnOnce(&mut Plan)) -> Self {
        change(&mut self.plan);
        self
    }

    fn window(&self) -> Window<'_> {
        let (table, is_last) = (self.plan.table.as_ref().unwrap(), self.is_last);
        Window {
            plan: &self.plan,
            table,
            unowned: &self.unowned,
            has_ended: is_last,
            is_last,
            may_have_backlog: true,
        }
    }

    /// The row of a trace whose error came at 10 s, and whose further entries came in these seconds.
    fn row(&self, entries: &[(u64, EntryHash)]) -> Row {
        let mut row = Row::pending(id(), WindowId(10), block(10), &entered(10));
        let listed = [(10, span(1))].into_iter().chain(entries.iter().copied());
        for (second, hash) in listed.filter(|it| it.0 <= self.plan.window.0) {
            match self.unowned.contains_key(&block(second)) {
                true => row.add_ahead(block(second), hash),
                false => row.pulled.add(block(second), &entered(second), hash, 100),
            }
        }
        row
    }

    /// The marks with which that trace is released, if it is.
    fn release(&self, entries: &[(u64, EntryHash)], findings: Findings) -> Option<Vec<Doubt>> {
        let (row, window) = (self.row(entries), self.window());
        let is_examined = row.is_ready(&window) && row.next_step(&window) != NextStep::Wait;
        match is_examined.then(|| row.decide(&window, &findings, false))? {
            Decision::Release(doubts) => Some(doubts.iter().collect()),
            Decision::Hold | Decision::Show => None,
        }
    }
}

/// The first second in which the trace is released, and its marks. `change` applies to every plan.
fn fate_with(
    entries: &[(u64, EntryHash)],
    findings: Findings,
    change: impl Fn(&mut Plan),
) -> (u64, Vec<Doubt>) {
    let release =
        |second| Some((second, Scene::at(second).with(&change).release(entries, findings)?));
    (10..400).find_map(release).expect("it is released")
}

fn fate(entries: &[(u64, EntryHash)], findings: Findings) -> (u64, Vec<Doubt>) {
    fate_with(entries, findings, |_| {})
}

/// A new span in each of these seconds.
fn spans(seconds: impl IntoIterator<Item = u64>) -> Vec<(u64, EntryHash)> {
    seconds.into_iter().map(|second| (second, span(second))).collect()
}

#[test]
fn a_trace_is_released_a_reach_after_its_last_span() {
    assert_eq!(fate(&[], QUIET), (16, vec![]));
    assert_eq!(fate(&spans([13, 19]), QUIET), (25, vec![]));
    assert_eq!(fate(&spans([13, 20]), QUIET), (19, vec![]));
}

#[test]
fn copies_links_and_undecodable_spans_prolong_no_wait() {
    assert_eq!(fate(&[(12, span(1)), (16, span(1))], QUIET), (16, vec![]));
    assert_eq!(fate(&[(12, span(2)), (15, span(2))], QUIET), (18, vec![]));
    assert_eq!(fate(&[(15, EntryHash::of_link([1; 8]))], QUIET), (16, vec![]));
    assert_eq!(fate(&[(15, EntryHash(2))], QUIET), (16, vec![Doubt::UndecodableSpan]));
}

#[test]
fn the_hold_ends_the_wait_for_an_open_end_and_for_chatter() {
    assert_eq!(fate(&[], OPEN), (70, vec![Doubt::HoldExpired]));
    assert_eq!(fate(&spans(11..400), QUIET), (310, vec![Doubt::HoldExpired]));
    assert_eq!(fate(&spans(11..=304), QUIET), (310, vec![]));
}

#[test]
fn each_new_span_starts_the_hold_again_and_no_copy_does() {
    assert_eq!(fate(&spans([69, 128]), OPEN), (188, vec![Doubt::HoldExpired]));
    assert_eq!(fate(&spans([60, 110, 160, 210, 260]), OPEN), (310, vec![Doubt::HoldExpired]));
    assert_eq!(fate(&[(20, span(2)), (50, span(2)), (78, span(1))], OPEN).0, 80);
}

#[test]
fn a_lookback_that_is_shorter_than_the_hold_does_not_shorten_it() {
    let short = |plan: &mut Plan| plan.settings.bounds.lookback = Some(Distance::millis(20_000));
    assert_eq!(fate_with(&spans(11..100), QUIET, short), (70, vec![Doubt::HoldExpired]));
}

#[test]
fn a_trace_that_is_cut_because_the_hold_was_turned_off_is_marked() {
    let turned_off = |at| {
        move |plan: &mut Plan| {
            plan.settings.hold = Some(Hold { millis: 0, silent_peers: Vec::new() });
            plan.revision.hold_ended_at = Some(entered(at).end);
        }
    };
    assert_eq!(fate_with(&spans(11..30), QUIET, turned_off(11)), (16, vec![Doubt::HoldExpired]));
    assert_eq!(fate_with(&[], QUIET, turned_off(11)), (16, vec![]));
    assert_eq!(fate_with(&spans(11..30), QUIET, turned_off(8)), (16, vec![]));
}

#[test]
fn without_a_hold_a_trace_is_released_a_reach_after_its_error() {
    assert_eq!(fate_with(&spans(11..100), OPEN, |plan| plan.settings.hold = None), (16, vec![]));
}

#[test]
fn a_span_whose_time_a_fault_has_blurred_gets_its_reach_beyond_the_hold() {
    let mut scene = Scene::at(310);
    assert_eq!(scene.release(&spans([310]), QUIET), Some(vec![Doubt::HoldExpired]));
    scene.unowned.insert(block(310), entered(280).start..entered(310).end);
    assert_eq!(scene.release(&spans([310]), QUIET), None);
}

#[test]
fn an_outage_lengthens_a_hold_that_would_run_out_in_it() {
    let outage = |plan: &mut Plan| {
        plan.outages.record(etg_senders::OutageKind::Total, entered(68).end..entered(90).end)
    };
    assert_eq!(fate_with(&[], OPEN, outage).0, 90 + REACH);
}

#[test]
fn a_short_log_does_not_shorten_the_hold() {
    let short = |plan: &mut Plan| plan.table.as_mut().unwrap().kept_millis = Some(1_000);
    assert_eq!(fate_with(&[], OPEN, short), fate(&[], OPEN));
    assert_eq!(fate_with(&[], QUIET, short), (16, vec![]));
}

#[test]
fn a_flood_of_rows_is_not_worth_saving_while_it_waits_for_senders() {
    let wait = |plan: &mut Plan| plan.table.as_mut().unwrap().settles = Some(entered(1));
    let (calm, waiting) = (Scene::at(100), Scene::at(100).with(wait));
    let saves =
        |scene: &Scene, are_many| scene.window().saves_rows_before(are_many) > LogicalTime(0);
    assert!(saves(&calm, true) && saves(&waiting, false) && !saves(&waiting, true));
}

#[test]
fn the_last_window_releases_every_trace() {
    let scene = Scene { is_last: true, unowned: BTreeMap::new(), ..Scene::at(12) };
    assert_eq!(scene.release(&spans([12]), QUIET), Some(vec![]));
    assert_eq!(scene.release(&[], OPEN), Some(vec![Doubt::HoldExpired]));
}

#[test]
fn in_a_backlog_a_row_waits_for_its_ripe_blocks() {
    let mut scene = Scene::at(100);
    scene.unowned.insert(block(12), entered(12));
    assert!(scene.row(&[]).is_ready(&scene.window()));
    assert!(!scene.row(&spans([12])).is_ready(&scene.window()));
}

#[test]
fn a_large_trace_is_held_up_to_the_cap_and_its_copies_do_not_make_it_large() {
    let (scene, large) = (Scene::at(16), Findings { is_large: true, ..QUIET });
    let mut row = scene.row(&spans([15]));
    (0..9).for_each(|_| row.pulled.add(block(9), &entered(9), span(2), 3 << 20));
    assert!(!row.pulled.is_large());
    row.pulled.add(block(9), &entered(9), span(3), 1 << 20);
    assert!(row.pulled.is_large() && row.next_step(&scene.window()) == NextStep::Wait);
    (0..HELD_ENTRIES_MAX).for_each(|n| row.pulled.add(block(9), &entered(9), span(100 + n), 0));
    assert_eq!(row.next_step(&scene.window()), NextStep::PullAhead);
    let marked = Doubts::default().with(Doubt::TooLargeToHold, true);
    assert_eq!(row.decide(&scene.window(), &large, false), Decision::Release(marked));
}

#[test]
fn a_large_trace_is_released_once_it_keeps_a_short_log_from_being_trimmed() {
    let is_due = |searches_from, bytes| {
        let scene = Scene::at(30).with(|plan| {
            let table = plan.table.as_mut().unwrap();
            (table.kept_millis, table.searches_from) = (Some(1_000), entered(searches_from).end);
        });
        let mut row = scene.row(&[]);
        row.pulled.add(block(12), &entered(12), span(2), bytes);
        row.is_due(&scene.window())
    };
    assert_eq!([is_due(10, 5 << 20), is_due(11, 5 << 20), is_due(11, 100)], [false, true, false]);
}

/// What is taken for a copy is pulled all the same, as it may be a new span.
#[test]
fn a_copy_prolongs_no_wait_of_a_row_that_has_overflowed() {
    let scene = Scene::at(16);
    let mut row = scene.row(&[]);
    (100..200_000).for_each(|n| row.pulled.add(block(9), &entered(9), span(n), 0));
    [100, 199_999].into_iter().for_each(|n| row.add_ahead(block(15), span(n)));
    assert_eq!(row.next_step(&scene.window()), NextStep::PullAhead);
    assert!(matches!(row.decide(&scene.window(), &QUIET, false), Decision::Release(_)));
    row.add_ahead(block(15), span(200_000));
    assert_eq!(row.next_step(&scene.window()), NextStep::Wait);
}

#[test]
fn a_row_that_has_overflowed_takes_no_message_for_consumed_that_is_not() {
    let (mut row, id) = (Scene::at(16).row(&[]), u64::to_be_bytes);
    for number in 0..400_000 {
        row.pulled.add(block(9), &entered(9), span(number), 0);
        if number % 1_000 == 0 {
            row.pulled.add(block(9), &entered(9), EntryHash::of_link(id(number)), 0);
        }
    }
    assert!((0..400_000).all(|number| row.is_linked(id(number)) == (number % 1_000 == 0)));
}

#[test]
fn a_row_with_more_links_than_the_cap_allows_takes_no_message_for_consumed() {
    let knows_link = |links: u64| {
        let (scene, entered) = (Scene::at(16), entered(9));
        let mut row = scene.row(&[]);
        row.pulled.add_all(
            (0..links).map(|n| (block(9), &entered, EntryHash::of_link(n.to_be_bytes()), 0)),
        );
        row.is_linked([0; 8])
    };
    assert_eq!([250_000, 250_001].map(knows_link), [true, false]);
}

#[test]
fn copies_do_not_count_towards_the_cap() {
    let is_cut = |spans: u64, bytes, times| {
        let (scene, entered) = (Scene::at(16), entered(9));
        let mut row = scene.row(&[]);
        for _ in 0..times {
            row.pulled.add_all((1..spans).map(|n| (block(9), &entered, span(100 + n), bytes)));
        }
        row.is_due(&scene.window())
    };
    assert!(!is_cut(260_000, 0, 2) && !is_cut(HELD_ENTRIES_MAX, 0, 3));
    assert!(is_cut(HELD_ENTRIES_MAX + 1, 0, 1) && is_cut(HELD_ENTRIES_MAX + 3_000, 0, 2));
    assert!(!is_cut(400, 1 << 20, 2) && !is_cut(100_000, 4 << 10, 2));
    assert!(is_cut(600, 1 << 20, 2) && is_cut(150_000, 4 << 10, 2));
    assert!(is_cut(400, 1 << 20, 11), "copies take room too");
}

#[test]
fn a_few_copies_do_not_take_a_trace_over_the_cap() {
    let (scene, entered) = (Scene::at(16), entered(9));
    let mut row = scene.row(&[]);
    for spans in [HELD_ENTRIES_MAX - 200, 400] {
        row.pulled.add_all((1..spans).map(|n| (block(9), &entered, span(100 + n), 0)));
    }
    assert!(!row.is_due(&scene.window()), "copies cut the trace");
}

/// A rebuilt table pulls in another order, and must come to the same decision.
#[test]
fn a_few_copies_are_found_whenever_they_are_pulled() {
    let (scene, entered) = (Scene::at(16), entered(9));
    let entries = |count| (1..count).map(|n| (block(9), &entered, span(100 + n), 0));
    let (mut together, mut apart) = (scene.row(&[]), scene.row(&[]));
    together.pulled.add_all(entries(400).chain(entries(HELD_ENTRIES_MAX - 200)));
    apart.pulled.add_all(entries(400));
    apart.pulled.add_all(entries(HELD_ENTRIES_MAX - 200));
    assert!(!together.is_due(&scene.window()) && !apart.is_due(&scene.window()));
}

#[test]
fn a_row_with_more_routes_than_it_remembers_is_exposed_by_any_of_them() {
    let route = |number| etg_core::Route::of_connection(etg_core::ConnectionId(number));
    let is_held = |routes| {
        let exposure = etg_core::Exposure {
            route: route(2_049),
            during: entered(11).end..entered(40).end,
            resource: etg_core::ResourceId(0),
            failed: None,
            is_lossy: false,
            had_ceased: false,
        };
        let exposures = etg_core::Exposures::new(vec![exposure], Vec::new());
        let scene = Scene::at(16).with(|it| it.table.as_mut().unwrap().exposures = exposures);
        let mut row = scene.row(&[]);
        (1..=routes).for_each(|number| row.pulled.add_route(route(number)));
        !matches!(row.decide(&scene.window(), &QUIET, false), Decision::Release(_))
    };
    assert_eq!([2_000, 2_049].map(is_held), [false, true]);
}

/// The lookback was shortened to 5 s, and the row still has the old one.
#[test]
fn no_span_began_before_a_lookback_that_goes_back_to_the_start_of_the_store() {
    let scene =
        Scene::at(16).with(|it| it.settings.bounds.lookback = Some(Distance::millis(5_000)));
    let is_early = |from| {
        let table = TablePlan { looks_back_from: LogicalTime(from), ..TablePlan::default() };
        let needs = Needs::of(&table);
        let origin = Origin {
            shedding: Default::default(),
            needs,
            forgotten_until_millis: 0,
            indexed_at_millis: 0,
            planned_at: LogicalTime(0),
        };
        scene.row(&[]).began_before_lookback(&scene.window(), &origin, entered(2).end, 100)
    };
    assert_eq!([0, 1].map(is_early), [false, true]);
}

#[test]
fn a_row_stays_small_however_many_entries_it_has() {
    let (mut row, count) = (Scene::at(16).row(&[]), 4 * HASHES_MAX as u64);
    for number in 0..count {
        row.add_ahead(block(12 + number % 3), span(number));
        row.pulled.add(block(9), &entered(9), span(number), 0);
    }
    assert!(row.heap_bytes() <= 32 * HASHES_MAX + 1_000 && row.pulled.is_large());
    assert_eq!(row.entries_ahead(), count);
    assert_eq!(row.take_ahead(), BTreeSet::from([12, 13, 14].map(block)));
}

/// A span of a fast stream is listed before an earlier error of a slow one.
#[test]
fn entries_from_before_the_row_was_made_are_pulled_to_see_whether_they_are_copies() {
    let mut scene = Scene::at(16);
    scene.unowned.insert(block(9), entered(12));
    let mut row = scene.row(&[]);
    for _ in 0..2 {
        row.set_earlier_ahead([Posting { block: block(9), entries: 2 }].into_iter());
    }
    assert_eq!((row.entries_ahead(), row.next_step(&scene.window())), (2, NextStep::PullAhead));
    row.pass_owned(&Scene::at(18).window());
    assert_eq!(row.entries_ahead(), 0);
}

#[test]
fn a_held_trace_is_shown_again_only_if_it_has_grown() {
    let scene = Scene::at(20);
    let mut row = scene.row(&[]);
    assert_eq!(row.decide(&scene.window(), &OPEN, false), Decision::Show);
    let State::Pending(pending) = &mut row.state else { unreachable!() };
    pending.shown = Some((WindowId(16), 1));
    assert_eq!(row.decide(&scene.window(), &OPEN, false), Decision::Hold);
    assert_eq!(row.decide(&scene.window(), &Findings { spans: 2, ..OPEN }, false), Decision::Show);
}

/// A collector's clock is read in whole milliseconds, and a span can be indexed within one of its start.
#[test]
fn a_start_just_after_its_indexing_is_plausible() {
    let needs = Needs::of(&TablePlan::default());
    let origin = Origin {
        shedding: Default::default(),
        needs,
        forgotten_until_millis: 0,
        indexed_at_millis: 100_000,
        planned_at: LogicalTime(0),
    };
    assert!(origin.is_plausible_start(100_002) && !origin.is_plausible_start(110_000));
}

/// The lookback was raised from 5 s to 8 s and then again, after the error had entered at 10 s.
#[test]
fn a_trace_from_before_a_lookback_was_raised_twice_has_had_the_least_of_them() {
    let raised = |plan: &mut Plan| {
        (plan.revision.kept_from, plan.revision.kept_millis) = (Some(entered(7).end), Some(5_000));
    };
    let marks = |longest_millis| fate_with(&[], Findings { longest_millis, ..QUIET }, raised).1;
    assert_eq!(marks(5_000), []);
    assert_eq!(marks(5_001), [Doubt::BeganBeforeLookback]);
}

#[test]
fn each_mark_needs_its_cause() {
    let lasting = |longest_millis| Findings { longest_millis, ..QUIET };
    assert_eq!(fate(&[], lasting(1_000 * LOOKBACK)).1, []);
    assert_eq!(fate(&[], lasting(1_000 * LOOKBACK + 1)).1, [Doubt::BeganBeforeLookback]);
    assert_eq!(
        fate(&[], Findings { has_old_error: true, has_old_start: true, ..QUIET }).1,
        [Doubt::DeliveredLate]
    );

    let loss = |from, until| {
        move |plan: &mut Plan| {
            plan.outages.record_loss(etg_senders::Loss::new(
                entered(from).end..entered(until).end,
                Default::default(),
                false,
            ))
        }
    };
    assert_eq!(fate_with(&[], QUIET, loss(4, 5)).1, [Doubt::ReceiverOutage]);
    assert_eq!(fate_with(&[], QUIET, loss(1, 3)).1, []);
    assert_eq!(fate_with(&[], lasting(2_000), loss(1, 3)).1, [Doubt::ReceiverOutage]);

    let shortened =
        |at| move |plan: &mut Plan| plan.revision.shortened_reach = Some((entered(at).end, 20_000));
    assert_eq!(fate_with(&[], QUIET, shortened(12)).1, [Doubt::ReachShortened]);
    assert_eq!(fate_with(&[], QUIET, shortened(8)).1, [], "it began afterwards");
    assert_eq!(fate_with(&spans([7]), QUIET, shortened(8)).1, [Doubt::ReachShortened]);
    assert_eq!(fate_with(&spans(11..50), QUIET, shortened(12)).1, [Doubt::ReachShortened]);
    assert_eq!(fate_with(&[], OPEN, shortened(12)).1, [Doubt::HoldExpired], "it had the old reach");
}

fn past(records: &[Record], windows: Range<u64>) -> Past {
    let (mut value, mut past) = (Vec::new(), Past::default());
    records.iter().for_each(|record| IndexKind::encode(record, &mut value));
    let windows = WindowId(windows.start)..WindowId(windows.end);
    IndexKind::decode(&value).for_each(|record| past.add(record.unwrap(), &windows));
    past
}

#[test]
fn a_record_that_cannot_be_decoded_is_an_error_and_not_the_end() {
    let (record, mut value) = (Record::shown(TraceId::new(1, 32), WindowId(1), 1), Vec::new());
    IndexKind::encode(&record, &mut value);
    let mut unknown_event = value.clone();
    unknown_event[value.len() - 2] = 100;
    value.extend(unknown_event);
    let decoded = Vec::from_iter(IndexKind::decode::<Record>(&value).map(Result::ok));
    assert_eq!(decoded, [Some(record), None]);
}

fn history() -> [Record; 4] {
    [
        Record::shown(id(), WindowId(3), 1),
        Record::shown(id(), WindowId(4), 2),
        Record::released(id(), WindowId(5), &[span(1), span(2)]),
        Record::renewed(
            id(),
            WindowId(9),
            &Past { released_in: Some(WindowId(5)), ..Past::default() },
        ),
    ]
}

#[test]
fn only_the_records_of_the_windows_that_count_make_a_past() {
    let expected = Past {
        active_in: Some(WindowId(9)),
        released_in: Some(WindowId(5)),
        lacks: Vec::new(),
        lacks_in: Some(WindowId(5)),
        shown: Some((WindowId(4), 2)),
        routing: crate::Routing::default().after(Some(WindowId(5))),
        ..Past::default()
    };
    let mut reversed = history();
    reversed.reverse();
    assert_eq!([&past(&history(), 0..10), &past(&reversed, 0..10)], [&expected; 2]);
    assert_eq!(past(&history(), 0..5).active_in, None);
    let renewed = Past { shown: None, lacks_in: None, routing: Default::default(), ..expected };
    assert_eq!(past(&history(), 6..10), renewed);
    assert!(history().iter().all(|record| record.id() == id()));
}

/// One window may have late spans of very many traces.
#[test]
fn the_row_of_a_released_trace_does_not_hold_the_spans_that_it_was_released_with() {
    let hashes = Vec::from_iter((0..Record::HASHES_MAX as u64).map(span));
    let bytes = |hashes| {
        let past = past(&[Record::released(id(), WindowId(5), hashes)], 0..10);
        Row::released(id(), past, false).heap_bytes()
    };
    assert_eq!(bytes(&hashes), bytes(&[]));
    assert!(bytes(&hashes) < 200 + size_of::<crate::Routing>());
}

#[test]
fn without_a_lookback_only_a_further_error_has_a_trace_watched() {
    let with = Scene::at(20).plan;
    let without = Scene::at(20).with(|plan| plan.settings.bounds.lookback = None).plan;
    let is_watched =
        |until| [&with, &without].map(|plan| past(&history(), 0..until).is_watched(plan));
    assert_eq!([5, 6, 10].map(is_watched), [[false, false], [true, false], [true, true]]);
}

#[test]
fn a_released_trace_wants_only_the_blocks_that_it_was_released_without() {
    let wanted = |record| {
        let row = Row::released(id(), past(&[record], 0..10), false);
        [5, 6].map(|second| row.wants(block(second)))
    };
    let records = [Record::released(id(), WindowId(5), &[]), Record::given_up(id(), WindowId(5))];
    assert_eq!(records.map(wanted), [[false, true], [true, true]]);
}

#[test]
fn a_further_error_has_its_lookback_searched_if_nothing_watched_the_trace() {
    let is_searched = |first_plan_needed| {
        let scene = Scene::at(20).with(|plan| plan.first_plan_needed = WindowId(first_plan_needed));
        !Row::failed_again(id(), past(&history(), 0..20), &scene.plan).pulled.is_complete
    };
    assert_eq!([9, 10].map(is_searched), [false, true]);
}

/// The lookback is 80 s, and each second has a window.
#[test]
fn a_trace_that_gains_a_late_span_in_every_window_is_renewed_a_few_times_in_a_lookback() {
    let mut plan = Scene::at(20).plan;
    let mut watched = etg_core::Horizon::default().or_at(WindowId(0));
    let mut records = vec![Record::released(id(), WindowId(0), &[])];
    for second in 1..=160 {
        (plan.window, plan.time) = (WindowId(second), LogicalTime(1_000 * second));
        watched.advance((plan.time, plan.window), plan.time, 80_000);
        plan.table.get_or_insert_default().watched = watched.clone();
        let row = Row::grown_again(id(), past(&records, 0..second), false, &plan);
        records.extend(row.renewal(&plan, true));
    }
    assert!((8..=17).contains(&records.len()), "{} records", records.len());
}

proptest! {
    #[test]
    fn postings_read_back(postings in vec((0..1u64 << 44, 0..1usize << 20, any::<u32>()), 0..9)) {
        let mut value = Vec::new();
        for &(window, place, entries) in &postings {
            Posting { block: BlockId::new(WindowId(window), place), entries }.encode(&mut value);
        }
        let read = Posting::decode(&value).map(Result::unwrap).map(|it| (it.block.window().0, it.block.place(), it.entries));
        prop_assert!(read.eq(postings));
    }
}
