//! Reading an assembly together with its components, at any depth.

use super::{Reader, no_such_part};
use crate::{At, KnownAt, Replica, Result};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::WorkList;
use twinlaw_history::entry::{Entry, Named};
use twinlaw_history::{Basis, Hash, Lane, OrderId, Position, Run};
use twinlaw_laws::{Answer, Laws, Life, Status};

/// The parts that a deep reading marks with `open_finding`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FindingMarks {
    /// These are the bytes that every release has given.
    HeldOrContested,
    /// Each part whose status does not say that it has an open finding.
    All,
}

impl FindingMarks {
    fn cover(self, status: Status) -> bool {
        match self {
            FindingMarks::HeldOrContested => matches!(status, Status::Held | Status::Contested),
            FindingMarks::All => status.may_have_grounds(),
        }
    }
}

/// Fields stand in the order of their names.
#[derive(Serialize)]
struct DeepReading<'a> {
    /// The parts that are inside themselves. Laws 1 have no such field.
    #[serde(skip_serializing_if = "Option::is_none")]
    cycle: Option<Vec<String>>,
    /// The history hash of what was read. A basis of the assembly names none.
    frontier: Option<Hash>,
    /// Orders that wrote to two of these parts, and are held in only one. The other may be stale.
    one_sided: Vec<OneSided>,
    part: &'a str,
    /// The assembly and each component, with `null` where its lane is not held or its release may be stale.
    parts: BTreeMap<String, Option<Standing>>,
}

impl DeepReading<'_> {
    /// With its last two fields: the assembly's own reading, to the byte, and the worst status of `parts`.
    fn with(&self, reading: &[u8], status: Status) -> Vec<u8> {
        let mut json = serde_json::to_vec(self).expect("its maps have text keys");
        json.pop();
        [&json, &b",\"reading\":"[..], reading, format!(",\"status\":\"{status}\"}}").as_bytes()].concat()
    }
}

#[derive(Serialize)]
struct Standing {
    basis: String,
    /// It has an open finding, which its status does not show.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    open_finding: bool,
    status: Status,
}

#[derive(Serialize)]
struct OneSided {
    held_in: String,
    missing_in: String,
    order: OrderId,
}

/// One plant's taking of an order. A retried order has several, each with a run in every lane that it wrote to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Taking {
    order: OrderId,
    life: Life,
}

impl Taking {
    fn of(run: &Run) -> Option<Taking> {
        Some(Taking { order: Answer::of(run)?.order, life: (run.writer(), run.header().nonce) })
    }
}

/// What one lane's receipts say of other lanes.
#[derive(Default)]
struct Links {
    /// The orders here.
    takings: BTreeSet<Taking>,
    named: Vec<(Taking, Named)>,
}

impl Links {
    fn of(lane: &Lane) -> Links {
        let mut links = Links::default();
        for run in lane.runs().iter().map(|held| &held.run) {
            let Some(taking) = Taking::of(run) else { continue };
            links.takings.insert(taking);
            if let Some((Entry::Receipt(receipt), _)) = run.decoded().last() {
                links.named.extend(receipt.named.into_iter().map(|named| (taking, named)));
            }
        }
        links
    }
}

impl Replica {
    /// The worst status among a part and its components, with the basis of each, as JSON.
    ///
    /// A basis is of the assembly's lane alone. Components are then read as the receipts under it saw them.
    pub fn deep_reading(&self, part: &str, at: &At) -> Result<Vec<u8>> {
        self.deep_reading_by(self.laws_at(at)?, FindingMarks::HeldOrContested, part, at)
    }

    /// [`Replica::deep_reading`] under any number of the laws.
    pub fn deep_reading_by(&self, laws: Laws, marks: FindingMarks, part: &str, at: &At) -> Result<Vec<u8>> {
        self.read_deep(laws, marks, (part, at), None)
    }

    /// The same, with each lane as plants knew it at one time.
    pub fn deep_reading_as_known(
        &self,
        laws: Laws,
        marks: FindingMarks,
        part: &str,
        known: &KnownAt,
    ) -> Result<Vec<u8>> {
        self.read_deep(laws, marks, (part, &At::Basis(known.basis.clone())), Some(known))
    }

