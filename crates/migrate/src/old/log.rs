//! Old logs of requests. A segment has this form, in which only version 5 has what is in brackets:
//!
//! ```text
//! magic | requests: u32 | writer: u64 | write: u64 | total bytes: u64
//! for each request:  compression: u8 | stored bytes: u32 | decompressed bytes: u32 | CRC-32C: u32 | [index bytes: u32]
//! CRC-32C of all the above: u32
//! [the indexes]
//! the bodies
//! ```

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use etg_core::Gap;
use etg_log::{Compression, Request};
use etg_store::{Location, LogOrigin};

use super::{Objects, OldStore};

pub struct OldLog {
    objects: Objects,
}

impl OldStore {
    /// Its log of requests, if it has one. The store is at `location`.
    pub async fn log(
        &self,
        location: &Location,
        elsewhere: Option<&Location>,
    ) -> Result<Option<OldLog>> {
        let Some(origin) = &self.manifest.log else {
            ensure!(
                elsewhere.is_none(),
                "the old store has no log of requests; leave out --from-log"
            );
            return Ok(None);
        };
        ensure!(
            origin.is_with_store || elsewhere.is_some(),
            "the old store's log of requests is kept elsewhere; give its folder or bucket as --from-log"
        );
        let location = elsewhere.cloned().unwrap_or_else(|| location.join(LogOrigin::DIRECTORY));
        let is_other = || format!("{location} is not the old store's log of requests");
        let objects = Objects(location.open()?.with_context(is_other)?);
        let id = objects.bytes("id").await?.with_context(is_other)?;
        ensure!(id.starts_with(format!("{:016x}", origin.id).as_bytes()), is_other());
        Ok(Some(OldLog { objects }))
    }
}

impl OldLog {
    /// For each slot, the numbers from its floor to its newest segment.
    pub async fn extents(&self) -> Result<BTreeMap<u32, Range<u64>>> {
        let floor = |name: &String| {
            let mut numbers = name.split('-');
            Some((numbers.next()?.parse::<u32>().ok()?, numbers.next()?.parse::<u64>().ok()?))
        };
        // The names are sorted, so the highest floor of each slot replaces the others.
        let floors =
            BTreeMap::from_iter(self.objects.names("floors").await?.iter().filter_map(floor));
        let mut extents = BTreeMap::new();
        for (slot, floor) in floors {
            let names = self.objects.names(&format!("segments/{slot:03}")).await?;
            let newest = names.iter().rev().find_map(|name| name.parse::<u64>().ok());
            extents.insert(slot, floor..newest.map_or(floor, |it| it + 1));
        }
        Ok(extents)
    }

    /// The requests of one segment, which has none if it is lost and in one of the `gaps`.
    pub async fn requests(&self, slot: u32, segment: u64, gaps: &[Gap]) -> Result<Vec<Request>> {
        let name = format!("segments/{slot:03}/{segment:012}");
        let requests = self.objects.bytes(&name).await?.and_then(decode);
        let mut lost = gaps.iter().flat_map(|gap| &gap.lost);
        ensure!(
            requests.is_some() || lost.any(|it| it.0.0 == slot && it.1.contains(&segment)),
            "{name} of the old log of requests is missing or damaged; restore it, or run `etg accept-gap` of \
             the release that wrote it"
        );
        Ok(requests.unwrap_or_default())
    }
}

fn decode(segment: Bytes) -> Option<Vec<Request>> {
    let (magic, mut rest) = segment.split_first_chunk::<4>()?;
    let count = rest.try_get_u32().ok()?;
    rest = rest.get(3 * size_of::<u64>()..)?;
    let (mut entries, mut indexes_bytes) = (Vec::new(), 0);
    for _ in 0..count {
        let compressions = [Compression::None, Compression::Gzip, Compression::Zstd];
        let compression = *compressions.get(usize::from(rest.try_get_u8().ok()?))?;
        let mut number = || rest.try_get_u32().ok();
        entries.push((compression, number()? as usize, number()? as usize, number()?));
        indexes_bytes += if magic == b"ETG2" { number()? as usize } else { 0 };
    }
    let header = &segment[..segment.len() - rest.len()];
    rest.try_get_u32().ok().filter(|&it| it == crc32c::crc32c(header))?;
    rest = rest.get(indexes_bytes..)?;
    let request = |(compression, stored_bytes, decompressed_bytes, checksum)| {
        let body = rest.split_off(..stored_bytes).filter(|it| crc32c::crc32c(it) == checksum)?;
        // The old index is left out, as it was keyed by the old log's ID.
        Some(Request::new(segment.slice_ref(body), compression, decompressed_bytes))
    };
    entries.into_iter().map(request).collect()
}
