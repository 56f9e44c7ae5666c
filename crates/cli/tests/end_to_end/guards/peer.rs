//! A peer with a real key of the test's fleet, which says whatever a test tells it to.

use crate::harness::{Node, PATIENCE, Site};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::{Identity, Role, SealId, SealNumber, SecretKey, Tip, WriterId};
use twinlaw_runtime::folder::FleetFolder;

pub const HELLO: u64 = 0;
pub const BYE: u64 = 1;
pub const PING: u64 = 2;
pub const PONG: u64 = 3;
pub const COMPARE: u64 = 6;
pub const OFFERS: u64 = 7;
pub const KEEP: u64 = 8;
pub const OUTCOME: u64 = 10;
pub const WANT: u64 = 12;
pub const DATA: u64 = 14;
pub const CREDIT: u64 = 15;
pub const END: u64 = 16;
pub const QUESTION: u64 = 50;

/// A kind of want.
const CHAINS: u64 = 0;

pub fn enrol(site: &Site, name: &str) -> Identity {
    let key = SecretKey::from_seed(std::array::from_fn(|_| fastrand::u8(..)));
    let enrolment = FleetFolder::open(&site.path("fleet")).unwrap().enrol(key.public(), name, Role::Tablet).unwrap();
    Identity::new(key, enrolment).unwrap()
}

pub fn made_up_id() -> [u8; 32] {
    std::array::from_fn(|_| fastrand::u8(..))
}

pub fn made_up_tip() -> Tip {
    Tip { number: SealNumber(1), id: SealId(made_up_id()) }
}

