//! The running instances of each service, and the stream to which each of them sends.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use fastrand::Rng;

use crate::random::pick;
use crate::services::ServiceId;
use crate::settings::Settings;

/// One process of one service. It has a resource, a clock and a queue of spans of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct InstanceId(pub u32);

pub struct Instances {
    by_service: Vec<Range<u32>>,
    streams: Vec<u16>,
}

impl Instances {
    /// `loads` holds, for each service, the spans that it makes between two scheduled exports.
    ///
    /// A service gets as many instances as it takes for each to make between a quarter of a batch
    /// and three batches in that time. So busy services send full batches, others send what they
    /// have when their timer fires, and the rarely used send a few spans from a single instance.
    pub fn new(rng: &mut Rng, settings: &Settings, loads: &[f64]) -> Self {
        let (mut by_service, mut instance_loads) = (Vec::new(), Vec::new());
        for load in loads {
            let batches = pick(rng, &[0.25, 0.4, 0.6, 0.9, 1.5, 3.0]);
            let count = (load / (batches * settings.batch as f64)).ceil().clamp(1.0, 20_000.0);
            let first = instance_loads.len() as u32;
            by_service.push(first..first + count as u32);
            instance_loads.extend(std::iter::repeat_n(load / count, count as usize));
        }
        Self { by_service, streams: assign_streams(rng, settings, &instance_loads) }
    }

    /// The instance of `service` that a load balancer picks, given a random number.
    pub fn choose(&self, service: ServiceId, random: u64) -> InstanceId {
        let instances = &self.by_service[service.index()];
        let offset = ((random >> 32) * u64::from(instances.end - instances.start)) >> 32;
        InstanceId(instances.start + offset as u32)
    }

    pub fn stream(&self, instance: InstanceId) -> usize {
        self.streams[instance.0 as usize].into()
    }
}

/// An exporter keeps its connection, so all spans of an instance go to one stream. The streams have
/// weights that rise evenly from 1 to `--stream-skew`, in shuffled order. Starting with the busiest
/// instance, each goes to the stream that has the least load for its weight so far.
fn assign_streams(rng: &mut Rng, settings: &Settings, loads: &[f64]) -> Vec<u16> {
    let step = (settings.stream_skew - 1.0) / (settings.streams - 1).max(1) as f64;
    let mut weights: Vec<_> = (0..settings.streams).map(|rank| 1.0 + step * rank as f64).collect();
    rng.shuffle(&mut weights);

    let mut busiest_first = Vec::from_iter(0..loads.len());
    busiest_first.sort_by(|&a, &b| loads[b].total_cmp(&loads[a]));
    // Loads are kept in thousandths of a span, because a heap needs a total order.
    let mut least_loaded: BinaryHeap<_> =
        (0..settings.streams as u16).map(|stream| Reverse((0_u64, stream))).collect();
    let mut streams = vec![0; loads.len()];
    for instance in busiest_first {
        let mut top = least_loaded.peek_mut().expect("there is at least one stream");
        let Reverse((load, stream)) = &mut *top;
        *load += 1 + (1000.0 * loads[instance] / weights[usize::from(*stream)]) as u64;
        streams[instance] = *stream;
    }
    streams
}
