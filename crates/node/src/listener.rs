//! Accepting connections, for peers and for the API alike.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Connections that wait in the kernel while every slot is taken.
const BACKLOG: u32 = 4096;
/// A failed accept usually means that no file descriptor is free, which only time mends.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted node must get its port back while its old connections linger.
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        // Peers take `[::]` to mean every address, whatever this machine's default is. A kernel may forbid that.
        let _ = socket2::SockRef::from(&socket).set_only_v6(false);
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Waits for a free slot, then for a connection.
pub(crate) async fn accept(
    listener: &TcpListener,
    slots: &Arc<Semaphore>,
) -> (TcpStream, SocketAddr, OwnedSemaphorePermit) {
    let slot = slots.clone().acquire_owned().await.expect("slots are never closed");
    loop {
        match listener.accept().await {
            Ok((stream, remote)) if stream.set_nodelay(true).is_ok() => return (stream, remote, slot),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
