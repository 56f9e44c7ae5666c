//! Which new connection is let in next.
//!
//! Holds are never refused, and even a refusal takes the network's thread a third as long as an order does. So a flood
//! can keep every client waiting until it gives up and connects again. Taken in turn, each new connection is then about
//! to be given up, and none is ever served. So in a flood new connections wait here unread. The newest go in whenever
//! the plant has room, and the oldest go in slowly all the time, so that a patient client always gets through.
//!
//! A hold or a read must not wait behind orders that will only be refused. So a connection goes in at once if its first bytes show
//! one, for as long as those are no flood themselves. In a flood of holds alone none goes ahead, since it would pass only holds.

use crate::listener;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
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
/// The same for holds and reads.
const PRESSING_GAP: Duration = Duration::from_millis(1);
/// Turns that were missed in this time are made up for, since a thread that is behind comes round too seldom to take each.
const CREDIT: Duration = Duration::from_millis(100);
/// The same for holds and reads. With thousands of requests to serve, the thread takes seconds to come round.
const PRESSING_CREDIT: Duration = Duration::from_secs(2);
/// How many of the newest are looked at again in one go, beside all that have come since the last look, and how much of each.
const PEEKED_MAX: usize = 512;
const PEEKED_BYTES: usize = 2 << 10;
/// Each other order that waits lets this many holds go ahead, and so many such passes can be saved.
const PASSES_PER_ORDER: u32 = 4;
const PASSES_MAX: u32 = 256;

type Connection<S> = (S, SocketAddr, OwnedSemaphorePermit);

struct Waiting {
    connection: Connection<std::net::TcpStream>,
    /// None until enough has come to tell.
    kind: Option<Kind>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Read,
    Hold,
    Other,
}

/// Gives a turn after each gap.
struct Turns {
    next: Instant,
}

impl Turns {
    fn has_one(&self) -> bool {
        self.next <= Instant::now()
    }

    fn take(&mut self, gap: Duration, credit: Duration) {
        self.next += self.next.elapsed().saturating_sub(credit) + gap;
    }
}

pub(crate) struct Door<'a> {
    listener: &'a TcpListener,
    slots: &'a Arc<Semaphore>,
    /// The oldest first.
    waiting: VecDeque<Waiting>,
    /// Those whose turn has come.
    called: VecDeque<Waiting>,
    admitted: u32,
    is_behind: bool,
    oldest: Turns,
    pressing: Turns,
    passes: u32,
    /// How many have begun to wait since the last look for holds and reads.
    unseen: usize,
}

