//! The names under which the same data has been sent.
//!
//! The names of a [`Key`] are interchangeable in rules and policies. Redaction needs a wider relation, since a secret in
//! `url.query` is also in an older SDK's `http.target`, although that attribute means something else.

use crate::Key;

/// Each entry has a current name, and earlier ones.
const RENAMED: &[&[&str]] = &[
    &["url.query", "http.target"],
    &["url.path", "http.target"],
    &["user.id", "enduser.id"],
    &["user.roles", "enduser.role"],
    &["user_agent.original", "http.user_agent", "user_agent", "browser.user_agent"],
    &["network.local.address", "net.sock.host.addr", "net.host.ip"],
    &["network.local.port", "net.sock.host.port"],
    &["db.namespace", "db.cassandra.keyspace", "db.hbase.namespace", "db.redis.database_index"],
    &[
        "db.collection.name",
        "db.sql.table",
        "db.cassandra.table",
        "db.mongodb.collection",
        "db.cosmosdb.container",
    ],
    &["messaging.client.id", "messaging.client_id", "messaging.kafka.client_id"],
    &["messaging.message.id", "messaging.message_id"],
    &["messaging.message.conversation_id", "messaging.conversation_id"],
    &["messaging.kafka.message.key", "messaging.kafka.message_key"],
    &["messaging.rabbitmq.destination.routing_key", "messaging.rabbitmq.routing_key"],
    &["code.file.path", "code.filepath"],
    &["code.function.name", "code.function"],
    &["faas.invocation_id", "faas.execution"],
    &["cloud.resource_id", "faas.id"],
    &["gen_ai.input.messages", "gen_ai.prompt"],
    &["gen_ai.output.messages", "gen_ai.completion"],
];

/// The same, but only on the side of a server. Earlier conventions named the two ends of a connection from where the span stands, so
/// in a call `net.peer` is the server and `net.host` the client.
const RENAMED_AT_SERVERS: &[&[&str]] = &[
    &["server.address", "net.host.name", "http.server_name"],
    &["server.port", "net.host.port"],
    &["client.address", "net.peer.name"],
    &["client.port", "net.peer.port"],
];

/// The same for the beginnings of names that end in the name of a parameter, or of gRPC's metadata.
const RENAMED_PREFIXES: [&[&str]; 3] = [
    &["db.query.parameter.", "db.operation.parameter."],
    &["rpc.request.metadata.", "rpc.grpc.request.metadata.", "rpc.connect_rpc.request.metadata."],
    &[
        "rpc.response.metadata.",
        "rpc.grpc.response.metadata.",
        "rpc.connect_rpc.response.metadata.",
    ],
];

/// Each set of names whose attributes may hold the same data, in a place that `may_be_server` or else in a client's span. A name may be in several.
pub fn names_of_the_same_data(
    may_be_server: bool,
) -> impl Iterator<Item = &'static [&'static str]> {
    let renamed = RENAMED.iter().chain(if may_be_server { RENAMED_AT_SERVERS } else { &[] });
    Key::ALL.iter().map(|key| key.names()).chain(renamed.copied())
}

/// `name` with each other prefix that its family of attributes has had.
pub fn with_other_prefixes(name: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    RENAMED_PREFIXES.into_iter().flat_map(move |prefixes| {
        let rest = prefixes.iter().find_map(|it| name.strip_prefix(it.as_bytes()));
        prefixes.iter().filter_map(move |prefix| Some([prefix.as_bytes(), rest?].concat()))
    })
}

/// Whether the attribute `name` holds a header. Earlier conventions wrote `_` for each `-` in the header's name.
pub fn is_header(name: &[u8]) -> bool {
    let [_, request_metadata, response_metadata] = RENAMED_PREFIXES;
    let prefixes =
        [&["http.request.header.", "http.response.header."], request_metadata, response_metadata];
    prefixes.into_iter().flatten().any(|it| name.starts_with(it.as_bytes()))
}
