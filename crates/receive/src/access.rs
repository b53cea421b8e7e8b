//! Who may send spans: TLS, client certificates and the bearer token.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use http::HeaderMap;
use http::header::AUTHORIZATION;
use http::request::Parts;
use subtle::ConstantTimeEq;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{RootCertStore, ServerConfig, crypto};
use tracing::warn;
use x509_parser::certificate::Validity;

use crate::host;
use crate::refusal::Refusal;

const TOKEN_BYTES_MIN: usize = 16;

/// The PEM files for TLS towards clients.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The receiver's certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    /// The private key of that certificate.
    pub key: PathBuf,
    /// If given, every client must present a certificate that one of these authorities has signed.
    pub client_authorities: Option<PathBuf>,
}

/// What the files for TLS and for the tokens held at one time. The default admits every client,
/// without TLS.
#[derive(Default)]
pub struct Credentials {
    tls: Option<Tls>,
    needs_certificate: bool,
    /// If this is set, each request needs one of these, even if there is none.
    tokens: Option<Vec<String>>,
    /// If this is set, the host of each request is checked, and these names pass too.
    hosts: Option<Vec<String>>,
}

struct Tls {
    config: Arc<ServerConfig>,
    /// That of the receiver's own certificate. Its file may also have expired ones that no client needs.
    validity: Option<Validity>,
}

impl Credentials {
    /// Reads and checks the files. `token_file` holds one token on each line, so that an old and a
    /// new one can both be valid while clients change over.
    pub fn load(tls: Option<&TlsFiles>, token_file: Option<&Path>) -> Result<Self> {
        Ok(Self {
            tls: tls.map(server_config).transpose()?,
            needs_certificate: tls.is_some_and(|it| it.client_authorities.is_some()),
            tokens: token_file.map(read_sound_tokens).transpose()?,
            hosts: None,
        })
    }

    /// This access, for a receiver on loopback. Unless it has TLS or tokens, it then refuses requests that
    /// a web site may have sent by DNS rebinding. `hosts` are further names under which it is reached.
    pub fn on_loopback(self, hosts: &[String]) -> Self {
        let is_open = self.tls.is_none() && self.tokens.is_none();
        Self { hosts: is_open.then(|| hosts.to_vec()), ..self }
    }
}

/// The credentials in force. They can be replaced while the receiver runs.
#[derive(Clone, Default)]
pub struct Access(Arc<Mutex<Credentials>>);

impl Access {
    /// Puts `credentials` in force: the certificates for new connections, and the tokens for new
    /// requests.
    pub fn set(&self, credentials: Credentials) {
        *self.0.lock().unwrap() = credentials;
    }

    /// Reads the files again. The tokens and the files for TLS are put in force apart, so that nothing keeps a
    /// token valid that was removed. An error means that the former ones of either kind stay in force.
    pub fn reload(&self, tls: Option<&TlsFiles>, token_file: Option<&Path>) -> Result<()> {
        let tokens = token_file.map_or(Ok(()), |file| {
            let mut tokens = read_tokens(file)?;
            if let Err(error) = check_tokens(&tokens, file) {
                tokens.retain(|token| token.len() >= TOKEN_BYTES_MIN);
                warn!("{} tokens are valid now, as {error}", tokens.len());
            }
            self.0.lock().unwrap().tokens = Some(tokens);
            Ok(())
        });
        let tls = tls.map(server_config).transpose()?;
        self.0.lock().unwrap().tls = tls;
        tokens
    }

    /// Whether there are no strangers, as whoever can connect may send.
    pub(crate) fn admits_anyone(&self) -> bool {
        let Credentials { tokens, needs_certificate, .. } = &*self.0.lock().unwrap();
        tokens.is_none() && !needs_certificate
    }

    pub(crate) fn acceptor(&self) -> Option<TlsAcceptor> {
        self.0.lock().unwrap().tls.as_ref().map(|it| it.config.clone().into())
    }

    /// Whether the receiver's certificate has expired, or is not valid yet.
    pub(crate) fn has_expired(&self) -> bool {
        let is_invalid = |tls: &Tls| tls.validity.iter().any(|it| !it.is_valid());
        self.0.lock().unwrap().tls.as_ref().is_some_and(is_invalid)
    }

    /// Fails unless the request has a valid token or needs none, and names a host that passes.
    pub(crate) fn check(&self, head: &Parts) -> Result<(), Refusal> {
        let Credentials { tokens, hosts, .. } = &*self.0.lock().unwrap();
        let is_valid = |given: &str| {
            tokens.iter().flatten().any(|token| token.as_bytes().ct_eq(given.as_bytes()).into())
        };
        if tokens.is_some() && !bearer_token(&head.headers).is_some_and(is_valid) {
            return Err(Refusal::Unauthenticated);
        }
        match hosts {
            Some(hosts) if !host::is_trusted(head, hosts) => Err(Refusal::UnknownHost),
            _ => Ok(()),
        }
    }
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn read_tokens(file: &Path) -> Result<Vec<String>> {
    let shown = file.display();
    let bytes = std::fs::read(file).with_context(|| format!("cannot read {shown}"))?;
    // To fail on another encoding would keep the former tokens in force.
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    Ok(lines.map(String::from).collect())
}

fn read_sound_tokens(file: &Path) -> Result<Vec<String>> {
    let tokens = read_tokens(file)?;
    check_tokens(&tokens, file).map(|()| tokens)
}

fn check_tokens(tokens: &[String], file: &Path) -> Result<()> {
    let shown = file.display();
    ensure!(
        !tokens.is_empty() && tokens.iter().all(|token| token.len() >= TOKEN_BYTES_MIN),
        "each token in {shown} needs {TOKEN_BYTES_MIN} characters or more; `openssl rand -hex 24` \
         makes one"
    );
    Ok(())
}

fn server_config(files: &TlsFiles) -> Result<Tls> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let verifier = match &files.client_authorities {
        None => WebPkiClientVerifier::no_client_auth(),
        Some(file) => {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(read_certificates(file)?);
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
                .build()
                .with_context(|| format!("{} holds no usable certificate", file.display()))?
        }
    };
    let (certificate, key) = (files.certificate.display(), files.key.display());
    let private_key = PrivateKeyDer::from_pem_file(&files.key)
        .with_context(|| format!("cannot read a private key from {key}"))?;
    let chain = read_certificates(&files.certificate)?;
    let parsed = chain.first().and_then(|it| x509_parser::parse_x509_certificate(it).ok());
    let validity = parsed.map(|(_, it)| it.validity().clone());
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, private_key)
        .with_context(|| format!("{key} is not the key of a certificate in {certificate}"))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Tls { config: config.into(), validity })
}

fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", file.display()))
}
