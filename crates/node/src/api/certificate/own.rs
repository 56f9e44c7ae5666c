//! The certificates that a node makes for itself.
//!
//! Its addresses may change, and clients should not need a new file each time. So `api-cert.pem` has two certificates of
//! one key. The first names the node, and the second issues one for whichever address a client has called. That second
//! cannot vouch for any name.

use super::{Pem, unusable};
use crate::NodeError;
use rcgen::{BasicConstraints, CertificateParams, DnType, GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName};
use std::net::IpAddr;
use twinlaw_runtime::folder::{self, DataFolder};

/// It starts the subject of each.
const SUBJECT: &str = "twinlaw ";
const ISSUER: &str = "addresses of ";

fn subject(names: Vec<String>, common_name: &str) -> Result<CertificateParams, rcgen::Error> {
    let mut wanted = CertificateParams::new(names)?;
    wanted.distinguished_name.push(DnType::CommonName, format!("{SUBJECT}{common_name}"));
    Ok(wanted)
}

fn issuer(node: &str) -> Result<CertificateParams, rcgen::Error> {
    let mut wanted = subject(Vec::new(), &format!("{ISSUER}{node}"))?;
    wanted.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    wanted.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let permitted_subtrees = vec![GeneralSubtree::DnsName("invalid".to_owned())];
    wanted.name_constraints = Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    Ok(wanted)
}

fn key_of((path, pem): &Pem) -> Result<KeyPair, NodeError> {
    KeyPair::from_pem(&String::from_utf8_lossy(pem)).map_err(|_| unusable(path, "no private key can be read from it"))
}

/// How many certificates the file has, if this node has made it. An operator may have put another in its place.
fn count_made_here((_, pem): &Pem, node: &str) -> Option<usize> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().ok()?;
    let subjects = [format!("{SUBJECT}{node}"), format!("{SUBJECT}{ISSUER}{node}")];
    // Its subject is also its issuer.
    let is_of = |(certificate, subject): (&CertificateDer<'_>, &String)| {
        certificate.windows(subject.len()).filter(|bytes| *bytes == subject.as_bytes()).count() == 2
    };
    certificates.iter().zip(&subjects).all(is_of).then_some(certificates.len())
}

/// Issues certificates for a node's addresses.
pub(super) struct Addresses(Issuer<'static, KeyPair>);

impl Addresses {
    /// None unless these files have a node's two certificates.
    pub fn of([chain, key]: &[Pem; 2], node: &str) -> Option<Addresses> {
        count_made_here(chain, node).filter(|count| *count == 2)?;
        Some(Addresses(Issuer::new(issuer(node).ok()?, key_of(key).ok()?)))
    }

    /// It has the node's own key. It has no common name, which GnuTLS would take for a host's name that the issuer cannot vouch for.
    pub fn certify(&self, ip: IpAddr) -> Option<CertificateDer<'static>> {
        let mut wanted = CertificateParams::new(vec![ip.to_string()]).ok()?;
        wanted.distinguished_name.remove(DnType::CommonName);
        wanted.distinguished_name.push(DnType::OrganizationName, format!("{SUBJECT}at one address"));
        wanted.use_authority_key_identifier_extension = true;
        wanted.serial_number = Some(fastrand::u64(1..).into());
        Some(wanted.signed_by(self.0.key(), &self.0).ok()?.into())
    }
}

/// Reads the folder's two files, and makes what is missing of them.
pub(super) fn keep(
    data: &DataFolder,
    node: &str,
    is_usable: impl Fn(&[Pem; 2]) -> bool,
) -> Result<[Pem; 2], NodeError> {
    let [chain, key] = folder::API_PEMS.map(|name| data.path().join(name));
    let found = folder::read_if_left(&chain)?.zip(folder::read_if_left(&key)?);
    let found = found.map(|(chain_pem, key_pem)| [(chain.clone(), chain_pem), (key.clone(), key_pem)]);
    let mut files = match found.filter(is_usable) {
        Some(files) => files,
        None => make([chain.clone(), key], node)?,
    };
    if count_made_here(&files[0], node) == Some(1) {
        let secret = key_of(&files[1])?;
        let second = issuer(node).and_then(|it| it.self_signed(&secret)).map_err(|cause| unusable(&chain, cause))?;
        let both = [&files[0].1[..], second.pem().as_bytes()].concat();
        match folder::write_over(&chain, &both) {
            Ok(()) => files[0].1 = both,
            Err(error) => tracing::warn!(%error, "the API's certificate does not cover all of its addresses"),
        }
    }
    Ok(files)
}

/// The certificate names the node and its machine, as they were when it was made.
fn make([chain, key]: [std::path::PathBuf; 2], node: &str) -> Result<[Pem; 2], NodeError> {
    if chain.exists() {
        tracing::warn!(file = %chain.display(), "making a new certificate, which the API's clients must be given");
    }
    let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let mut names = vec![node.to_owned(), machine, "localhost".to_owned()];
    names.retain(|name| DnsName::try_from(name.as_str()).is_ok());
    names.push("127.0.0.1".to_owned());
    let made = KeyPair::generate().and_then(|secret| Ok((subject(names, node)?.self_signed(&secret)?, secret)));
    let (certificate, secret) = made.map_err(|cause| unusable(&chain, cause))?;
    // With the old certificate gone first, a crash never leaves it beside a new key.
    let _ = std::fs::remove_file(&chain);
    folder::write_over(&key, secret.serialize_pem().as_bytes())?;
    folder::write_over(&chain, certificate.pem().as_bytes())?;
    Ok([(chain, certificate.pem().into_bytes()), (key, secret.serialize_pem().into_bytes())])
}
