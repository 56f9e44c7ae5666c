//! A fleet of replicas, and short ways to make them talk.

#![allow(dead_code, reason = "the benchmark uses only some of it")]

use bytes::Bytes;
use serde_json::{Value, json};
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use twinlaw_history::{EntryId, Identity, Role, SecretKey};
use twinlaw_runtime::*;
use twinlaw_store::{LogPosition, MemoryDisk, Snapshot, Source, Spool, Verified};

pub const NOW_MS: i64 = 1_800_000_000_000;

pub struct Site {
    pub root: Identity,
    counter: AtomicU64,
}

pub struct Node {
    pub disk: MemoryDisk,
    pub options: Options,
    pub replica: Replica,
}

impl Deref for Node {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl Site {
    pub fn new() -> Site {
        Site::starting_at(1)
    }

    /// The same fleet, with keys and seeds from this number on.
    pub fn starting_at(number: u64) -> Site {
        Site { root: Identity::found(SecretKey::from_seed([7; 32])), counter: AtomicU64::new(number) }
    }

    pub fn next(&self) -> u64 {
        self.counter.fetch_add(1, Ordering::Relaxed)
    }

    pub fn identity(&self, role: Role) -> Identity {
        let (number, mut seed) = (self.next(), [0; 32]);
        seed[..8].copy_from_slice(&number.to_be_bytes());
        self.root.enrol_with_secret(SecretKey::from_seed(seed), &format!("{role}-{number}"), role).unwrap()
    }

    pub fn node(&self, role: Role, adjust: impl FnOnce(&mut Options)) -> Node {
        let identity = self.identity(role);
        let mut options = Options::new(&identity, self.next());
        adjust(&mut options);
        self.open(MemoryDisk::new(self.next()), identity, options)
    }

    pub fn open(&self, disk: MemoryDisk, identity: Identity, options: Options) -> Node {
        let replica = open_replica(Arc::new(disk.clone()), identity, self.next(), options.clone()).unwrap();
        replica.set_ready(true);
        Node { disk, options, replica }
    }

    pub fn plant(&self) -> Node {
        self.node(Role::Plant, |_| {})
    }

    pub fn tablet(&self) -> Node {
        self.node(Role::Tablet, |_| {})
    }

    /// Cuts the power, and starts the node again.
    pub fn restart(&self, node: Node) -> Node {
        let (identity, Node { disk, options, replica }) = (node.identity().clone(), node);
        drop(replica);
        disk.power_loss();
        disk.heal();
        self.open(disk, identity, options)
    }

    /// Starts another life of the node, from a copy of its disk.
    pub fn copy(&self, node: &Node) -> Node {
        self.open(node.disk.snapshot(), node.identity().clone(), node.options.clone())
    }

    pub fn finalise(&self, plant: &Replica) {
        let decree = twinlaw_history::Item::Decree(twinlaw_history::Formats::FINALISED.decree());
        let (packs, mut spool) =
            (twinlaw_history::seal_suffix(&self.root, None, vec![decree], false).unwrap(), plant.store().spool());
        packs.iter().for_each(|pack| spool.append_pack(pack.bytes()).unwrap());
        admit(plant, verified(plant, spool));
    }

    /// An order with a key of its own.
    pub fn order(&self, steps: &[Value]) -> WaitingOrder {
        keyed(&format!("key-{}", self.next()), steps)
    }

    /// Runs a tick of one order that must be accepted.
    pub fn accept(&self, plant: &Replica, steps: &[Value]) -> Decision {
        let decision = decided(&tick(plant, vec![self.order(steps)])[0]).clone();
        assert!(decision.answer.is_accepted(), "{decision:?}");
        decision
    }
}

pub fn keyed(key: &str, steps: &[Value]) -> WaitingOrder {
    WaitingOrder::parse(json!({ "key": key, "by": "quality", "steps": steps }).to_string().as_bytes(), "api").unwrap()
}

pub fn input(orders: Vec<WaitingOrder>) -> TickInput {
    TickInput { orders, now_ms: NOW_MS, ..TickInput::default() }
}

pub fn tick(plant: &Replica, orders: Vec<WaitingOrder>) -> Vec<Answer> {
    plant.as_plant().tick(input(orders)).unwrap().answers
}

#[track_caller]
pub fn decided(answer: &Answer) -> &Decision {
    let Answer::Decided(decision) = answer else { panic!("no receipt: {answer:?}") };
    decision
}

/// "accepted", the reason of a rejection, an error's code, "waiting" or "later".
pub fn gist(answer: &Answer) -> &'static str {
    match answer {
        Answer::Decided(decision) => decision.answer.reason().map_or("accepted", |reason| reason.name()),
        Answer::Failed(error) => error.code(),
        Answer::Waiting { .. } => "waiting",
        Answer::Later => "later",
        Answer::Behind(_) => "behind",
        Answer::Cold => "cold",
        Answer::OutOfTouch => "out of touch",
    }
}

pub fn gists(answers: &[Answer]) -> Vec<&'static str> {
    answers.iter().map(gist).collect()
}

/// Its plan has one characteristic, C1, from 1 to 2.
pub fn revise(part: &str) -> Value {
    let plan = json!([{ "characteristic": "C1", "lower": "1", "upper": "2" }]);
    json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": plan })
}

pub fn hold(part: &str, reference: &str) -> Value {
    json!({ "kind": "hold", "part": part, "ref": reference, "text": "wait" })
}

pub fn lift(part: &str, reference: &str) -> Value {
    json!({ "kind": "lift", "part": part, "hold": reference })
}

