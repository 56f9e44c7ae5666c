//! Messages into a live `Core`, from two peers at once, in any order with its jobs and its clock.

use crate::fixtures::*;
use crate::pieces;
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{Command, Ends, Job, LinkId, MESSAGE_BYTES_MAX, Now};
use twinlaw_history::Identity;
use twinlaw_runtime::core::{Core, Output};
use twinlaw_runtime::{Config, Replica, WaitingOrder, WorkList};

/// The kinds of piece. A tag's lowest bit chooses the peer: a plant or a tablet.
const MESSAGE: u8 = 0;
/// Runs as many jobs as the body's first byte says, and ages the node by its second byte, squared, in milliseconds.
const WORK: u8 = 1;
/// Ends the peer's link and opens another. It is the node that dials if there is a body.
const RELINK: u8 = 2;
/// Something that the node's own user does.
const LOCAL: u8 = 3;

/// No input has this many things for a node to do.
const JOBS_MAX: usize = 10_000;

struct Node {
    core: Core,
    now: Now,
    jobs: VecDeque<Job<Core>>,
    links: [LinkId; 2],
    opened: u64,
    sent: Vec<bytes::Bytes>,
}

/// A plant, a tablet with a work list, or a tablet that follows everything.
fn replica(kind: u8) -> Option<Arc<Replica>> {
    let replica = [plant, tablet, tablet].get(usize::from(kind))?();
    if kind == 2 {
        replica.set_work_list(WorkList::All).unwrap();
    }
    Some(replica)
}

impl Node {
    fn new(replica: Arc<Replica>) -> Node {
        let now = Now { steady_ms: 0, wall_ms: NOW_MS };
        let core = Core::new(replica, Config { advertise: Some("a:1".into()), ..Config::default() }, 1, now);
        let mut node = Node { core, now, jobs: VecDeque::new(), links: [LinkId(0); 2], opened: 0, sent: Vec::new() };
        node.work(JOBS_MAX, 0);
        node
    }

    fn link(&mut self, slot: usize, peer: &Identity, dialled: bool) {
        self.core.exchange().link_down(self.links[slot], "it was cut");
        self.opened += 1;
        // Far above the numbers that the node gives its own dials.
        self.links[slot] = LinkId((1 << 32) + 2 * self.opened + u64::from(dialled));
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
                    _ => {}
                }
            }
            let Some(job) = self.jobs.pop_front_if(|_| done < jobs) else { return };
            (job.run)()(&mut self.core);
        }
    }

    fn act_locally(&mut self, choice: u8) {
        let replica = self.core.replica().clone();
        let order = format!(r#"{{"key":"{choice}","by":"x","steps":[{{"kind":"release","part":"P"}}]}}"#);
        match choice % 4 {
            0 => self.core.order(WaitingOrder::parse(order.as_bytes(), "api").unwrap(), Box::new(drop)),
            1 => _ = replica.record(patches()[0].as_bytes(), None, NOW_MS),
            2 => {
                _ = replica.set_work_list(if choice & 4 == 0 {
                    WorkList::All
                } else {
                    WorkList::Parts(["P".into()].into())
                })
            }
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

/// What a real peer with history of its own says to the node, over a few seconds.
fn recorded(kind: u8, slot: usize, whole: bool, dialled: bool) -> Vec<u8> {
    let peer = empty([&PLANTS[1], &TABLETS[1]][slot]);
    if slot == 0 {
        let tablet = empty(&TABLETS[1]);
        tablet.record(patches().concat().as_bytes(), None, NOW_MS).unwrap();
        admit(&peer, spool(&peer, &everything(&tablet))).unwrap();
    } else {
        peer.set_work_list(if whole { WorkList::All } else { WorkList::Parts(PARTS.map(String::from).into()) })
            .unwrap();
        peer.record(patches().concat().as_bytes(), None, NOW_MS).unwrap();
    }
    let (mut node, mut peer) = (Node::new(replica(kind).unwrap()), Node::new(peer));
    node.link(slot, peer.core.replica().identity(), dialled);
    peer.link(0, node.core.replica().identity(), !dialled);
    let tag = |kind: u8| kind << 1 | slot as u8;
    let mut pieces = vec![(tag(RELINK), vec![0; usize::from(dialled)])];
    for turn in 0..20 {
        if turn == 10 {
            (0..2).for_each(|choice| peer.act_locally(choice));
            (0..2).for_each(|choice| node.act_locally(choice));
            pieces.extend([(tag(LOCAL), vec![0]), (tag(LOCAL), vec![1])]);
        }
        node.sent.drain(..).for_each(|message| peer.core.exchange().received(peer.links[0], &message));
        peer.work(JOBS_MAX, 100);
        for message in peer.sent.drain(..) {
            node.core.exchange().received(node.links[slot], &message);
            pieces.push((tag(MESSAGE), message.to_vec()));
        }
        node.work(255, 100);
        pieces.push((tag(WORK), vec![255, 10]));
    }
    [vec![kind], pieces::join(pieces)].concat()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (kind, dialled) in (0..3).flat_map(|kind| [(kind, false), (kind, true)]) {
        seeds.extend([(0, true), (1, true), (1, false)].map(|(slot, whole)| recorded(kind, slot, whole, dialled)));
    }
    seeds
}
