//! Garbage and oversized messages on the nodes' ports harm nothing.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Block, WindowId};
use etg_rpc::grpc::headers;
use etg_rpc::protocol::{Call, Pull, Slice, encode};
use etg_store::Location;
use etg_stream::StreamId;
use futures::channel::oneshot;
use futures::future::{join_all, poll_fn, select};
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::timeout;

use crate::harness::{SMALL_BUDGET_BYTES, Traffic, World, linger, noise};

/// How long an attacker waits for a node that neither reads on nor hangs up, as is its right.
const PATIENCE: Duration = Duration::from_secs(3);

/// Runs `attack` on every node's address at once. What it returns is kept until the work is done.
fn survives<Kept: Send>(attack: impl Fn(&str) -> Kept + Sync) {
    survives_insider(|addr, _| attack(addr));
}

/// The same, and the attacker is told the store's ID.
fn survives_insider<Kept: Send>(attack: impl Fn(&str, u64) -> Kept + Sync) {
    survives_with_flags("--no-tls", attack);
}

/// Nodes use TLS by default, so bytes that are no handshake are tried on those too.
fn survives_with_and_without_tls<Kept: Send>(attack: impl Fn(&str) -> Kept + Sync) {
    survives(&attack);
    survives_with_flags("", |addr, _| attack(addr));
}

fn survives_with_flags<Kept: Send>(flags: &str, attack: impl Fn(&str, u64) -> Kept + Sync) {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(&format!(
        "--collectors 2 --reach 100 --memory 64MiB --assembler-memory 64MiB --no-restart {flags}"
    ));
    world.await_traces(&mut up, 1);

    let store = Location::Folder(world.path("store")).open().unwrap().unwrap();
    let (nodes, store_id) = (world.nodes(), block_on(store.manifest()).unwrap().unwrap().id);
    let _kept: Vec<Kept> = std::thread::scope(|scope| {
        let attackers: Vec<_> =
            nodes.iter().map(|node| scope.spawn(|| attack(&node.addr, store_id))).collect();
        Traffic::SMALL.append(&world, 20_000..60_000);
        attackers.into_iter().map(|attacker| attacker.join().unwrap()).collect()
    });
    Traffic::SMALL.append(&world, 60_000..100_000);
    world.pad_streams(100);
    assert!(nodes.iter().all(|node| node.is_alive()), "a node died");
    world.await_all_traces(&mut up);
    for node in &nodes {
        let peak_bytes = node.peak_memory_bytes().expect("a node died");
        assert!(
            peak_bytes <= SMALL_BUDGET_BYTES,
            "{} {} took {peak_bytes} bytes",
            node.role,
            node.id
        );
    }
    world.finish(&mut up);
}

/// Without the ID no message is read, so the limits on messages are tried with it too.
fn survives_with_and_without_the_id<Kept: Send>(
    attack: impl Fn(&str, &[(&str, u64)]) -> Kept + Sync,
) {
    survives(|addr| attack(addr, &[]));
    survives_insider(|addr, store_id| attack(addr, &headers(store_id)));
}

fn garbage(seed: u64, length_bytes: u64) -> Vec<u8> {
    (0..length_bytes).map(|index| noise(index, seed) as u8).collect()
}

