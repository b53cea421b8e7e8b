//! What a collector learns from a broker, and not from the bytes of a stream.

use std::sync::Arc;

use async_trait::async_trait;
use etg_cluster::protocol::{Answer, Call, wire};
use etg_cluster::{CallError, Collector, Node};

use crate::sim::Sim;

/// A collector that says when an open transaction holds a stream back.
pub struct WithBroker(pub Collector, pub Arc<Sim>);

#[async_trait]
impl Node for WithBroker {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let Self(collector, sim) = self;
        let is_held_back = match (&call, &sim.scenario.world.timing) {
            (
                Call::Scan(wire::Scan { stream, .. }) | Call::Measure(wire::Measure { stream }),
                Some(timing),
            ) => timing.outage_of(*stream as usize, sim.now()).is_some(),
            _ => false,
        };
        let mut answer = collector.call(call).await?;
        match &mut answer {
            Answer::Scanned(scanned) => scanned.is_held_back |= is_held_back,
            Answer::Measured(measured) => measured.is_held_back |= is_held_back,
            _ => {}
        }
        Ok(answer)
    }
}
