//! Mutual TLS 1.3 in which a node's certificate is its enrolment, as CBOR and not as X.509.
//!
//! The handshake's signature is checked with the enrolled key, so a finished handshake proves both that the root
//! enrolled the peer and that the peer holds the key. It takes no extra round trip, and no clock has a say.

use super::progress::Progress;
use crate::watched::Watched;
use ed25519_dalek::{Signature, VerifyingKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    OtherError, ServerConfig, SignatureScheme,
};
use std::io;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Enrolment, FleetId, Identity, Invalid, Role, SecretKey};

/// The names that the handshake can agree on, the better one first. Both stand for one protocol, and the first says that both
/// ends read schema 6. So a plant knows an old peer before that has asked for anything.
const PROTOCOLS: [&[u8]; 2] = [b"twinlaw/6", OLD_PROTOCOL];
/// The only name that releases before 0.3.0 offer.
const OLD_PROTOCOL: &[u8] = b"twinlaw/1";
/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

pub(super) type Stream = TlsStream<Watched<Progress>>;

pub(super) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(identity: &Identity) -> Tls {
        Tls::presenting(identity.fleet(), identity.enrolment(), identity.secret())
    }

    /// Trusts `fleet`, shows `enrolment` and signs with `key`, whether or not they belong together.
    pub fn presenting(fleet: FleetId, enrolment: &Enrolment, key: &SecretKey) -> Tls {
        let pkcs8 = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], &key.seed()].concat());
        let key = aws_lc_rs::sign::any_eddsa_type(&pkcs8).expect("any 32 bytes are an Ed25519 seed");
        let own = Arc::new(SingleCertAndKey::from(CertifiedKey::new(vec![enrolment.to_cbor().into()], key)));
        let provider = Arc::new(aws_lc_rs::default_provider());
        // Seeding the generator takes tens of milliseconds, which belong to the start and not to the first exchange.
        provider.secure_random.fill(&mut [0]).expect("the operating system gives random bytes");
        let (verifier, versions) = (Arc::new(Enrolled(fleet)), [&rustls::version::TLS13]);

        let client = ClientConfig::builder_with_provider(provider.clone()).with_protocol_versions(&versions);
        let client =
            client.expect("the provider has TLS 1.3").dangerous().with_custom_certificate_verifier(verifier.clone());
        let mut client = client.with_client_cert_resolver(own.clone());
        let server = ServerConfig::builder_with_provider(provider).with_protocol_versions(&versions);
        let mut server =
            server.expect("the provider has TLS 1.3").with_client_cert_verifier(verifier).with_cert_resolver(own);
        // Resuming would save no round trip, and would cost memory for each tablet.
        client.resumption = rustls::client::Resumption::disabled();
        server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        client.alpn_protocols = PROTOCOLS.map(Vec::from).into();
        server.alpn_protocols = PROTOCOLS.map(Vec::from).into();
        Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<(Stream, Enrolment)> {
        let unchecked_name = ServerName::from(socket.peer_addr()?.ip());
        let stream = self.connector.connect(unchecked_name, Watched { socket, watcher: Progress::default() }).await?;
        let peer = peer(stream.get_ref().1)?;
        Ok((stream.into(), peer))
    }

    pub fn accept(&self, socket: TcpStream) -> impl Future<Output = io::Result<(Stream, Enrolment)>> + use<> {
        let acceptor = self.acceptor.clone();
        async move {
            let stream = acceptor.accept(Watched { socket, watcher: Progress::default() }).await?;
            let peer = peer(stream.get_ref().1)?;
            Ok((stream.into(), peer))
        }
    }
}

fn peer(session: &CommonState) -> io::Result<Enrolment> {
    // Over TCP, rustls refuses a peer that names other protocols, but lets in one that names none.
    if session.alpn_protocol().is_none() {
        return Err(io::Error::other(Error::NoApplicationProtocol));
    }
    let certificates = session.peer_certificates().expect("both sides must show a certificate");
    Ok(Enrolment::from_cbor(&certificates[0]).expect("the verifier decoded it"))
}

