//! TLS and SASL, as [`Properties`] ask for them.

use std::net::TcpStream;
use std::sync::Arc;
use std::{fs, io};

use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslMethod, SslStream, SslVerifyMode};
use rsasl::prelude::{Mechname, SASLClient, SASLConfig};

use crate::{Properties, failure};

const MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];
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
        let is_security = |name: &str| name.starts_with("ssl.") || name.starts_with("sasl.");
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
                reply = Some(exchange(message)?);
            }
            if state.is_finished() {
                return Ok(());
            }
        }
    }
}
