//! Links to peers: the runtime's [`Network`] over TCP with mutual TLS.
//!
//! Between two plants a link is two sockets, so that a tick never waits behind a pack or a pack's lost packet. Any
//! other link is one socket, on which urgent messages go first.

mod acknowledged;
mod aside;
mod broker;
mod gulp;
mod handshake;
pub mod limits;
mod lookup;
mod outbox;
mod own_address;
mod progress;
mod pump;
mod race;
mod share;
#[cfg(test)]
mod tests;
mod tls;
mod writer;

use crate::listener;
use crate::tasks::Tasks;
use bytes::Bytes;
use foldhash::HashMap;
use futures_util::TryFutureExt;
use handshake::Connected;
use outbox::{Carries, Ending, Outbox};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use share::{Share, Shares};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use twinlaw_history::{Enrolment, Identity, Role, WriterId};
use twinlaw_runtime::{AddressNews, Channel, Ends, LinkId, Network, Runtime};

/// Whom the transport tells about its links. None of these may block.
pub trait Events: Send + Sync + 'static {
    fn new_link(&self) -> LinkId;
    fn link_up(&self, link: LinkId, peer: Enrolment, ends: Ends);
    /// The sender is held up while too many permits are alive.
    fn received(&self, link: LinkId, message: Bytes, permit: Box<dyn Send>);
    /// More of a message has come, which is taking long to arrive whole.
    fn receiving(&self, link: LinkId);
    /// The last word on a link, also on one that was dialled and never came up.
    fn link_down(&self, link: LinkId, reason: String);
    /// What a dial has found out about its address. It comes before that link is up or down.
    fn on_address(&self, _address: &str, _news: AddressNews) {}
}

impl Events for Runtime {
    fn new_link(&self) -> LinkId {
        Runtime::new_link(self)
    }

    fn link_up(&self, link: LinkId, peer: Enrolment, ends: Ends) {
        Runtime::link_up(self, link, peer, ends);
    }

    fn received(&self, link: LinkId, message: Bytes, permit: Box<dyn Send>) {
        Runtime::received(self, link, message, permit);
    }

    fn receiving(&self, link: LinkId) {
        Runtime::receiving(self, link);
    }

    fn link_down(&self, link: LinkId, reason: String) {
        Runtime::link_down(self, link, reason);
    }

    fn on_address(&self, address: &str, news: AddressNews) {
        Runtime::on_address(self, address.to_owned(), news);
    }
}

/// Counts of what the links carry.
#[derive(Debug, Clone, Default)]
pub struct Traffic {
    pub links: Gauge,
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub received_messages: Counter,
    pub failed_handshakes: Counter,
}

/// The side that the runtime calls.
pub struct Transport {
    outboxes: Mutex<HashMap<LinkId, Arc<Outbox>>>,
    queued_bytes: Arc<AtomicUsize>,
    /// Holds at most one entry for each link that the runtime has open.
    dials: mpsc::UnboundedSender<(LinkId, String, Arc<Outbox>)>,
    /// One for each dial, link and errand.
    tasks: Tasks,
}

/// The side that does the work. Dials wait until it runs, so the runtime can be started in between.
pub struct Driver {
    transport: Arc<Transport>,
    dials: mpsc::UnboundedReceiver<(LinkId, String, Arc<Outbox>)>,
    tls: tls::Tls,
    me: WriterId,
    role: Role,
    traffic: Traffic,
    outpost: broker::Outpost,
}

struct Socket {
    stream: tls::Stream,
    carries: Carries,
}

/// What the tasks of all links share.
struct Context {
    transport: Arc<Transport>,
    events: Box<dyn Events>,
    tls: tls::Tls,
    me: WriterId,
    role: Role,
    traffic: Traffic,
    halves: handshake::Halves,
    unhandled: Arc<Semaphore>,
    accepted: Semaphore,
    accepted_max: usize,
    shares: Shares,
    silent: Arc<Semaphore>,
    sockets: Arc<Semaphore>,
    handshakes: Semaphore,
    lookups: lookup::Lookups,
    outpost: broker::Outpost,
    switchboard: broker::Switchboard,
}

