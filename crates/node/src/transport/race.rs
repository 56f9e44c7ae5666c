//! Reaching a peer whose name has several addresses, or whose network is just coming back.
//!
//! An address that drops packets gives no error, and the kernel waits ever longer before it tries again. So a dial
//! starts further attempts beside the first, and keeps whichever gets through.

use futures_util::future::Abortable;
use futures_util::stream::{AbortHandle, FuturesUnordered, StreamExt};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// How long an attempt has before the next address is tried too, as in RFC 8305.
const STAGGER_TIME: Duration = Duration::from_millis(250);
/// The same once it has connected, since a handshake on a slow link should not have to share it.
const HANDSHAKE_STAGGER_TIME: Duration = Duration::from_secs(2);
/// The gap between further attempts at addresses that have not answered.
const AGAIN_TIME: Duration = Duration::from_millis(500);
/// Further attempts that are kept at once. The first at each address is always kept, for a very long round trip.
const AGAIN_MAX: usize = 2;

enum Step<C, T> {
    Connected(SocketAddr, io::Result<C>),
    Greeted(io::Result<T>),
}

/// Returns the first `greet` that succeeds, or the last error once every address has failed. It has no time limit.
pub(super) async fn first<C, T, Connect: Future<Output = io::Result<C>>, Greet: Future<Output = io::Result<T>>>(
    mut untried: VecDeque<SocketAddr>,
    connect: impl Fn(SocketAddr) -> Connect,
    greet: impl Fn(C) -> Greet,
) -> io::Result<T> {
    let mut silent = VecDeque::new();
    let (mut connecting, mut greeting, mut again) = (FuturesUnordered::new(), FuturesUnordered::new(), VecDeque::new());
    let (mut wait, mut error) = (Duration::ZERO, io::Error::other("the name has no address"));
    let connect = &connect;
    while !(untried.is_empty() && silent.is_empty() && greeting.is_empty()) {
        // Even a sleep of no time would last until the timer's next millisecond.
        let pause = async move {
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
        };
        let step = tokio::select! {
            Some(greeted) = greeting.next() => Step::Greeted(greeted),
            Some(attempt) = connecting.next() => match attempt {
                Ok((address, connected)) => Step::Connected(address, connected),
                Err(_aborted) => continue,
            },
            () = pause, if !(untried.is_empty() && silent.is_empty()) => {
                let (handle, registration) = AbortHandle::new_pair();
                let address = untried.pop_front().unwrap_or_else(|| {
                    again.push_back(handle);
                    silent.pop_front().expect("one of the two has an address")
                });
                again.drain(..again.len().saturating_sub(AGAIN_MAX)).for_each(|oldest| oldest.abort());
                silent.push_back(address);
                connecting.push(Abortable::new(async move { (address, connect(address).await) }, registration));
                wait = if untried.is_empty() { AGAIN_TIME } else { STAGGER_TIME };
                continue;
            }
        };
        let failure = match step {
            Step::Connected(address, _) if !silent.contains(&address) => continue,
            Step::Connected(address, connected) => {
                silent.retain(|other| *other != address);
                connected.map(|connection| greeting.push(greet(connection))).err()
            }
            Step::Greeted(Ok(greeted)) => return Ok(greeted),
            Step::Greeted(Err(failure)) => Some(failure),
        };
        wait = if failure.is_some() { Duration::ZERO } else { HANDSHAKE_STAGGER_TIME };
        error = failure.unwrap_or(error);
    }
    Err(error)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::pending;
    use tokio::time::{Instant, sleep};

    const WORKS: u16 = 1;
    const REFUSES: u16 = 2;
    const DROPS: u16 = 3;
    const NEVER_GREETS: u16 = 4;
    const HEALS_AT_7_S: u16 = 5;
    const IS_4_S_AWAY: u16 = 6;

    /// Which port won, and after how many milliseconds of virtual time.
    async fn race(ports: &[u16]) -> (Option<u16>, u128) {
        let began = Instant::now();
        let connect = async |address: SocketAddr| match address.port() {
            REFUSES => Err(io::ErrorKind::ConnectionRefused.into()),
            DROPS => pending().await,
            HEALS_AT_7_S if began.elapsed() < Duration::from_millis(7_100) => pending().await,
            IS_4_S_AWAY => {
                sleep(Duration::from_secs(4)).await;
                Ok(IS_4_S_AWAY)
            }
            port => Ok(port),
        };
        let greet = async |port| if port == NEVER_GREETS { pending().await } else { Ok(port) };
        let won = first(ports.iter().map(|port| ([127, 0, 0, 1], *port).into()).collect(), connect, greet).await;
        (won.ok(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn no_kind_of_dead_address_hides_a_live_one() {
        assert_eq!(race(&[WORKS, DROPS]).await, (Some(WORKS), 0));
        assert_eq!(race(&[REFUSES, WORKS]).await, (Some(WORKS), 0));
        assert_eq!(race(&[DROPS, REFUSES, WORKS]).await, (Some(WORKS), 250));
        assert_eq!(race(&[NEVER_GREETS, WORKS]).await, (Some(WORKS), 2_000));
        assert_eq!(race(&[REFUSES]).await, (None, 0));
        assert_eq!(race(&[]).await, (None, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_network_that_heals_is_noticed_at_once_and_a_far_one_is_waited_for() {
        assert_eq!(race(&[HEALS_AT_7_S]).await, (Some(HEALS_AT_7_S), 7_500));
        assert_eq!(race(&[IS_4_S_AWAY]).await, (Some(IS_4_S_AWAY), 4_000));
    }
}
