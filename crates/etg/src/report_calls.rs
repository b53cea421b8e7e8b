//! Carries a collector's [calls](etg_log::Caller) for a receiver's report, over that receiver's port for metrics.
//!
//! Receivers face the senders, so they are not given the certificate of the other nodes, which opens every stream. A report has no
//! spans, and says no more than `/metrics` does. But a forged one could cut traces short. So both the question and the answer are
//! signed with HMAC-SHA-256, under a key that only those have who can read the store. The answer's signature covers
//! the question, which has a random number, so an old answer cannot be passed off as new.
//!
//! The key also covers the store's [`Place`]. A copy of a store has the reports of the original's receivers, whose ends are not its own.
//!
//! ```text
//! GET /report/HEX      where HEX is  signature | random number | question
//! 200 OK               with the body  signature | answer
//! ```

use std::net::SocketAddr;

use anyhow::Result;
use async_trait::async_trait;
use aws_lc_rs::digest::SHA256_OUTPUT_LEN;
use aws_lc_rs::hmac;
use etg_log::{Answer, Appender, Caller, Question};
use etg_status::REPORT_PATH;
use etg_store::Manifest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::node::place::Place;

/// An answer takes about 200 bytes.
const ANSWER_BYTES_MAX: u64 = 4 << 10;
/// What the signature of a question covers beside it. That of an answer covers the question's hex digits.
const OF_QUESTION: &str = "?";

/// The key of one store.
#[derive(Clone, Debug)]
pub struct Key(hmac::Key);

impl Key {
    pub fn of(manifest: &Manifest, Place { location, server }: Place) -> Self {
        let log_id = manifest.log.map_or(0, |it| it.id);
        let ids = [manifest.id, log_id, location.into(), server.into()].map(u64::to_be_bytes);
        Self(hmac::Key::new(hmac::HMAC_SHA256, ids.as_flattened()))
    }

    fn sign(&self, context: &str, message: &impl Serialize) -> Vec<u8> {
        let message = postcard::to_stdvec(message).expect("messages are plain data");
        [hmac::sign(&self.0, &covered(context, &message)).as_ref(), &message].concat()
    }

    fn verify<T: DeserializeOwned>(&self, context: &str, signed: &[u8]) -> Option<T> {
        let (signature, message) = signed.split_at_checked(SHA256_OUTPUT_LEN)?;
        hmac::verify(&self.0, &covered(context, message), signature).ok()?;
        postcard::from_bytes(message).ok()
    }

    /// The body with which the receiver of `appender` answers a `call`, if that is genuine and meant for it.
    pub async fn answer(self, appender: Appender, call: String) -> Option<Vec<u8>> {
        let (_, question): (u128, _) = self.verify(OF_QUESTION, &const_hex::decode(&call).ok()?)?;
        Some(self.sign(&call, &appender.answer(question).await?))
    }
}

fn covered(context: &str, message: &[u8]) -> Vec<u8> {
    [context.as_bytes(), b"\n", message].concat()
}

/// A collector's connections to the receivers.
#[derive(Debug)]
pub struct Client {
    http: reqwest::Client,
    key: Key,
}

impl Client {
    pub fn new(manifest: &Manifest, place: Place) -> Result<Self> {
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        Ok(Self {
            http: http.no_proxy().tls_certs_only([]).build()?,
            key: Key::of(manifest, place),
        })
    }
}

#[async_trait]
impl Caller for Client {
    async fn ask(&self, address: SocketAddr, question: Question) -> Option<Answer> {
        let mut nonce = [0; 16];
        getrandom::fill(&mut nonce).ok()?;
        let call =
            const_hex::encode(self.key.sign(OF_QUESTION, &(u128::from_be_bytes(nonce), question)));
        let reply =
            self.http.get(format!("http://{address}{REPORT_PATH}{call}")).send().await.ok()?;
        reply.content_length().filter(|&bytes| bytes <= ANSWER_BYTES_MAX)?;
        self.key.verify(&call, &reply.bytes().await.ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_store_has_another_key() {
        let bounds = etg_core::Bounds { reach: etg_core::Distance::millis(1), lookback: None };
        let manifest = Manifest::new(1, Vec::new(), etg_core::Settings::new(bounds, Vec::new()));
        let key = |location, server| Key::of(&manifest, Place { location, server });
        let signed = key(1, 1).sign("", &7_u8);
        let verified = [key(1, 1), key(2, 1), key(1, 2)].map(|it| it.verify("", &signed));
        assert_eq!(verified, [Some(7_u8), None, None]);
    }

    #[test]
    fn a_message_counts_only_unchanged_under_its_key_and_for_its_question() {
        let [key, other] = [1, 2].map(|it| Key(hmac::Key::new(hmac::HMAC_SHA256, &[it])));
        let signed = key.sign("ab", &7_u8);
        assert_eq!(key.verify("ab", &signed), Some(7_u8));
        assert_eq!(key.verify::<u8>("cd", &signed), None);
        assert_eq!(other.verify::<u8>("ab", &signed), None);
        assert_eq!(key.verify::<u8>("ab", &[&signed[..SHA256_OUTPUT_LEN], &[8]].concat()), None);
    }
}