impl Transport {
    pub fn new(identity: &Identity) -> (Arc<Transport>, Driver) {
        let (sender, dials) = mpsc::unbounded_channel();
        let transport = Arc::new(Transport {
            outboxes: Mutex::default(),
            queued_bytes: Arc::default(),
            dials: sender,
            tasks: Tasks::default(),
        });
        let (tls, me, role) = (tls::Tls::new(identity), identity.id(), identity.role());
        (
            transport.clone(),
            Driver { transport, dials, tls, me, role, traffic: Traffic::default(), outpost: Default::default() },
        )
    }

    fn open(&self, link: LinkId, peer_bytes: Arc<AtomicUsize>) -> Arc<Outbox> {
        let outbox = Arc::new(Outbox::new(self.queued_bytes.clone(), peer_bytes));
        self.outboxes.lock().insert(link, outbox.clone());
        outbox
    }

    fn outbox(&self, link: LinkId) -> Option<Arc<Outbox>> {
        self.outboxes.lock().get(&link).cloned()
    }

    /// Closes every link, after what is queued for it.
    pub fn close_all(&self) {
        self.outboxes.lock().values().for_each(|outbox| outbox.end(Ending::ClosedHere));
    }

    /// Drops every socket that is left, also those that are joined for other plants.
    pub async fn end(&self) {
        self.tasks.end().await;
        // An outbox may still have its socket, which reports to the node and so would keep its store open.
        let outboxes = std::mem::take(&mut *self.outboxes.lock());
        outboxes.values().for_each(|outbox| outbox.drop_writer());
    }
}

impl Network for Transport {
    fn dial(&self, link: LinkId, address: &str) {
        // This fails only once the driver has stopped, when nobody listens for the link's end either.
        let _ = self.dials.send((link, address.to_owned(), self.open(link, Arc::default())));
    }

    fn send(&self, link: LinkId, channel: Channel, message: Bytes) {
        self.send_all(vec![(link, channel, message)]);
    }

    fn send_all(&self, messages: Vec<(LinkId, Channel, Bytes)>) {
        let push =
            |(link, channel, message)| Some((self.outbox(link).inspect(|it| it.push(channel, message))?, channel));
        Vec::from_iter(messages.into_iter().filter_map(push)).into_iter().for_each(|(it, channel)| it.stir(channel));
    }

    fn close(&self, link: LinkId) {
        if let Some(outbox) = self.outbox(link) {
            outbox.end(Ending::ClosedHere);
        }
    }

    fn last_acknowledged(&self, link: LinkId) -> Option<std::time::Duration> {
        self.outbox(link)?.sounder.get()?.last_acknowledged()
    }
}

impl Driver {
    pub fn traffic(&self) -> Traffic {
        self.traffic.clone()
    }

    /// Lets a plant that cannot be dialled at its `own_address` be reached through these peers.
    pub fn with_brokers(self, own_address: Option<String>, peers: &[String]) -> Driver {
        let outpost = own_address.filter(|_| self.role == Role::Plant).map(|own| broker::Outpost::new(own, peers));
        Driver { outpost: outpost.unwrap_or_default(), ..self }
    }