fn has_hung_up(socket: &std::net::TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    let closed = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    let closed = PollFlags::HUP;
    poll(&mut [PollFd::new(socket, closed)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// What a request that begins so looks like, or none if it is too soon to tell. Nothing shows through TLS.
fn kind_of(start: &[u8]) -> Option<Kind> {
    // A lift has this word as a key.
    let has_hold = || start.windows(7).any(|word| word.starts_with(b"\"hold\"") && !word.ends_with(b":"));
    match start {
        _ if start.starts_with(b"GET ") => Some(Kind::Read),
        _ if start.starts_with(b"POST /v1/orders ") && has_hold() => Some(Kind::Hold),
        [] | [.., b'\r', b'\n'] => None,
        _ => Some(Kind::Other),
    }
}

fn peek(socket: &std::net::TcpStream) -> Option<Kind> {
    let mut start = [0; PEEKED_BYTES];
    let peeked = recv(socket, &mut start, RecvFlags::PEEK | RecvFlags::DONTWAIT);
    kind_of(&start[..peeked.map_or(0, |(size_bytes, _)| size_bytes)])
}

impl<'a> Door<'a> {
    pub fn new(listener: &'a TcpListener, slots: &'a Arc<Semaphore>) -> Self {
        let (waiting, called, [oldest, pressing]) =
            (VecDeque::new(), VecDeque::new(), [(); 2].map(|()| Turns { next: Instant::now() }));
        Door {
            listener,
            slots,
            waiting,
            called,
            admitted: 0,
            is_behind: false,
            oldest,
            pressing,
            passes: PASSES_MAX,
            unseen: 0,
        }
    }

    /// `is_swamped` says whether the plant has more orders than it can serve.
    pub async fn next(&mut self, is_swamped: impl Fn() -> bool) -> Connection<TcpStream> {
        loop {
            while let Some(Waiting { connection: (socket, remote, slot), .. }) = self.called.pop_front() {
                if socket.set_nodelay(true).and(socket.set_nonblocking(true)).is_ok()
                    && let Ok(socket) = TcpStream::from_std(socket)
                {
                    return (socket, remote, slot);
                }
            }
            self.admitted = (self.admitted + 1) % BATCH;
            if self.admitted == 0 || self.is_behind {
                let began = Instant::now();
                let _ = tokio::spawn(tokio::task::yield_now()).await;
                self.is_behind = began.elapsed() > BEHIND;
            }
            let has_room = !self.is_behind && !is_swamped();
            if !has_room {
                tokio::time::sleep(TRICKLE).await;
            } else if self.waiting.is_empty() {
                return listener::accept(self.listener, self.slots).await;
            }
            self.take_from_kernel();
            self.call(has_room);
        }
    }

    fn may_go_ahead(&mut self, place: usize) -> bool {
        let waiting = &mut self.waiting[place];
        if waiting.kind.is_none() {
            waiting.kind = peek(&waiting.connection.0);
            if waiting.kind == Some(Kind::Other) {
                self.passes = PASSES_MAX.min(self.passes + PASSES_PER_ORDER);
            }
        }
        let has_pass = waiting.kind == Some(Kind::Hold) && self.passes > 0;
        self.passes -= u32::from(has_pass);
        has_pass || waiting.kind == Some(Kind::Read)
    }

    fn call(&mut self, has_room: bool) {
        let is_there = |waiting: &Waiting| !has_hung_up(&waiting.connection.0);
        let looked_at = if has_room { 0 } else { PEEKED_MAX + std::mem::take(&mut self.unseen) };
        for place in (0..self.waiting.len()).rev().take(looked_at) {
            if self.pressing.has_one() && self.may_go_ahead(place) {
                self.pressing.take(PRESSING_GAP, PRESSING_CREDIT);
                self.called.extend(self.waiting.remove(place));
            }
        }
        while self.oldest.has_one()
            && let Some(oldest) = std::iter::from_fn(|| self.waiting.pop_front()).find(is_there)
        {
            self.oldest.take(TRICKLE, CREDIT);
            self.called.push_back(oldest);
        }
        if has_room {
            self.called.extend(std::iter::from_fn(|| self.waiting.pop_back()).find(is_there));
        }
    }

    fn take_from_kernel(&mut self) {
        // These must not wake the network's thread yet, as they would once tokio had them.
        let Ok(listener) = self.listener.as_fd().try_clone_to_owned().map(std::net::TcpListener::from) else { return };
        while let Ok(slot) = self.slots.clone().try_acquire_owned()
            && let Ok((socket, remote)) = listener.accept()
        {
            self.waiting.push_back(Waiting { connection: (socket, remote, slot), kind: None });
            self.unseen += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    const HOUR: Duration = Duration::from_secs(3_600);

    #[tokio::test]
    async fn a_swamped_plant_lets_in_the_oldest_that_still_waits_and_one_with_room_the_newest() {
        let (listener, slots) = (listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Semaphore::new(100)));
        let connect = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut clients: VecDeque<_> = (0..5).map(connect).collect();
        let addresses: Vec<_> = clients.iter().map(|client| client.local_addr().unwrap()).collect();
        clients.pop_front();
        let mut door = Door::new(&listener, &slots);
        for expected in &addresses[1..] {
            assert_eq!(door.next(|| true).await.1, *expected);
        }
        door.oldest.next += HOUR;
        let later = Vec::from_iter((0..3).map(connect));
        door.take_from_kernel();
        for client in later.iter().rev() {
            assert_eq!(door.next(|| false).await.1, client.local_addr().unwrap());
        }
        assert_eq!(slots.available_permits(), 100);
    }

    #[tokio::test]
    async fn a_hold_and_a_read_pass_other_orders_at_a_swamped_plant() {
        let (listener, slots) = (listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Semaphore::new(100)));
        let order = |body| format!("POST /v1/orders HTTP/1.1\r\n\r\n{body}");
        let lift = order(r#"{"steps":[{"kind":"lift","hold":"H"}]}"#);
        let mut clients = [&lift, &order(""), "GET /v1/reading HTTP/1.1\r\n\r\n", "\x16\x03", &lift].map(|request| {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(request.as_bytes()).unwrap();
            client
        });
        let mut door = Door::new(&listener, &slots);
        door.oldest.next += HOUR;
        let mut next = async || tokio::time::timeout(HOUR / 60, door.next(|| true)).await.unwrap().1;
        assert_eq!(next().await, clients[2].local_addr().unwrap());
        clients[1].write_all(br#"{"steps":[{"kind":"hold"}]}"#).unwrap();
        assert_eq!(next().await, clients[1].local_addr().unwrap());
        assert_eq!(door.waiting.len(), 3);
    }

    #[tokio::test]
    async fn reads_go_in_together_after_a_long_round_however_many_orders_came_after_them() {
        crate::open_files::raise_file_limit();
        let (listener, slots) = (listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Semaphore::new(1_000)));
        let (mut door, reads) = (Door::new(&listener, &slots), 150);
        for index in 0..reads + PEEKED_MAX {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(if index < reads { b"GET /" } else { b"PUT /" }).unwrap();
            while door.waiting.len() <= index || peek(&door.waiting[index].connection.0).is_none() {
                door.take_from_kernel();
            }
        }
        door.oldest.next += HOUR;
        door.pressing.next -= Duration::from_secs(1);
        door.call(false);
        assert_eq!((door.called.len(), door.waiting.len()), (reads, PEEKED_MAX));
    }

    #[tokio::test]
    async fn in_a_flood_of_holds_alone_none_goes_ahead() {
        let (listener, slots) = (listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Semaphore::new(100)));
        let mut door = Door::new(&listener, &slots);
        door.passes = 1;
        let mut went_ahead = Vec::new();
        for kind in ["hold", "hold", "lift", "hold"] {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(format!("POST /v1/orders HTTP/1.1\r\n\r\n{{\"kind\":\"{kind}\"}}").as_bytes()).unwrap();
            let (socket, remote, slot) = listener::accept(&listener, &slots).await;
            socket.peek(&mut [0]).await.unwrap();
            door.waiting.push_front(Waiting { connection: (socket.into_std().unwrap(), remote, slot), kind: None });
            went_ahead.push(door.may_go_ahead(0));
        }
        assert_eq!(went_ahead, [true, false, false, true]);
    }
}
