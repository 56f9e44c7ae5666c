//! Messages into a live `Core`, from two peers at once, in any order with its jobs and its clock.

use crate::fixtures::*;
use crate::pieces;
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{Command, Ends, Job, LinkId, MESSAGE_BYTES_MAX, Now};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Identity, PhotoId};
use twinlaw_runtime::core::{Core, Output};
use twinlaw_runtime::{Config, Replica, Roles, WaitingOrder, WorkList};
use twinlaw_store::{Missing, Source};

/// The kinds of piece. A tag's lowest bit chooses the peer: a plant or a tablet.
const MESSAGE: u8 = 0;
/// Runs as many jobs as the body's first byte says, and ages the node by its second byte, squared, in milliseconds.
const WORK: u8 = 1;
/// Ends the peer's link and opens another. It is the node that dials if there is a body.
const RELINK: u8 = 2;
/// Something that the node's own user does.
const LOCAL: u8 = 3;

/// How many different things that user does. The last but one asks for a sync, and the next link that the node dials is for that.
const ACTS: u8 = 11;
const SYNC: u8 = 9;
const SYNC_ADDRESS: &str = "sync:1";

/// No input has this many things for a node to do.
const JOBS_MAX: usize = 10_000;

struct Node {
    core: Core,
    now: Now,
    jobs: VecDeque<Job<Core>>,
    links: [LinkId; 2],
    opened: u64,
    sync_dial: Option<LinkId>,
    sent: Vec<bytes::Bytes>,
}

/// A plant, a tablet with a work list, or a tablet that follows everything.
fn replica(kind: u8) -> Option<Arc<Replica>> {
    let replica = [plant, tablet, tablet].get(usize::from(kind))?();
    if kind == 2 {
        replica.as_tablet().set_work_list(WorkList::All).unwrap();
    }
    Some(replica)
}

impl Node {
    fn new(replica: Arc<Replica>) -> Node {
        let now = Now { steady_ms: 0, wall_ms: NOW_MS };
        let core = Core::new(replica, Config { advertise: Some("a:1".into()), ..Config::default() }, 1, now);
        let mut node = Node {
            core,
            now,
            jobs: VecDeque::new(),
            links: [LinkId(0); 2],
            opened: 0,
            sync_dial: None,
            sent: Vec::new(),
        };
        node.work(JOBS_MAX, 0);
        node
    }

    fn link(&mut self, slot: usize, peer: &Identity, dialled: bool) {
        self.core.exchange().link_down(self.links[slot], "it was cut");
        self.opened += 1;
        // Far above the numbers that the node gives its own dials.
        let unasked = LinkId((1 << 32) + 2 * self.opened + u64::from(dialled));
        self.links[slot] = self.sync_dial.take_if(|_| dialled).unwrap_or(unasked);
        let ends = Ends { remote_ip: Some("127.0.0.1".into()), ..Ends::default() };
        self.core.exchange().link_up(self.links[slot], peer.enrolment().clone(), ends);
    }

    fn work(&mut self, jobs: usize, elapsed_ms: u64) {
        self.now.steady_ms += elapsed_ms;
        self.core.set_time(self.now);
        for done in 0.. {
            self.core.advance();
            while let Some(output) = self.core.poll() {
                match output {
                    Output::Job(job) => self.jobs.push_back(job),
                    Output::Network(Command::Send { message, .. }) => {
                        assert!(message.len() <= MESSAGE_BYTES_MAX);
                        self.sent.push(message);
                    }
                    Output::Network(Command::Dial { link, address }) if address == SYNC_ADDRESS => {
                        self.sync_dial = Some(link);
                    }
                    _ => {}
                }
            }
            let Some(job) = self.jobs.pop_front_if(|_| done < jobs) else { return };
            (job.run)()(&mut self.core);
        }
    }