    fn read_deep(
        &self,
        laws: Laws,
        marks: FindingMarks,
        (part, at): (&str, &At),
        known: Option<&KnownAt>,
    ) -> Result<Vec<u8>> {
        let mut reader = self.reader_for(part, at)?;
        let withheld = reader.withheld_at(at)?;
        reader.exact = true;
        let frontier = match at {
            At::Latest => Some(self.name_frontier(&mut reader)?),
            At::Frontier(frontier) => Some(frontier.history_hash),
            At::Basis(_) => None,
        };
        // Where every chain is held, a tick is in all its lanes or in none.
        let is_atomic = *self.work_list() == WorkList::All && *at == At::Latest && !withheld.is_waiting();
        let (mut parts, mut links, mut reading) = (BTreeMap::new(), BTreeMap::new(), None);
        let mut seen_as = BTreeMap::<String, Vec<(Taking, Named)>>::new();
        let deep = twinlaw_laws::deep(part, |name| {
            let is_left_out = name != part && matches!(at, At::Frontier(frontier) if frontier.leaves_out(name));
            if is_left_out || withheld.has(name)? {
                parts.insert(name.to_owned(), None);
                return Ok(None);
            }
            let basis = match (at, known) {
                (_, Some(known)) => Some(known.lanes.get(name).cloned().unwrap_or_default()),
                (At::Basis(_), _) if name != part => {
                    Some(reader.as_named(name, seen_as.get(name).map_or(&[], |all| all))?)
                }
                _ => reader.basis(name, at)?,
            };
            let found = reader.state(name, basis.as_ref(), |state, heads| {
                let state = state.clone().under(laws);
                let own = (name == part).then(|| twinlaw_laws::reading(&state, part, heads));
                (state, heads.clone(), own)
            })?;
            let standing = found.as_ref().map(|(state, heads, _)| Standing {
                basis: heads.to_string(),
                open_finding: marks.cover(state.status()) && state.has_open_finding(),
                status: state.status(),
            });
            parts.insert(name.to_owned(), standing);
            let Some((state, heads, own)) = found else { return Ok(None) };
            self.touch_lanes(&reader.snapshot, state.components().filter(|it| !self.is_folded(it)))?;
            reading = reading.take().or(own);
            if !is_atomic {
                let here = Links::of(&reader.lane(name, Some(&heads))?);
                here.named.iter().for_each(|link| seen_as.entry(link.1.part.clone()).or_default().push(link.clone()));
                links.insert(name.to_owned(), here);
            }
            Result::<_>::Ok(Some(state))
        })?;
        let reading = reading.ok_or_else(|| no_such_part(part))?;
        for (standing, status) in parts.values_mut().flatten().zip(deep.parts.values().flatten()) {
            standing.status = *status;
        }
        let mut status = deep.status;
        if *at == At::Latest {
            let is_stale =
                |name: &str, standing: &mut Standing| name != part && withheld.is_stale_release(name, standing.status);
            for (name, standing) in &mut parts {
                if standing.take_if(|standing| is_stale(name, standing)).is_some() {
                    status = status.min(Status::InWork);
                }
            }
        }
        let cycle = (laws > Laws::One).then_some(deep.cycle);
        let answer = DeepReading { cycle, frontier, one_sided: one_sided(&links, &parts), part, parts };
        Ok(answer.with(&reading, status))
    }
}

impl Reader<'_> {
    /// A component's lane as these receipts saw it, or left it where their orders wrote to it.
    fn as_named(&self, part: &str, links: &[(Taking, Named)]) -> Result<Basis> {
        let written = links.iter().filter(|(_, named)| named.written);
        let written: BTreeSet<_> = written.map(|(taking, named)| (*taking, &named.basis)).collect();
        let is_written =
            |run: &Run| Taking::of(run).is_some_and(|taking| written.contains(&(taking, &run.header().parents)));
        let lane = self.lane(part, None)?;
        let ends = lane.runs().iter().filter(|held| is_written(&held.run)).map(|held| held.run.last());
        let named = links.iter().flat_map(|(_, named)| named.basis.positions()).copied();
        // A lane that is not held at all is shown as such, and one that is held in part fails the read.
        Ok(named.filter(|_: &Position| !lane.runs().is_empty()).chain(ends).collect())
    }
}

fn one_sided(links: &BTreeMap<String, Links>, parts: &BTreeMap<String, Option<Standing>>) -> Vec<OneSided> {
    let mut found = BTreeSet::new();
    for (held_in, here) in links {
        for (taking, named) in here.named.iter().filter(|(_, named)| named.written && parts.contains_key(&named.part)) {
            if !links.get(&named.part).is_some_and(|there| there.takings.contains(taking)) {
                found.insert((held_in.clone(), named.part.clone(), taking.order));
            }
        }
    }
    found.into_iter().map(|(held_in, missing_in, order)| OneSided { held_in, missing_in, order }).collect()
}
