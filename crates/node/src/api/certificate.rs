//! TLS for an API that other machines can reach.

use crate::NodeError;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName, PrivateKeyDer};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio_rustls::TlsAcceptor;
use twinlaw_runtime::folder::{self, DataFolder};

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
    pub(super) fn acceptor(&self, ip: IpAddr, data: &DataFolder) -> Result<Option<TlsAcceptor>, NodeError> {
        let read = |path: &PathBuf| std::fs::read(path).map(|pem| (path.clone(), pem)).map_err(|it| unusable(path, it));
        match self {
            ApiSecurity::Certificate { chain, key } => acceptor_for([read(chain)?, read(key)?]).map(Some),
            ApiSecurity::SelfSigned if !ip.is_loopback() => own_acceptor(ip, data).map(Some),
            ApiSecurity::SelfSigned | ApiSecurity::Plain => Ok(None),
        }
    }
}

fn acceptor_for([(chain, chain_pem), (key, key_pem)]: [Pem; 2]) -> Result<TlsAcceptor, NodeError> {
    let certificates = CertificateDer::pem_slice_iter(&chain_pem).collect::<Result<_, _>>();
    let certificates: Vec<_> = certificates.map_err(|cause| unusable(&chain, cause))?;
    if certificates.is_empty() {
        return Err(unusable(&chain, "it has no certificate in PEM form"));
    }
    // The parser's own error could quote a line of the key.
    let key =
        PrivateKeyDer::from_pem_slice(&key_pem).map_err(|_| unusable(&key, "no private key can be read from it"))?;
    let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().expect("the provider has them").with_no_client_auth();
    let mut config = config.with_single_cert(certificates, key).map_err(|cause| unusable(&chain, cause))?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

fn unusable(path: &Path, cause: impl std::fmt::Display) -> NodeError {
    NodeError::Certificate(format!("{}: {cause}", path.display()))
}

/// The certificate names the node, its machine and the bound address, as they were when it was made.
fn own_acceptor(ip: IpAddr, data: &DataFolder) -> Result<TlsAcceptor, NodeError> {
    let [chain, key] = folder::API_PEMS.map(|name| data.path().join(name));
    if let (Some(chain_pem), Some(key_pem)) = (folder::read_if_left(&chain)?, folder::read_if_left(&key)?)
        && let Ok(acceptor) = acceptor_for([(chain.clone(), chain_pem), (key.clone(), key_pem)])
    {
        return Ok(acceptor);
    }
    if chain.exists() {
        tracing::warn!(file = %chain.display(), "making a new certificate, which the API's clients must be given");
    }
    let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let node = data.identity()?.enrolment().name().to_owned();
    let mut names = vec![node.clone(), machine, "localhost".to_owned()];
    names.retain(|name| DnsName::try_from(name.as_str()).is_ok());
    names.push(if ip.is_unspecified() { "127.0.0.1".to_owned() } else { ip.to_string() });
    let make = || {
        let (secret, mut wanted) = (rcgen::KeyPair::generate()?, rcgen::CertificateParams::new(names)?);
        wanted.distinguished_name.push(rcgen::DnType::CommonName, format!("twinlaw {node}"));
        Ok((wanted.self_signed(&secret)?, secret))
    };
    let (certificate, secret) = make().map_err(|cause: rcgen::Error| unusable(&chain, cause))?;
    // With the old certificate gone first, a crash never leaves it beside a new key.
    let _ = std::fs::remove_file(&chain);
    folder::write_over(&key, secret.serialize_pem().as_bytes())?;
    folder::write_over(&chain, certificate.pem().as_bytes())?;
    acceptor_for([(chain, certificate.pem().into_bytes()), (key, secret.serialize_pem().into_bytes())])
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{Identity, Role, SecretKey};

    #[test]
    fn a_node_makes_a_new_certificate_only_if_its_own_is_unusable() {
        let (scratch, root) = (tempfile::tempdir().unwrap(), Identity::found(SecretKey::from_seed([0; 32])));
        let plant = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
        let data = DataFolder::create(scratch.path(), &plant).unwrap();
        let [chain, key] = folder::API_PEMS.map(|name| data.path().join(name));
        let start = || {
            ApiSecurity::SelfSigned.acceptor([0; 4].into(), &data).unwrap().unwrap();
            std::fs::read(&chain).unwrap()
        };
        let first = start();
        assert_eq!(start(), first);
        let mut pem = std::fs::read(&key).unwrap();
        pem[100] ^= 1;
        std::fs::write(&key, pem).unwrap();
        assert_ne!(start(), first);
    }
}