pub fn release(part: &str) -> Value {
    json!({ "kind": "release", "part": part })
}

pub fn install(part: &str, assembly: &str) -> Value {
    json!({ "kind": "install", "part": part, "assembly": assembly })
}

pub fn measure(part: &str, value: &str) -> Value {
    json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": value })
}

pub fn with_fields(mut patch_or_step: Value, fields: Value) -> Value {
    patch_or_step["fields"] = fields;
    patch_or_step
}

pub fn count(part: &str) -> Value {
    json!({ "kind": "count", "part": part, "counter": "n", "delta": 1 })
}

pub fn lines(patches: &[Value]) -> Vec<u8> {
    patches.iter().flat_map(|patch| format!("{patch}\n").into_bytes()).collect()
}

pub fn record(tablet: &Replica, patches: &[Value]) -> Vec<EntryId> {
    tablet.as_tablet().record(&lines(patches), None, NOW_MS).unwrap().ids
}

pub fn read_at(node: &Replica, part: &str, at: &At) -> Value {
    serde_json::from_slice(&node.reading(part, at).unwrap()).unwrap()
}

pub fn read(node: &Replica, part: &str) -> Value {
    read_at(node, part, &At::Latest)
}

pub fn trail(node: &Replica, part: &str) -> Vec<Value> {
    let bytes = node.trail(part, &At::Latest).unwrap();
    serde_json::Deserializer::from_slice(&bytes).into_iter().map(Result::unwrap).collect()
}

pub fn verified(node: &Replica, spool: impl Into<Arc<Spool>>) -> Arc<Verified> {
    Arc::new(node.store().verify(spool, Source::Peer).unwrap())
}

/// The sealed packs that `from` has and `to` lacks, verified by `to`.
pub fn offer(from: &Replica, to: &Replica) -> Arc<Verified> {
    if from.role() == Role::Tablet {
        from.as_tablet().seal(Vec::new()).unwrap();
    }
    let (ours, theirs, mut spool) = (from.store().snapshot(), to.store().snapshot(), to.store().spool());
    let chains: Vec<_> = ours.all_tips().map(|(writer, _)| (writer, theirs.locator(writer).unwrap())).collect();
    ours.missing(&chains).for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
    verified(to, spool)
}

/// Admits a suffix that must not be deferred or refused, and says where it went.
#[track_caller]
pub fn admit(node: &Replica, suffix: Arc<Verified>) -> Range<LogPosition> {
    match node.admit(&[suffix]).unwrap().outcomes.remove(0) {
        Admit::Admitted { range, .. } => range,
        Admit::Known => Range::default(),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
pub fn send(from: &Replica, to: &Replica) -> Range<LogPosition> {
    admit(to, offer(from, to))
}

/// Has `plant` adopt some lanes of `lost`, whose packs it will never get.
pub fn adopt(plant: &Replica, lost: &Replica, parts: &[&str]) {
    let snapshot = lost.store().snapshot();
    let mut extras = Vec::from_iter(snapshot.enrolments().cloned().map(twinlaw_history::Item::Enrolment));
    for part in parts {
        let runs = snapshot.load_proven(part, &snapshot.lane(part, Default::default()).unwrap()).unwrap();
        extras.extend(
            runs.into_iter().map(|(run, proof)| twinlaw_history::Item::Foreign { run, proof: proof.map(Box::new) }),
        );
    }
    plant.as_plant().tick(TickInput { extras, ..TickInput::default() }).unwrap();
}

pub fn requests(tablet: &Replica, parts: &[&str]) -> Vec<LaneRequest> {
    let request = |part: &&str| LaneRequest {
        part: part.to_string(),
        theirs: tablet.locator(part).unwrap(),
        ..LaneRequest::default()
    };
    parts.iter().map(request).collect()
}

/// The chunks of a whole answer, unless what was `kept` is of no use.
#[track_caller]
pub fn answer(from: &Replica, snapshot: &Snapshot, lanes: &[LaneRequest], kept: &[Kept]) -> Option<Vec<Bytes>> {
    let (mut answer, mut chunks) =
        (LaneAnswer::new(snapshot.clone(), lanes.to_vec(), kept.to_vec()).unwrap()?, Vec::new());
    loop {
        let step = answer.step(from).unwrap();
        assert_eq!(step.unproven, [""; 0]);
        chunks.extend(step.chunks);
        if step.is_last {
            return Some(chunks);
        }
    }
}

/// Verifies a whole answer.
pub fn take_in(tablet: &Replica, from: &Replica, chunks: &[Bytes]) -> twinlaw_store::Result<Arc<Verified>> {
    let mut incoming = IncomingLanes::new(tablet, from.identity().id(), 0);
    let suffix = incoming.take(tablet, chunks).and_then(|()| incoming.finish(tablet));
    incoming.forget(true);
    Ok(suffix?.map_or_else(|| verified(tablet, tablet.store().spool()), Arc::new))
}

/// Gives a tablet what it lacks of some lanes, and returns how many entries travelled.
#[track_caller]
pub fn fetch(tablet: &Replica, from: &Replica, parts: &[&str]) -> u64 {
    let chunks = answer(from, &from.store().snapshot(), &requests(tablet, parts), &[]).unwrap();
    let suffix = take_in(tablet, from, &chunks).unwrap();
    admit(tablet, suffix.clone());
    suffix.entries()
}

#[track_caller]
pub fn assert_sound(node: &Replica) -> Verification {
    let report = node.verify(&mut |_| {}).unwrap();
    assert!(report.is_sound(), "{report:#?}");
    report
}
