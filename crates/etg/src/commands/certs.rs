//! `etg certs`: makes the certificates for mutual TLS between nodes.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use etg_rpc::grpc::Tls;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};

use crate::flags::tls::FILES;
use crate::terminal::say;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. Copy this folder to every node, and to no one else
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// How long they are valid
    #[arg(long, value_name = "N", default_value_t = 365)]
    days: u16,
}

/// Creates a certificate authority and one node certificate. The authority's key is discarded, so
/// nothing else can ever be signed with it.
pub fn run(args: &Args) -> Result<()> {
    let taken = FILES.map(|name| args.folder.join(name)).into_iter().find(|path| path.exists());
    ensure!(taken.is_none(), "{} exists; give another folder", taken.unwrap_or_default().display());
    let params = |common_name: &str, names: Vec<String>| {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, common_name);
        // A day early, for machines whose clocks are behind.
        params.not_before = (SystemTime::now() - DAY).into();
        params.not_after = (SystemTime::now() + DAY * args.days.into()).into();
        anyhow::Ok(params)
    };
    let mut authority = params("etg cluster", Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    let mut node = params(Tls::NODE_NAME, vec![Tls::NODE_NAME.into()])?;
    node.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    let contents = [authority.pem(), node.signed_by(&key, &authority)?.pem(), key.serialize_pem()];

    for (name, content) in FILES.into_iter().zip(contents) {
        write_private(&args.folder, name, &content)
            .with_context(|| format!("cannot write to {}", args.folder.display()))?;
    }
    say!("give every node --tls {}", args.folder.display());
    Ok(())
}

fn write_private(folder: &Path, name: &str, content: &str) -> std::io::Result<()> {
    fs::create_dir_all(folder)?;
    let mut options = fs::File::options();
    options
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(folder.join(name))?
        .write_all(content.as_bytes())
}
