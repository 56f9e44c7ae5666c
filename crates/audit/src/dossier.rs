use crate::contents::{Contents, Doubt};
use crate::file::Sections;
use crate::lanes::{self, ProvenLane};
use crate::sighting::Sightings;
use crate::{Claim, Fault};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::Plan;
use twinlaw_history::{Enrolment, EntryId, FleetId, Lane, PhotoId, PlanId, Position, ProofChecker, Run, WriterId};
use twinlaw_laws::{Archive, Check, Laws, Rejudge, turn_of};

/// Each stretch holds states of its own, and more of them would gain little.
const STRETCHES_MAX: usize = 4;
const STRETCH_ORDERS_LEAST: usize = 4096;

/// An export that has passed every check.
#[derive(Debug)]
pub struct Dossier {
    pub(crate) exporter: Enrolment,
    pub(crate) claim: Claim,
    /// What its views are read by.
    pub(crate) laws: Laws,
    pub(crate) contents: Contents,
    pub(crate) lanes: BTreeMap<String, ProvenLane>,
    pub(crate) sightings: Sightings,
    /// Whether the caller named the fleet, or the file's own word was taken.
    pub(crate) is_fleet_pinned: bool,
    pub(crate) true_receipts: u64,
    pub(crate) unchecked: Vec<Unchecked>,
}

/// A receipt that could not be judged again in full.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unchecked {
    pub part: String,
    pub receipt: Position,
    /// What the file lacks.
    pub lacks: String,
}

impl Dossier {
    /// Checks every hash, signature and receipt in `file`. With no `fleet`, the file's own is trusted.
    pub fn open(file: Bytes, fleet: Option<FleetId>) -> Result<Dossier, Fault> {
        let Sections { exporter, claim, sightings, suffix, is_intact } = Sections::split(file)?;
        if let Some(expected) = fleet.filter(|fleet| *fleet != exporter.fleet()) {
            return Err(Fault::OtherFleet { found: exporter.fleet(), expected });
        }
        let mut checker = ProofChecker::default();
        let (contents, runs) = Contents::read(suffix, exporter.fleet())?;
        let lanes = lanes::prove(&claim, runs, &contents, &mut checker)?;
        let sightings = Sightings::check(&sightings, &contents, &mut checker)?;
        // This comes late because the checks above can say what was changed.
        if !is_intact {
            return Err(Fault::Changed);
        }
        let is_fleet_pinned = fleet.is_some();
        let mut dossier = Dossier {
            exporter,
            laws: claim.laws,
            claim,
            contents,
            lanes,
            sightings,
            is_fleet_pinned,
            true_receipts: 0,
            unchecked: vec![],
        };
        (dossier.true_receipts, dossier.unchecked) = dossier.judge_receipts()?;
        Ok(dossier)
    }

    /// Has its views read by `laws`, or with `None` by those that the export was made under.
    pub fn read_by(self, laws: Option<Laws>) -> Dossier {
        Dossier { laws: laws.unwrap_or(self.claim.laws), ..self }
    }

    /// Each stretch of the receipts is judged on a thread of its own, which first folds all that came before it.
    fn judge_receipts(&self) -> Result<(u64, Vec<Unchecked>), Fault> {
        let runs = self.lanes.values().flat_map(|proven| proven.lane.runs()).map(|held| &*held.run);
        let mut orders: Vec<_> = runs.filter(|run| run.summary().key.is_some()).enumerate().collect();
        orders.sort_by_cached_key(|(_, run)| turn_of(run));
        let stretches = rayon::current_num_threads().min(STRETCHES_MAX);
        let judged = orders.par_chunks(orders.len().div_ceil(stretches).max(STRETCH_ORDERS_LEAST));
        let mut doubts: Vec<_> = judged.flat_map_iter(|orders| self.judge_stretch(orders)).collect();
        // In the file's order, so that the first false receipt is the one reported.
        doubts.sort_by_key(|(place, ..)| *place);
        let mut unchecked = Vec::new();
        for (_, run, check) in doubts {
            let (part, receipt) = (run.part().to_owned(), run.last());
            match check {
                Check::True => {}
                Check::Unchecked(lacks) => unchecked.push(Unchecked { part, receipt, lacks }),
                Check::False(why) => {
                    let plant = self.name_of(run.writer()).to_owned();
                    return Err(Fault::FalseReceipt { part, receipt, plant, why });
                }
            }
        }
        Ok(((orders.len() - unchecked.len()) as u64, unchecked))
    }

    /// The receipts that are not shown to be true, each with its place among the file's.
    fn judge_stretch<'a>(&self, orders: &[(usize, &'a Run)]) -> Vec<(usize, &'a Run, Check)> {
        let (mut rejudge, mut doubts) = (Rejudge::default(), Vec::new());
        let (part, whole) = (&self.claim.part, &self.lanes[&self.claim.part]);
        let newest = whole.lane.runs().iter().rev().map(|held| &held.run).find(|run| run.summary().key.is_some());
        for &(place, run) in orders {
            let check = rejudge.check(run, self);
            doubts.extend((check != Check::True).then_some((place, run, check)));
            // Every use of a dossier needs the part's state, and nearly all of it has just been folded.
            if newest.is_some_and(|newest| newest.last() == run.last()) {
                let state = rejudge.whole_state(part, run.writer(), self).expect("each cited plan is in the file");
                whole.state.get_or_init(|| state);
            }
        }
        doubts
    }

    pub fn exporter(&self) -> &Enrolment {
        &self.exporter
    }

    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// In all its lanes.
    pub fn unchecked(&self) -> &[Unchecked] {
        &self.unchecked
    }

    pub fn photos(&self) -> &BTreeMap<PhotoId, Bytes> {
        &self.contents.photos
    }

    /// `writer` must have written a run or a witness in the file.
    pub(crate) fn name_of(&self, writer: WriterId) -> &str {
        self.contents.writers[&writer].name()
    }

    /// The entries of revoked writers that are in no trusted run, each with its writer. After a restore, an entry can be
    /// in two runs, and the better one counts.
    pub(crate) fn untrusted_entries(&self, lane: &ProvenLane) -> BTreeMap<EntryId, (Doubt, WriterId)> {
        let doubts = lane.lane.runs().iter().zip(&lane.seals).filter_map(|(held, seal)| {
            let decrees = self.contents.revoked.get(&held.run.writer())?;
            Some((decrees.iter().filter_map(|decree| decree.doubt(&held.run, *seal)).max(), &held.run))
        });
        let mut worst_first: Vec<_> = doubts.collect();
        worst_first.sort_by_key(|(doubt, _)| std::cmp::Reverse(*doubt));
        let mut entries = BTreeMap::new();
        for (doubt, run) in worst_first {
            let ids = run.entries().map(|(position, _)| position.id);
            match doubt {
                Some(doubt) => entries.extend(ids.map(|id| (id, (doubt, run.writer())))),
                None if entries.is_empty() => break,
                None => ids.for_each(|id| _ = entries.remove(&id)),
            }
        }
        entries
    }
}

impl Archive for Dossier {
    fn fleet(&self) -> FleetId {
        self.exporter.fleet()
    }

    fn lane(&self, part: &str) -> Option<Arc<Lane>> {
        self.lanes.get(part).map(|proven| proven.lane.clone())
    }

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        self.contents.plans.get(id).cloned()
    }
}
