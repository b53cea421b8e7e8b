//! Stored objects: none may make a reader or a resuming planner panic, whatever its checksum.

use arbitrary::Unstructured;
use etg_core::BlockEntry;
use etg_rpc::protocol::{decode, encode};
use etg_store::{Next, Output};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::input::{choose, some_bytes, tamper, tamper_with_value};
use super::rig::{self, GENUINE};
use crate::runtime::on_simulated_time;

const SKIPPABLE_FRAME: u32 = 0x184d_2a5e;
const FOOTER_BYTES: usize = 12;

/// Spoils one object of a store whose run was cut short, then reads the store and resumes the run.
pub fn objects(input: &[u8]) {
    let input = &mut Unstructured::new(input);
    let mut objects = GENUINE.objects.clone();
    objects.truncate(1 + choose(input, objects.len()));
    // Mostly the newest plan, on which a planner builds.
    let newest_plan = objects.iter().rposition(|(name, _)| name.as_ref().ends_with(".plan"));
    let victim = newest_plan.filter(|_| choose(input, 3) < 2);
    let victim = victim.unwrap_or_else(|| choose(input, objects.len()));
    objects[victim].1 = spoil(input, &objects[victim].1);

    on_simulated_time(async {
        let memory = InMemory::new();
        for (name, bytes) in objects {
            memory.put(&name, bytes.into()).await.unwrap();
        }
        let store = rig::store(&memory);
        let mut output = Output::new(store.clone());
        while let Ok(Next::Page(_)) = output.next().await {}
        let _ = output.check_not_lost().await;
        rig::plan(&store, |_, _| {}).await;
    });
}

/// Knows the envelope's layout by itself, as a forger would.
fn spoil(input: &mut Unstructured, object: &[u8]) -> Vec<u8> {
    let footer = object.len() - FOOTER_BYTES;
    let length = u32::from_le_bytes(*object[footer..].first_chunk().unwrap()) as usize;
    let header_start = object.len() - length;
    let mut frame = object[..header_start - 8].to_vec();
    let mut header = object[header_start..footer].to_vec();
    match choose(input, 10) {
        0 => return some_bytes(input),
        1 => return with_checksum(some_bytes(input)),
        2 => frame = [&frame[..choose(input, frame.len())], &some_bytes(input)].concat(),
        3 | 4 => header = tamper_with_json(input, &header),
        _ => {
            let content = tamper_with_content(input, &zstd::decode_all(&frame[..]).unwrap());
            frame = zstd::bulk::compress(&content, 1).unwrap();
        }
    }
    let length = ((header.len() + FOOTER_BYTES) as u32).to_le_bytes();
    with_checksum([&frame[..], &SKIPPABLE_FRAME.to_le_bytes(), &length, &header, &length].concat())
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// A plan is a line of JSON, followed by its blocks in the postcard format.
fn tamper_with_content(input: &mut Unstructured, content: &[u8]) -> Vec<u8> {
    let plan = memchr::memchr(b'\n', content).and_then(|end| {
        Some((&content[..end], decode::<Vec<BlockEntry>>(&content[end + 1..]).ok()?))
    });
    match plan {
        Some((plan, blocks)) if choose(input, 3) == 0 => {
            [plan, b"\n", &encode(&tamper(input, blocks))].concat()
        }
        Some((plan, blocks)) => {
            [tamper_with_json(input, plan), vec![b'\n'], encode(&blocks)].concat()
        }
        None => tamper_with_json(input, content),
    }
}

fn tamper_with_json(input: &mut Unstructured, text: &[u8]) -> Vec<u8> {
    let Ok(mut value) = serde_json::from_slice(text) else { return some_bytes(input) };
    for _ in 0..=choose(input, 4) {
        tamper_with_value(input, &mut value);
    }
    value.to_string().into()
}
