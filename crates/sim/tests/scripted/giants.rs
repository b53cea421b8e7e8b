//! Traces with more entries than a row remembers. The usual checkers take too long for those.

use etg_sim::Role::{Consumer, Internal, Message};
use etg_sim::{Script, SdkSpan, run};
use etg_table::HASHES_MAX;

use crate::hold::{failed_root, store};

#[track_caller]
fn assert_one_whole_trace(script: Script) {
    let script = script.nodes(2, 1).lookback_seconds(300.0).true_clocks();
    let record = run(&script.layout(|layout| layout.pace.block_bytes = 1 << 20).scenario());
    assert!(record.saw_end && record.panics == 0, "the work did not get done");
    assert_eq!(record.irreproducible, [""; 0]);
    let counts = record.counts;
    assert_eq!((counts.traces, counts.possibly_incomplete, counts.late_spans), (1, 0, 0));
}

/// The step at 2.5 s is one that the row's Bloom filter takes for a copy. Without it, the job is quiet from 3 s on.
#[test]
fn a_giant_job_is_not_quiet_while_it_has_a_new_span_that_seems_a_copy() {
    use etg_index::BlockIndex;
    use etg_span::{Format, Rules, Secret};
    use etg_stream::Framing;
    use etg_table::{BlockId, Pulled};
    const BULK: usize = 100_000;

    let store = || store().format(Format::OtlpProto);
    let step = SdkSpan::new(Internal).child_of(0);
    let mut spans = vec![step.clone().enters(0, 1.0); BULK];
    spans[0] = failed_root(1.0);
    let candidates = [spans.clone(), vec![step.clone().enters(0, 2.5); BULK]].concat();
    let world = store().sdk_trace(&candidates).true_clocks().scenario().world;
    let mut index = BlockIndex::new(Format::OtlpProto, Secret(0), Framing::LineStart);
    index.feed(world.bytes_of(0), &Rules::new(&[]));
    let (mut pulled, block, entered) =
        (Pulled::default(), BlockId::from((0, 0)), Default::default());
    pulled.add_all((0..BULK).map(|it| (block, &entered, index.entry(it).hash, 0)));
    let mistaken = (BULK..2 * BULK).find(|&it| pulled.may_have(index.entry(it).hash)).unwrap();
    spans.resize(mistaken, step.clone());
    spans.extend([2.5, 4.0].map(|at| step.clone().enters(0, at)));
    assert_one_whole_trace(store().sdk_trace(&spans));
}

#[test]
fn a_job_whose_many_messages_are_all_linked_to_is_not_marked() {
    let messages = 1..=HASHES_MAX + 1;
    let sent = messages.clone().map(|_| SdkSpan::new(Message).child_of(0).enters(0, 1.0));
    let script = store().sdk_trace(&Vec::from_iter([failed_root(3.0)].into_iter().chain(sent)));
    let consumers = messages.map(|n| SdkSpan::new(Consumer).linked_to(0, n).enters(1, 2.0));
    assert_one_whole_trace(script.sdk_trace(&Vec::from_iter(consumers)));
}
