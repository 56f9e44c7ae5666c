//! The side of a plant that may be unable to take connections: leaving sockets at brokers, and calling others through them.
//!
//! It does nothing until one of its dials has failed. A broker then keeps its sockets only if it cannot dial it either. So
//! two plants that their brokers can reach use one only if they have not met directly since they started, and not in a split.

use super::{DECLINED, Errand, JOINED, KEPT, KEPT_AGAIN_TIME, SPARE_SOCKETS, send};
use crate::transport::handshake::{self, Connected};
use crate::transport::{Context, in_time, own_address};
use foldhash::{HashMap, HashSet};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use twinlaw_history::WriterId;

const BROKERS_MAX: usize = 3;
/// How long a dial has before brokers are tried too, and between such tries.
const DIRECT_TIME: Duration = Duration::from_secs(1);
/// The waits before a broker is asked again that could not be reached, or that could dial this plant. It is
/// asked only after another dial has failed, which may be the first sign that the network has changed.
const UNREACHED_TIME: Duration = Duration::from_secs(1);
const DECLINED_TIME: Duration = Duration::from_secs(10);
/// How long a call has before the next broker is called too. One that has died gives no error.
const STAGGER_TIME: Duration = Duration::from_millis(250);
/// A plant that can be dialled is mostly dialled by those that cannot. So it calls for an address only once that has
/// failed for this long, and as seldom after that.
const DIALLED_TIME: Duration = Duration::from_secs(4);
/// An address that has not failed for this long starts afresh.
const FORGOTTEN_TIME: Duration = Duration::from_secs(3);
/// Once an address has failed for this long, brokers are asked to dial it.
const UNMET_TIME: Duration = Duration::from_secs(10);

struct Failing {
    since: Instant,
    last: Instant,
    /// When every broker may be called for it.
    due: Instant,
    /// It is the address of a plant that has been met directly.
    is_split: bool,
}

struct Broker {
    address: String,
    /// The sockets that it keeps for this plant.
    spares: AtomicUsize,
}

#[derive(Default)]
pub(in crate::transport) struct Outpost {
    own_address: String,
    brokers: Vec<Broker>,
    dial_failed: Notify,
    failing: Mutex<HashMap<String, Failing>>,
    /// The plants that this one has had a direct link with.
    met: Mutex<HashSet<WriterId>>,
    /// The addresses that a broker has dialled for it. If that broker dies, another is asked at once.
    reached: Mutex<HashSet<String>>,
}

impl Outpost {
    pub fn new(own_address: String, peers: &[String]) -> Outpost {
        let broker = |address: &String| Broker { address: address.clone(), spares: AtomicUsize::new(0) };
        Outpost { own_address, brokers: peers.iter().take(BROKERS_MAX).map(broker).collect(), ..Outpost::default() }
    }

    /// This plant's address, if the other end of the socket could not tell it from where the socket comes from.
    pub fn own_address_on(&self, socket: &TcpStream) -> Option<String> {
        own_address::over(socket.local_addr().ok()?.ip(), &self.own_address)
    }

    pub fn on_met(&self, plant: WriterId) {
        self.met.lock().insert(plant);
    }

    /// Keeps spare sockets at each broker that will have them, until it is dropped.
    pub async fn run(&self, context: &Arc<Context>) {
        join_all(self.brokers.iter().map(async |broker| {
            loop {
                self.dial_failed.notified().await;
                // One socket asks, so that a plant that can be dialled costs the broker one probe.
                let wait_time = match self.offer(context, broker).await {
                    Ok(Some(first)) => {
                        let spares = [Some(first)].into_iter().chain((1..SPARE_SOCKETS).map(|_| None));
                        join_all(spares.map(|first| self.keep_one(context, broker, first))).await;
                        continue;
                    }
                    Ok(None) => DECLINED_TIME,
                    Err(_) => UNREACHED_TIME,
                };
                sleep(wait_time).await;
            }
        }))
        .await;
    }

    /// None if the broker can dial this plant.
    async fn offer(&self, context: &Context, broker: &Broker) -> Result<Option<TcpStream>, String> {
        in_time(async {
            let (mut socket, _) = send(context, &broker.address, Errand::Offer, &self.own_address).await?;
            Ok((socket.read_u8().await? != DECLINED).then_some(socket))
        })
        .await
    }