    /// Dials and accepts until it is dropped. Links that are up live on until [`Transport::end`].
    pub async fn run(self, events: impl Events, listener: Option<TcpListener>) {
        let Driver { transport, mut dials, tls, me, role, traffic, outpost } = self;
        #[cfg(feature = "server")]
        let sockets = limits::sockets_within(crate::open_files::left_by_clients());
        // An app's files are its own concern.
        #[cfg(not(feature = "server"))]
        let sockets = limits::sockets_within(usize::MAX);
        let links = limits::LINKS_ACCEPTED.min(sockets - sockets / 8);
        let context = Arc::new(Context {
            transport,
            events: Box::new(events),
            tls,
            me,
            role,
            traffic,
            halves: Mutex::default(),
            unhandled: Arc::new(Semaphore::new(limits::NODE_UNHANDLED_BYTES)),
            accepted: Semaphore::new(links),
            accepted_max: links,
            shares: Shares::default(),
            silent: Arc::new(Semaphore::new(limits::SILENT_CONNECTIONS)),
            sockets: Arc::new(Semaphore::new(sockets)),
            handshakes: Semaphore::new(limits::HANDSHAKES),
            lookups: Default::default(),
            outpost,
            switchboard: Default::default(),
        });
        let dialling = async {
            while let Some((link, address, outbox)) = dials.recv().await {
                context.transport.tasks.spawn(context.clone().dial(link, address, outbox));
            }
        };
        let accepting = async {
            while let Some(listener) = &listener {
                let slot = context.silent.clone().acquire_owned().await.expect("it is never closed");
                let (socket, remote, file) = listener::accept(listener, &context.sockets).await;
                context.transport.tasks.spawn(context.clone().accept(socket, remote, [slot, file]));
            }
        };
        tokio::join!(dialling, accepting, context.outpost.run(&context));
    }
}

/// Boxed, so that a link does not keep its handshake's large state for as long as it lives.
fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> impl Future<Output = Result<T, String>> {
    let handshake = Box::pin(tokio::time::timeout(limits::HANDSHAKE_TIME, handshake));
    async {
        let outcome = handshake.await.map_err(|_| format!("no handshake within {:?}", limits::HANDSHAKE_TIME))?;
        outcome.map_err(|error| tls::explain(&error))
    }
}

/// Waits until the first TLS record or a packet's worth of it has come, or something else, and takes none of it.
async fn whole_hello(socket: &TcpStream) -> io::Result<()> {
    const HANDSHAKE: u8 = 0x16;
    let (mut bytes, mut pause_ms) = ([0; 1024], 1);
    loop {
        let size_bytes = socket.peek(&mut bytes).await?;
        let is_begun = match bytes[..size_bytes] {
            [HANDSHAKE, _, _, high, low, ref body @ ..] => body.len() < u16::from_be_bytes([high, low]).into(),
            [HANDSHAKE, ..] => true,
            _ => false,
        };
        if !is_begun || size_bytes == bytes.len() {
            return Ok(());
        }
        tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        pause_ms = (2 * pause_ms).min(100);
    }
}

/// Gives up a step that has had its time, if others wait for its place.
async fn unless_crowded<T>(
    places: &Semaphore,
    time: std::time::Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let crowded = async {
        tokio::time::sleep(time).await;
        while places.available_permits() > 0 {
            tokio::time::sleep(time / 4).await;
        }
    };
    tokio::select! {
        biased;
        outcome = step => outcome,
        () = crowded => Err(io::Error::other("it was slow while others waited")),
    }
}

impl Context {
    async fn dial(self: Arc<Self>, link: LinkId, address: String, outbox: Arc<Outbox>) {
        let dialled = in_time(self.outpost.dial(&self, &address).inspect_err(|error| {
            if tls::is_refusal(error) {
                self.events.on_address(&address, AddressNews::Refuses);
            }
        }));
        let connected = tokio::select! {
            connected = dialled => connected,
            _ = outbox.ending() => Err("this node gave up dialling".into()),
        };
        match connected {
            // This node chooses how many links it dials, so each has a share of its own.
            Ok(connected) => self.carry(link, &outbox, &Share::default(), connected).await,
            Err(reason) => self.finish(link, reason),
        }
    }

