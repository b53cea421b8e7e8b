//! The names of a span's peer, and the signature by which alike calls and messages are known.
//!
//! What is learned must not grow with the number of pods or devices. So a destination goes by its template, or by its name without
//! IDs. A host that is an address, or has an ID or a mask of redaction in its name, stands for one instance of something that the span does not name. Such calls
//! go by the place that makes them, which is their service and their name, together with the network or the rest of the host's name.
//! That place is all there is to go by if a span names no peer at all.

use std::borrow::Cow;
use std::net::{IpAddr, Ipv4Addr};

use etg_conventions::{Key, MASK, without_ids};
use etg_core::{Awaited, Signature};

use crate::value::{Text, Value};

/// So many leading bytes of an IPv4 and of an IPv6 address are the same for many pods of a cluster.
const NETWORK_BYTES: [usize; 2] = [2, 6];
/// How brokers name the queues that they make up for replies.
const REPLY_QUEUES: [&str; 2] = ["amq.gen-", "_INBOX."];

/// The attributes that name a span's peer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Peer<'a> {
    destination: Option<Text<'a>>,
    template: Option<Text<'a>>,
    /// Its destination is temporary or anonymous, so the name of that means nothing.
    is_temporary: bool,
    service: Option<Text<'a>>,
    pub rpc_service: Option<Text<'a>>,
    host: Option<Text<'a>>,
    port: Option<i64>,
    url: Option<Text<'a>>,
    ip_address: Option<Text<'a>>,
}

impl<'a> Peer<'a> {
    /// Takes in an attribute. Those that name no peer are ignored, and OpenTracing's give way to OpenTelemetry's.
    pub fn read(&mut self, key: Key, value: Value<'a>) {
        let number = |value: &Value| value.borrowed().integer();
        match key {
            Key::Destination => self.destination = value.into_text(),
            Key::DestinationTemplate => self.template = value.into_text(),
            Key::TemporaryDestination | Key::AnonymousDestination => {
                self.is_temporary |= value.into_text().as_deref() == Some(b"true")
            }
            Key::PeerService => self.service = value.into_text(),
            Key::RpcService => self.rpc_service = value.into_text(),
            Key::ServerAddress => self.host = value.into_text(),
            Key::ServerPort => self.port = number(&value),
            Key::Url => self.url = value.into_text(),
            Key::PeerAddress => self.ip_address = value.into_text(),
            Key::OpenTracingDestination if self.destination.is_none() => {
                self.destination = value.into_text()
            }
            Key::OpenTracingHost if self.host.is_none() => self.host = value.into_text(),
            Key::OpenTracingPort if self.port.is_none() => self.port = number(&value),
            Key::OpenTracingAddress | Key::OpenTracingIpv4 | Key::OpenTracingIpv6
                if self.ip_address.is_none() =>
            {
                let dotted = |it: i64| Ipv4Addr::from(it as u32).to_string().into_bytes().into();
                self.ip_address = number(&value).map(dotted).or(value.into_text());
            }
            _ => {}
        }
    }

    /// Whether the span names any peer.
    pub fn is_named(&self) -> bool {
        self.names().next().is_some()
    }

    /// Whether it names a queue, if only by a template.
    pub fn is_queue(&self) -> bool {
        self.destination.is_some() || self.template.is_some()
    }

    /// The names of its queue.
    pub fn queue_names(&self) -> impl Iterator<Item = &str> {
        [&self.destination, &self.template].into_iter().filter_map(utf8)
    }

    /// The signature of its queue, unless the name of that means nothing.
    pub fn queue_signature(&self, awaited: Awaited) -> Option<Signature> {
        let name =
            utf8(&self.template).or(utf8(&self.destination).filter(|_| !self.has_reply_queue()));
        let name = name.filter(|it| !it.contains(MASK))?;
        Some(signature_of(awaited, &without_ids(name.as_bytes()), self.port))
    }

    fn has_reply_queue(&self) -> bool {
        let is_made_up = |name: &str| REPLY_QUEUES.iter().any(|it| name.starts_with(it));
        self.is_temporary || utf8(&self.destination).is_some_and(is_made_up)
    }