fn send_raw(addr: &str, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(addr).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    // The node may well hang up before we are through.
    let _ = socket.write_all(bytes);
    socket
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

async fn connect(addr: &str) -> Option<SendRequest<Bytes>> {
    let socket = tokio::net::TcpStream::connect(addr).await.ok()?;
    socket.set_nodelay(true).ok()?;
    let (client, connection) = h2::client::handshake(socket).await.ok()?;
    tokio::spawn(connection);
    Some(client)
}

/// Sends as fast as the node's flow control allows.
async fn send(stream: &mut SendStream<Bytes>, mut bytes: Bytes) -> Option<()> {
    while !bytes.is_empty() {
        stream.reserve_capacity(bytes.len());
        let granted_bytes = poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        stream.send_data(bytes.split_to(granted_bytes.min(bytes.len())), false).ok()?;
    }
    Some(())
}

/// One gRPC call whose message claims a length. If `body` falls short of it, the call stays open.
async fn call(
    client: SendRequest<Bytes>,
    claimed_bytes: u32,
    body: Bytes,
) -> Option<http::Response<RecvStream>> {
    call_with(client, &[], claimed_bytes, body).await
}

async fn call_with(
    client: SendRequest<Bytes>,
    headers: &[(&str, u64)],
    claimed_bytes: u32,
    body: Bytes,
) -> Option<http::Response<RecvStream>> {
    let request = http::Request::post("http://node/etg.v1.Work/Call")
        .header("content-type", "application/grpc");
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let request = request.header("te", "trailers").body(()).unwrap();
    let (response, mut stream) = client.ready().await.ok()?.send_request(request, false).ok()?;
    let is_whole = body.len() >= claimed_bytes as usize;
    send(&mut stream, [&[0], &claimed_bytes.to_be_bytes()[..]].concat().into()).await?;
    send(&mut stream, body).await?;
    if is_whole {
        stream.send_data(Bytes::new(), true).ok()?;
    }
    response.await.ok()
}

/// A `Frame` of the nodes' protocol that holds `message`.
fn framed(message: &[u8]) -> Bytes {
    let mut frame = Vec::new();
    prost::encoding::bytes::encode(1, &message.to_vec(), &mut frame);
    frame.into()
}

#[test]
fn raw_garbage() {
    survives_with_and_without_tls(|addr| {
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
        for seed in 0..50 {
            let bytes = garbage(seed, 1 << (seed % 21));
            send_raw(addr, &bytes);
            send_raw(addr, &[preface, &bytes[..]].concat());
        }
        send_raw(addr, b"GET / HTTP/1.1\r\nHost: node\r\n\r\n");
        send_raw(addr, &vec![0; 100 << 20]);
    });
}

#[test]
fn connections_that_say_little_and_stay() {
    survives_with_and_without_tls(|addr| {
        (0..100)
            .map(|n| send_raw(addr, &b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..n % 25]))
            .collect::<Vec<_>>()
    });
}

#[test]
fn many_calls_at_once_with_many_tiny_headers() {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let name = |n: u16| [0, 3, b'a' + (n % 26) as u8, b'a' + (n / 26) as u8, b'a', 0];
    survives(|addr| {
        for count in [440, 50] {
            let mut headers = b"\x83\x86\x04\x01/\x01\x01x".to_vec();
            headers.extend((0..count).flat_map(name));
            let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
            let preface = [preface, frame(4, 0, 0, &[]), frame(4, 1, 0, &[])].concat();
            let mut sockets = Vec::from_iter((0..44).map(|_| send_raw(addr, &preface)));
            for round in 0..3 {
                // These keep the node busy, so that it finds all the calls at once.
                let (busy, calling) = sockets.split_at_mut(4);
                busy.iter_mut()
                    .for_each(|it| _ = it.write_all(&frame(0xfb, 0, 0, &[]).repeat(300_000)));
                let calls =
                    (0..130).map(|call| frame(1, 4, 2 * (130 * round + call) + 1, &headers));
                let calls = Vec::from_iter(calls.flatten());
                calling.iter_mut().for_each(|it| _ = it.write_all(&calls));
                linger(1);
            }
        }
    });
}

#[test]
fn well_framed_garbage() {
    survives_with_and_without_the_id(|addr, headers| {
        block_on(async {
            let client = connect(addr).await.unwrap();
            let calls = (0..4000).map(|seed| {
                // Mostly small numbers and huge ones, which have the best chance to decode as a request.
                let likely = |byte: u8| {
                    [0, 0, 0, 1, 1, 2, 0xff, 0xff, byte / 32, byte][usize::from(byte) % 10]
                };
                let message: Vec<u8> = garbage(seed, seed % 64).into_iter().map(likely).collect();
                // Every other one is garbage only inside its frame.
                let body = if seed % 2 == 0 { message.into() } else { framed(&message) };
                timeout(PATIENCE, call_with(client.clone(), headers, body.len() as u32, body))
            });
            let mut answered = 0;
            let mut calls = calls.peekable();
            while calls.peek().is_some() {
                answered +=
                    join_all(calls.by_ref().take(50)).await.into_iter().flatten().flatten().count();
            }
            assert!(answered > 0, "the attack never reached the node");
        });
        // Every 2 s a node looks whether the store has the plans that its calls have implied.
        linger(3);
    });
}

