//! A broker's side: keeping the spare sockets of plants that cannot be dialled, and joining callers to them.

use super::{DECLINED, Errand, JOINED, KEPT, KEPT_AGAIN_TIME, SPARE_SOCKETS, bare, send};
use crate::transport::tls::Stream;
use crate::transport::{Context, in_time};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use twinlaw_history::WriterId;

const ADDRESS_BYTES_MAX: usize = 300;
/// A plant that has not answered at its own address by then is taken to be out of reach.
const PROBE_TIME: Duration = Duration::from_secs(2);
/// How long a plant may take to replace a socket that a caller has used, and how often the next caller looks.
const REPLACING_TIME: Duration = Duration::from_secs(3);
const LOOKING_TIME: Duration = Duration::from_millis(10);
/// How long a plant that was declined is dialled for others. It asks again sooner while its own dials fail.
const DIALLED_FOR_TIME: Duration = Duration::from_secs(30);
const COPY_BYTES: usize = 32 << 10;

struct Listed {
    address: String,
    /// Each hands a caller's socket to the task that has a spare one. The newest is last.
    spares: VecDeque<oneshot::Sender<TcpStream>>,
    used: Instant,
}

#[derive(Default)]
pub(in crate::transport) struct Switchboard {
    listed: Mutex<HashMap<WriterId, Listed>>,
    /// Where each plant that was declined has answered, and when. No other address is dialled for a caller.
    declined: Mutex<HashMap<WriterId, (String, Instant)>>,
}

impl Switchboard {
    /// Runs until the errand, or the link that it led to, has ended. Its socket counts as one of the plant's links.
    pub async fn serve(context: Arc<Context>, mut stream: Stream, plant: WriterId, errand: Errand) -> io::Result<()> {
        let (Ok(_counted), Some(_share)) = (context.accepted.try_acquire(), context.shares.join(plant)) else {
            return Ok(());
        };
        let naming = async {
            let mut address = vec![0; usize::from(stream.read_u16().await?).min(ADDRESS_BYTES_MAX)];
            stream.read_exact(&mut address).await?;
            String::from_utf8(address).map_err(io::Error::other)
        };
        let (address, mut socket) = (in_time(naming).await.map_err(io::Error::other)?, bare(stream));
        match errand {
            Errand::Offer => context.switchboard.keep(&context, socket, plant, address).await,
            Errand::Call => context.switchboard.join(socket, &address).await,
            Errand::Reach => context.switchboard.reach(&context, socket, &address).await,
            Errand::Pass => socket.write_u8(JOINED).await.map(|()| context.accept_through_broker(socket)),
            Errand::Probe => Ok(()),
        }
    }

    /// Forgets the plants that have gone.
    fn with<T>(&self, visit: impl FnOnce(&mut HashMap<WriterId, Listed>) -> T) -> T {
        let mut listed = self.listed.lock();
        listed.retain(|_, it| {
            it.spares.retain(|spare| !spare.is_closed());
            !it.spares.is_empty() || it.used.elapsed() < REPLACING_TIME
        });
        visit(&mut listed)
    }

    async fn keep(&self, context: &Context, mut socket: TcpStream, plant: WriterId, listen: String) -> io::Result<()> {
        let remote_ip = socket.peer_addr()?.ip().to_canonical().to_string();
        let Some(address) = twinlaw_runtime::reachable(listen, Some(&remote_ip)) else { return Ok(()) };
        if self.with(|listed| listed.get(&plant).is_none_or(|it| it.address != address)) {
            let probed = timeout(PROBE_TIME, send(context, &address, Errand::Probe, "")).await;
            if matches!(probed, Ok(Ok((_, found))) if found.id() == plant) {
                self.declined.lock().insert(plant, (address, Instant::now()));
                return socket.write_u8(DECLINED).await;
            }
        }
        let (spare, mut called) = oneshot::channel();
        self.with(|listed| {
            let mut spares = listed.remove(&plant).map_or_else(VecDeque::new, |it| it.spares);
            // The oldest may be from before a restart.
            spares.drain(..spares.len().saturating_sub(SPARE_SOCKETS - 1));
            spares.push_back(spare);
            listed.insert(plant, Listed { address, spares, used: Instant::now() });
        });
        let caller = loop {
            socket.write_u8(KEPT).await?;
            tokio::select! {
                caller = &mut called => break caller.map_err(io::Error::other)?,
                _closed = socket.read_u8() => return Ok(()),
                () = sleep(KEPT_AGAIN_TIME) => {}
            }
        };
        socket.write_u8(JOINED).await?;
        pass_bytes(caller, socket).await
    }

    async fn reach(&self, context: &Context, caller: TcpStream, address: &str) -> io::Result<()> {
        let is_there = |(at, when): &(String, Instant)| at == address && when.elapsed() < DIALLED_FOR_TIME;
        let is_declined = self.declined.lock().values().any(is_there);
        if !is_declined || self.with(|listed| listed.values().any(|it| it.address == address)) {
            return self.join(caller, address).await;
        }
        let dialling = async {
            let (mut socket, _) = send(context, address, Errand::Pass, "").await?;
            socket.read_u8().await.map(|_joined| socket)
        };
        pass_bytes(caller, in_time(dialling).await.map_err(io::Error::other)?).await
    }

    async fn join(&self, mut caller: TcpStream, address: &str) -> io::Result<()> {
        let take = |listed: &mut HashMap<WriterId, Listed>| {
            let plant = listed.values_mut().filter(|it| it.address == address).max_by_key(|it| it.used)?;
            Some(plant.spares.pop_back().inspect(|_| plant.used = Instant::now()))
        };
        let began = Instant::now();
        while let Some(spare) = self.with(take).filter(|_| began.elapsed() < 2 * REPLACING_TIME) {
            match spare {
                None => sleep(LOOKING_TIME).await,
                Some(spare) => match spare.send(caller) {
                    Ok(()) => return Ok(()),
                    Err(unwanted) => caller = unwanted,
                },
            }
        }
        caller.write_u8(DECLINED).await
    }
}

async fn pass_bytes(mut caller: TcpStream, mut called: TcpStream) -> io::Result<()> {
    for socket in [&caller, &called] {
        // A socket whose plant has lost power would otherwise stay for ever, if the other is as silent.
        socket2::SockRef::from(socket).set_keepalive(true)?;
    }
    caller.write_u8(JOINED).await?;
    tokio::io::copy_bidirectional_with_sizes(&mut called, &mut caller, COPY_BYTES, COPY_BYTES).await.map(drop)
}
