//! Who gets an answer, and what hostile requests get.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use super::{Query, agent, escape, get_bytes};
use crate::harness::{World, span, wait_for};

pub const TOKEN: &str = "correct-horse-battery-staple";
pub const SECURE: &str = "--tls-cert tls/tls.crt --tls-key tls/tls.key --token-file token";

pub fn make_secrets(world: &World) {
    world.etg("certs tls").succeeds();
    fs::write(world.path("token"), format!("{TOKEN}\n")).unwrap();
}

#[test]
fn off_loopback_it_takes_tls_and_a_token() {
    let world = World::new(1);
    make_secrets(&world);
    fs::write(world.path("short"), "1234").unwrap();
    let refusal = |flags| {
        world.etg(&format!("query --store store --index index --listen 0.0.0.0:0 {flags}")).fails()
    };
    for flags in ["", "--token-file token", "--tls-cert tls/tls.crt --tls-key tls/tls.key"] {
        assert!(refusal(flags).contains("not on loopback"), "{flags}");
    }
    assert!(refusal(&SECURE.replace("file token", "file short")).contains("16 characters"));

    let query = Query::start(&world, &format!("--listen 0.0.0.0:0 {SECURE}"));
    let url = query.url.replace("0.0.0.0", "127.0.0.1");
    let status = |path: &str, authorization: &str| {
        agent()
            .get(format!("{url}{path}"))
            .header("authorization", authorization)
            .call()
            .unwrap()
            .status()
    };
    for path in ["/", "/page/main.js", "/api/services", "/api/v3/services", "/api/etg/status"] {
        for wrong in ["", "Bearer ", "Bearer correct-horse", "Basic Og==", TOKEN] {
            assert_eq!(status(path, wrong), 401, "{path} {wrong}");
        }
        assert_eq!(status(path, &format!("Bearer {TOKEN}")), 200);
        assert_eq!(status(path, "Basic bWU6Y29ycmVjdC1ob3JzZS1iYXR0ZXJ5LXN0YXBsZQ=="), 200);
    }
    assert_eq!((status("/readyz", "").as_u16(), status("/other", "").as_u16()), (200, 401));
    assert!(agent().get(url.replace("https", "http")).call().is_err());
    assert!(!query.process.stderr().contains(TOKEN));
}

#[test]
fn another_sites_name_for_loopback_is_refused() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    for (host, status) in [
        ("evil.example", 403),
        ("localhost.evil.example:1", 403),
        ("localhost:1", 200),
        ("[::1]:1", 200),
        ("host.docker.internal:16686", 200),
        ("etg", 200),
        ("internal.evil.example", 403),
    ] {
        let reply = agent().get(&query.url).header("host", host).call().unwrap();
        assert_eq!(reply.status(), status, "{host}");
    }
}

#[test]
fn no_request_and_no_time_in_a_span_makes_it_fail() {
    let world = World::new(1);
    world.append(0, span("a", u64::MAX, "future", "error=1") + &span("b", 0, "past", "error=1"));
    world.append(0, format!("c|0|1|1|{}|\x1b[2J|||error=1\nc|{0}|1|1|{0}||||\n", u64::MAX));
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "");
    let paths = [
        "etg/groups?seconds=@",
        "etg/groups?end=@",
        "etg/groups?seconds=@&end=@",
        "etg/groups/@",
        "etg/traces?q=@",
        "etg/traces?q=%3E@ns",
        "etg/traces?q=%3C@ns",
        "etg/traces?before=@",
        "etg/traces?limit=@",
        "etg/traces?start=@&end=@",
        "etg/traces/@",
        "etg/traces/@/download",
        "traces/@",
        "v3/traces/@",
        "traces?service=@",
        "traces?service=checkout&limit=@&start=@",
        "traces?service=checkout&tags=@",
        "traces?service=checkout&minDuration=@ns&end=@",
        "traces?traceID=@",
        "services/@/operations",
        "dependencies?endTs=@&lookback=@",
        "v3/traces?query.start_time_min=@&query.start_time_max=@",
        "v3/trace-summaries?query.startTimeMin=0001-01-01T00:00:00Z&query.startTimeMax=@",
        "v3/operations?_é_@=@",
    ];
    let values = [
        "0",
        "1",
        "-1",
        "a",
        "c",
        "4294967295",
        "-9223372036854775808",
        "9223372036854775807",
        "18446744073709551615",
        "9999-12-31T23:59:59+01:00",
        "\"",
        "' OR 1=1 --",
        "a=* OR NEAR(",
        "\0\x1b[2J",
        "../../manifest",
    ];
    for path in paths.iter().flat_map(|path| {
        values.map(|value| path.replace('é', "%C3%A9").replace('@', &escape(value)))
    }) {
        let (status, body) = get_bytes(&query.url, &format!("/api/{path}"));
        assert!(matches!(status, 200 | 400 | 404), "{path}: {}", String::from_utf8_lossy(&body));
        assert!(!body.contains(&0x1b) || status == 400, "{path}");
    }
    assert!(!query.process.stderr().contains('\x1b'));
}