    /// The signature of a call or a message, whose span has this `name` and is of the `service` with this hash.
    pub fn signature(&self, awaited: Awaited, service: u32, name: &[u8]) -> Signature {
        let of_place = |name: &[u8], rest: &[u8]| {
            let place = [&service.to_le_bytes(), &*without_ids(name), &[0], rest].concat();
            signature_of(awaited, &place, self.port)
        };
        if let Some(queue) = self.queue_signature(awaited) {
            return queue;
        } else if self.has_reply_queue() {
            // The span's name has that of the queue in it.
            return of_place(b"", b"");
        }
        let hosts = (0..5).filter_map(|rank| match rank {
            0 => utf8(&self.service),
            1 => utf8(&self.host),
            2 => utf8(&self.url).and_then(authority),
            3 => utf8(&self.rpc_service),
            _ => utf8(&self.ip_address).map(|it| authority(it).unwrap_or(it)),
        });
        let mut first_instance = None;
        for host in hosts {
            let Some(common) = common_part(host) else {
                return signature_of(awaited, host.as_bytes(), self.port);
            };
            first_instance.get_or_insert(common);
        }
        of_place(name, &first_instance.unwrap_or_default())
    }

    /// The [signature](Self::signature) that versions up to 14 gave it, if it names a peer.
    pub fn former_signature(&self, awaited: Awaited) -> Option<Signature> {
        let name = ([&self.destination, &self.service, &self.host].into_iter().find_map(utf8))
            .or_else(|| utf8(&self.url).and_then(authority))
            .or_else(|| utf8(&self.rpc_service).or(utf8(&self.ip_address)))?;
        Some(signature_of(awaited, name.as_bytes(), self.port))
    }

    /// The values of its [`etg_conventions::PEER_KEYS`].
    pub fn texts(&self) -> [&[u8]; 4] {
        [&self.host, &self.service, &self.rpc_service, &self.url]
            .map(|it| it.as_deref().unwrap_or_default())
    }

    /// The name that means most to a person.
    pub fn name(&self) -> Option<String> {
        let (name, port) = self.names().next()?;
        Some(port.map_or_else(|| name.into(), |port| format!("{name}:{port}")))
    }

    /// All names, beginning with the one that means most to a person. A host has its port, if that is known.
    pub fn names(&self) -> impl Iterator<Item = (&str, Option<i64>)> {
        let plain = |text| utf8(text).map(|name| (name, None));
        let with_port = move |text| {
            let (host, port) = split_port(utf8(text).map(|it| authority(it).unwrap_or(it))?);
            Some((host, port.or(self.port)))
        };
        // Callers mostly need only the first, so each is worked out when it is asked for.
        (0..7).filter_map(move |rank| match rank {
            0 => plain(&self.template),
            1 => plain(&self.destination),
            2 => plain(&self.service),
            3 => with_port(&self.host),
            4 => utf8(&self.url).and_then(authority).map(split_port),
            5 => with_port(&self.ip_address),
            _ => plain(&self.rpc_service),
        })
    }
}

fn signature_of(awaited: Awaited, name: &[u8], port: Option<i64>) -> Signature {
    let port = port.filter(|_| awaited == Awaited::Callee).unwrap_or(0);
    Signature::new(awaited, [name, &port.to_le_bytes()])
}

/// If `authority` stands for one of many instances, what it has in common with the others.
fn common_part(authority: &str) -> Option<Vec<u8>> {
    let (host, port) = split_port(authority);
    let common = match host.parse().map(|it: IpAddr| it.to_canonical()) {
        Ok(address) if address.is_loopback() => return None,
        Ok(IpAddr::V4(address)) => address.octets()[..NETWORK_BYTES[0]].to_vec(),
        Ok(IpAddr::V6(address)) => address.octets()[..NETWORK_BYTES[1]].to_vec(),
        Err(_) if host.contains(MASK) => host.into(),
        Err(_) => match without_ids(host.as_bytes()) {
            Cow::Borrowed(_) => return None,
            Cow::Owned(rest) => rest,
        },
    };
    Some([&common[..], &port.unwrap_or(0).to_le_bytes()].concat())
}

