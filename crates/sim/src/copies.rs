//! The streams as one collector sees them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use etg_core::StreamId;
use etg_source::{ByteStream, Extent, Opened, Streams};

use crate::sim::Sim;
use crate::{Fault, Host};

pub struct Copies {
    pub sim: Arc<Sim>,
    pub host: Host,
    pub unpaid_bytes: Arc<AtomicU64>,
}

struct Copy<'a> {
    copies: &'a Copies,
    bytes: &'a [u8],
    extent: Extent,
}

impl Streams for Copies {
    fn count(&self) -> io::Result<usize> {
        let world = &self.sim.scenario.world;
        Ok(world.timing.as_ref().map_or(world.streams.len(), |it| it.streams_at(self.sim.now())))
    }

    fn open(&self, stream: StreamId) -> io::Result<Opened<'_>> {
        let Self { sim, host, .. } = self;
        if sim.has(|fault| *fault == Fault::CopyMissing(*host, stream.index())) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if sim
            .scenario
            .world
            .timing
            .as_ref()
            .is_some_and(|it| it.is_down(stream.index(), sim.now()))
        {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let lag = Fault::CopyLags(*host, stream.index());
        let frozen_at = sim.state().faults.iter().find(|(fault, _)| *fault == lag).map(|f| f.1);
        let script = &sim.scenario.world.streams[stream.index()];
        let extent = script.extent(frozen_at.unwrap_or(sim.now()));
        Ok(Opened::bytes(Copy {
            copies: self,
            bytes: &script.bytes[..extent.bytes as usize],
            extent,
        }))
    }
}

impl ByteStream for Copy<'_> {
    fn extent(&self) -> io::Result<Extent> {
        Ok(self.extent)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.copies.unpaid_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        self.copies.sim.state().record.bytes_read += buffer.len() as u64;
        io::Read::read_exact(&mut self.bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }
}
