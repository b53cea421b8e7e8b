//! A sender that cannot connect because of the receiver's certificate counts as refused, so that traces wait for it.

use std::future::pending;
use std::sync::Arc;

use etg_core::{Bounds, Distance, Settings};
use etg_log::{AppendLimits, Identity, Log};
use etg_receive::{Access, Credentials, Limits, Listener, Receiver, TlsFiles, serve};
use etg_store::Manifest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A TLS record with the fatal alert `bad_certificate`.
const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 42];

fn access_until(year: i32) -> Access {
    let (folder, key) = (tempfile::tempdir().unwrap(), rcgen::KeyPair::generate().unwrap());
    let mut params = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
    params.not_after = rcgen::date_time_ymd(year, 1, 1);
    let file = folder.path().join("both.pem");
    let own = params.self_signed(&key).unwrap().pem();
    params.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let unneeded = params.self_signed(&key).unwrap().pem();
    std::fs::write(&file, own + &unneeded + &key.serialize_pem()).unwrap();
    let files = TlsFiles { certificate: file.clone(), key: file, client_authorities: None };
    let access = Access::default();
    access.set(Credentials::load(Some(&files), None).unwrap());
    access
}

#[tokio::test]
async fn a_failed_handshake_is_a_refusal_only_while_the_certificate_has_expired() {
    for (year, refusals) in [(2001, 1), (4001, 0)] {
        let log = Log::new(Arc::new(object_store::memory::InMemory::new()));
        log.initialise(1).await.unwrap();
        let bounds = Bounds { reach: Distance::millis(1000), lookback: None };
        let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
        let appender = log.appender(0, AppendLimits::default());
        let receiver =
            Receiver::new(appender.clone(), &manifest, Limits::within(1 << 30), access_until(year));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.address().unwrap();
        let turn_down = async {
            let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
            socket.write_all(&ALERT).await.unwrap();
            _ = socket.read_to_end(&mut Vec::new()).await;
        };
        tokio::select! {
            () = serve(receiver, vec![listener], pending::<()>(), pending::<()>()) => unreachable!(),
            () = turn_down => {}
        }
        let now = (std::time::SystemTime::now(), Default::default());
        let identity = Identity { now, address: "", answers_at: None };
        appender.report_until(identity, std::future::ready(())).await;
        assert_eq!(log.reports().await.unwrap()[0].refused_requests, refusals, "{year}");
    }
}
