//! Stands before a broker, and leaves a client in doubt about a commit.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

const PRODUCE: [u8; 2] = 0_u16.to_be_bytes();
const INIT_PRODUCER_ID: [u8; 2] = 22_u16.to_be_bytes();
const ADD_PARTITIONS: [u8; 2] = 24_u16.to_be_bytes();
const END_TXN: [u8; 2] = 26_u16.to_be_bytes();

/// What is lost of a commit and of its retries, until the client starts afresh.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Request,
    Reply,
}

#[derive(Default)]
struct Plan {
    loss: Option<Loss>,
    has_struck: bool,
    /// Commits pass until records were sent to this topic.
    awaited_topic: Option<&'static str>,
    delay: Delay,
    /// Set while sessions of the undivided export to `traces` cannot begin: whether one is waiting.
    gate: Option<bool>,
    /// The limit on each connection's requests.
    bytes_per_second: Option<f64>,
}

/// The stages of a commit that arrives after its own retry, in the middle of the next transaction with traces.
#[derive(Default)]
enum Delay {
    #[default]
    None,
    AwaitsCommit,
    AwaitsTraces(Vec<u8>),
    AwaitsCheckpoint(Vec<u8>),
}

#[derive(Clone)]
pub struct Proxy {
    pub port: u16,
    broker_port: u16,
    plan: Arc<Mutex<Plan>>,
}

