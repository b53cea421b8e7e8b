//! Stored objects: none may make a reader or a resuming planner panic, whatever its checksum.

use arbitrary::Unstructured;
use etg_store::{Next, Output};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde_json::Value;

use super::rig::{self, GENUINE};
use super::{choose, forge, some_bytes};
use crate::run::on_simulated_time;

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
            let content = tamper_with_json(input, &zstd::decode_all(&frame[..]).unwrap());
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

fn tamper_with_json(input: &mut Unstructured, text: &[u8]) -> Vec<u8> {
    let Ok(mut value) = serde_json::from_slice(text) else { return some_bytes(input) };
    for _ in 0..=choose(input, 4) {
        tamper_with_value(input, &mut value);
    }
    value.to_string().into()
}

fn tamper_with_value(input: &mut Unstructured, value: &mut Value) {
    match value {
        Value::Number(number) => *value = forge(input, number.as_u64().unwrap_or(0)).into(),
        Value::String(text) => {
            *text = ["ended", "line_start", "inside_long_line"][choose(input, 3)].into();
        }
        Value::Array(items) if !items.is_empty() => {
            let item = choose(input, items.len());
            match choose(input, 8) {
                1 => items.truncate(item),
                2 => drop(items.remove(item)),
                3 => items.push(items[item].clone()),
                _ => tamper_with_value(input, &mut items[item]),
            }
        }
        Value::Object(fields) => {
            let field = choose(input, fields.len());
            fields.values_mut().nth(field).into_iter().for_each(|v| tamper_with_value(input, v));
        }
        _ => *value = vec![forge(input, 0)].into(),
    }
}
