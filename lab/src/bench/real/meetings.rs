//! How the machines of a run keep in step. At a *meeting*, each hands in a value, and waits until it has those of all.
//!
//! All machines hold the same meetings in the same order, so a meeting is known by its number. Whatever decides
//! whether there is a further one must therefore be a function of an earlier one's values. The leading machine keeps
//! the values. On one machine, a meeting only returns its own.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::TcpStream;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use etg_harness::{interrupt, wait_until};
use http::{Method, Response, StatusCode};
use http_body_util::Full;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::machines::Machines;
use crate::bench::server::Server;

/// Longer than any machine takes to generate its requests ahead.
const TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The path under which a machine says why it has given up.
const FAILURE: &str = "/failure";

pub struct Meetings {
    url: Option<String>,
    agent: ureq::Agent,
    place: usize,
    held: Cell<u64>,
    server: Option<Server>,
}

impl Meetings {
    pub fn join(machines: &Machines) -> Result<Self> {
        let ((place, count), address) = (machines.place(), machines.meeting_address());
        ensure!(place < count, "--me is in none of the lists of machines");
        let values = Arc::<Mutex<BTreeMap<String, Bytes>>>::default();
        let server =
            address.filter(|_| machines.is_leading()).map(|address| {
                Server::start("meetings", address, move |head, body| {
                    let response = answer(
                        &mut values.lock().unwrap(),
                        count,
                        &head.method,
                        head.uri.path(),
                        body,
                    );
                    async move {
                        Ok(Response::builder().status(response.0).body(Full::new(response.1))?)
                    }
                })
            });
        let server = server.transpose()?;
        let is_open = || address.is_none_or(|address| TcpStream::connect(address).is_ok());
        ensure!(
            wait_until(TIMEOUT, || is_open() || interrupt::check().is_err()),
            "the first of --readers-on does not answer"
        );
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(TIMEOUT)).build().into();
        Ok(Self {
            url: address.map(|it| format!("http://{it}")),
            agent,
            place,
            held: Cell::new(0),
            server,
        })
    }

    /// The values of all machines, in the same order on each.
    pub fn meet<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        self.hold(value, true)
    }

    /// The last meeting. Only the leading machine waits, and the others get no values.
    pub fn hand_in<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        self.hold(value, self.server.is_some())
    }

    /// Makes the others fail at their next meeting, if they can still be told.
    pub fn give_up(&self, error: &anyhow::Error) {
        if let Some(url) = &self.url {
            _ = self.agent.put(format!("{url}{FAILURE}")).send(format!("{error:#}"));
        }
    }

    fn hold<T: Serialize + DeserializeOwned>(&self, value: T, waits: bool) -> Result<Vec<T>> {
        let Some(url) = &self.url else { return Ok(vec![value]) };
        let url = format!("{url}/{}/", self.held.replace(self.held.get() + 1));
        let (gone, began) = ("the leading machine has gone", Instant::now());
        self.agent
            .put(format!("{url}{}", self.place))
            .send(postcard::to_stdvec(&value)?)
            .context(gone)?;
        let mut values = Vec::new();
        while waits && values.is_empty() {
            interrupt::check()?;
            ensure!(began.elapsed() < TIMEOUT, "some machine has not come for {TIMEOUT:?}");
            let mut response = self.agent.get(&url).call().context(gone)?;
            let mut rest = &response.body_mut().with_config().read_to_vec()?[..];
            if response.status() != StatusCode::OK {
                bail!("another machine has failed: {}", String::from_utf8_lossy(rest));
            } else if rest.is_empty() {
                thread::sleep(POLL_INTERVAL);
            }
            while !rest.is_empty() {
                let (value, after) = postcard::take_from_bytes(rest)?;
                values.push(value);
                rest = after;
            }
        }
        Ok(values)
    }
}

/// A read gets a meeting's values one after the other, or nothing while it has fewer than `count`.
fn answer(
    values: &mut BTreeMap<String, Bytes>,
    count: usize,
    method: &Method,
    path: &str,
    body: Bytes,
) -> (StatusCode, Bytes) {
    if method == Method::PUT {
        values.entry(path.into()).or_insert(body);
        return (StatusCode::OK, Bytes::new());
    } else if let Some(reason) = values.get(FAILURE) {
        return (StatusCode::GONE, reason.clone());
    }
    let of_meeting = values.range(path.to_owned()..).take_while(|(key, _)| key.starts_with(path));
    let of_meeting = Vec::from_iter(of_meeting.map(|(_, value)| &value[..]));
    (
        StatusCode::OK,
        if of_meeting.len() < count { Bytes::new() } else { of_meeting.concat().into() },
    )
}