/// A hop count, and a message of this kind with this many fields.
pub fn message(kind: u64, fields: usize, write: impl FnOnce(&mut Writer<'_>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(Writer::new(&mut bytes).uint(1).array(fields + 1).uint(kind));
    bytes
}

/// With `whole`, it claims to hold the whole history.
pub fn hello(whole: bool) -> Vec<u8> {
    message(HELLO, 2, |w| {
        w.uint(5)
            .array(10)
            .uint(fastrand::u64(..))
            .put(&whole.then(made_up_id))
            .uint(0)
            .bool(false)
            .bool(false)
            .bool(false)
            .uint(1)
            .null()
            .null()
            .array(0);
    })
}

pub fn hand_over(tips: &[(WriterId, Tip)]) -> Vec<u8> {
    message(OFFERS, 1, |w| {
        w.array(tips.len());
        tips.iter().for_each(|(writer, tip)| _ = w.array(3).put(writer).put(tip).array(1).uint(3));
    })
}

pub fn data(transfer: u64, piece: &[u8], last: bool) -> Vec<u8> {
    message(DATA, 2, |w| _ = w.uint(transfer).array(1).array(2).bytes(piece).bool(last))
}

fn done(transfer: u64) -> Vec<u8> {
    message(END, 2, |w| _ = w.uint(transfer).array(1).uint(0))
}

/// Asks for all of these chains.
pub fn want_chains(transfer: u64, writers: &[WriterId]) -> Vec<u8> {
    message(WANT, 3, |w| {
        w.uint(transfer).array(4).uint(CHAINS).array(writers.len());
        writers.iter().for_each(|writer| _ = w.array(2).put(writer).array(0));
        w.bool(false).array(0).null();
    })
}

pub struct Peer(StreamOwned<ClientConnection, TcpStream>);

impl Peer {
    /// A link on which nothing has been said.
    pub fn connect(identity: &Identity, node: &Node) -> Peer {
        let pkcs8 = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
        let key = PrivatePkcs8KeyDer::from([&pkcs8[..], &identity.secret().seed()].concat());
        let key = aws_lc_rs::sign::any_eddsa_type(&key).unwrap();
        let own = SingleCertAndKey::from(CertifiedKey::new(vec![identity.enrolment().to_cbor().into()], key));
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().dangerous();
        let mut config =
            config.with_custom_certificate_verifier(Arc::new(OwnNode)).with_client_cert_resolver(Arc::new(own));
        config.alpn_protocols = vec![b"twinlaw/6".to_vec()];
        let socket = TcpStream::connect(&node.address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).and(socket.set_nodelay(true)).unwrap();
        let name = ServerName::from(socket.peer_addr().unwrap().ip());
        let mut peer = Peer(StreamOwned::new(ClientConnection::new(config.into(), name).unwrap(), socket));
        // One socket for both channels, and a nonce.
        assert!(peer.write(&[0; 17]));
        peer
    }

    /// A link after the hellos, as a tablet with a work list.
    pub fn greeted(identity: &Identity, node: &Node) -> Peer {
        let mut peer = Peer::connect(identity, node);
        peer.send(&hello(false));
        peer.expect(HELLO);
        peer
    }

    pub fn socket(&self) -> &TcpStream {
        &self.0.sock
    }

    /// False once the node has closed the link.
    pub fn write(&mut self, bytes: &[u8]) -> bool {
        self.0.write_all(bytes).and_then(|()| self.0.flush()).is_ok()
    }

    pub fn send(&mut self, message: &[u8]) -> bool {
        self.write(&[&(message.len() as u32).to_be_bytes(), message].concat())
    }

    /// The next message's kind and fields, or none if the link has ended.
    pub fn next(&mut self) -> Option<(u64, Vec<u8>)> {
        let mut read = |len| {
            let mut bytes = vec![0; len];
            let read = self.0.read_exact(&mut bytes);
            read.inspect_err(|error| assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock)).ok().map(|()| bytes)
        };
        let len = u32::from_be_bytes(read(4)?.try_into().unwrap());
        let bytes = read(len as usize)?;
        let mut r = Reader::new(&bytes);
        let (_hops, _fields, kind) = (r.uint().unwrap(), r.array().unwrap(), r.uint().unwrap());
        Some((kind, r.rest().to_vec()))
    }

    /// The fields of the next message of this kind.
    #[track_caller]
    pub fn expect(&mut self, wanted: u64) -> Vec<u8> {
        loop {
            let (kind, fields) = self.next().expect("the link ended");
            if kind == wanted {
                return fields;
            }
            assert_ne!(kind, BYE, "{}", String::from_utf8_lossy(&fields));
        }
    }

    /// The number of the next transfer of chains that the node asks for. It may ask for the causes of an earlier
    /// suffix at any time, and gets none.
    #[track_caller]
    pub fn wanted(&mut self) -> u64 {
        loop {
            let fields = self.expect(WANT);
            let mut r = Reader::new(&fields);
            let (transfer, _fields, kind) = (r.uint().unwrap(), r.array().unwrap(), r.uint().unwrap());
            if kind == CHAINS {
                return transfer;
            }
            self.send(&done(transfer));
        }
    }

    /// Waits until the node has handled all that was sent, and returns what it said meanwhile. None if the link ended.
    pub fn settle(&mut self) -> Option<Vec<(u64, Vec<u8>)>> {
        self.send(&message(PING, 2, |w| _ = w.uint(0).bool(true)));
        let mut said = Vec::new();
        loop {
            match self.next()? {
                (PONG, _) => return Some(said),
                other => said.push(other),
            }
        }
    }

    #[track_caller]
    pub fn expect_bye(mut self, says: &str) {
        let reason = String::from_utf8_lossy(&self.expect(BYE)).into_owned();
        assert!(reason.contains(says), "{reason}");
    }

    /// Hands a tip over, sends `suffix` for it, and returns the outcome's bytes as text.
    pub fn deliver(&mut self, tip: (WriterId, Tip), suffix: &[u8]) -> String {
        self.send(&hand_over(&[tip]));
        let transfer = self.wanted();
        self.send(&data(transfer, suffix, true));
        self.send(&done(transfer));
        loop {
            match self.next().expect("the link ended") {
                (OUTCOME, fields) => return String::from_utf8_lossy(&fields).into_owned(),
                // It is asked for the suffix's causes, and has none.
                (WANT, fields) => _ = self.send(&done(Reader::new(&fields).uint().unwrap())),
                (kind, fields) => assert_ne!(kind, BYE, "{}", String::from_utf8_lossy(&fields)),
            }
        }
    }
}

/// The test has just started the node that it connects to, so it need not check who answers.
#[derive(Debug)]
struct OwnNode;

impl ServerCertVerifier for OwnNode {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
