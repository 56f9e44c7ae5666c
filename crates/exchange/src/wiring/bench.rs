//! A node with an empty store in memory, on which a test drives one part.

use super::jobs::Part;
use crate::message::Message;
use crate::*;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::{ChainFrontier, Identity, Position, Role, SecretKey, Witness, WriterId};
use twinlaw_store::{Disk, MemoryDisk, Options, Snapshot, Spool, Store, Verified};

pub(crate) struct Bench {
    pub host: Arc<EmptyHost>,
    root: Identity,
    exchange: Exchange,
    sent: Vec<(LinkId, Message)>,
}

impl Bench {
    pub fn new(role: Role) -> Bench {
        let (root, disk) = (Identity::found(SecretKey::from_seed([0; 32])), Arc::new(MemoryDisk::new(1)));
        let host = Arc::new(EmptyHost {
            identity: root.enrol_with_secret(SecretKey::from_seed([1; 32]), "own", role).unwrap(),
            store: Store::open(disk.clone(), Options::plant(root.fleet(), 1)).unwrap(),
            disk,
            list: Arc::new(WorkList::All),
            notes: Mutex::default(),
            is_failing: AtomicBool::new(false),
            has_patches: AtomicBool::new(false),
        });
        let exchange = Exchange::new(host.clone(), Config::default(), 1, Now::default());
        let mut bench = Bench { host, root, exchange, sent: Vec::new() };
        bench.run_jobs();
        bench
    }

    /// A standing link to a new peer, on which both ends have said hello.
    pub fn link(&mut self, role: Role) -> LinkId {
        let number = 2 + self.exchange.node.links.last_key_value().map_or(0, |(id, _)| id.0);
        let key = SecretKey::from_seed([number as u8; 32]).public();
        self.exchange.link_up(
            LinkId(number),
            self.root.enrol(key, &format!("peer-{number}"), role).unwrap(),
            Ends::default(),
        );
        let node = &mut self.exchange.node;
        let link = node.links.get_mut(&LinkId(number)).unwrap();
        (link.spoke, link.greeted, link.peer_ready, link.peer_whole) = (true, true, true, role == Role::Plant);
        link.mesh = role == Role::Plant && node.role == Role::Plant;
        node.mesh.extend(link.mesh.then_some(LinkId(number)));
        node.stirred.clear();
        LinkId(number)
    }

    /// A link to a plant with this start, which has a place in the tree and has been given a stamp.
    pub fn greeted_plant(&mut self, start: u64) -> LinkId {
        let (id, node) = (self.link(Role::Plant), self.node());
        let link = node.links.get_mut(&id).unwrap();
        (link.peer_start, link.place) = (start, Some(Default::default()));
        link.stamp = Some(crate::spread::letters::Stamp::new(node.host.identity(), node.start, link.peer.id()));
        link.pulse.on_pong(1);
        id
    }

    pub fn set_ready(&mut self, link: LinkId, is_ready: bool) {
        self.node().links.get_mut(&link).unwrap().peer_ready = is_ready;
    }

    pub fn node(&mut self) -> &mut Node {
        &mut self.exchange.node
    }

    /// Calls the part to which the results of jobs go.
    pub fn with<P: Part, T>(&mut self, call: impl FnOnce(&mut P, &mut Node) -> T) -> T {
        let (part, node) = P::within(&mut self.exchange);
        call(part, node)
    }

    pub fn pass(&mut self, duration_ms: u64) {
        self.exchange.node.now.steady_ms += duration_ms;
    }

    /// Runs the jobs that are out, and any that follow from them. Returns how many there were.
    pub fn run_jobs(&mut self) -> usize {
        let mut jobs = 0;
        while let Some(output) = self.exchange.poll() {
            match output {
                Output::Job(job) => {
                    (job.run)()(&mut self.exchange);
                    jobs += 1;
                }
                Output::Network(Command::Send { link, message, .. }) => {
                    let mut r = Reader::new(&message);
                    self.sent.push((link, r.uint().and_then(|_hops| Message::decode(&mut r)).unwrap()));
                }
                Output::Network(_) | Output::Notice(_) => {}
            }
        }
        jobs
    }

    /// Runs the jobs, and returns what has been sent since the last call.
    pub fn sent(&mut self) -> Vec<(LinkId, Message)> {
        self.run_jobs();
        std::mem::take(&mut self.sent)
    }
}

/// It keeps notes. What needs lanes or commits is tested in the simulator.
pub(crate) struct EmptyHost {
    identity: Identity,
    store: Store,
    disk: Arc<MemoryDisk>,
    list: Arc<WorkList>,
    notes: Mutex<BTreeMap<String, Bytes>>,
    /// Notes cannot be saved.
    pub is_failing: AtomicBool,
    pub has_patches: AtomicBool,
}

fn unavailable<T>() -> Result<T, Deferral> {
    Err(Deferral { delay: Delay::Other, reason: "the bench cannot do this".to_owned() })
}

impl Host for EmptyHost {
    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn store(&self) -> &Store {
        &self.store
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn work_list(&self) -> Arc<WorkList> {
        self.list.clone()
    }

    fn with_chains(&self, visit: &mut dyn FnMut(&mut ChainFrontier)) {
        visit(&mut ChainFrontier::default());
    }

    fn take_commits(&self) -> (Vec<Commit>, Snapshot) {
        (Vec::new(), self.store.snapshot())
    }

    fn is_syncing(&self, _: &Spool) -> bool {
        false
    }

    fn admit(&self, _: &[Arc<Verified>]) -> Result<Vec<Admit>, Deferral> {
        unavailable()
    }

    fn excerpt(&self, _: &Snapshot, _: &[LaneRequest], _: &mut Introduced) -> Result<(Spool, Vec<String>), Deferral> {
        unavailable()
    }

    fn answer(
        &self,
        _: Snapshot,
        _: Vec<LaneRequest>,
        _: Vec<Kept>,
        _: Vec<twinlaw_history::compact::Proven>,
    ) -> Result<Option<Box<dyn Answer>>, Deferral> {
        unavailable()
    }

    fn incoming(&self, _: WriterId, _: u64) -> Box<dyn Incoming> {
        unreachable!("the bench has no work list")
    }

    fn locator(&self, _: &str) -> Result<Vec<Position>, Deferral> {
        Ok(Vec::new())
    }

    fn loose_heads(&self, _: &Snapshot) -> Result<Vec<(String, Vec<Position>)>, Deferral> {
        Ok(Vec::new())
    }

    fn needs_seal(&self) -> bool {
        self.has_patches.load(Ordering::Relaxed)
    }

    fn seal(&self, _: Vec<Witness>) -> Result<(), Deferral> {
        unavailable()
    }

    fn set_connected(&self, _: bool) {}

    fn set_memo(&self, _: &[u8], _: &[u8]) -> Result<(), Deferral> {
        unavailable()
    }

    fn note(&self, key: &str) -> Option<Bytes> {
        self.notes.lock().unwrap().get(key).cloned()
    }

    fn set_note(&self, key: &str, value: &[u8]) -> Result<(), Deferral> {
        if self.is_failing.load(Ordering::Relaxed) {
            return unavailable();
        }
        self.notes.lock().unwrap().insert(key.to_owned(), Bytes::copy_from_slice(value));
        Ok(())
    }
}
