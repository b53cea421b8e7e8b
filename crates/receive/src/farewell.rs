//! Tells a Collector that exits from one whose connection has broken.
//!
//! A Collector closes its connections in good order when it exits. If a firewall resets them, a balancer drops them or the Collector is
//! killed, it may still have spans, and no connection is left that could fall silent. The planner then awaits it until it has reconnected.
//!
//! | Its connection has broken if | Because |
//! |---|---|
//! | It was reset before any close | An exit sends `FIN` first |
//! | It ends without `GOAWAY`, and the Collector has grpc-go 1.64 or later | That library sends the frame whenever it closes a connection itself |
//!
//! A proxy of requests passes a Collector's `User-Agent` on, and ends its own connections in both ways. It does so after each request, or
//! in answer to a [ping](crate::ping). So only a connection counts that has lasted, and has not just been pinged.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const GRPC_GO_WITH_GOAWAY: (u32, u32) = (1, 64);

/// What one connection has shown of its end.
#[derive(Default)]
pub struct Farewell {
    is_collectors: AtomicBool,
    is_goaway_due: AtomicBool,
    has_had_goaway: AtomicBool,
    was_reset: AtomicBool,
}

impl Farewell {
    /// A request has come. It has this `agent` if that is a Collector's, and nothing shows a proxy.
    pub fn on_request(&self, agent: Option<&str>) {
        let version = agent.and_then(|it| {
            let mut numbers = it.split_once(" grpc-go/")?.1.split('.').map(|it| it.parse().ok());
            Some((numbers.next()??, numbers.next()??))
        });
        self.is_collectors.store(agent.is_some(), Relaxed);
        self.is_goaway_due.store(version >= Some(GRPC_GO_WITH_GOAWAY), Relaxed);
    }

    pub fn on_goaway(&self) {
        self.has_had_goaway.store(true, Relaxed);
    }

    pub fn on_reset(&self) {
        self.was_reset.store(true, Relaxed);
    }

    /// Whether a Collector's connection has broken, if it ends now.
    pub fn is_missing(&self) -> bool {
        self.is_collectors.load(Relaxed)
            && !self.has_had_goaway.load(Relaxed)
            && (self.is_goaway_due.load(Relaxed) || self.was_reset.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_collector_that_would_have_taken_its_leave_is_missed() {
        let is_missing = |agent, ending: fn(&Farewell)| {
            let farewell = Farewell::default();
            farewell.on_request(agent);
            ending(&farewell);
            farewell.is_missing()
        };
        let endings = [|_: &Farewell| (), Farewell::on_goaway, Farewell::on_reset];
        for (agent, expected) in [
            (Some("otelcol/0.165.0 (linux/amd64) grpc-go/1.75.0"), [true, false, true]),
            (Some("otelcol/0.95.0 (linux/amd64) grpc-go/1.61.1"), [false, false, true]),
            (Some("otelcol/0.165.0 (linux/amd64)"), [false, false, true]),
            (None, [false; 3]),
        ] {
            assert_eq!(endings.map(|it| is_missing(agent, it)), expected, "{agent:?}");
        }
    }
}
