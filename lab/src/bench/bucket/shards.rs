//! The stand-in's objects on several machines, for traffic that one cannot carry.
//!
//! Each machine has a stand-in of its own, which delays and counts its nodes' requests. That passes a request on to the
//! shard of its key, so creating an object if it is absent stays atomic. Listings and deletions go to all shards.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use http::request::Parts;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use xxhash_rust::xxh3::xxh3_64;

use super::call::Call;
use super::objects::{Listed, Objects, page_of};
use crate::bench::server::Server;

pub struct Shards {
    addresses: Vec<SocketAddr>,
    client: Client<HttpConnector, Full<Bytes>>,
}

/// Serves one shard, without any delay. It answers a listing with its entries, for the caller to merge.
pub fn serve(address: SocketAddr, objects: Arc<Objects>) -> Result<Server> {
    Server::start("shard", address, move |head, body| {
        let objects = objects.clone();
        async move {
            let response = match Call::parse(&head, body).context("no such operation")? {
                Call::List(listing) => {
                    Response::new(postcard::to_stdvec(&objects.list(&listing))?.into())
                }
                call => objects.apply(call, &head.headers),
            };
            Ok(response.map(Full::new))
        }
    })
}

impl Shards {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self { addresses, client: Client::builder(TokioExecutor::new()).build(connector) }
    }

    /// `call` is what `head` and `body` ask for.
    pub async fn apply(&self, call: Call, head: &Parts, body: &Bytes) -> Result<Response<Bytes>> {
        let to_all = || try_join_all(self.addresses.iter().map(|it| self.pass_on(it, head, body)));
        match call {
            Call::Get(key) | Call::Head(key) | Call::Put(key, _) => {
                let shard = xxh3_64(key.as_bytes()) as usize % self.addresses.len();
                self.pass_on(&self.addresses[shard], head, body).await
            }
            Call::Delete(_) => to_all().await?.pop().context("there is no shard"),
            Call::List(listing) => {
                let mut entries = Vec::new();
                for response in to_all().await? {
                    entries.extend(postcard::from_bytes::<Vec<Listed>>(response.body())?);
                }
                entries.sort();
                entries.dedup();
                Ok(page_of(&entries, &listing))
            }
        }
    }

    async fn pass_on(
        &self,
        address: &SocketAddr,
        head: &Parts,
        body: &Bytes,
    ) -> Result<Response<Bytes>> {
        let mut request = Request::from_parts(head.clone(), Full::new(body.clone()));
        *request.uri_mut() = format!("http://{address}{}", head.uri).parse()?;
        let (head, body) = self.client.request(request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}
