use super::*;
use twinlaw_history::{Identity, Role, SecretKey};
use twinlaw_runtime::folder;

fn folder() -> (tempfile::TempDir, DataFolder, [PathBuf; 2]) {
    let (scratch, root) = (tempfile::tempdir().unwrap(), Identity::found(SecretKey::from_seed([0; 32])));
    let plant = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
    let data = DataFolder::create(scratch.path(), &plant).unwrap();
    let files = folder::API_PEMS.map(|name| data.path().join(name));
    (scratch, data, files)
}

fn start(security: &ApiSecurity, data: &DataFolder) -> Arc<Tls> {
    security.open([0; 4].into(), data).unwrap().unwrap()
}

/// Whether a client that trusts this file accepts the node, when it has reached `address` and called it `name`.
async fn is_trusted(tls: &Tls, trusted: &[u8], address: &str, name: &str) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    CertificateDer::pem_slice_iter(trusted).for_each(|certificate| roots.add(certificate.unwrap()).unwrap());
    let client = rustls::ClientConfig::builder_with_provider(default_provider().into());
    let client = client.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let client = tokio_rustls::TlsConnector::from(Arc::new(client.with_no_client_auth()));
    let (near, far) = tokio::io::duplex(1 << 16);
    let calling = client.connect(name.to_owned().try_into().unwrap(), near);
    tokio::try_join!(calling, tls.acceptor(address.parse().unwrap()).accept(far)).is_ok()
}

#[test]
fn a_node_makes_a_new_certificate_only_if_its_own_is_unusable() {
    let (_scratch, data, [chain, key]) = folder();
    let started = || Some(start(&ApiSecurity::SelfSigned, &data)).map(|_| std::fs::read(&chain).unwrap());
    let first = started();
    assert_eq!(started(), first);
    let mut pem = std::fs::read(&key).unwrap();
    pem[100] ^= 1;
    std::fs::write(&key, pem).unwrap();
    assert_ne!(started(), first);
}

#[tokio::test]
async fn one_file_covers_the_nodes_names_and_any_address_that_it_is_reached_at() {
    let (_scratch, data, [chain, _]) = folder();
    start(&ApiSecurity::SelfSigned, &data);
    let (trusted, tls) = (std::fs::read(&chain).unwrap(), start(&ApiSecurity::SelfSigned, &data));
    for (address, name) in [("192.0.2.7", "192.0.2.7"), ("2001:db8::7", "2001:db8::7"), ("192.0.2.7", "lyon")] {
        assert!(is_trusted(&tls, &trusted, address, name).await, "{name}");
    }
    assert!(!is_trusted(&tls, &trusted, "192.0.2.7", "192.0.2.8").await);
}

#[tokio::test]
async fn clients_with_an_earlier_releases_file_go_on_as_they_did() {
    let (_scratch, data, [chain, key]) = folder();
    let (secret, names) = (rcgen::KeyPair::generate().unwrap(), ["lyon", "192.0.2.7"].map(String::from));
    let mut wanted = rcgen::CertificateParams::new(names).unwrap();
    wanted.distinguished_name.push(rcgen::DnType::CommonName, "twinlaw lyon");
    let old = wanted.self_signed(&secret).unwrap().pem();
    std::fs::write(&chain, &old).and(std::fs::write(&key, secret.serialize_pem())).unwrap();
    let tls = start(&ApiSecurity::SelfSigned, &data);
    assert!(is_trusted(&tls, old.as_bytes(), "192.0.2.7", "192.0.2.7").await);
    assert!(is_trusted(&tls, old.as_bytes(), "192.0.2.8", "lyon").await);
    assert!(is_trusted(&tls, &std::fs::read(&chain).unwrap(), "192.0.2.8", "192.0.2.8").await);
}

#[tokio::test]
async fn a_renewal_is_served_once_both_of_its_files_are_there() {
    let (_scratch, data, [chain, key]) = folder();
    let [spring, summer] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["erp".to_owned()]).unwrap());
    let [old, new] = [&spring, &summer].map(|it| it.cert.pem().into_bytes());
    std::fs::write(&chain, &old).and(std::fs::write(&key, spring.signing_key.serialize_pem())).unwrap();
    let tls = start(&ApiSecurity::Certificate { chain: chain.clone(), key: key.clone() }, &data);
    std::fs::write(&chain, &new).unwrap();
    tls.renew();
    assert!(is_trusted(&tls, &old, "192.0.2.7", "erp").await);
    std::fs::write(&key, summer.signing_key.serialize_pem()).unwrap();
    tls.renew();
    assert!(is_trusted(&tls, &new, "192.0.2.7", "erp").await && !is_trusted(&tls, &old, "192.0.2.7", "erp").await);
}

#[test]
fn the_only_common_name_in_a_certificate_for_an_address_is_its_issuers() {
    const COMMON_NAME_OID: &[u8] = b"\x06\x03\x55\x04\x03";
    let (_scratch, data, _) = folder();
    let addresses = own::Addresses::of(&own::keep(&data, "lyon", |_| true).unwrap(), "lyon").unwrap();
    let certificate = addresses.certify([192, 0, 2, 7].into()).unwrap();
    assert_eq!(certificate.windows(COMMON_NAME_OID.len()).filter(|bytes| *bytes == COMMON_NAME_OID).count(), 1);
}
