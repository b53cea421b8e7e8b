//! Tries certificates without a running node.

use std::net::Ipv4Addr;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::net::TcpListener;

use super::{CallLimits, Credentials, Remote, serve};
use crate::Node;
use crate::protocol::{Answer, Call, CallError};

struct Echo;

#[async_trait]
impl Node for Echo {
    async fn call(&self, _: Call) -> Result<Answer, CallError> {
        Ok(Answer::Pinged)
    }
}

/// Fails unless a node with these `credentials` can call another that has the same. It calls itself on loopback.
pub async fn call_self(
    credentials: &Credentials,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let remote =
        Remote::new(&listener.local_addr()?.to_string(), credentials, CallLimits::COLLECTOR)?;
    tokio::select! {
        served = serve(listener, Arc::new(Echo), credentials, CallLimits::COLLECTOR) => Ok(served?),
        answer = remote.call(Call::Probe { is_leaving: false }) => Ok(answer.map(drop)?),
    }
}