    fn order(&mut self, key: u8, step: &str) {
        let order = format!(r#"{{"key":"{key}","by":"x","steps":[{step}]}}"#);
        self.core.order(WaitingOrder::parse(order.as_bytes(), "api").unwrap(), Box::new(drop));
    }

    fn act_locally(&mut self, choice: u8) {
        let (replica, is_odd) = (self.core.replica().clone(), choice / ACTS % 2 == 1);
        match choice % ACTS {
            0 => self.order(choice, r#"{"kind":"release","part":"P"}"#),
            1 => _ = replica.tablet().map(|it| it.record(patches()[0].as_bytes(), None, NOW_MS)),
            2 => self.order(choice, r#"{"kind":"hold","part":"A","ref":"H","text":"wait"}"#),
            3 => {
                _ = replica
                    .tablet()
                    .map(|it| it.record(patches().concat().as_bytes(), Some(&choice.to_string()), NOW_MS))
            }
            4 if is_odd => self.order(choice, r#"{"kind":"end-recall","gauge":"G","text":"mended"}"#),
            4 => self.order(choice, r#"{"kind":"recall","gauge":"G","text":"dropped"}"#),
            5 => self.core.census(is_odd.then(|| TABLETS[1].id()), Box::new(drop)),
            6 => self.core.fetch_photo(PhotoId::default(), Box::new(drop)),
            7 if is_odd => _ = replica.tablet().map(|it| it.set_work_list(WorkList::All)),
            7 => _ = replica.tablet().map(|it| it.set_work_list(WorkList::Parts(["P".into(), "new".into()].into()))),
            8 => self.core.retire(&[PLANTS[1].enrolment().name().into()], true, Box::new(drop)),
            SYNC => self.core.sync(Some(SYNC_ADDRESS.into()), Box::new(drop)),
            _ => self.core.status(Box::new(drop)),
        }
    }
}

/// The node must not panic, and must come to rest. It counts as accepted if the node admitted or shelved something.
pub fn converse(input: &[u8]) -> Option<()> {
    let (&kind, input) = input.split_first()?;
    let replica = replica(kind)?;
    let holdings = || (replica.entries(), replica.store().shelf().list().len());
    let (before, mut node) = (holdings(), Node::new(replica.clone()));
    for (tag, body) in pieces::split(input) {
        let (slot, byte) = (usize::from(tag & 1), |index: usize| body.get(index).copied().unwrap_or(0));
        match tag >> 1 & 3 {
            MESSAGE => node.core.exchange().received(node.links[slot], body),
            WORK => node.work(byte(0).into(), u64::from(byte(1)).pow(2)),
            RELINK => node.link(slot, [&PLANTS[1], &TABLETS[1]][slot], !body.is_empty()),
            LOCAL.. => node.act_locally(byte(0)),
        }
    }
    node.core.status(Box::new(drop));
    for elapsed_ms in [0, 500, 900] {
        node.work(JOBS_MAX, elapsed_ms);
        assert!(node.jobs.is_empty(), "the node never comes to rest");
    }
    assert_eq!(replica.store().damage(), []);
    (holdings() != before).then_some(())
}

/// A peer with history of its own. One that `lacks_a_cause` has built on a tick that neither it nor the node has whole.
fn peer(slot: usize, whole: bool, lacks_a_cause: bool) -> Arc<Replica> {
    let tablet = empty(&TABLETS[1]);
    let list = if whole && slot == 1 { WorkList::All } else { WorkList::Parts(PARTS.map(String::from).into()) };
    tablet.as_tablet().set_work_list(list).unwrap();
    if lacks_a_cause {
        let lost = empty(&LOST_PLANT);
        tick(&lost, &orders()[..2], Vec::new());
        admit(&tablet, lanes(&lost)).unwrap();
    }
    tablet.as_tablet().record(patches().concat().as_bytes(), Some("theirs"), NOW_MS).unwrap();
    if slot == 1 {
        return tablet;
    }
    let (plant, suffix) = (empty(&PLANTS[1]), everything(&tablet));
    if admit(&plant, spool(&plant, &suffix)).is_none() {
        plant.store().shelf().put(&[&plant.store().verify(spool(&plant, &suffix), Source::Peer).unwrap()]).unwrap();
    }
    plant
}

/// What a real peer says to the node over some seconds, while the users of both do one thing after another.
fn recorded(kind: u8, slot: usize, peer: Arc<Replica>, dialled: bool, is_sync: bool) -> Vec<u8> {
    let (mut node, mut peer) = (Node::new(replica(kind).unwrap()), Node::new(peer));
    let (tag, mut pieces) = (|kind: u8| kind << 1 | slot as u8, Vec::new());
    if is_sync && dialled {
        node.act_locally(SYNC);
        node.work(255, 0);
        pieces.extend([(tag(LOCAL), vec![SYNC]), (tag(WORK), vec![255, 0])]);
    } else if is_sync {
        peer.act_locally(SYNC);
        peer.work(JOBS_MAX, 0);
    }
    node.link(slot, peer.core.replica().identity(), dialled);
    peer.link(0, node.core.replica().identity(), !dialled);
    pieces.push((tag(RELINK), vec![0; usize::from(dialled)]));
    let mut acts = 0..SYNC;
    for turn in 0..48 {
        if let Some(choice) = (turn >= 10 && turn % 4 == 2).then(|| acts.next()).flatten() {
            peer.act_locally(choice);
            node.act_locally(choice);
            pieces.push((tag(LOCAL), vec![choice]));
        }
        node.sent.drain(..).for_each(|message| peer.core.exchange().received(peer.links[0], &message));
        peer.work(JOBS_MAX, 196);
        for message in peer.sent.drain(..) {
            node.core.exchange().received(node.links[slot], &message);
            pieces.push((tag(MESSAGE), message.to_vec()));
        }
        node.work(255, 196);
        pieces.push((tag(WORK), vec![255, 14]));
    }
    [vec![kind], pieces::join(pieces)].concat()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (kind, dialled) in (0..3).flat_map(|kind| [(kind, false), (kind, true)]) {
        for (slot, whole) in [(0, true), (1, true), (1, false)] {
            seeds.push(recorded(kind, slot, peer(slot, whole, false), dialled, false));
        }
        // Only a tablet asks for a sync.
        if dialled == (kind > 0) {
            let slot = usize::from(kind != 1);
            seeds.push(recorded(kind, slot, peer(slot, false, false), dialled, true));
        }
    }
    for (slot, is_sync) in [(0, false), (1, false), (1, true)] {
        seeds.push(recorded(0, slot, peer(slot, false, true), false, is_sync));
    }
    // Each of these may end its link, so it gets seeds of its own: early in a plant's talk, a tablet's, and a plant's to a tablet.
    let talks = [(0, 0), (0, 1), (1, 0)]
        .map(|(kind, slot)| (slot, recorded(kind, slot, peer(slot, false, false), true, kind == 1)));
    for (message, (slot, talk)) in rare_messages().iter().flat_map(|message| talks.iter().map(move |it| (message, it)))
    {
        let mut pieces = Vec::from_iter(pieces::split(&talk[1..]).map(|(tag, body)| (tag, body.to_vec())).take(60));
        pieces.insert(pieces.len().min(30), (MESSAGE << 1 | *slot as u8, [&[0], &message[..]].concat()));
        seeds.push([vec![talk[0]], pieces::join(pieces)].concat());
    }
    seeds
}

/// Those that take a larger fleet, a large transfer or a slow link.
fn rare_messages() -> Vec<Vec<u8>> {
    let writer = TABLETS[0].id();
    let tip = plant().store().snapshot().tips(writer)[0];
    let array = |items: &[Vec<u8>]| [vec![0x80 | items.len() as u8], items.concat()].concat();
    let message = |kind: u64, fields: &[Vec<u8>]| array(&[&[kind.to_cbor()], fields].concat());
    let (one, no_bytes) = (|| 1u64.to_cbor(), || bytes::Bytes::new().to_cbor());
    vec![
        message(9, &[Missing::Seal { writer, tip }.to_cbor()]),
        message(13, &[one()]),
        message(15, &[one(), one()]),
        message(17, &[one()]),
        message(24, &[array(&[(writer, tip).to_cbor(), one(), array(&[one()]), no_bytes()])]),
        message(26, &[no_bytes()]),
        message(52, &[PLANTS[0].id().to_cbor(), "b:1".to_owned().to_cbor()]),
        message(53, &[one()]),
        message(60, &[writer.to_cbor(), tip.to_cbor()]),
        message(61, &[writer.to_cbor(), tip.to_cbor()]),
        message(62, &[writer.to_cbor(), tip.to_cbor(), array(&[])]),
        message(70, &[]),
    ]
}

/// A fuzzer seldom makes up a whole message, so it reaches little of a kind that no seed has.
#[test]
fn seeds_have_each_kind_of_message() {
    let mut kinds = std::collections::BTreeSet::new();
    for seed in seeds() {
        for (_, body) in pieces::split(&seed[1..]).filter(|(tag, _)| tag >> 1 == MESSAGE) {
            let mut reader = twinlaw_history::cbor::Reader::new(body);
            let (_hops, _fields) = (reader.uint().unwrap(), reader.array().unwrap());
            kinds.insert(reader.uint().unwrap());
        }
    }
    let known = [0..=10, 12..=17, 19..=26, 30..=30, 40..=42, 50..=53, 60..=62, 70..=70, 80..=83];
    let missing = Vec::from_iter(known.into_iter().flatten().filter(|kind| !kinds.contains(kind)));
    assert_eq!(missing, [0; 0]);
    for message in rare_messages() {
        let mut node = Node::new(plant());
        node.link(0, &PLANTS[1], false);
        node.core.exchange().received(node.links[0], &[&[0], &message[..]].concat());
        node.work(JOBS_MAX, 0);
        let is_unread = |sent: &bytes::Bytes| memchr::memmem::find(sent, b"not of protocol").is_some();
        assert!(!node.sent.iter().any(is_unread), "{message:?}");
    }
}
