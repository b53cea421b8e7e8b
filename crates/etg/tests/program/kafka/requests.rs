//! How nodes talk to a broker, as seen by a proxy in front of it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use etg_harness::{Kafka, KafkaOptions};

use super::{Site, TOPIC};
use crate::harness::{Process, World, http_get, linger, span};

/// Every Kafka request begins with its length in four bytes, and then its API key in two.
const FETCH_API_KEY: [u8; 2] = 1_i16.to_be_bytes();

/// Passes Kafka's protocol on to a real broker, which advertises the proxy's address as its own. It
/// counts requests, and can hold fetches up as a paused broker would.
struct BrokerProxy {
    address: SocketAddr,
    requests: AtomicU64,
    is_holding_fetches: AtomicBool,
    /// The connections on which a fetch has been held up, oldest first.
    held_clients: Mutex<Vec<Arc<TcpStream>>>,
}

impl BrokerProxy {
    /// Starts a broker behind a proxy, whose threads last as long as the test program.
    fn start_site(partitions: u64) -> (Site, Arc<Self>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            requests: AtomicU64::new(0),
            is_holding_fetches: AtomicBool::new(false),
            held_clients: Mutex::default(),
        });
        let properties = format!("advertised.listeners=PLAINTEXT://{}", proxy.address);
        let kafka = Kafka::start_with(&KafkaOptions { properties, ..<_>::default() }).unwrap();
        let (acceptor, broker) = (proxy.clone(), kafka.bootstrap());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (proxy, broker) = (acceptor.clone(), broker.clone());
                thread::spawn(move || proxy.serve(&Arc::new(client), &broker));
            }
        });
        kafka.create_topic(TOPIC, partitions as u32, &[]).unwrap();
        let sent_bytes = vec![0; partitions as usize];
        (Site { world: World::new(partitions), kafka, sent_bytes, record_lines: 1 }, proxy)
    }

    /// Starts a cluster that knows the broker by the proxy's address alone.
    fn up_live(&self, site: &Site, flags: &str) -> Process {
        let streams = format!("--streams kafka://{}/{TOPIC} --input lines", self.address);
        let folders = "--store store --run-dir run --stop-file stop";
        let mut up = site.world.etg(&format!("up {streams} {folders} {flags}"));
        up.runs_until("nodes.json", || site.world.path("run/nodes.json").exists());
        up
    }

    fn serve(&self, client: &Arc<TcpStream>, broker: &str) -> io::Result<()> {
        let broker = TcpStream::connect(broker)?;
        client.set_nodelay(true)?;
        broker.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| {
                _ = io::copy(&mut &broker, &mut &**client);
                _ = client.shutdown(Shutdown::Both);
            });
            while self.forward_request(client, &broker).is_ok() {}
            broker.shutdown(Shutdown::Both)
        })
    }

    fn forward_request(&self, client: &Arc<TcpStream>, mut broker: &TcpStream) -> io::Result<()> {
        let mut length = [0; 4];
        (&**client).read_exact(&mut length)?;
        let mut request = vec![0; u32::from_be_bytes(length) as usize];
        (&**client).read_exact(&mut request)?;
        self.requests.fetch_add(1, SeqCst);
        if request.starts_with(&FETCH_API_KEY) && self.is_holding_fetches.load(SeqCst) {
            self.held_clients.lock().unwrap().push(client.clone());
            while self.is_holding_fetches.load(SeqCst) {
                thread::sleep(Duration::from_millis(10));
            }
        }
        broker.write_all(&[&length[..], &request].concat())
    }

    fn newest_held_client(&self) -> Option<Arc<TcpStream>> {
        self.held_clients.lock().unwrap().last().cloned()
    }
}

/// Whether a client whose fetch is held up still waits for the response. Kafka's protocol has no
/// way to give up a request but to close the connection.
fn is_still_waiting(client: &TcpStream) -> bool {
    client.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let peeked = client.peek(&mut [0]);
    client.set_read_timeout(None).unwrap();
    match peeked {
        Ok(bytes) => bytes > 0,
        Err(error) => error.kind() == io::ErrorKind::WouldBlock,
    }
}

/// The test looks at the order of events, and not at how long the answer takes. A collector that
/// blocks on its fetch answers too, but only after it has given up on that fetch. A collector that is
/// merely slow gets another chance with each fetch that it tries.
#[test]
fn a_collector_answers_its_health_check_while_a_fetch_is_outstanding() {
    let (mut site, proxy) = BrokerProxy::start_site(1);
    let mut up = proxy.up_live(&site, "--reach-time 1s --collectors 1");
    let collector = site.world.collectors().remove(0);
    proxy.is_holding_fetches.store(true, SeqCst);
    site.world.append(0, span("a1", 1, "failing", "error=1"));
    site.send();

    up.runs_until("an answer to /healthz while a fetch is outstanding", || {
        let Some(client) = proxy.newest_held_client() else { return false };
        let answer = http_get(&collector.metrics, "/healthz");
        answer.is_some_and(|(status, _)| status == 200) && is_still_waiting(&client)
    });
    proxy.is_holding_fetches.store(false, SeqCst);
    site.finish(&mut up);
}

/// The two clusters are counted over the same seconds, so a busy machine slows both alike.
#[test]
fn requests_for_an_idle_topic_do_not_grow_with_its_partitions() {
    let mut clusters = [4, 256].map(|partitions| {
        let (mut site, proxy) = BrokerProxy::start_site(partitions);
        // Every partition has a record, and once the trace is out, all of them have been read.
        for partition in 0..partitions {
            site.world.append(partition, span("a1", partition, "failing", "error=1"));
        }
        site.send();
        let mut up = proxy.up_live(&site, "--reach-time 1s --lookback 2s --collectors 2");
        site.world.await_all_traces(&mut up);
        (site, proxy, up)
    });
    // For the lookback to pass, after which there is nothing left to do.
    linger(4);
    clusters.iter().for_each(|(_, proxy, _)| proxy.requests.store(0, SeqCst));
    linger(10);
    let [few, many] = clusters.each_ref().map(|(_, proxy, _)| proxy.requests.load(SeqCst));

    let counts = format!("{few} requests for 4 partitions, and {many} for 256");
    eprintln!("{counts}");
    assert!(few > 0, "the nodes do not go through the proxy");
    // With 64 times the partitions, this leaves room for chance but not for growth.
    assert!(many <= 2 * few + 50, "{counts}");
    clusters.iter_mut().for_each(|(site, _, up)| _ = site.finish(up));
}