    async fn accept(self: Arc<Self>, socket: TcpStream, remote: SocketAddr, [slot, _file]: [OwnedSemaphorePermit; 2]) {
        let handshake = async {
            // A connection that says nothing costs little, and takes no handshake's place.
            let spoken = unless_crowded(&self.sockets, limits::FEW_FILES_TIME, whole_hello(&socket));
            unless_crowded(&self.silent, limits::CROWDED_TIME, spoken).await?;
            let _turn = self.handshakes.acquire().await.expect("it is never closed");
            drop(slot);
            let shaken = unless_crowded(&self.sockets, limits::FEW_FILES_ANSWER_TIME, handshake::accept(&self, socket));
            unless_crowded(&self.handshakes, limits::CROWDED_TIME, shaken).await
        };
        self.take_in(in_time(handshake).await, Some(remote)).await;
    }

    fn accept_through_broker(self: &Arc<Self>, socket: TcpStream) {
        let context = self.clone();
        self.transport.tasks.spawn(async move {
            let connected = in_time(handshake::accept(&context, socket)).await;
            context.take_in(connected.map(|it| it.map(|it| Connected { is_direct: false, ..it })), None).await;
        });
    }

    async fn take_in(self: &Arc<Self>, connected: Result<Option<Connected>, String>, remote: Option<SocketAddr>) {
        let reason = match (connected, self.accepted.try_acquire()) {
            (Ok(None), _) => return,
            (Ok(Some(connected)), Ok(_counted)) => match self.shares.join(connected.peer.id()) {
                Some(share) => {
                    let link = self.events.new_link();
                    let outbox = self.transport.open(link, share.queued_bytes.clone());
                    return self.carry(link, &outbox, &share, connected).await;
                }
                None => format!("{:?} has its limit of {} links", connected.peer.name(), limits::LINKS_PER_PEER),
            },
            (Ok(Some(_)), Err(_)) => format!("this node has its limit of {} links", self.accepted_max),
            (Err(reason), _) => reason,
        };
        // Anyone can connect, so ever fewer failures are logged. All are counted.
        let failures = self.traffic.failed_handshakes.inc() + 1;
        if failures < 100 || failures.is_power_of_two() {
            tracing::warn!(
                remote = remote.map(tracing::field::display),
                reason,
                failures,
                "a connection did not become a link"
            );
        }
    }

    async fn carry(
        self: &Arc<Self>,
        link: LinkId,
        outbox: &Arc<Outbox>,
        share: &Share,
        Connected { peer, sockets, is_direct }: Connected,
    ) {
        let socket = Some(&sockets[0].stream.get_ref().0.socket).filter(|_| is_direct);
        let remote_ip = socket.and_then(|it| it.peer_addr().ok()).map(|it| it.ip().to_canonical().to_string());
        let to_plant = socket.filter(|_| peer.role() == Role::Plant);
        let listen = to_plant.and_then(|it| self.outpost.own_address_on(it));
        if to_plant.is_some() {
            self.outpost.on_met(peer.id());
        }
        let is_old = tls::has_old_peer(&sockets[0].stream);
        let urgent = sockets.iter().find(|it| it.carries == Carries::Urgent).map(|it| &it.stream.get_ref().0.socket);
        let text = |address: io::Result<SocketAddr>| {
            address.ok().map(|it| format!("{}:{}", it.ip().to_canonical(), it.port()))
        };
        let addresses = urgent.and_then(|it| Some([text(it.local_addr())?, text(it.peer_addr())?]));
        urgent.into_iter().for_each(|socket| _ = outbox.sounder.set(acknowledged::Sounder::of(socket)));
        self.events.link_up(link, peer, Ends { remote_ip, listen, is_brokered: !is_direct, addresses, is_old });
        self.traffic.links.inc();
        let reason = pump::run(self, link, outbox, share, sockets).await;
        self.traffic.links.dec();
        self.finish(link, reason);
    }

    fn finish(&self, link: LinkId, reason: String) {
        self.transport.outboxes.lock().remove(&link);
        self.events.link_down(link, reason);
    }
}
