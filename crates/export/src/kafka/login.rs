//! Tells brokers that refuse the credentials from brokers that cannot be reached.
//!
//! A request fails in the same way in both cases. Only the client's events have the reason, and an admin client does not
//! deliver those.

use std::sync::OnceLock;
use std::time::Duration;

use rdkafka::ClientContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, DeliveryResult, Producer, ProducerContext};

use super::failure::Failure;
use super::settings::Settings;
use crate::ExportError;

/// A refusal that takes longer is looked for again after the next session has failed.
const LOGIN_TIME: Duration = Duration::from_secs(3);
const EVENTS_TIME: Duration = Duration::from_millis(100);

/// Why a broker has refused the login, if one has.
#[derive(Default)]
struct Refusal(OnceLock<String>);

impl ClientContext for Refusal {
    fn error(&self, error: KafkaError, reason: &str) {
        // The same code stands for a connection that breaks during the login, and for a token that cannot be fetched.
        let is_from_broker = !reason.contains("Local:")
            && ["SASL authentication error", "Unsupported SASL mechanism"]
                .iter()
                .any(|it| reason.contains(it));
        if error.rdkafka_error_code() == Some(RDKafkaErrorCode::Authentication) && is_from_broker {
            self.0.get_or_init(|| reason.into());
        }
    }
}

impl ProducerContext for Refusal {
    type DeliveryOpaque = ();

    fn delivery(&self, _: &DeliveryResult<'_>, (): ()) {}
}

/// Fails fatally if some broker refuses the credentials, and none answers.
pub fn check(settings: &Settings) -> Result<(), Failure> {
    let producer: BaseProducer<_> = settings.client.create_with_context(Refusal::default())?;
    if producer.client().fetch_metadata(Some(&settings.topic), LOGIN_TIME).is_ok() {
        return Ok(());
    }
    producer.poll(EVENTS_TIME);
    match producer.context().0.get() {
        Some(reason) => {
            Err(ExportError::Refused(format!("Kafka refuses the login: {reason}")).into())
        }
        None => Ok(()),
    }
}