pub(super) fn has_old_peer(stream: &Stream) -> bool {
    stream.get_ref().1.alpn_protocol() == Some(OLD_PROTOCOL)
}

/// Why a connection failed, in words for an operator.
pub(super) fn explain(error: &io::Error) -> String {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::InvalidCertificate(CertificateError::Other(why))) => {
            format!("the peer's enrolment is refused: {why}")
        }
        Some(Error::InvalidCertificate(CertificateError::BadSignature)) => {
            "the peer does not hold the key that its enrolment names".into()
        }
        Some(Error::AlertReceived(AlertDescription::CertificateUnknown | AlertDescription::DecryptError)) => {
            "the peer refuses this node's enrolment: they are not of one fleet".into()
        }
        Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol) | Error::NoApplicationProtocol) => {
            "the peer speaks another version of the protocol".into()
        }
        Some(Error::InvalidMessage(_)) => "the other side does not speak twinlaw's peer protocol".into(),
        _ if error.kind() == io::ErrorKind::UnexpectedEof => "the peer dropped the connection".into(),
        _ => error.to_string(),
    }
}

/// Whether the same two nodes would fail in the same way again.
pub(super) fn is_refusal(error: &io::Error) -> bool {
    use AlertDescription::{CertificateUnknown, DecryptError, NoApplicationProtocol};
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(
            Error::InvalidCertificate(_)
                | Error::NoApplicationProtocol
                | Error::AlertReceived(CertificateUnknown | DecryptError | NoApplicationProtocol)
        )
    )
}

/// Accepts the plants and tablets of one fleet.
#[derive(Debug)]
struct Enrolled(FleetId);

fn refused(why: impl Into<Invalid>) -> Error {
    CertificateError::Other(OtherError(Arc::new(why.into()))).into()
}

impl Enrolled {
    fn check(&self, certificate: &[u8]) -> Result<(), Error> {
        let enrolment = Enrolment::from_cbor(certificate).map_err(refused)?;
        enrolment.check(self.0).map_err(refused)?;
        if enrolment.role() == Role::Root { Err(refused(Invalid::Misplaced("a root is not a node"))) } else { Ok(()) }
    }
}

/// The half that both verifier traits have. A handshake signs at least 98 bytes and history signs exactly 32, so
/// neither kind of signature can stand for the other.
macro_rules! check_signature_with_enrolled_key {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let enrolment = Enrolment::from_cbor(certificate).map_err(refused)?;
            VerifyingKey::from_bytes(enrolment.key())
                .and_then(|key| key.verify_strict(message, &Signature::from_slice(signed.signature())?))
                .ok()
                .filter(|()| signed.scheme == SignatureScheme::ED25519)
                .map(|()| HandshakeSignatureValid::assertion())
                .ok_or(CertificateError::BadSignature.into())
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Enrolled {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate).map(|()| ServerCertVerified::assertion())
    }

    check_signature_with_enrolled_key!();
}

impl ClientCertVerifier for Enrolled {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate).map(|()| ClientCertVerified::assertion())
    }

    check_signature_with_enrolled_key!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_peer_that_names_no_protocol_is_refused() {
        let key = |byte| SecretKey::from_seed([byte; 32]);
        let own = Tls::new(&Identity::found(key(0)).enrol_with_secret(key(1), "north", Role::Plant).unwrap());
        let (mut client, mut server) =
            (ClientConfig::clone(own.connector.config()), ServerConfig::clone(own.acceptor.config()));
        (client.alpn_protocols, server.alpn_protocols) = Default::default();
        let silent = Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (dialler, acceptor) in [(&own, &silent), (&silent, &own)] {
            let (out, into) = tokio::join!(TcpStream::connect(listener.local_addr().unwrap()), listener.accept());
            let (out, into) = tokio::join!(dialler.connect(out.unwrap()), acceptor.accept(into.unwrap().0));
            for refused in [out, into] {
                assert_eq!(explain(&refused.err().unwrap()), "the peer speaks another version of the protocol");
            }
        }
    }
}
