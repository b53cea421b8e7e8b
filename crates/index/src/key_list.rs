//! What a shard is told of a block: one key for each of its traces there, and how many entries that trace has.
//!
//! These lists cross zones for all traffic, and a byte for each span costs more there than a microsecond of CPU. Keys
//! are hashes, so they are sorted and sent as the Rice codes of their gaps. A trace then takes under seven bytes.
//!
//! ```text
//! count: u32 | bits of each gap that are sent as they are: u8 | the first key's rank: u64
//! for each trace: its gap's high part in unary | its gap's low bits | its entries, as an Elias gamma code
//! ```

use etg_core::DecodeError;
use etg_span::TraceKey;

use crate::bits::{BitReader, BitWriter};

/// Traces in the order of their [ranks](TraceKey::rank), each with its number of entries, which is not 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyList(pub Vec<(TraceKey, u32)>);

impl KeyList {
    /// About the most that the encoding takes for one trace.
    pub const TRACE_BYTES: usize = 8;

    /// The message for [`Self::decode`]. That of an empty list is empty.
    pub fn encode(&self) -> Vec<u8> {
        let Some((first, last)) = self.0.first().zip(self.0.last()) else { return Vec::new() };
        let (mut previous, mut out) = (first.0.rank(), BitWriter::default());
        let low_bits = ((last.0.rank() - previous) / self.0.len() as u64).max(1).ilog2();
        out.put(self.0.len() as u32, 32);
        out.put(low_bits, 8);
        put_long(&mut out, previous, 64);
        for &(key, entries) in &self.0 {
            let gap = key.rank() - std::mem::replace(&mut previous, key.rank());
            out.put_unary((gap >> low_bits) as u32);
            put_long(&mut out, gap & ((1 << low_bits) - 1), low_bits);
            out.put_unary(entries.ilog2());
            out.put(entries - (1 << entries.ilog2()), entries.ilog2());
        }
        out.finish()
    }

    /// The list in a message that [`Self::encode`] has made.
    pub fn decode(message: &[u8]) -> Result<Self, DecodeError> {
        let traces = if message.is_empty() { Some(Vec::new()) } else { decode_traces(message) };
        traces.map(Self).ok_or(DecodeError("list of keys"))
    }
}

fn decode_traces(message: &[u8]) -> Option<Vec<(TraceKey, u32)>> {
    let mut input = BitReader::new(message);
    let count = input.take(32).filter(|&it| it as usize <= message.len())?;
    let low_bits = input.take(8).filter(|&it| it < u64::BITS)?;
    let (mut rank, mut traces) = (take_long(&mut input, 64)?, Vec::with_capacity(count as usize));
    for _ in 0..count {
        let high = input.take_unary()?.checked_mul(1 << low_bits)?;
        rank = rank.checked_add(high | take_long(&mut input, low_bits)?)?;
        let bits = input.take_unary().filter(|&it| it < 32)? as u32;
        traces.push((TraceKey::of_rank(rank), 1 << bits | input.take(bits)?));
    }
    Some(traces)
}

#[inline]
fn put_long(out: &mut BitWriter, value: u64, bits: u32) {
    out.put(value as u32, bits.min(32));
    out.put((value >> 32) as u32, bits.saturating_sub(32));
}

#[inline]
fn take_long(input: &mut BitReader, bits: u32) -> Option<u64> {
    let low = u64::from(input.take(bits.min(32))?);
    Some(low | u64::from(input.take(bits.saturating_sub(32))?) << 32)
}

#[cfg(test)]
mod tests {
    use etg_span::{Secret, TraceId};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_reads_back(
            traces in prop::collection::btree_map(any::<u64>(), prop_oneof![1..9u32, 1..=u32::MAX], 0..200),
        ) {
            let list = KeyList(traces.into_iter().map(|(rank, n)| (TraceKey::of_rank(rank), n)).collect());
            prop_assert_eq!(KeyList::decode(&list.encode()), Ok(list));
        }
    }

    #[test]
    fn a_trace_of_three_spans_takes_under_seven_bytes() {
        let keys = (0..20_000).map(|id| TraceId::new(id, 32).key(Secret(7)));
        let mut list = KeyList(keys.filter(|it| it.shard(8) == 3).map(|key| (key, 3)).collect());
        list.0.sort_by_key(|it| it.0.rank());
        assert!(list.encode().len() < 7 * list.0.len());
    }
}
