//! TLS for an API that other machines can reach.

mod own;
#[cfg(test)]
mod tests;

use crate::NodeError;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::TlsAcceptor;
use twinlaw_runtime::folder::DataFolder;

/// How often the two files are read again.
const RENEWAL_TIME: Duration = Duration::from_secs(3);
/// The addresses whose acceptors are kept.
const ADDRESSES_MAX: usize = 64;

/// A file's path and its bytes.
type Pem = (PathBuf, Vec<u8>);

/// How the API treats clients on other machines. Those on loopback may always use plain HTTP.
#[derive(Debug, Clone, Default)]
pub enum ApiSecurity {
    /// TLS, with a certificate that the node makes once and keeps in its folder.
    #[default]
    SelfSigned,
    /// TLS, with these PEM files.
    Certificate { chain: PathBuf, key: PathBuf },
    /// No TLS, for a node behind a proxy that has it.
    Plain,
}

impl ApiSecurity {
    /// None if an API that is bound to `ip` offers no TLS.
    pub(super) fn open(&self, ip: IpAddr, data: &DataFolder) -> Result<Option<Arc<Tls>>, NodeError> {
        let node = data.identity()?.enrolment().name().to_owned();
        let files = match self {
            ApiSecurity::Certificate { chain, key } => [read(chain)?, read(key)?],
            ApiSecurity::SelfSigned if !ip.is_loopback() => own::keep(data, &node, |files| certified(files).is_ok())?,
            ApiSecurity::SelfSigned | ApiSecurity::Plain => return Ok(None),
        };
        Ok(Some(Arc::new(Tls { served: Mutex::new(Served::new(&files, &node)?), seen: Mutex::new(files), node })))
    }
}

/// What the API serves, by what its two files last held.
pub(super) struct Tls {
    node: String,
    served: Mutex<Served>,
    /// The files as they were last read, usable or not.
    seen: Mutex<[Pem; 2]>,
}

struct Served {
    named: Arc<CertifiedKey>,
    addresses: Option<own::Addresses>,
    acceptors: BTreeMap<IpAddr, TlsAcceptor>,
}

impl Served {
    fn new(files: &[Pem; 2], node: &str) -> Result<Served, NodeError> {
        let (mut named, addresses) = (certified(files)?, own::Addresses::of(files, node));
        if addresses.is_some() {
            named.cert.truncate(1);
        }
        Ok(Served { named: named.into(), addresses, acceptors: BTreeMap::new() })
    }

    fn acceptor(&self, ip: IpAddr) -> TlsAcceptor {
        let has_ip = |certificate| {
            ParsedCertificate::try_from(certificate)
                .and_then(|parsed| rustls::client::verify_server_name(&parsed, &ServerName::from(ip)))
        };
        let issued = self.addresses.as_ref().filter(|_| has_ip(&self.named.cert[0]).is_err());
        let issued = issued.and_then(|it| it.certify(ip)).map(|it| CertifiedKey::new(vec![it], self.named.key.clone()));
        let choice = Choice { named: self.named.clone(), unnamed: issued.map_or_else(|| self.named.clone(), Arc::new) };
        let config = rustls::ServerConfig::builder_with_provider(default_provider().into());
        let config = config.with_safe_default_protocol_versions().expect("the provider has them").with_no_client_auth();
        let mut config = config.with_cert_resolver(Arc::new(choice));
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        Arc::new(config).into()
    }
}

/// A client that has called an address sends no name.
#[derive(Debug)]
struct Choice {
    named: Arc<CertifiedKey>,
    unnamed: Arc<CertifiedKey>,
}

impl ResolvesServerCert for Choice {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(if hello.server_name().is_some() { &self.named } else { &self.unnamed }.clone())
    }
}

impl Tls {
    /// For a connection to this address of the machine.
    pub fn acceptor(&self, ip: IpAddr) -> TlsAcceptor {
        let (mut served, ip) = (self.served.lock(), ip.to_canonical());
        let acceptor = served.acceptors.get(&ip).cloned().unwrap_or_else(|| served.acceptor(ip));
        if served.acceptors.len() < ADDRESSES_MAX {
            served.acceptors.insert(ip, acceptor.clone());
        }
        acceptor
    }

    /// Takes up renewed files, until it is dropped.
    pub async fn keep_renewing(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RENEWAL_TIME).await;
            let tls = self.clone();
            let _ = tokio::task::spawn_blocking(move || tls.renew()).await;
        }
    }

    /// A renewal writes one file after the other, so a pair that does not fit changes nothing.
    fn renew(&self) {
        let mut seen = self.seen.lock();
        let files = seen.each_ref().map(|(path, _)| read(path).unwrap_or_else(|_| (path.clone(), Vec::new())));
        if files == *seen {
            return;
        }
        match Served::new(&files, &self.node) {
            Ok(served) => {
                *self.served.lock() = served;
                tracing::info!(file = %files[0].0.display(), "serving a renewed certificate");
            }
            Err(error) => tracing::warn!(%error, "the API keeps the certificate that it had"),
        }
        *seen = files;
    }
}

fn read(path: &Path) -> Result<Pem, NodeError> {
    std::fs::read(path).map(|pem| (path.to_owned(), pem)).map_err(|cause| unusable(path, cause))
}

fn certified([(chain, chain_pem), (key, key_pem)]: &[Pem; 2]) -> Result<CertifiedKey, NodeError> {
    let certificates = CertificateDer::pem_slice_iter(chain_pem).collect::<Result<_, _>>();
    let certificates: Vec<_> = certificates.map_err(|cause| unusable(chain, cause))?;
    if certificates.is_empty() {
        return Err(unusable(chain, "it has no certificate in PEM form"));
    }
    // The parser's own error could quote a line of the key.
    let key =
        PrivateKeyDer::from_pem_slice(key_pem).map_err(|_| unusable(key, "no private key can be read from it"))?;
    CertifiedKey::from_der(certificates, key, &default_provider()).map_err(|cause| unusable(chain, cause))
}

fn unusable(path: &Path, cause: impl std::fmt::Display) -> NodeError {
    NodeError::Certificate(format!("{}: {cause}", path.display()))
}
