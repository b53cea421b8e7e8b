//! What can go wrong, and when. The network, the bucket and the copies of the streams each look up
//! the faults that concern them.

use std::time::Duration;

use etg_cluster::protocol::{Answer, Call};
use fastrand::Rng;

use crate::{Layout, chance, millis, pick};

/// A machine with one process on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// The collector of this number.
    Collector(usize),
    /// The assembler of this number, with its planner.
    Assembler(usize),
    /// Reads the output all along.
    Follower,
}

/// Something that is wrong for a while.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process is killed, so calls to it fail at once. It restarts with no state.
    Crash(Host),
    /// The same, but its machine is silent too.
    Vanish(Host),
    /// The process is frozen while its clock runs on.
    Pause(Host),
    /// These hosts take this many times as long for their work and their messages.
    Slow(Vec<Host>, u32),
    /// Nothing gets from the first hosts to the second.
    CutOneWay(Vec<Host>, Vec<Host>),
    /// Nothing gets between the first hosts and the second.
    Cut(Vec<Host>, Vec<Host>),
    /// Each message takes up to this much longer, so that they overtake each other.
    Jitter(Duration),
    /// This percentage of requests, and of replies, is lost.
    Loss(u32),
    /// This percentage of requests arrives a second time, up to seconds later.
    Duplication(u32),
    /// The host's copy of this stream stops growing.
    CopyLags(Host, usize),
    /// The host has no copy of this stream.
    CopyMissing(Host, usize),
    /// Each operation of these hosts on the store takes up to this much longer.
    StoreSlow(Vec<Host>, Duration),
    /// All their operations fail.
    StoreAway(Vec<Host>),
    /// Their writes fail.
    StoreFull(Vec<Host>),
    /// Half their writes report a failure, and take effect at once, much later, or never.
    StoreUnsure(Vec<Host>),
}

/// A fault and its time.
#[derive(Clone, Debug)]
pub struct Episode {
    /// What goes wrong.
    pub fault: Fault,
    /// When it starts.
    pub at: Duration,
    /// How long it lasts, unless that is for good.
    pub lasts: Option<Duration>,
}

/// A fault that starts at an exact moment.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    /// The fault, if this is a moment of the kind that the trap waits for.
    pub fault_at: fn(&Moment) -> Option<Fault>,
    /// How many such moments it lets pass first.
    pub skip: usize,
    /// How long the fault lasts, unless that is for good.
    pub lasts: Option<Duration>,
}

/// A point at which a host touches the outside.
#[derive(Debug)]
pub struct Moment<'a> {
    /// Who.
    pub host: Host,
    /// What.
    pub step: Step<'a>,
}

/// What a host does at a [`Moment`].
#[derive(Debug)]
pub enum Step<'a> {
    /// It is about to work on a call.
    Serves(&'a Call),
    /// It is about to see an answer from that host.
    Hears(Host, &'a Answer),
    /// It is about to start an operation on the object of that name.
    Starts(Operation, &'a str),
    /// The operation is on its way, and will take effect whatever becomes of the host.
    Awaits(Operation, &'a str),
    /// The operation has taken effect, and the host is about to learn so.
    Learns(Operation, &'a str),
}

/// An operation on the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// Gets an object, or asks whether it exists.
    Read,
    /// Puts an object.
    Write,
}

impl Episode {
    /// One of the faults of a single node that may cost no trace more than 3 s.
    pub(crate) fn draw_single(rng: &mut Rng, layout: &Layout, during: Duration) -> Self {
        let (host, all) = (layout.any_host(rng), layout.hosts());
        let fault = match rng.u8(..12) {
            0 => Fault::Crash(host),
            1 => Fault::Vanish(host),
            2 => Fault::Pause(host),
            3 => Fault::Slow(vec![host], 10),
            4 => Fault::Cut(vec![host], all),
            5 => Fault::CutOneWay(vec![host], all),
            6 => Fault::CutOneWay(all, vec![host]),
            7 => Fault::CopyMissing(layout.any_collector(rng), rng.usize(..layout.streams)),
            8 => Fault::StoreAway(vec![host]),
            9 => Fault::StoreFull(vec![host]),
            10 => Fault::CopyLags(layout.any_collector(rng), rng.usize(..layout.streams)),
            _ => Fault::Cut(vec![host], some(rng, &all)),
        };
        let lasts = rng.bool().then(|| millis(rng.u64(..8_000)));
        Self { fault, at: during.mul_f64(rng.f64() / 2.0), lasts }
    }

    /// Any faults at all, which leave a node of each role in the end.
    pub(crate) fn draw_storm(rng: &mut Rng, layout: &Layout, during: Duration) -> Vec<Self> {
        let survivors = [layout.any_collector(rng), layout.any_assembler(rng)];
        let laggard = layout.any_collector(rng);
        let count = pick(rng, &[1, 3, 8, 20]);
        let draw = |_| {
            let fault = Fault::draw(rng, layout, laggard);
            let may_stay = matches!(fault, Fault::Crash(host) | Fault::Vanish(host)
                if !survivors.contains(&host));
            let lasts_max = pick(rng, &[50, 1_000, 1_000, 5_000, 5_000, 15_000, 90_000]);
            let lasts = (!may_stay || chance(rng, 70)).then(|| millis(rng.u64(..lasts_max)));
            Self { fault, at: during.mul_f64(rng.f64()), lasts }
        };
        (0..count).map(draw).collect()
    }
}

impl Fault {
    /// Only the copies of `laggard` lag. If most did, planners would rightly halt.
    fn draw(rng: &mut Rng, layout: &Layout, laggard: Host) -> Self {
        let (host, all) = (layout.any_host(rng), layout.hosts());
        let (few, others) = (some(rng, &all), some(rng, &all));
        let clients = some(rng, &[&all[layout.collectors.len()..], &[Host::Follower]].concat());
        let stream = rng.usize(..layout.streams);
        match rng.u8(..20) {
            0..=2 => Self::Crash(host),
            3 => Self::Vanish(host),
            4..=6 => Self::Pause(host),
            7 => Self::Slow(few, rng.u32(2..50)),
            8 => Self::CutOneWay(few, others),
            9 => Self::Cut(few, others),
            10 => Self::Cut(vec![host], all),
            11 => Self::Jitter(millis(rng.u64(..1_500))),
            12 => Self::Loss(rng.u32(1..30)),
            13 => Self::Duplication(rng.u32(1..60)),
            14 => Self::CopyLags(laggard, stream),
            15 => Self::CopyMissing(layout.any_collector(rng), stream),
            16 => Self::StoreSlow(clients, millis(rng.u64(..3_000))),
            17 => Self::StoreAway(clients),
            18 => Self::StoreFull(clients),
            _ => Self::StoreUnsure(clients),
        }
    }

    /// Whether it keeps messages from getting from one host to another.
    pub(crate) fn blocks(&self, from: Host, to: Host) -> bool {
        let joins = |a: &[Host], b: &[Host]| from != to && a.contains(&from) && b.contains(&to);
        match self {
            Self::Vanish(host) => *host == from || *host == to,
            Self::CutOneWay(a, b) => joins(a, b),
            Self::Cut(a, b) => joins(a, b) || joins(b, a),
            _ => false,
        }
    }

    /// Whether it keeps the host's process from existing.
    pub(crate) fn kills(&self, host: Host) -> bool {
        matches!(self, Self::Crash(victim) | Self::Vanish(victim) if *victim == host)
    }
}

fn some(rng: &mut Rng, hosts: &[Host]) -> Vec<Host> {
    hosts.iter().copied().filter(|_| chance(rng, 60)).collect()
}
