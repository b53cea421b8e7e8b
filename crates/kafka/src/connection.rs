//! One broker, one request at a time.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{
    ApiVersionsRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest,
    SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};

use crate::failure;
use crate::security::{Sasl, Security};

/// A collector does nothing else while it waits, so it soon gives up and says so.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// Brokers take no batch this large, unless they are told to.
const REPLY_BYTES_MAX: usize = 100 << 20;
/// How a TLS alert begins.
const TLS_ALERT: [u8; 2] = [0x15, 0x03];

trait Socket: Read + Write + Send {}

impl<T: Read + Write + Send> Socket for T {}

/// After an error it must be dropped.
pub struct Connection {
    socket: Box<dyn Socket>,
    versions: Vec<ApiVersion>,
    requests: i32,
}

impl Connection {
    /// Connects to `host:port`, and logs in.
    pub fn open(broker: &str, security: &Security) -> io::Result<Self> {
        let mut socket = Err(failure("its name has no address"));
        for address in broker.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SILENCE_TIMEOUT))?;
        socket.set_write_timeout(Some(SILENCE_TIMEOUT))?;
        let host = broker.rsplit_once(':').unwrap_or_default().0.trim_matches(['[', ']']);
        let socket: Box<dyn Socket> = match &security.tls {
            Some(tls) => Box::new(tls.wrap(host, socket)?),
            None => Box::new(socket),
        };
        let mut connection = Self { socket, versions: Vec::new(), requests: 0 };
        connection.versions = connection.call(&ApiVersionsRequest::default(), 0)?.api_keys;
        if let Some(sasl) = &security.sasl {
            connection.log_in(sasl)?;
        }
        Ok(connection)
    }

    fn log_in(&mut self, sasl: &Sasl) -> io::Result<()> {
        let handshake = SaslHandshakeRequest::default().with_mechanism(sasl.mechanism.into());
        check(self.call(&handshake, 1)?.error_code)?;
        sasl.log_in(|message| {
            let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
            let reply = self.call(&request, 0)?;
            check(reply.error_code).map(|()| reply.auth_bytes.into())
        })
    }

    /// The newest version of a request that the broker knows, up to `version_max`.
    pub fn version<R: Request>(&self, version_max: i16) -> i16 {
        let known = self.versions.iter().find(|api| api.api_key == R::KEY);
        known.map_or(version_max, |api| api.max_version.min(version_max))
    }

    pub fn call<R: Request>(&mut self, request: &R, version: i16) -> io::Result<R::Response> {
        self.requests = self.requests.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.requests)
            .with_client_id(Some("etg".into()));
        let mut frame = vec![0; 4];
        header.encode(&mut frame, R::header_version(version)).map_err(failure)?;
        request.encode(&mut frame, version).map_err(failure)?;
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        self.socket.write_all(&frame)?;

        let mut reply = self.receive().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => failure("it closed the connection"),
            io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
            _ => error,
        })?;
        let header = ResponseHeader::decode(&mut reply, R::Response::header_version(version));
        if header.map_err(failure)?.correlation_id != self.requests {
            return Err(failure("it answered another request"));
        }
        R::Response::decode(&mut reply, version).map_err(failure)
    }

    fn receive(&mut self) -> io::Result<Bytes> {
        let mut length = [0; 4];
        self.socket.read_exact(&mut length)?;
        if length.starts_with(&TLS_ALERT) {
            return Err(failure("it speaks TLS; set security.protocol"));
        }
        let bytes = u32::from_be_bytes(length) as usize;
        if bytes > REPLY_BYTES_MAX {
            return Err(failure("it does not speak Kafka's protocol"));
        }
        let mut reply = Vec::with_capacity(bytes);
        if (&mut self.socket).take(bytes as u64).read_to_end(&mut reply)? < bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(reply.into())
    }
}

/// Fails with the name of a broker's error code, if it is one.
pub fn check(code: i16) -> io::Result<()> {
    ResponseError::try_from_code(code).map_or(Ok(()), |error| Err(failure(format!("{error:?}"))))
}
