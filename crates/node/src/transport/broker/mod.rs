//! Links to a plant that can only dial out, from one that it cannot dial, through a plant that both can reach: their *broker*.
//!
//! Such a plant leaves a few spare sockets at its broker. Another asks the broker for it by its address, and the broker joins their
//! two sockets. The plants then shake hands as on any socket, so the broker can neither read nor forge what they say, and
//! no rule of the exchange depends on it. See `journal/links-in-the-field.md`.
//!
//! Two plants that the broker can both dial, and that have never met directly, are joined by the broker dialling one for the other.
//!
//! Each errand begins like a link, with TLS and 17 bytes, and then names an address. After that the socket is bare.

mod outpost;
mod switchboard;

pub(super) use outpost::Outpost;
pub(super) use switchboard::Switchboard;

use super::tls::Stream;
use super::{Context, race};
use std::io;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use twinlaw_history::{Enrolment, Role};

/// What stands in place of what a link's socket carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Errand {
    /// Leaves this socket at the broker, under the dialler's own address.
    Offer = 16,
    /// Asks to be joined to the plant that has this address.
    Call,
    /// A broker finds out whether a plant can be dialled after all.
    Probe,
    /// As a call, also for a plant that the broker can dial.
    Reach,
    /// A broker has dialled a plant for one that cannot.
    Pass,
}

impl Errand {
    pub fn of(byte: u8) -> Option<Errand> {
        [Errand::Offer, Errand::Call, Errand::Probe, Errand::Reach, Errand::Pass]
            .into_iter()
            .find(|errand| *errand as u8 == byte)
    }
}

/// What a broker says on a bare socket: it keeps it, it has joined it to another, or it has no use for it.
const KEPT: u8 = 1;
const JOINED: u8 = 2;
const DECLINED: u8 = 3;
/// A broker says [`KEPT`] this often, so that no NAT forgets the socket.
const KEPT_AGAIN_TIME: Duration = Duration::from_secs(5);
/// The sockets that one plant keeps at a broker. A link takes two.
const SPARE_SOCKETS: usize = 4;

fn bare(stream: Stream) -> TcpStream {
    match stream {
        Stream::Client(stream) => stream.into_inner().0.socket,
        Stream::Server(stream) => stream.into_inner().0.socket,
    }
}

/// Dials the plant at `to`, and tells it the errand.
async fn send(context: &Context, to: &str, errand: Errand, address: &str) -> io::Result<(TcpStream, Enrolment)> {
    let addresses = context.lookups.find(to).await?;
    let (mut stream, peer) = race::first(addresses, TcpStream::connect, |socket| context.tls.connect(socket)).await?;
    if peer.role() != Role::Plant {
        return Err(io::Error::other("only a plant can be a broker"));
    }
    let own = context.outpost.own_address_on(&stream.get_ref().0.socket).filter(|_| errand == Errand::Offer);
    let address = own.as_deref().unwrap_or(address);
    let len = u16::try_from(address.len()).map_err(io::Error::other)?;
    stream.get_ref().0.socket.set_nodelay(true)?;
    stream.write_all(&[&[errand as u8][..], &[0; 16], &len.to_be_bytes(), address.as_bytes()].concat()).await?;
    stream.flush().await?;
    Ok((bare(stream), peer))
}
