//! TLS and SASL, as [`Properties`] ask for them.

use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::{fs, io};

use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslMethod, SslVerifyMode};
use openssl::x509::X509VerifyResult;
use openssl::x509::store::X509StoreBuilder;
use rsasl::prelude::{Mechname, SASLClient, SASLConfig, Session};
use tokio::net::TcpStream;
use tokio_openssl::SslStream;

use crate::oauth::OAuth;
use crate::settings::is_security;
use crate::{Properties, failure};

const MECHANISMS: [&str; 4] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512", "OAUTHBEARER"];
/// With fewer, the password is cheap to guess from our proof. With more, a login can take an hour.
const SCRAM_ROUNDS: RangeInclusive<u32> = 4096..=1_000_000;
/// Any other that starts with `ssl.` or `sasl.` is refused: to ignore it might be unsafe.
const UNDERSTOOD: [&str; 14] = [
    "ssl.ca.location",
    "ssl.certificate.location",
    "ssl.key.location",
    "ssl.key.password",
    "ssl.endpoint.identification.algorithm",
    "sasl.mechanism",
    "sasl.username",
    "sasl.password",
    "sasl.oauthbearer.method",
    "sasl.oauthbearer.token.endpoint.url",
    "sasl.oauthbearer.client.id",
    "sasl.oauthbearer.client.secret",
    "sasl.oauthbearer.scope",
    "sasl.oauthbearer.extensions",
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
            _ => {
                return Err(failure(
                    "security.protocol must be plaintext, ssl, sasl_plaintext or sasl_ssl",
                ));
            }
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

    pub async fn wrap(&self, host: &str, socket: TcpStream) -> io::Result<SslStream<TcpStream>> {
        let configuration = self.connector.configure()?.verify_hostname(self.checks_host_name);
        let mut stream = SslStream::new(configuration.into_ssl(host)?, socket)?;
        match Pin::new(&mut stream).connect().await {
            Ok(()) => Ok(stream),
            Err(error) => Err(failure(match stream.ssl().verify_result() {
                X509VerifyResult::OK => format!("the TLS handshake failed: {error}"),
                reason => format!("the TLS handshake failed: {error}: {reason}"),
            })),
        }
    }
}

pub struct Sasl {
    pub mechanism: &'static str,
    credentials: Credentials,
}

enum Credentials {
    Password(Arc<SASLConfig>),
    Token(Box<OAuth>),
}

/// The client's side of one login.
pub enum Login<'a> {
    Password { session: Box<Session>, is_finished: bool },
    Token { oauth: &'a OAuth, message: Vec<u8> },
}

impl Sasl {
    fn new(properties: &Properties) -> io::Result<Self> {
        let wanted = properties.require("sasl.mechanism")?;
        let mechanism = MECHANISMS.into_iter().find(|known| known.eq_ignore_ascii_case(wanted));
        let unknown = || failure(format!("sasl.mechanism must be one of {MECHANISMS:?}"));
        let mechanism = mechanism.ok_or_else(unknown)?;
        let credentials = if mechanism == "OAUTHBEARER" {
            Credentials::Token(Box::new(OAuth::new(properties)?))
        } else {
            let user = properties.require("sasl.username")?.into();
            let password = properties.require("sasl.password")?.into();
            Credentials::Password(
                SASLConfig::with_credentials(None, user, password).map_err(failure)?,
            )
        };
        Ok(Self { mechanism, credentials })
    }

    pub async fn start(&self) -> io::Result<Login<'_>> {
        match &self.credentials {
            Credentials::Token(oauth) => {
                Ok(Login::Token { oauth, message: oauth.message().await? })
            }
            Credentials::Password(config) => {
                let name = Mechname::parse(self.mechanism.as_bytes()).map_err(failure)?;
                let session = SASLClient::new(config.clone()).start_suggested(&[name]);
                Ok(Login::Password {
                    session: session.map_err(failure)?.into(),
                    is_finished: false,
                })
            }
        }
    }
}

impl Login<'_> {
    /// The next message for the broker, given its reply to the last. `None` means success.
    pub fn step(&mut self, reply: Option<&[u8]>) -> io::Result<Option<Vec<u8>>> {
        match (self, reply) {
            (Self::Password { is_finished: true, .. }, _) | (Self::Token { .. }, Some([])) => {
                Ok(None)
            }
            (Self::Password { session, is_finished }, _) => {
                check_scram_rounds(reply.unwrap_or_default())?;
                let mut message = Vec::new();
                *is_finished = session.step(reply, &mut message).map_err(failure)?.is_finished();
                Ok(Some(message).filter(|message| !*is_finished || !message.is_empty()))
            }
            (Self::Token { message, .. }, None) => Ok(Some(std::mem::take(message))),
            (Self::Token { oauth, .. }, Some(_)) => {
                oauth.forget_token();
                Err(failure("SaslAuthenticationFailed: it refuses the OAuth token"))
            }
        }
    }
}

/// The broker says how often the password is hashed, before it has proved who it is.
fn check_scram_rounds(reply: &[u8]) -> io::Result<()> {
    let is_fair = |rounds: &str| rounds.parse().is_ok_and(|rounds| SCRAM_ROUNDS.contains(&rounds));
    let text = String::from_utf8_lossy(reply);
    if !text.split(',').filter_map(|field| field.strip_prefix("i=")).all(is_fair) {
        return Err(failure(format!("it asks for SCRAM iterations outside {SCRAM_ROUNDS:?}")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_broker_gets_no_proof_for_too_few_or_too_many_rounds() {
        let config = SASLConfig::with_credentials(None, "me".into(), "hush".into()).unwrap();
        let sasl = Sasl { mechanism: "SCRAM-SHA-256", credentials: Credentials::Password(config) };
        for (rounds, gets_proof) in [(1, false), (4096, true), (u32::MAX, false)] {
            let mut login = sasl.start().await.unwrap();
            let first = String::from_utf8(login.step(None).unwrap().unwrap()).unwrap();
            let reply =
                format!("r={}more,s=c2FsdA==,i={rounds}", first.split_once(",r=").unwrap().1);
            assert_eq!(login.step(Some(reply.as_bytes())).is_ok(), gets_proof, "{rounds}");
            let is_accepted = login.step(Some(reply.as_bytes())).is_ok();
            assert!(!is_accepted, "this broker never proves that it knows the password");
        }
    }
}