#[test]
fn other_sites_may_link_to_it_and_no_more() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    for (site, destination, status) in [
        ("cross-site", "image", 403),
        ("cross-site", "iframe", 403),
        ("same-site", "empty", 403),
        ("cross-site", "document", 200),
        ("same-origin", "empty", 200),
    ] {
        let request = agent().get(format!("{}/api/services", query.url));
        let reply = request.header("sec-fetch-site", site).header("sec-fetch-dest", destination);
        assert_eq!(reply.call().unwrap().status(), status, "{site} {destination}");
    }
}

#[test]
fn connections_without_the_token_keep_no_one_out() {
    let world = World::new(1);
    make_secrets(&world);
    let query = Query::start(&world, "--token-file token");
    let connect = || TcpStream::connect(query.url.trim_start_matches("http://")).unwrap();
    let ask = |mut socket: &TcpStream, token: &str| {
        let request = format!("HEAD / HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n");
        socket.write_all(request.as_bytes()).ok()?;
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let head = BufReader::new(socket).lines().map_while(Result::ok);
        head.take_while(|line| !line.is_empty()).collect::<Vec<_>>().into_iter().next()
    };
    let strangers: Vec<_> = (0..512).map(|_| connect()).collect();
    wait_for("an answer", || {
        // Asking keeps them from being closed as idle.
        strangers.iter().for_each(|stranger| _ = ask(stranger, "guess"));
        ask(&connect(), TOKEN).filter(|status| status.contains("200"))
    });
}

#[test]
fn behind_a_proxy_it_takes_any_name_and_still_demands_a_token_that_it_has() {
    let world = World::new(1);
    make_secrets(&world);
    for (flags, status) in [("--no-tls", 200), ("--no-tls --token-file token", 401)] {
        let query = Query::start(&world, &format!("--listen 0.0.0.0:0 {flags}"));
        let url = query.url.replace("0.0.0.0", "127.0.0.1");
        assert_eq!(agent().get(url).header("host", "etg.example").call().unwrap().status(), status);
    }
}

#[test]
fn only_the_pages_own_section_of_a_file_puts_it_behind_a_proxy() {
    let world = World::new(1);
    make_secrets(&world);
    for (file, status) in [("[query]\nno-tls = true", 200), ("no-tls = true", 403)] {
        fs::write(world.path("etg.toml"), file).unwrap();
        let query = Query::start(&world, "--config etg.toml");
        let reply = agent().get(&query.url).header("host", "etg.example").call().unwrap();
        assert_eq!(reply.status(), status, "{file}");
    }
    assert!(Query::start(&world, &format!("--config etg.toml {SECURE}")).url.starts_with("https"));
    let mut open =
        world.etg("query --store store --index index --listen 0.0.0.0:0 --config etg.toml");
    assert!(open.fails().contains("not on loopback"));
}
