//! Which new connection is let in next.
//!
//! Holds are never refused, and even a refusal takes the network's thread a third as long as an order does. So a flood
//! can keep every client waiting until it gives up and connects again. Taken in turn, each new connection is then about
//! to be given up, and none is ever served. So in a flood new connections wait here unread. The newest go in whenever
//! the plant has room, and the oldest go in slowly all the time, so that a patient client always gets through.

use crate::listener;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// After this many connections, the network's thread gets the time to read them.
const BATCH: u32 = 32;
/// That thread is behind if it takes this long to come round.
const BEHIND: Duration = Duration::from_millis(20);
/// The time between two of the oldest.
const TRICKLE: Duration = Duration::from_millis(5);

type Connection<S> = (S, SocketAddr, OwnedSemaphorePermit);

pub(crate) struct Door<'a> {
    listener: &'a TcpListener,
    slots: &'a Arc<Semaphore>,
    /// The oldest first.
    waiting: VecDeque<Connection<std::net::TcpStream>>,
    admitted: u32,
    is_behind: bool,
    trickled: Instant,
}

fn has_hung_up(socket: &std::net::TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    let closed = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    let closed = PollFlags::HUP;
    poll(&mut [PollFd::new(socket, closed)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

impl<'a> Door<'a> {
    pub fn new(listener: &'a TcpListener, slots: &'a Arc<Semaphore>) -> Self {
        Door { listener, slots, waiting: VecDeque::new(), admitted: 0, is_behind: false, trickled: Instant::now() }
    }

    /// `is_swamped` says whether the plant has more orders than it can serve.
    pub async fn next(&mut self, is_swamped: impl Fn() -> bool) -> Connection<TcpStream> {
        loop {
            self.admitted = (self.admitted + 1) % BATCH;
            if self.admitted == 0 || self.is_behind {
                let began = Instant::now();
                let _ = tokio::spawn(tokio::task::yield_now()).await;
                self.is_behind = began.elapsed() > BEHIND;
            }
            if self.is_behind || is_swamped() {
                tokio::time::sleep_until((self.trickled + TRICKLE).into()).await;
            } else if self.waiting.is_empty() {
                return listener::accept(self.listener, self.slots).await;
            }
            self.take_from_kernel();
            let is_oldest = self.trickled.elapsed() >= TRICKLE;
            if is_oldest {
                self.trickled = Instant::now();
            }
            let take = || if is_oldest { self.waiting.pop_front() } else { self.waiting.pop_back() };
            if let Some((socket, remote, slot)) = std::iter::from_fn(take).find(|(socket, ..)| !has_hung_up(socket))
                && socket.set_nodelay(true).and(socket.set_nonblocking(true)).is_ok()
                && let Ok(socket) = TcpStream::from_std(socket)
            {
                return (socket, remote, slot);
            }
        }
    }

    fn take_from_kernel(&mut self) {
        // These must not wake the network's thread yet, as they would once tokio had them.
        let Ok(listener) = self.listener.as_fd().try_clone_to_owned().map(std::net::TcpListener::from) else { return };
        while let Ok(slot) = self.slots.clone().try_acquire_owned()
            && let Ok((socket, remote)) = listener.accept()
        {
            self.waiting.push_back((socket, remote, slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_swamped_plant_lets_in_the_oldest_that_still_waits_and_one_with_room_the_newest() {
        let (listener, slots) = (listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Semaphore::new(100)));
        let connect = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut clients: VecDeque<_> = (0..5).map(connect).collect();
        let addresses: Vec<_> = clients.iter().map(|client| client.local_addr().unwrap()).collect();
        clients.pop_front();
        let mut door = Door::new(&listener, &slots);
        assert_eq!(door.next(|| true).await.1, addresses[1]);
        door.trickled += Duration::from_secs(3_600);
        for expected in addresses[2..].iter().rev() {
            assert_eq!(door.next(|| false).await.1, *expected);
        }
        assert_eq!(slots.available_permits(), 100);
    }
}
