//! From an address, or a connection that came in, to the sockets of one link.
//!
//! After TLS the dialler writes 17 bytes on each socket: what it carries, and a nonce that pairs two sockets.

use super::broker::{Errand, Switchboard};
use super::outbox::Carries;
use super::tls::Stream;
use super::{Context, Socket, aside, limits, race};
use foldhash::HashMap;
use futures_util::future::{FutureExt, OptionFuture};
use parking_lot::Mutex;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use twinlaw_history::{Enrolment, Role, WriterId};
use twinlaw_runtime::AddressNews;

/// Accepted sockets that wait for the other one of their link, by the dialler and its nonce.
pub(super) type Halves = Mutex<HashMap<(WriterId, u128), oneshot::Sender<Socket>>>;

pub(super) struct Connected {
    pub peer: Enrolment,
    pub sockets: Vec<Socket>,
    /// Otherwise they lead to a broker, whose address says nothing about the peer.
    pub is_direct: bool,
}

/// A plant opens both sockets at once, since it nearly always dials a plant, and drops one if it finds a tablet.
pub(super) async fn dial(context: &Context, address: &str) -> io::Result<Connected> {
    let connect = |address: SocketAddr| async move {
        let spare = OptionFuture::from((context.role == Role::Plant).then(|| TcpStream::connect(address)));
        tokio::try_join!(TcpStream::connect(address), spare.map(Option::transpose))
    };
    let addresses = context.lookups.find(address).await?;
    if address.parse::<SocketAddr>().is_err() {
        context.events.on_address(address, AddressNews::Lists(addresses.iter().map(ToString::to_string).collect()));
    }
    match race::first(addresses, connect, |sockets| secure(context, sockets)).await? {
        (first, Some(second)) if first.1 != second.1 => {
            context.events.on_address(address, AddressNews::IsBalanced);
            open(two_at_one_node(context, vec![first, second]).await?).await
        }
        secured => open(secured).await,
    }
}

/// A balancer gives each connection to any of its nodes, so this opens more until two have reached the same. It passes
/// over the dialler itself, which may be among them.
async fn two_at_one_node(context: &Context, mut odd: Vec<(Stream, Enrolment)>) -> io::Result<Secured> {
    let balancer = odd[0].0.get_ref().0.socket.peer_addr()?;
    while odd.len() < limits::BALANCED_NODES {
        let (next, _) = secure(context, (TcpStream::connect(balancer).await?, None)).await?;
        match odd.iter().position(|(_, peer)| *peer == next.1 && peer.id() != context.me) {
            Some(index) => return Ok((odd.swap_remove(index), Some(next))),
            None => odd.push(next),
        }
    }
    Err(io::Error::other("too many nodes answer at this address"))
}

type Secured = ((Stream, Enrolment), Option<(Stream, Enrolment)>);

pub(super) async fn secure(context: &Context, (first, spare): (TcpStream, Option<TcpStream>)) -> io::Result<Secured> {
    let one = |socket: TcpStream| async move {
        socket.set_nodelay(true)?;
        context.tls.connect(socket).await
    };
    tokio::try_join!(one(first), OptionFuture::from(spare.map(one)).map(Option::transpose))
}

pub(super) async fn open(((first, peer), second): Secured) -> io::Result<Connected> {
    let mut sockets = match second.filter(|_| peer.role() == Role::Plant) {
        Some((second, same)) if same == peer => vec![tuned(first, Carries::Urgent), tuned(second, Carries::Bulk)],
        Some(_) => return Err(io::Error::other("more than one node answers at this address")),
        None => vec![tuned(first, Carries::Both)],
    };
    let nonce = fastrand::u128(..).to_be_bytes();
    for Socket { stream, carries } in &mut sockets {
        stream.write_all(&[&[*carries as u8], &nonce[..]].concat()).await?;
        stream.flush().await?;
    }
    Ok(Connected { peer, sockets, is_direct: true })
}

/// None if the socket was handed to the task that holds the other one of its link, or is on an errand to a broker.
pub(super) async fn accept(context: &Arc<Context>, socket: TcpStream) -> io::Result<Option<Connected>> {
    let securing = context.tls.accept(socket);
    let (mut stream, peer) = if context.role == Role::Plant { aside::run(securing).await } else { securing.await }?;
    let (carries, nonce) = (stream.read_u8().await?, stream.read_u128().await?);
    if let (Some(errand), Role::Plant, Role::Plant) = (Errand::of(carries), context.role, peer.role()) {
        context.transport.tasks.spawn(Switchboard::serve(context.clone(), stream, peer.id(), errand));
        return Ok(None);
    }
    let allowed: &[Carries] = match (context.role, peer.role()) {
        (Role::Plant, Role::Plant) => &[Carries::Urgent, Carries::Bulk],
        _ => &[Carries::Both],
    };
    let misuse = || io::Error::other("the peer's sockets do not make a link");
    let carries = *allowed.iter().find(|allowed| **allowed as u8 == carries).ok_or_else(misuse)?;
    let socket = tuned(stream, carries);
    if carries == Carries::Both {
        return Ok(Some(Connected { peer, sockets: vec![socket], is_direct: true }));
    }
    let (handover, other) = oneshot::channel();
    {
        let mut halves = context.halves.lock();
        halves.retain(|_, waiting| !waiting.is_closed());
        if let Some(waiting) = halves.remove(&(peer.id(), nonce)) {
            return waiting.send(socket).map(|()| None).map_err(|_| io::ErrorKind::TimedOut.into());
        }
        halves.insert((peer.id(), nonce), handover);
    }
    let other = other.await.ok().filter(|other| other.carries != carries).ok_or_else(misuse)?;
    Ok(Some(Connected { peer, sockets: vec![socket, other], is_direct: true }))
}

fn tuned(stream: Stream, carries: Carries) -> Socket {
    #[cfg(target_os = "linux")]
    tune(&socket2::SockRef::from(&stream.get_ref().0.socket), carries);
    Socket { stream, carries }
}

/// Each setting is a wish: a kernel that lacks or forbids it keeps its default, and the link works all the same.
/// Buffer sizes are left alone, since setting one turns off the kernel's tuning and caps it far lower.
#[cfg(target_os = "linux")]
fn tune(socket: &socket2::SockRef<'_>, carries: Carries) {
    /// Bytes that wait unsent in the kernel, where an urgent message cannot overtake them.
    const UNSENT_BYTES: u32 = 256 << 10;
    widen(socket);
    let _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
    // BBR keeps its window over idle spells, which a pack on a long link needs. But it paces, and now and then cuts
    // its window to four packets, which delays a stream of ticks.
    let _ = socket.set_tcp_congestion(if carries == Carries::Urgent { b"cubic" } else { b"bbr" });
}

/// Linux starts a socket with a small receive buffer, and grows it so slowly on a long link that the sender takes the
/// link itself to be narrow. Asking to be woken only for this many bytes makes it grow the buffer at once, and the buffer
/// stays so when the request is taken back. It takes no memory until it is used.
#[cfg(target_os = "linux")]
fn widen(socket: &socket2::SockRef<'_>) {
    use std::os::fd::AsRawFd;
    for bytes in [4 << 20, 1] {
        let (value, size): (*const libc::c_int, _) = (&raw const bytes, size_of::<libc::c_int>() as libc::socklen_t);
        // SAFETY: the socket is open, and the option takes an `int`, which outlives the call.
        #[allow(unsafe_code)]
        unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value.cast(), size);
        }
    }
}
