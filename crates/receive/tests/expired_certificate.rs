//! A sender that cannot connect because of the receiver's certificate counts as refused, so that traces wait for it.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;

use etg_core::{Bounds, Distance, Settings};
use etg_log::{AppendLimits, Identity, Log};
use etg_receive::{Access, Credentials, Limits, Listener, Receiver, TlsFiles, serve};
use etg_store::Manifest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, crypto};

/// A TLS record with the fatal alert `bad_certificate`.
const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 42];

/// Those with a certificate that expires in this `year`, and a client that trusts it.
fn credentials_until(year: i32) -> (Credentials, Arc<ClientConfig>) {
    let (folder, key) = (tempfile::tempdir().unwrap(), rcgen::KeyPair::generate().unwrap());
    let mut params = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
    params.not_after = rcgen::date_time_ymd(year, 1, 1);
    let file = folder.path().join("both.pem");
    let (own, mut roots) = (params.self_signed(&key).unwrap(), RootCertStore::empty());
    roots.add(own.der().clone()).unwrap();
    params.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let unneeded = params.self_signed(&key).unwrap().pem();
    std::fs::write(&file, own.pem() + &unneeded + &key.serialize_pem()).unwrap();
    let files = TlsFiles { certificate: file.clone(), key: file, client_authorities: None };
    (Credentials::load(Some(&files), None).unwrap(), trusting(roots))
}

/// The refusals that `clients` cause at a receiver which starts with these `credentials`.
async fn refusals(credentials: Credentials, clients: impl AsyncFnOnce(SocketAddr, &Access)) -> u64 {
    let log = Log::new(Arc::new(object_store::memory::InMemory::new()));
    log.initialise(1).await.unwrap();
    let bounds = Bounds { reach: Distance::millis(1000), lookback: None };
    let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
    let (appender, access) = (log.appender(0, AppendLimits::default()), Access::default());
    access.set(credentials);
    let receiver =
        Receiver::new(appender.clone(), &manifest, Limits::within(1 << 30), access.clone());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address().unwrap();
    tokio::select! {
        () = serve(receiver, vec![listener], pending::<()>(), pending::<()>()) => unreachable!(),
        () = clients(address, &access) => {}
    }
    let now = (std::time::SystemTime::now(), Default::default());
    let identity = Identity { now, address: "", answers_at: None };
    appender.report_until(identity, std::future::ready(())).await;
    log.reports().await.unwrap()[0].refused_requests
}

/// Sends these `bytes`, hangs up, and waits until the receiver has too.
async fn hang_up_after(bytes: &[u8], address: SocketAddr) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    close(socket).await;
}

async fn close(mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin) {
    _ = stream.shutdown().await;
    _ = stream.read_to_end(&mut Vec::new()).await;
}

fn trusting(roots: RootCertStore) -> Arc<ClientConfig> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    builder.unwrap().with_root_certificates(roots).with_no_client_auth().into()
}

/// A connection on which a request has been accepted.
async fn sender(config: &Arc<ClientConfig>, address: SocketAddr) -> TlsStream<TcpStream> {
    let request = "POST /v1/traces HTTP/1.1\r\nhost: localhost\r\n\
                   content-type: application/json\r\ncontent-length: 2\r\n\r\n{}";
    let socket = TcpStream::connect(address).await.unwrap();
    let connecting =
        TlsConnector::from(config.clone()).connect("localhost".try_into().unwrap(), socket);
    let (mut stream, mut reply) = (connecting.await.unwrap(), [0; 12]);
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"HTTP/1.1 200");
    stream
}

#[tokio::test]
async fn a_failed_handshake_is_a_refusal_only_while_the_certificate_has_expired() {
    for (year, count) in [(2001, 1), (4001, 0)] {
        let turn_down = async |address, _: &Access| hang_up_after(&ALERT, address).await;
        assert_eq!(refusals(credentials_until(year).0, turn_down).await, count, "{year}");
    }
}

#[tokio::test]
async fn so_is_a_sender_hanging_up_on_the_certificate_but_not_a_probe_of_the_port() {
    for (year, says_hello, count) in [(2001, true, 1), (4001, true, 0), (2001, false, 0)] {
        let ((credentials, config), mut hello) = (credentials_until(4001), Vec::new());
        if says_hello {
            let mut client =
                ClientConnection::new(config.clone(), "localhost".try_into().unwrap()).unwrap();
            client.write_tls(&mut hello).unwrap();
        }
        let hang_up = async |address, access: &Access| {
            close(sender(&config, address).await).await;
            access.set(credentials_until(year).0);
            hang_up_after(&hello, address).await;
        };
        assert_eq!(refusals(credentials, hang_up).await, count, "{year} {says_hello}");
    }
}

#[tokio::test]
async fn an_alert_is_a_refusal_even_while_every_sender_still_has_its_connection() {
    for has_one_left in [false, true] {
        let (credentials, config) = credentials_until(4001);
        let clients = async |address, access: &Access| {
            let (_staying, other) =
                (sender(&config, address).await, sender(&config, address).await);
            access.set(credentials_until(2001).0);
            if has_one_left {
                close(other).await;
            }
            hang_up_after(&ALERT, address).await;
        };
        assert_eq!(refusals(credentials, clients).await, 1);
    }
}
