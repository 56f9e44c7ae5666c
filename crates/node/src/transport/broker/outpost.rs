//! The side of a plant that may be unable to take connections: leaving sockets at brokers, and calling others through them.
//!
//! It does nothing until one of its dials has failed. A broker then keeps its sockets only if it cannot dial it either. So
//! plants that can be reached never use a broker, not even in a split.

use super::{DECLINED, Errand, JOINED, KEPT, KEPT_AGAIN_TIME, SPARE_SOCKETS, send};
use crate::transport::handshake::{self, Connected};
use crate::transport::{Context, in_time};
use futures_util::future::join_all;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const BROKERS_MAX: usize = 3;
/// How long a dial has before brokers are tried too, and between such tries.
const DIRECT_TIME: Duration = Duration::from_secs(1);
/// The waits before a broker is asked again that could not be reached, or that could dial this plant. It is
/// asked only after another dial has failed, which may be the first sign that the network has changed.
const UNREACHED_TIME: Duration = Duration::from_secs(1);
const DECLINED_TIME: Duration = Duration::from_secs(10);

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
}

impl Outpost {
    pub fn new(own_address: String, peers: &[String]) -> Outpost {
        let broker = |address: &String| Broker { address: address.clone(), spares: AtomicUsize::new(0) };
        Outpost {
            own_address,
            brokers: peers.iter().take(BROKERS_MAX).map(broker).collect(),
            dial_failed: Notify::new(),
        }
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
                Ok(Ok(JOINED)) => context.transport.tasks.spawn(context.clone().accept_through_broker(socket)),
                _ => sleep(UNREACHED_TIME).await,
            }
        }
    }

    /// Dials directly and, if that fails or is slow, through the brokers that keep this plant's sockets. Any error is the direct
    /// one's.
    pub async fn dial(&self, context: &Context, address: &str) -> io::Result<Connected> {
        let while_silent = async {
            loop {
                sleep(DIRECT_TIME).await;
                if let Some(connected) = self.through_brokers(context, address).await {
                    break connected;
                }
            }
        };
        let error = tokio::select! {
            direct = handshake::dial(context, address) => match direct {
                Ok(connected) => return Ok(connected),
                Err(error) => error,
            },
            connected = while_silent => return Ok(connected),
        };
        self.through_brokers(context, address).await.ok_or(error)
    }

    async fn through_brokers(&self, context: &Context, address: &str) -> Option<Connected> {
        self.dial_failed.notify_waiters();
        for broker in self.brokers.iter().filter(|broker| broker.spares.load(Relaxed) > 0) {
            if let Ok(connected) = call(context, broker, address).await {
                return Some(connected);
            }
        }
        None
    }
}

async fn call(context: &Context, broker: &Broker, address: &str) -> io::Result<Connected> {
    let joined = async || {
        let (mut socket, _) = send(context, &broker.address, Errand::Call, address).await?;
        if socket.read_u8().await? == JOINED { Ok(socket) } else { Err(io::Error::from(io::ErrorKind::NotFound)) }
    };
    // One after the other, so that asking for a plant that is away costs the broker one handshake.
    let (first, second) = (joined().await?, joined().await?);
    let secured = handshake::secure(context, (first, Some(second))).await?;
    Ok(Connected { is_direct: false, ..handshake::open(secured).await? })
}
