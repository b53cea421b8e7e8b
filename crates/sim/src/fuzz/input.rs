//! Draws values from a fuzzer's input.

use arbitrary::Unstructured;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// A number below `count`; 0 once the input is used up.
pub fn choose(input: &mut Unstructured, count: usize) -> usize {
    input.choose_index(count).unwrap_or(0)
}

/// Some number other than `genuine`, most likely one at an edge.
fn forge(input: &mut Unstructured, genuine: u64) -> u64 {
    match choose(input, 8) {
        0 => genuine.wrapping_add(1),
        1 => genuine.wrapping_sub(1),
        2 => 0,
        3 => u64::MAX,
        4 => u32::MAX.into(),
        5 => input.arbitrary::<u8>().unwrap_or(0).into(),
        6 => input.arbitrary::<u16>().unwrap_or(0).into(),
        _ => input.arbitrary().unwrap_or(0),
    }
}

/// Up to 255 bytes of the input.
pub fn some_bytes(input: &mut Unstructured) -> Vec<u8> {
    let length = choose(input, 256).min(input.len());
    input.bytes(length).unwrap_or_default().to_vec()
}

/// `genuine` with a few of its fields forged, whichever they are. A change that does not fit its type
/// is left out.
pub fn tamper<T: Serialize + DeserializeOwned>(input: &mut Unstructured, genuine: T) -> T {
    (0..=choose(input, 3)).fold(genuine, |message, _| {
        let mut value = serde_json::to_value(&message).expect("messages are plain data");
        tamper_with_value(input, &mut value);
        serde_json::from_value(value).unwrap_or(message)
    })
}

/// Forges one number, flag, name or list somewhere in `value`.
pub fn tamper_with_value(input: &mut Unstructured, value: &mut Value) {
    match value {
        Value::Number(number) => *value = forge(input, number.as_u64().unwrap_or(0)).into(),
        Value::Bool(flag) => *flag ^= true,
        Value::String(text) => {
            *text =
                ["ended", "line_start", "inside_long_line", "Deferred"][choose(input, 4)].into();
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
