//! The names of attributes that mean the same.

/// Declares [`Key`] from one line for each meaning. The names are literals, so that comparing with them needs no call.
macro_rules! keys {
    ($($(#[$doc:meta])* $key:ident: $($name:literal)|+,)*) => {
        /// The meaning of an attribute.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
        pub enum Key {
            $($(#[$doc])* $key,)*
        }

        impl Key {
            pub(crate) const ALL: &[Self] = &[$(Self::$key),*];

            /// The meaning of the attribute with this `name`, if the table has it.
            #[inline]
            pub fn of(name: &[u8]) -> Option<Self> {
                // A `match` would branch on every byte. These become one branch on the length, and comparisons of whole words.
                $(if $(name == $name)||+ {
                    return Some(Self::$key);
                })*
                None
            }

            /// All its names. The current one comes first.
            pub const fn names(self) -> &'static [&'static str] {
                match self {
                    $(Self::$key => const { &[$(text($name)),+] },)*
                }
            }
        }
    };
}

keys! {
    /// The method of an HTTP request.
    HttpMethod: b"http.request.method" | b"http.method",
    /// The status of an HTTP response.
    HttpStatus: b"http.response.status_code" | b"http.status_code",
    /// The template of the path that a server has matched.
    HttpRoute: b"http.route",
    /// The whole URL of a request.
    Url: b"url.full" | b"http.url",
    /// The scheme of that URL.
    UrlScheme: b"url.scheme" | b"http.scheme",
    /// The header `User-Agent`. The last name is Envoy's.
    UserAgent: b"user_agent.original" | b"http.user_agent" | b"user_agent",
    /// The kind of RPC, such as `grpc`.
    RpcSystem: b"rpc.system.name" | b"rpc.system",
    /// The service that an RPC calls.
    RpcService: b"rpc.service",
    /// The status of an RPC, which is most often a [`GrpcStatus`](crate::GrpcStatus). The last name is Envoy's.
    RpcStatus: b"rpc.response.status_code" | b"rpc.status_code" | b"rpc.grpc.status_code"
        | b"rpc.connect_rpc.error_code" | b"rpc.jsonrpc.error_code" | b"grpc.status_code",
    /// The class of an error, such as the name of an exception.
    ErrorType: b"error.type",
    /// The kind of database.
    DbSystem: b"db.system.name" | b"db.system",
    /// The name of a database.
    DbName: b"db.namespace" | b"db.name",
    /// The text of a query.
    DbQuery: b"db.query.text" | b"db.statement",
    /// The command of a query, such as `SELECT`.
    DbOperation: b"db.operation.name" | b"db.operation",
    /// The kind of message broker.
    MessagingSystem: b"messaging.system",
    /// What a span does with messages, such as `receive`.
    MessagingOperation: b"messaging.operation.type" | b"messaging.operation",
    /// A queue or a topic.
    Destination: b"messaging.destination.name" | b"messaging.destination",
    /// What the names of several queues or topics have in common, such as `gates/{id}`.
    DestinationTemplate: b"messaging.destination.template",
    /// Whether a queue lasts only as long as its connection.
    TemporaryDestination: b"messaging.destination.temporary" | b"messaging.temp_destination",
    /// Whether a queue has no name, or one that was generated.
    AnonymousDestination: b"messaging.destination.anonymous",
    /// The group to which a consumer belongs.
    ConsumerGroup: b"messaging.consumer.group.name" | b"messaging.kafka.consumer.group",
    /// The name of the service that is called.
    PeerService: b"service.peer.name" | b"peer.service",
    /// The host that a client calls. The last name may have a port too.
    ServerAddress: b"server.address" | b"net.peer.name" | b"http.host",
    /// The port that a client calls.
    ServerPort: b"server.port" | b"net.peer.port",
    /// The IP address at the other end of a connection.
    PeerAddress: b"network.peer.address" | b"net.sock.peer.addr" | b"net.peer.ip",
    /// The port at the other end of a connection.
    PeerPort: b"network.peer.port" | b"net.sock.peer.port",
    /// OpenTracing's name of the host at the other end. Its tags are keys of their own, as rules and policies never took them for synonyms.
    OpenTracingHost: b"peer.hostname",
    /// OpenTracing's address of that host, which may have a port or be a URL.
    OpenTracingAddress: b"peer.address",
    /// OpenTracing's IPv4 address of that host, which may be a number.
    OpenTracingIpv4: b"peer.ipv4",
    /// OpenTracing's IPv6 address of that host.
    OpenTracingIpv6: b"peer.ipv6",
    /// OpenTracing's port of that host.
    OpenTracingPort: b"peer.port",
    /// OpenTracing's queue or topic.
    OpenTracingDestination: b"message_bus.destination",
    /// OpenTracing's kind of database.
    OpenTracingDbType: b"db.type",
    /// The address of the client behind all proxies.
    ClientAddress: b"client.address" | b"http.client_ip",
    /// The environment of a resource, such as `production`.
    Environment: b"deployment.environment.name" | b"deployment.environment",
    /// The group of servers to which Envoy or HAProxy has passed a request on.
    Upstream: b"upstream_cluster" | b"haproxy.backend.name",
    /// Why Envoy, as in Istio, has ended a request: codes such as `UT`, with commas between them.
    ResponseFlags: b"response_flags",
    /// Why HAProxy has ended a request: two letters such as `sH`.
    TerminationState: b"haproxy.termination_state",
    /// What a span said about the end of its request before it was redacted, [in words](crate::Ending::in_words).
    Ending: b"etg.ending",
}

const fn text(name: &'static [u8]) -> &'static str {
    match str::from_utf8(name) {
        Ok(name) => name,
        Err(_) => panic!("names are ASCII"),
    }
}

/// All names that mean the same as `name`, including itself.
pub fn synonyms(name: &str) -> impl Iterator<Item = &str> {
    let key = Key::of(name.as_bytes());
    key.map_or(&[][..], Key::names).iter().copied().chain(key.is_none().then_some(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_name_gives_both_and_an_unknown_one_gives_itself() {
        let both = ["http.response.status_code", "http.status_code"];
        for name in both {
            assert_eq!(Vec::from_iter(synonyms(name)), both);
        }
        assert_eq!(Vec::from_iter(synonyms("http.status")), ["http.status"]);
    }
}