impl Proxy {
    pub fn start(broker: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let broker_port = broker.rsplit_once(':').unwrap().1.parse().unwrap();
        let proxy =
            Self { port: listener.local_addr().unwrap().port(), broker_port, plan: Arc::default() };
        let shared = proxy.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let proxy = shared.clone();
                thread::spawn(move || proxy.serve(client));
            }
        });
        proxy
    }

    pub fn lose(&self, loss: Loss) {
        *self.plan.lock().unwrap() = Plan { loss: Some(loss), ..Plan::default() };
    }

    /// As [`Self::lose`], but it spares the empty commits with which an exporter shows that it is alive.
    pub fn lose_after_records(&self, loss: Loss, topic: &'static str) {
        *self.plan.lock().unwrap() =
            Plan { loss: Some(loss), awaited_topic: Some(topic), ..Plan::default() };
    }

    /// Holds a commit back until the client has sent records to the topic `traces`, and is about to add its
    /// checkpoint. The commit that follows is lost.
    pub fn delay_a_commit(&self) {
        self.plan.lock().unwrap().delay = Delay::AwaitsCommit;
    }

    /// Holds back the start of each session of the undivided export to `traces`, or lets them all pass.
    pub fn hold_undivided_sessions(&self, holds: bool) {
        self.plan.lock().unwrap().gate = holds.then_some(false);
    }

    /// Slows requests down, as a quota would.
    pub fn throttle(&self, bytes_per_second: f64) {
        self.plan.lock().unwrap().bytes_per_second = Some(bytes_per_second);
    }

    pub fn is_holding_a_session(&self) -> bool {
        self.plan.lock().unwrap().gate == Some(true)
    }

    fn wait_at_gate(&self, frame: &[u8]) {
        // The transactional ID ends with the store's ID in 16 digits, unless a share's number follows.
        let after_id = memchr::memmem::find(frame, b"etg-traces-").map(|at| frame[at + 11 + 16]);
        if frame[4..6] == INIT_PRODUCER_ID && after_id.is_some_and(|it| it != b'-') {
            while self.plan.lock().unwrap().gate.as_mut().map(|it| *it = true).is_some() {
                thread::sleep(std::time::Duration::from_millis(20));
            }
        }
    }

    pub fn is_delaying(&self) -> bool {
        !matches!(self.plan.lock().unwrap().delay, Delay::None)
    }

    /// Fails if `frame` is held back, so that its connection breaks.
    fn delay(&self, frame: &[u8], plan: &mut Plan) -> io::Result<()> {
        plan.delay = match std::mem::take(&mut plan.delay) {
            Delay::AwaitsCommit if frame[4..6] == END_TXN => {
                plan.delay = Delay::AwaitsTraces(frame.into());
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            Delay::AwaitsTraces(commit) if frame[4..6] == PRODUCE && names(frame, "traces") => {
                Delay::AwaitsCheckpoint(commit)
            }
            Delay::AwaitsCheckpoint(commit)
                if frame[4..6] == ADD_PARTITIONS && names(frame, "traces-bookmarks") =>
            {
                let mut broker = TcpStream::connect(("127.0.0.1", self.broker_port))?;
                broker.write_all(&commit).and_then(|()| read_frame(&broker))?;
                plan.loss = Some(Loss::Request);
                Delay::None
            }
            unchanged => unchanged,
        };
        Ok(())
    }

    pub fn has_hit_a_commit(&self) -> bool {
        self.plan.lock().unwrap().has_struck
    }

    /// Whether a commit was hit, and the client has started afresh since.
    pub fn is_done(&self) -> bool {
        self.plan.lock().unwrap().loss.is_none()
    }

    fn serve(&self, client: TcpStream) -> io::Result<()> {
        let broker = TcpStream::connect(("127.0.0.1", self.broker_port))?;
        let is_muted = AtomicBool::new(false);
        let close = |_| [&client, &broker].map(|socket| socket.shutdown(Shutdown::Both));
        thread::scope(|scope| {
            scope.spawn(|| close(self.pass_replies(&broker, &client, &is_muted)));
            _ = close(self.pass_requests(&client, &broker, &is_muted));
        });
        Ok(())
    }

    fn pass_requests(
        &self,
        from: &TcpStream,
        mut to: &TcpStream,
        is_muted: &AtomicBool,
    ) -> io::Result<()> {
        loop {
            let frame = read_frame(from)?;
            self.wait_at_gate(&frame);
            let mut plan = self.plan.lock().unwrap();
            if frame[4..6] == INIT_PRODUCER_ID && plan.has_struck {
                *plan = Plan::default();
            }
            self.delay(&frame, &mut plan)?;
            plan.awaited_topic.take_if(|topic| frame[4..6] == PRODUCE && names(&frame, topic));
            let loss = plan.loss.filter(|_| frame[4..6] == END_TXN && plan.awaited_topic.is_none());
            plan.has_struck |= loss.is_some();
            let seconds = plan.bytes_per_second.map_or(0.0, |rate| frame.len() as f64 / rate);
            drop(plan);
            thread::sleep(std::time::Duration::from_secs_f64(seconds));
            is_muted.fetch_or(loss.is_some(), SeqCst);
            if loss != Some(Loss::Request) {
                to.write_all(&frame)?;
            }
        }
    }

    /// Puts our port wherever the broker names its own, or the client would go around us.
    fn pass_replies(
        &self,
        from: &TcpStream,
        mut to: &TcpStream,
        is_muted: &AtomicBool,
    ) -> io::Result<()> {
        let address = |port: u16| [&b"127.0.0.1"[..], &u32::from(port).to_be_bytes()].concat();
        let (theirs, ours) = (address(self.broker_port), address(self.port));
        loop {
            let mut frame = read_frame(from)?;
            while let Some(at) = memchr::memmem::find(&frame, &theirs) {
                frame[at..][..ours.len()].copy_from_slice(&ours);
            }
            if !is_muted.load(SeqCst) {
                to.write_all(&frame)?;
            }
        }
    }
}

/// Whether `frame` holds `topic` as a whole string. Newer versions of a request add 1 to its length.
fn names(frame: &[u8], topic: &str) -> bool {
    let encoded = |length: usize| [&[length as u8], topic.as_bytes()].concat();
    (topic.len()..=topic.len() + 1)
        .any(|length| memchr::memmem::find(frame, &encoded(length)).is_some())
}

/// With its length.
fn read_frame(mut from: &TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let mut frame = length.to_vec();
    frame.resize(4 + u32::from_be_bytes(length) as usize, 0);
    from.read_exact(&mut frame[4..]).map(|()| frame)
}
