//! Messages: no request and no reply may make a node panic.

use std::sync::{Arc, Mutex};

use arbitrary::Unstructured;
use etg_cluster::Node;
use etg_cluster::protocol::{Answer, Call, wire};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use prost::Message;

use super::rig::{self, GENUINE};
use super::{choose, forge, some_bytes};
use crate::run::on_simulated_time;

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
        for call in genuine.calls.iter().filter(|call| !matches!(call, Call::Scan(_))) {
            let answer = collector.call(call.clone()).await.ok();
            assert_eq!(answer, innocent.call(call.clone()).await.ok(), "{call:?}");
        }
    });
}

fn draw_call(input: &mut Unstructured) -> Option<Call> {
    let mut call = match choose(input, 8) {
        0 => return wire::Request::decode(&some_bytes(input)[..]).ok()?.call,
        1 => Call::Assemble(wire::Assemble::default()),
        _ => GENUINE.calls[choose(input, GENUINE.calls.len())].clone(),
    };
    for _ in 0..choose(input, 4) {
        tamper_with_call(input, &mut call);
    }
    Some(call)
}

fn tamper_with_call(input: &mut Unstructured, call: &mut Call) -> Option<()> {
    match (call, choose(input, 4)) {
        (Call::Scan(scan), 0) => scan.bytes_max = forge(input, scan.bytes_max.into()) as u32,
        (Call::Scan(scan), 1) => scan.needed_from = vec![forge(input, 0); choose(input, 4)],
        (Call::Scan(scan), 2) => scan.stream = forge(input, scan.stream.into()) as u32,
        (Call::Scan(scan), _) => tamper_with_block(input, scan.block.as_mut()?)?,
        (Call::ListErrors(list), 0) => tamper_with_shard(input, list.shard.as_mut()?),
        (Call::ListErrors(list), 1) => list.own_from = forge(input, list.own_from),
        (Call::ListSpans(list), 0) => tamper_with_shard(input, list.shard.as_mut()?),
        (Call::ListSpans(list), 1) => list.bits = forge(input, list.bits.into()) as u32,
        (Call::ListSpans(list), _) => tamper_with_slice(input, list.slice.as_mut()?)?,
        (Call::ListErrors(list), _) => tamper_with_slice(input, list.slice.as_mut()?)?,
        (Call::Pull(pull), 0) => pull.filter = some_bytes(input).into(),
        (Call::Pull(pull), _) => tamper_with_slice(input, pull.slice.as_mut()?)?,
        (Call::Assemble(part), 0) => part.shard = forge(input, part.shard.into()) as u32,
        (Call::Assemble(part), _) => part.window = forge(input, part.window),
        _ => {}
    }
    Some(())
}

fn tamper_with_shard(input: &mut Unstructured, shard: &mut wire::Shard) {
    shard.count = forge(input, shard.count.into()) as u32;
}

fn tamper_with_slice(input: &mut Unstructured, slice: &mut wire::Slice) -> Option<()> {
    match choose(input, 6) {
        0 => slice.from_position = forge(input, slice.from_position),
        1 => slice.to_position = forge(input, slice.to_position),
        2 => slice.stream = forge(input, slice.stream.into()) as u32,
        3 => slice.blocks.push(*slice.blocks.first()?),
        _ => tamper_with_block(input, slice.blocks.last_mut()?)?,
    }
    Some(())
}

fn tamper_with_block(input: &mut Unstructured, block: &mut wire::Block) -> Option<()> {
    match choose(input, 6) {
        0 | 1 => block.end = block.start,
        2 | 3 => tamper_with_cursor(input, block.start.as_mut()?),
        _ => tamper_with_cursor(input, block.end.as_mut()?),
    }
    Some(())
}

fn tamper_with_cursor(input: &mut Unstructured, cursor: &mut wire::Cursor) {
    let wire::Cursor { position, offset, framing, errors, malformed, digest, seal, .. } = cursor;
    match [position, offset, errors, malformed, digest, seal].get_mut(choose(input, 7)) {
        Some(number) => **number = forge(input, **number),
        None => *framing = choose(input, 4) as i32,
    }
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
            let reply = wire::Reply::decode(&some_bytes(input)[..]).unwrap_or_default();
            *answer = reply.answer.unwrap_or(Answer::Health(wire::Health::default()));
        }
        (Answer::Scanned(scanned), 1) => scanned.caught_up ^= true,
        (Answer::Scanned(scanned), _) => {
            tamper_with_cursor(input, scanned.end.get_or_insert_default())
        }
        (Answer::ErrorIds(ids), _) => ids.owned = some_bytes(input).into(),
        (Answer::Fingerprints(held), _) => held.fingerprints = some_bytes(input).into(),
        (Answer::Spans(spans), 1 | 2) => spans.items = some_bytes(input).into(),
        (Answer::Spans(spans), _) => {
            spans.resume_at = Some(forge(input, spans.resume_at.unwrap_or(0)));
        }
        _ => {}
    }
}