fn utf8<'a>(text: &'a Option<Text>) -> Option<&'a str> {
    str::from_utf8(text.as_deref()?).ok()
}

/// The host and port of a URL, without any credentials.
fn authority(url: &str) -> Option<&str> {
    // These texts are too short for the searches of `str` to pay.
    let rest = &url[url.as_bytes().windows(3).position(|it| it == b"://")? + 3..];
    let end = rest.bytes().position(|it| matches!(it, b'/' | b'?' | b'#')).unwrap_or(rest.len());
    Some(&rest[rest[..end].bytes().rposition(|it| it == b'@').map_or(0, |at| at + 1)..end])
}

fn split_port(authority: &str) -> (&str, Option<i64>) {
    let colon = authority.bytes().rposition(|it| it == b':');
    match colon.map(|at| (&authority[..at], &authority[at + 1..])) {
        // An IPv6 address has colons of its own, and is in brackets if a port follows.
        Some((host, port)) if !host.contains(':') || host.ends_with(']') => {
            (host.trim_matches(['[', ']']), port.parse().ok())
        }
        _ => (authority.trim_matches(['[', ']']), None),
    }
}

/// Whether `name` matches one of the `silent_peers`.
pub(crate) fn is_silent(name: &str, silent_peers: &[String]) -> bool {
    silent_peers.iter().any(|pattern| matches(pattern.as_bytes(), name.as_bytes()))
}

/// Whether the peer is silent by its `name` alone, or with its `port`.
pub(crate) fn is_silent_at((name, port): (&str, Option<i64>), silent_peers: &[String]) -> bool {
    let may_name_port = |pattern: &String| {
        pattern.contains(':') || pattern.ends_with(|it: char| it.is_ascii_digit())
    };
    let port = port.filter(|_| silent_peers.iter().any(may_name_port));
    is_silent(name, silent_peers)
        || port.is_some_and(|port| is_silent(&format!("{name}:{port}"), silent_peers))
}

/// Whether `name` is `pattern` in upper or lower case, with any text for each `*`.
fn matches(pattern: &[u8], name: &[u8]) -> bool {
    // Most names differ from a pattern at one of its ends.
    let may_be = |own: Option<&u8>, other: Option<&u8>| match own.zip(other) {
        Some((own, other)) => *own == b'*' || own.eq_ignore_ascii_case(other),
        None => true,
    };
    may_be(pattern.first(), name.first())
        && may_be(pattern.last(), name.last())
        && matches_piece_by_piece(pattern, name)
}

fn matches_piece_by_piece(pattern: &[u8], name: &[u8]) -> bool {
    let mut pieces = pattern.split(|&it| it == b'*');
    let (first, last) = (pieces.next().unwrap_or_default(), pieces.next_back());
    let Some(last) = last else { return name.eq_ignore_ascii_case(first) };
    let Some(middle) =
        name.len().checked_sub(last.len()).and_then(|end| name.get(first.len()..end))
    else {
        return false;
    };
    let after = |rest: &'_ [u8], piece: &[u8]| {
        Some(rest.windows(piece.len()).position(|it| it.eq_ignore_ascii_case(piece))? + piece.len())
    };
    name[..first.len()].eq_ignore_ascii_case(first)
        && name[name.len() - last.len()..].eq_ignore_ascii_case(last)
        && pieces
            .filter(|it| !it.is_empty())
            .try_fold(middle, |rest, piece| Some(&rest[after(rest, piece)?..]))
            .is_some()
}

#[cfg(test)]
mod masked_tests {
    use super::*;

    #[test]
    fn peers_whose_names_are_masked_are_told_apart_by_the_places_that_call_them() {
        for (key, text) in [
            (Key::ServerAddress, "****"),
            (Key::PeerService, "****"),
            (Key::Url, "http://****:8080/cart"),
            (Key::Destination, "****"),
        ] {
            let mut peer = Peer::default();
            peer.read(key, Value::Text(text.as_bytes().into()));
            let [one, other] = [b"pay", b"log"].map(|it| peer.signature(Awaited::Callee, 1, it));
            assert_ne!(one, other, "{key:?}");
        }
    }
}
