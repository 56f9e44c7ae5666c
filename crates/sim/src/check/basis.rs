//! P4: a read names its basis, and shows all of it and nothing beyond.

use super::trail::{self, Line};
use super::{Checker, demand, position};
use crate::{NodeId, World};
use foldhash::HashSet;
use serde::Deserialize;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use twinlaw_history::{Basis, EntryId, Role};
use twinlaw_runtime::{At, Code, Result};
use xxhash_rust::xxh3::xxh3_128;

/// The first answer that any node gave for one part and basis.
pub(super) struct Read {
    /// At a node that is not finalised, and at one that is. They read by different numbers of the laws.
    readings: [OnceCell<Vec<u8>>; 2],
    trail_hash: u128,
    pub ids: HashSet<EntryId>,
}

pub(super) type Readings = BTreeMap<(String, Basis), Rc<Read>>;

#[derive(Deserialize)]
struct Reading {
    basis: String,
    entries: usize,
    counters: BTreeMap<String, String>,
}

fn check_extent(node: NodeId, part: &str, basis: &Basis, reading: &Reading, trail: &[Line]) {
    let mut wanted: HashSet<_> = basis.positions().iter().map(|head| head.id).collect();
    for line in trail.iter().rev() {
        demand!("P4", wanted.remove(&line.id), "{node} shows {:?} of {part}, which is beyond the basis", line.id);
        wanted.extend(&line.parents);
    }
    demand!("P4", wanted.is_empty(), "{node} leaves {wanted:?} out of the trail of {part}");
    demand!("P4", reading.entries == trail.len(), "{node} counts {} entries of {part}", reading.entries);
    let number = |text: &String| text.parse::<i64>().expect("a total is a whole number");
    // The copies of a patch count once.
    let counts: BTreeMap<_, _> = trail.iter().filter_map(|line| Some((&line.source, line.delta?))).collect();
    let (total, deltas): (i64, i64) = (reading.counters.values().map(number).sum(), counts.values().sum());
    demand!("P4", total == deltas, "the counters of {part} at {node} come to {total}, and their patches to {deltas}");
}

impl Checker {
    pub(super) fn read(&mut self, world: &World, node: NodeId, part: &str, at: &At) -> Result<Rc<Read>> {
        let (bytes, trail) = world.fetching(node, |it| Ok((it.reading(part, at)?, it.trail(part, at)?)))?;
        let reading: Reading = serde_json::from_slice(&bytes).expect("a reading is JSON");
        let basis: Basis = reading.basis.parse().expect("a reading names its basis");
        demand!(
            "P4",
            matches!(at, At::Latest) || *at == At::Basis(basis.clone()),
            "{node} read {part} at another basis"
        );
        let first = self.readings.entry((part.to_owned(), basis.clone())).or_insert_with(|| {
            let lines = trail::parse(&trail);
            position::check(node, part, &lines);
            let ids = lines.iter().map(|line| line.id).collect();
            Rc::new(Read { readings: Default::default(), trail_hash: xxh3_128(&trail), ids })
        });
        let is_finalised = world.replica(node).store().snapshot().is_finalised();
        let earlier = first.readings[usize::from(is_finalised)].get_or_init(|| {
            check_extent(node, part, &basis, &reading, &trail::parse(&trail));
            bytes.clone()
        });
        let text = String::from_utf8_lossy;
        demand!("P2", *earlier == bytes, "{node} reads\n{}\nand not\n{}", text(&bytes), text(earlier));
        demand!("P2", first.trail_hash == xxh3_128(&trail), "{node} has another trail of {part} at {basis}");
        self.tally.add("reads", 1);
        Ok(first.clone())
    }

    /// The latest reading shows all that the node has admitted or acknowledged. False if it gave none.
    pub fn read_latest(&mut self, world: &World, node: NodeId, part: &str) -> bool {
        let shown = match self.read(world, node, part, &At::Latest) {
            Err(error) if error.kind() == Code::NoSuchPart => None,
            Err(error) if error.kind() == Code::Deferred && self.may_withhold(world, node, part) => {
                self.tally.add("reads that waited for the pack of a fetched run", 1);
                return false;
            }
            Err(error) => {
                self.check_read_error(world, node, &error);
                return false;
            }
            Ok(read) => Some(read),
        };
        demand!("budget", !self.must_refuse(node, part), "{node} has let go of {part}, and reads it as new or absent");
        if shown.is_some() {
            self.check_no_half(world, node, part);
        }
        let (machine, nothing) = (&self.machines[&node], HashSet::default());
        let shown = shown.as_ref().map_or(&nothing, |read| &read.ids);
        for (_, id) in machine.saved.iter().flat_map(|saved| &saved.patches).filter(|(of, _)| of == part) {
            demand!(
                "P1",
                shown.contains(id) || machine.holdings.is_gone(&id.0),
                "{node} does not show {id:?} of {part}, which it acknowledged"
            );
        }
        for id in machine.holdings.runs().filter(|run| run.part == part).flat_map(|run| &run.ids) {
            demand!("P4", shown.contains(id), "{node} does not show {id:?} of {part}, which it admitted");
        }
        let is_logged = |id: &EntryId| machine.holdings.things.contains(&id.0);
        demand!(
            "P3",
            machine.role == Role::Tablet || shown.iter().all(is_logged),
            "{node} shows more of {part} than it has"
        );
        true
    }

    /// Reads at a basis that some node gave earlier. `pick` draws which.
    pub fn read_earlier(&mut self, world: &World, node: NodeId, pick: usize) {
        let Some((part, basis)) = self.readings.keys().nth(pick % self.readings.len().max(1)).cloned() else { return };
        let is_held = basis.positions().iter().all(|head| self.machines[&node].holdings.things.contains(&head.id.0));
        match self.read(world, node, &part, &At::Basis(basis)) {
            Err(error) if matches!(error.kind(), Code::BasisNotHeld | Code::NoSuchPart) => {
                demand!("P4", !is_held, "{node} holds a basis of {part}, and says: {error}");
            }
            Err(error) => self.check_read_error(world, node, &error),
            Ok(_) => {}
        }
    }
}
