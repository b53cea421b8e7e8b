//! Messages: no request and no reply may make a node panic.

use std::sync::{Arc, Mutex};

use arbitrary::Unstructured;
use etg_core::{Capacity, IndexOutcome};
use etg_rpc::Node;
use etg_rpc::protocol::{Answer, Call, Pull, decode};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::input::{choose, some_bytes, tamper};
use super::rig::{self, GENUINE};
use crate::runtime::on_simulated_time;

/// Sends a series of requests to a collector and an assembler. Afterwards the collector must still
/// answer genuine calls as one does that was never lied to.
pub fn requests(input: &[u8]) {
    let (input, genuine) = (&mut Unstructured::new(input), &*GENUINE);
    on_simulated_time(async {
        let memory = InMemory::new();
        for (name, bytes) in &genuine.objects {
            memory.put(name, bytes.clone().into()).await.unwrap();
        }
        let collector = Arc::new(rig::collector());
        let assembler = rig::assembler(&rig::store(&memory), collector.clone());
        while !input.is_empty() {
            let Some(call) = draw_call(input) else { continue };
            let _ = collector.call(call.clone()).await;
            let _ = assembler.call(call).await;
        }
        let innocent = rig::collector();
        for call in &genuine.calls {
            let answer = collector.call(call.clone()).await.ok().map(without_estimates);
            let expected = innocent.call(call.clone()).await.ok().map(without_estimates);
            assert_eq!(answer, expected, "{call:?}");
        }
    });
}

/// A collector's estimate of its capacity rightly depends on what it was asked before, and its clock runs on.
fn without_estimates(answer: Answer) -> Answer {
    match answer {
        Answer::Indexed(mut outcomes, _, starvation) => {
            for outcome in &mut outcomes {
                if let IndexOutcome::Block(indexed, _) = outcome {
                    indexed.indexed_at_millis = 0;
                }
            }
            Answer::Indexed(
                outcomes,
                Capacity { searchable_spans: 0, pullable_spans: 0 },
                starvation,
            )
        }
        other => other,
    }
}

fn draw_call(input: &mut Unstructured) -> Option<Call> {
    let call = match choose(input, 8) {
        0 => return decode(&some_bytes(input)).ok(),
        1 => Call::Assemble {
            window: Default::default(),
            shard: 0,
            cut_off: Vec::new(),
            excluded: Vec::new(),
            enclosure: None,
        },
        _ => GENUINE.calls[choose(input, GENUINE.calls.len())].clone(),
    };
    Some(match (call, choose(input, 8)) {
        (call, 0 | 1) => call,
        (Call::Pull(pull), 2) => Call::Pull(Pull { filter: some_bytes(input).into(), ..pull }),
        (call, _) => tamper(input, call),
    })
}

/// Runs a planner and an assembler against a collector that lies now and then.
pub fn replies(input: &[u8]) {
    let rest = Mutex::new(input.to_vec());
    let lie = move |_: &Call, answer: &mut Answer| {
        let mut rest = rest.lock().unwrap();
        let mut input = Unstructured::new(&rest);
        if choose(&mut input, 8) == 1 {
            tamper_with_answer(&mut input, answer);
        }
        *rest = input.take_rest().to_vec();
    };
    on_simulated_time(async { rig::plan(&rig::store(&InMemory::new()), lie).await });
}

fn tamper_with_answer(input: &mut Unstructured, answer: &mut Answer) {
    match (answer, choose(input, 6)) {
        (answer, 0) => {
            *answer = decode(&some_bytes(input)).unwrap_or(Answer::Health(Default::default()));
        }
        (Answer::Fingerprints(held, _), 1 | 2) => *held = some_bytes(input).into(),
        (Answer::Spans(spans), 1 | 2) => spans.pieces = some_bytes(input).into(),
        (answer, _) => *answer = tamper(input, answer.clone()),
    }
}