#[test]
fn oversized_messages() {
    let body = Bytes::from(vec![1; 200 << 20]);
    survives_with_and_without_the_id(|addr, headers| {
        block_on(async {
            for claimed_bytes in [u32::MAX, 200 << 20, 60 << 20, 30 << 20, 15 << 20, 3 << 20] {
                let body = body.slice(..body.len().min(claimed_bytes as usize));
                let _ = timeout(PATIENCE, async {
                    call_with(connect(addr).await?, headers, claimed_bytes, body).await
                })
                .await;
            }
        });
    });
}

#[test]
fn many_large_messages_that_never_finish() {
    let body = Bytes::from(vec![1; 4 << 20]);
    survives_with_and_without_the_id(|addr, headers| {
        block_on(async {
            for claimed_bytes in [250_000, 1_000_000, 4_000_000] {
                let connection = async || {
                    let client = connect(addr).await?;
                    let unfinished = || {
                        call_with(
                            client.clone(),
                            headers,
                            claimed_bytes,
                            body.slice(..claimed_bytes as usize - 1),
                        )
                    };
                    Some(join_all((0..16).map(|_| unfinished())).await)
                };
                let _ = timeout(PATIENCE, join_all((0..32).map(|_| connection()))).await;
            }
        });
    });
}

#[test]
fn a_thousand_connections_with_unfinished_messages() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let body = Bytes::from(vec![1; 200_000]);
    survives_with_and_without_the_id(|addr, headers| {
        let unfinished =
            async || call_with(connect(addr).await?, headers, 200_001, body.clone()).await;
        block_on(async {
            timeout(2 * PATIENCE, join_all((0..1000).map(|_| unfinished()))).await.is_ok()
        })
    });
}

#[test]
fn unfinished_calls_that_stay_do_not_stop_the_work() {
    survives(|addr| {
        let (addr, (kept, released)) = (addr.to_owned(), oneshot::channel::<()>());
        // On a thread that outlives the attack, so that the connections go on answering pings.
        std::thread::spawn(move || {
            let connection = async || {
                let client = connect(&addr).await?;
                Some(join_all((0..128).map(|_| call(client.clone(), 100, Bytes::new()))).await)
            };
            block_on(select(join_all((0..32).map(|_| connection())), released));
        });
        linger(2);
        kept
    });
}

#[test]
fn the_message_that_grows_most_when_it_is_decoded() {
    let (start, end, counts, digest, lines, filter) = Default::default();
    let block = Block { stream: StreamId(0), start, end, counts, digest };
    let slice = Slice { block, lines, listed_in: WindowId(0) };
    let slices = vec![slice.clone(); 1_026_000 / encode(&slice).len()];
    let body = framed(&encode(&Call::Pull(Pull {
        purpose: Default::default(),
        slices,
        skip_bytes: 0,
        filter,
        bytes_max: 1,
        shard: None,
    })));
    assert!((1_000_000..1 << 20).contains(&body.len()), "it is not as large as a request may be");
    survives_insider(|addr, store_id| {
        for headers in [headers(!store_id), headers(store_id)] {
            let bytes = body.len() as u32;
            block_on(async {
                call_with(connect(addr).await?, &headers, bytes, body.clone()).await
            });
        }
    });
}

/// Or those who come again and again would hold all places for calls, for ever.
#[test]
fn a_caller_of_another_store_is_refused_before_its_message_has_come() {
    survives_insider(|addr, store_id| {
        for headers in [&[][..], &headers(!store_id)] {
            let reply = block_on(async {
                let client = connect(addr).await.unwrap();
                let request = http::Request::post("http://node/etg.v1.Work/Call");
                let request =
                    headers.iter().fold(request, |all, &(name, value)| all.header(name, value));
                let mut client = client.ready().await.unwrap();
                let (reply, _open) = client.send_request(request.body(()).unwrap(), false).unwrap();
                reply.await.unwrap()
            });
            assert_eq!(reply.headers()["grpc-status"], "7", "permission denied");
        }
    });
}
