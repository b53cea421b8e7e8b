//! TLS and SASL, as [`Properties`] ask for them.

use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{fs, io};

use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslMethod, SslStream, SslVerifyMode};
use openssl::x509::store::X509StoreBuilder;
use rsasl::prelude::{Mechname, SASLClient, SASLConfig};

use crate::settings::is_security;
use crate::{Properties, failure};

const MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];
/// With fewer, the password is cheap to guess from our proof. With more, a login can take an hour.
const SCRAM_ROUNDS: RangeInclusive<u32> = 4096..=1_000_000;
/// Any other that starts with `ssl.` or `sasl.` is refused: to ignore it might be unsafe.
const UNDERSTOOD: [&str; 8] = [
    "ssl.ca.location",
    "ssl.certificate.location",
    "ssl.key.location",
    "ssl.key.password",
    "ssl.endpoint.identification.algorithm",
    "sasl.mechanism",
    "sasl.username",
    "sasl.password",
];

pub struct Security {
    pub tls: Option<Tls>,
    pub sasl: Option<Sasl>,
}

impl Security {
    pub fn new(properties: &Properties) -> io::Result<Self> {
        let mut names = properties.iter().map(|(name, _)| name);
        if let Some(name) = names.find(|name| is_security(name) && !UNDERSTOOD.contains(name)) {
            let known = UNDERSTOOD.join(", ");
            return Err(failure(format!(
                "the setting {name} is not supported; these are: {known}"
            )));
        }
        let protocol = properties.get("security.protocol").unwrap_or("plaintext");
        let (has_sasl, has_tls) = match protocol.to_lowercase().as_str() {
            "plaintext" => (false, false),
            "ssl" => (false, true),
            "sasl_plaintext" => (true, false),
            "sasl_ssl" => (true, true),
            _ => return Err(failure("security.protocol must be plaintext, ssl, or sasl_ and one")),
        };
        Ok(Self {
            tls: has_tls.then(|| Tls::new(properties)).transpose()?,
            sasl: has_sasl.then(|| Sasl::new(properties)).transpose()?,
        })
    }
}

pub struct Tls {
    connector: SslConnector,
    checks_host_name: bool,
}

impl Tls {
    fn new(properties: &Properties) -> io::Result<Self> {
        let unusable = |name| move |error| failure(format!("cannot use {name}: {error}"));
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        builder.set_verify(SslVerifyMode::PEER);
        let roots = properties.get("ssl.ca.location").map(Into::into);
        if roots.is_some() {
            // In place of the system's authorities, which the builder has loaded, not beside them.
            builder.set_cert_store(X509StoreBuilder::new()?.build());
        }
        if let Some(file) = roots.or_else(|| openssl_probe::probe().cert_file) {
            builder.set_ca_file(file).map_err(unusable("ssl.ca.location"))?;
        }
        if let Some(file) = properties.get("ssl.certificate.location") {
            let loaded = builder.set_certificate_chain_file(file);
            loaded.map_err(unusable("ssl.certificate.location"))?;
        }
        if let Some(file) = properties.get("ssl.key.location") {
            let pem = fs::read(file).map_err(|error| failure(format!("{file}: {error}")))?;
            let password = properties.get("ssl.key.password").unwrap_or_default();
            let key = PKey::private_key_from_pem_passphrase(&pem, password.as_bytes());
            key.and_then(|key| builder.set_private_key(&key))
                .map_err(unusable("ssl.key.location"))?;
        }
        let algorithm = properties.get("ssl.endpoint.identification.algorithm");
        Ok(Self { connector: builder.build(), checks_host_name: algorithm != Some("none") })
    }

    pub fn wrap(&self, host: &str, socket: TcpStream) -> io::Result<SslStream<TcpStream>> {
        let configuration = self.connector.configure()?.verify_hostname(self.checks_host_name);
        configuration.connect(host, socket).map_err(failure)
    }
}

pub struct Sasl {
    pub mechanism: &'static str,
    credentials: Arc<SASLConfig>,
}

impl Sasl {
    fn new(properties: &Properties) -> io::Result<Self> {
        let needed = |name| properties.get(name).ok_or_else(|| failure(format!("set {name}")));
        let wanted = needed("sasl.mechanism")?;
        let mechanism = MECHANISMS.into_iter().find(|known| known.eq_ignore_ascii_case(wanted));
        let unknown = || failure(format!("sasl.mechanism must be one of {MECHANISMS:?}"));
        let (user, password) = (needed("sasl.username")?.into(), needed("sasl.password")?.into());
        let credentials = SASLConfig::with_credentials(None, user, password).map_err(failure)?;
        Ok(Self { mechanism: mechanism.ok_or_else(unknown)?, credentials })
    }

    /// Logs in. `exchange` takes a message to the broker, and returns its reply.
    pub fn log_in(
        &self,
        mut exchange: impl FnMut(Vec<u8>) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        let name = Mechname::parse(self.mechanism.as_bytes()).map_err(failure)?;
        let client = SASLClient::new(self.credentials.clone());
        let mut session = client.start_suggested(&[name]).map_err(failure)?;
        let mut reply = None;
        loop {
            let mut message = Vec::new();
            let state = session.step(reply.as_deref(), &mut message).map_err(failure)?;
            if !message.is_empty() {
                reply = Some(exchange(message).and_then(with_fair_rounds)?);
            }
            if state.is_finished() {
                return Ok(());
            }
        }
    }
}

/// The broker says how often the password is hashed, before it has proved who it is.
fn with_fair_rounds(reply: Vec<u8>) -> io::Result<Vec<u8>> {
    let is_fair = |rounds: &str| rounds.parse().is_ok_and(|rounds| SCRAM_ROUNDS.contains(&rounds));
    let text = String::from_utf8_lossy(&reply);
    if !text.split(',').filter_map(|field| field.strip_prefix("i=")).all(is_fair) {
        return Err(failure(format!("it asks for SCRAM iterations outside {SCRAM_ROUNDS:?}")));
    }
    Ok(reply)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_gets_no_proof_for_too_few_or_too_many_rounds() {
        let credentials = SASLConfig::with_credentials(None, "me".into(), "hush".into()).unwrap();
        let sasl = Sasl { mechanism: "SCRAM-SHA-256", credentials };
        for (rounds, messages) in [(1, 1), (4096, 2), (u32::MAX, 1)] {
            let mut sent = Vec::new();
            let login = sasl.log_in(|message| {
                sent.push(String::from_utf8(message).unwrap());
                let (_, nonce) = sent[0].split_once(",r=").unwrap();
                Ok(format!("r={nonce}more,s=c2FsdA==,i={rounds}").into())
            });
            assert!(login.is_err(), "this broker never proves that it knows the password");
            assert_eq!(sent.len(), messages, "{rounds}");
        }
    }
}