    /// Replaces a spare socket each time that a caller takes it, for as long as the broker keeps them.
    async fn keep_one(&self, context: &Arc<Context>, broker: &Broker, mut first: Option<TcpStream>) {
        loop {
            let offered = if first.is_some() { Ok(first.take()) } else { self.offer(context, broker).await };
            let mut socket = match offered {
                Ok(Some(socket)) => socket,
                Ok(None) => return,
                Err(_) => {
                    sleep(UNREACHED_TIME).await;
                    continue;
                }
            };
            broker.spares.fetch_add(1, Relaxed);
            let said = loop {
                match timeout(3 * KEPT_AGAIN_TIME, socket.read_u8()).await {
                    Ok(Ok(KEPT)) => {}
                    said => break said,
                }
            };
            broker.spares.fetch_sub(1, Relaxed);
            match said {
                Ok(Ok(JOINED)) => context.accept_through_broker(socket),
                _ => sleep(UNREACHED_TIME).await,
            }
        }
    }

    /// Dials directly and, if that fails or is slow, through brokers. Any error is the direct one's.
    ///
    /// Neither way waits for the other, and no broker for another. While a call is open the address is dialled again.
    pub async fn dial(&self, context: &Context, address: &str) -> io::Result<Connected> {
        let (mut direct, mut calls) = (Box::pin(handshake::dial(context, address)), FuturesUnordered::new());
        let (mut error, mut calling) = (None, Vec::new());
        let mut round = std::pin::pin!(sleep(DIRECT_TIME));
        loop {
            tokio::select! {
                dialled = &mut direct, if error.is_none() => match dialled {
                    Ok(connected) => return Ok(connected),
                    Err(failure) => error = Some(failure),
                },
                Some((index, called)) = calls.next() => match called {
                    Ok(connected) => return Ok(connected),
                    Err(_) => {
                        calling.retain(|other| *other != index);
                        match error.take_if(|_| calling.is_empty()) {
                            Some(error) => return Err(error),
                            None => continue,
                        }
                    }
                },
                () = &mut round => {
                    round.set(sleep(DIRECT_TIME));
                    if error.take().is_some() {
                        direct = Box::pin(handshake::dial(context, address));
                        continue;
                    }
                }
            }
            let (mut idle, errand) = self.brokers_for(address);
            idle.retain(|index| !calling.contains(index));
            for (turn, index) in (0..).zip(idle) {
                calling.push(index);
                calls.push(async move {
                    sleep(turn * STAGGER_TIME).await;
                    (index, self.call(context, &self.brokers[index], errand, address).await)
                });
            }
            if let Some(error) = error.take_if(|_| calling.is_empty()) {
                return Err(error);
            }
        }
    }

    /// Which brokers to call for an address that has just failed, or is silent, and what to ask of them.
    fn brokers_for(&self, address: &str) -> (Vec<usize>, Errand) {
        self.dial_failed.notify_waiters();
        let (now, mut failing) = (Instant::now(), self.failing.lock());
        failing.retain(|_, it| now < it.last + FORGOTTEN_TIME);
        let new = Failing { since: now, last: now, due: now + DIALLED_TIME, is_split: false };
        let it = failing.entry(address.to_owned()).or_insert(new);
        let is_due = now >= it.due;
        (it.last, it.due) = (now, if is_due { now + DIALLED_TIME } else { it.due });
        let was_reached = !it.is_split && self.reached.lock().contains(address);
        let is_unmet = was_reached || (is_due && !it.is_split && now >= it.since + UNMET_TIME);
        let (is_due, errand) = (is_due || was_reached, if is_unmet { Errand::Reach } else { Errand::Call });
        let is_called = |broker: &Broker| broker.spares.load(Relaxed) > 0 || (is_due && broker.address != address);
        ((0..self.brokers.len()).filter(|index| is_called(&self.brokers[*index])).collect(), errand)
    }

    async fn call(&self, context: &Context, broker: &Broker, errand: Errand, address: &str) -> io::Result<Connected> {
        let joined = async || {
            let (mut socket, _) = send(context, &broker.address, errand, address).await?;
            if socket.read_u8().await? == JOINED { Ok(socket) } else { Err(io::Error::from(io::ErrorKind::NotFound)) }
        };
        // One after the other, so that asking for a plant that is away costs the broker one handshake.
        let (first, second) = (joined().await?, joined().await?);
        let secured = handshake::secure(context, (first, Some(second))).await?;
        let ((_, peer), _) = &secured;
        if errand == Errand::Reach {
            // The link would stay with the broker after the split had healed.
            if self.met.lock().contains(&peer.id()) {
                self.failing.lock().get_mut(address).into_iter().for_each(|it| it.is_split = true);
                return Err(io::ErrorKind::NotFound.into());
            }
            self.reached.lock().insert(address.to_owned());
        }
        Ok(Connected { is_direct: false, ..handshake::open(secured).await? })
    }
}
