//! A client for an OTLP receiver, over either transport.

use bytes::Bytes;

use super::outcome::Outcome;
use super::target::{Protocol, Target};
use super::{grpc, http as over_http};
use crate::ExportError;

/// A clone that is made before the first request gets a gRPC connection of its own.
#[derive(Clone)]
pub enum Client {
    Grpc(Box<grpc::Client>),
    Http(over_http::Client),
}

impl Client {
    /// Creates a client, which connects on the first request and reconnects as needed.
    pub fn new(target: &Target) -> Result<Self, ExportError> {
        let client = match target.protocol {
            Protocol::Grpc => grpc::Client::new(target)
                .map(Box::new)
                .map(Self::Grpc)
                .map_err(|it| format!("{it:?}")),
            Protocol::Http => {
                over_http::Client::new(target).map(Self::Http).map_err(|it| format!("{it:?}"))
            }
        };
        client.map_err(|why| ExportError::Refused(format!("check the URL and certificates: {why}")))
    }

    pub async fn send(&mut self, body: Bytes) -> Outcome {
        match self {
            Self::Grpc(client) => client.send(body).await,
            Self::Http(client) => client.send(body).await,
        }
    }
}
