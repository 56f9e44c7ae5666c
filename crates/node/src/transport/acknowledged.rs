//! Asking the kernel when the other end of a socket last acknowledged bytes. A machine does that for a process that is paused.

use std::time::Duration;
use tokio::net::TcpStream;

/// It does not keep its socket open. Once that has closed, its answers mean nothing.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sounder(#[cfg(target_os = "linux")] std::os::fd::RawFd);

#[cfg(target_os = "linux")]
impl Sounder {
    pub fn of(socket: &TcpStream) -> Sounder {
        Sounder(std::os::fd::AsRawFd::as_raw_fd(socket))
    }

    pub fn last_acknowledged(self) -> Option<Duration> {
        let mut info = std::mem::MaybeUninit::<libc::tcp_info>::zeroed();
        let mut size = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the kernel writes at most `size` bytes, and any bytes make a `tcp_info`. A closed descriptor gives an error.
        #[allow(unsafe_code)]
        let (outcome, info) = unsafe {
            let outcome =
                libc::getsockopt(self.0, libc::SOL_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut size);
            (outcome, info.assume_init())
        };
        (outcome == 0).then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
    }
}

#[cfg(not(target_os = "linux"))]
impl Sounder {
    pub fn of(_: &TcpStream) -> Sounder {
        Sounder()
    }

    pub fn last_acknowledged(self) -> Option<Duration> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn bytes_that_nobody_reads_are_acknowledged() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sounder, quiet) = (Sounder::of(&socket), Duration::from_millis(300));
        let acknowledged_within = async |is_fresh: bool| {
            while (sounder.last_acknowledged().unwrap() < quiet) != is_fresh {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        acknowledged_within(false).await;
        let writing = async {
            while socket.write_all(b"ping").await.is_ok() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let fresh = tokio::time::timeout(Duration::from_secs(60), acknowledged_within(true));
        tokio::select! { () = writing => panic!("the socket broke"), fresh = fresh => assert!(fresh.is_ok()) }
    }
}
