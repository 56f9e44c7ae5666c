//! Carrying one connection's bytes: out through the sender's link, across the distance, in through the receiver's.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::host::clock::Clock;

const PIECE_BYTES: usize = 64 << 10;
/// Bytes on their way in one direction. Linux by default lets a connection send twice this in a round trip.
const FLIGHT_BYTES: usize = 2 << 20;
/// The kernel's buffers on this side stand for a router's queue, and would by default grow to megabytes.
const QUEUE_BYTES: usize = 128 << 10;
/// A link may run this far ahead of its rate, since timers are only as fine as a millisecond.
const BURST: Duration = Duration::from_millis(2);
/// Pieces this small pass the large ones on a link, as under fair queueing, while it is at most so far behind.
const SMALL_BYTES: usize = 8 << 10;
const SMALL_BURST: Duration = Duration::from_millis(50);

/// One direction of one node's link, which all its connections share.
pub struct Cap {
    mbit_s: u32,
    free_at: Mutex<Instant>,
}

impl Cap {
    pub fn new(mbit_s: u32) -> Arc<Cap> {
        Arc::new(Cap { mbit_s, free_at: Mutex::new(Instant::now()) })
    }

    async fn pass(&self, bytes: usize) {
        let free_at = {
            let mut free_at = self.free_at.lock();
            *free_at = free_at.max(Instant::now()) + Duration::from_nanos(bytes as u64 * 8_000) / self.mbit_s;
            *free_at
        };
        until(free_at - if bytes <= SMALL_BYTES { SMALL_BURST } else { BURST }).await;
    }
}

/// The way from one node to another.
pub struct Route {
    pub up: Arc<Cap>,
    pub between_sites: Option<Arc<Cap>>,
    /// A further cap, between these times of the run.
    pub slow_line: Option<(Arc<Cap>, (i64, i64))>,
    pub delay: Duration,
    pub down: Arc<Cap>,
    /// Nothing arrives between these times of the run. It comes afterwards, as TCP would send it again.
    pub outages_us: Vec<(i64, i64)>,
    pub clock: Arc<OnceLock<Clock>>,
}

impl Route {
    /// Takes as long as one packet does.
    pub async fn cross(&self) {
        self.arrive(Instant::now()).await;
    }

    async fn arrive(&self, sent_at: Instant) {
        until(sent_at + self.delay).await;
        let Some(clock) = self.clock.get() else { return };
        while let Some((_, to_us)) = self.outages_us.iter().find(|(from, to)| (*from..*to).contains(&clock.now_us())) {
            clock.until(*to_us).await;
        }
    }

    /// Ends once the end of `from` has arrived, or `to` has gone.
    async fn carry(&self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        let (room, (sender, mut flying)) = (Semaphore::new(FLIGHT_BYTES), mpsc::unbounded_channel());
        let send = async {
            let mut buffer = Vec::with_capacity(PIECE_BYTES);
            loop {
                buffer.clear();
                // A reset travels as the end does: behind all that was sent before it.
                let bytes = from.read_buf(&mut buffer).await.unwrap_or(0);
                let place = room.acquire_many(bytes as u32).await.expect("it is never closed");
                let is_now =
                    |(from_us, to_us)| self.clock.get().is_some_and(|it| (from_us..to_us).contains(&it.now_us()));
                let slow_line = self.slow_line.as_ref().filter(|(_, span_us)| is_now(*span_us)).map(|(cap, _)| cap);
                for cap in [&self.up].into_iter().chain(&self.between_sites).chain(slow_line) {
                    cap.pass(bytes).await;
                }
                if sender.send((Instant::now(), buffer.clone(), place)).is_err() || bytes == 0 {
                    return Ok(());
                }
            }
        };
        let receive = async {
            while let Some((sent_at, piece, _place)) = flying.recv().await {
                self.arrive(sent_at).await;
                if piece.is_empty() {
                    break;
                }
                self.down.pass(piece.len()).await;
                to.write_all(&piece).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(send, receive).map(drop)
    }
}

/// Carries both directions until both have ended.
pub async fn join(mut caller: TcpStream, mut called: TcpStream, out: Route, back: Route) -> io::Result<()> {
    for socket in [&caller, &called] {
        socket.set_nodelay(true)?;
        sockopt::set_socket_recv_buffer_size(socket, QUEUE_BYTES)?;
        sockopt::set_socket_send_buffer_size(socket, QUEUE_BYTES)?;
        // A controller that paces would add delays of its own. Where this is refused, the default has to do.
        #[cfg(target_os = "linux")]
        let _ = sockopt::set_tcp_congestion(socket, "reno");
    }
    let ((from_caller, to_caller), (from_called, to_called)) = (caller.split(), called.split());
    let (out, back) = tokio::join!(out.carry(from_caller, to_called), back.carry(from_called, to_caller));
    out.and(back)
}

/// A timer for a moment that has passed would still wait for the next millisecond.
async fn until(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(up: &Arc<Cap>, outages_us: Vec<(i64, i64)>) -> Route {
        let clock = Arc::new(OnceLock::from(Clock::starting_at(jiff::Timestamp::now().as_millisecond())));
        let (up, delay) = (up.clone(), Duration::from_millis(100));
        Route { up, between_sites: None, slow_line: None, delay, down: Cap::new(1_000), outages_us, clock }
    }

    /// In virtual milliseconds.
    async fn time_to_carry(route: Route, bytes: usize) -> u128 {
        let (sent, mut received, began) =
            (Vec::from_iter((0..bytes).map(|n| (n % 251) as u8)), Vec::new(), Instant::now());
        route.carry(&sent[..], &mut received).await.unwrap();
        assert!(received == sent);
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_their_links_rate_and_small_messages_pass() {
        let up = Cap::new(80);
        let [one, other, small] = [5_000_000, 5_000_000, 500].map(|bytes| time_to_carry(route(&up, Vec::new()), bytes));
        let (one, other, small) = tokio::join!(one, other, small);
        assert!((1_095..1_110).contains(&one.max(other)), "{one} {other}");
        assert!((100..103).contains(&small), "{small}");
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_share_the_link_of_a_slow_site() {
        let site = Cap::new(50);
        let through_site = || Route { between_sites: Some(site.clone()), ..route(&Cap::new(1_000), Vec::new()) };
        let (one, other) =
            tokio::join!(time_to_carry(through_site(), 5_000_000), time_to_carry(through_site(), 5_000_000));
        assert!((1_695..1_720).contains(&one.max(other)), "{one} {other}");
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_arrives_during_an_outage_and_everything_after_it() {
        let took_ms = time_to_carry(route(&Cap::new(1_000), vec![(50_000, 9_000_000)]), 100_000).await;
        assert!((8_000..9_010).contains(&took_ms), "{took_ms}");
    }
}
