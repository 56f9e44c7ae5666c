//! What one pack must be, given those before it in the log.

use super::{Tally, Verification};
use crate::{Code, Error, Result};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Domain, Enrolment, Item, Pack, PhotoId, PlanId, ProofChecker, Run, Seal, Tip, WriterId};
use twinlaw_store::{LogPosition, Missing, RunPlace, Snapshot};

pub(super) struct Packs<'a> {
    snapshot: &'a Snapshot,
    enrolments: BTreeMap<WriterId, Enrolment>,
    /// Each writer's latest seal in the log so far.
    latest: BTreeMap<WriterId, Tip>,
    /// How many of the index's tips the log has.
    pub tips_seen: usize,
    pub tally: Tally,
    /// The lanes with a run that came with neither its pack nor a proof.
    pub unproven: BTreeSet<String>,
}

fn require(holds: bool, fault: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::new(Code::Damaged, fault())) }
}

impl<'a> Packs<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        let (enrolments, latest, unproven) = Default::default();
        Packs { snapshot, enrolments, latest, tips_seen: 0, tally: Tally::default(), unproven }
    }

    /// Returns the pack's runs that have no parents, one of which begins each lane.
    pub fn check(
        &mut self,
        position: LogPosition,
        bytes: Bytes,
        report: &mut Verification,
    ) -> Result<Vec<(String, RunPlace)>> {
        let pack = Pack::parse(bytes, self.snapshot.fleet())?;
        self.enrolments.extend(pack.own_enrolment()?.map(|own| (own.id(), own)));
        let author = pack.seal().map(|seal| self.author(seal.writer).cloned()).transpose()?;
        pack.seal().map_or(Ok(()), |seal| self.check_chain(seal, position))?;
        let (mut roots, mut proofs) = (Vec::new(), ProofChecker::default());
        pack.verify(author.as_ref(), |index, item| {
            if let Some(run) = item.run() {
                let place = RunPlace { position, item: index, last_height: run.last().height, entries: run.count() };
                report.runs += 1;
                self.tally.add(&place);
                roots.extend(run.parents().is_empty().then(|| (run.part().to_owned(), place)));
                self.check_run(run, place)?;
            }
            match item {
                Item::Foreign { run, proof } => {
                    proofs.check(&run, proof.as_deref(), self.author(run.writer())?)?;
                    self.unproven.extend(proof.is_none().then(|| run.part().to_owned()));
                    Ok(())
                }
                Item::Enrolment(enrolment) => {
                    let id = enrolment.id();
                    self.enrolments.insert(id, enrolment);
                    self.indexed(&Missing::Enrolment(id))
                }
                Item::Plan(bytes) => self.indexed(&Missing::Plan(PlanId(Domain::Plan.hash(&bytes)))),
                Item::Photo(bytes) => {
                    let id = PhotoId(Domain::Photo.hash(&bytes));
                    require(self.snapshot.holds_photo(id).known()?, || format!("the index lacks photo {id:.12}"))
                }
                _ => Ok(()),
            }
        })?;
        Ok(roots)
    }

    fn author(&self, writer: WriterId) -> Result<&Enrolment> {
        let lacking = || Error::new(Code::Damaged, format!("{} does not come before it", Missing::Enrolment(writer)));
        self.enrolments.get(&writer).ok_or_else(lacking)
    }

    fn indexed(&self, thing: &Missing) -> Result<()> {
        require(self.snapshot.holds(thing).known()?, || format!("the index lacks {thing}"))
    }

    fn check_chain(&mut self, seal: &Seal, position: LogPosition) -> Result<()> {
        let (writer, tip) = (seal.writer, seal.tip());
        let latest = self.latest.insert(writer, tip);
        // Only on a fork is the previous seal another than the latest. The index then says where to look for it.
        if let Some(previous) = seal.previous_tip().filter(|previous| Some(*previous) != latest) {
            let earlier = self.snapshot.pack(writer, previous)?;
            let is_earlier = earlier.is_some_and(|pack| {
                (pack.writer, pack.tip().ok()) == (writer, Some(previous)) && pack.position < position
            });
            require(is_earlier, || format!("{} does not come before it", Missing::Seal { writer, tip: previous }))?;
        }
        self.tips_seen += usize::from(self.snapshot.tips(writer).contains(&tip));
        self.indexed(&Missing::Seal { writer, tip })
    }

    fn check_run(&self, run: &Run, place: RunPlace) -> Result<()> {
        let (part, id) = (run.part(), run.last().id);
        let found = self.snapshot.find(part, run.last())?;
        require(found.is_some_and(|found| found <= place), || {
            format!("the index lacks entry {id:.12} of part {part:?}")
        })?;
        for plan in &run.summary().plans {
            require(self.snapshot.holds(&Missing::Plan(*plan)).known()?, || {
                format!("plan {plan:.12} is cited and not held")
            })?;
        }
        // An order on many parts would load all its runs for each of them.
        if let Some(key) = run.summary().key.filter(|_| !is_shared(run)) {
            let is_indexed = self.snapshot.orders(key, [part])?.iter().any(|(other, _)| other.last() == run.last());
            require(is_indexed, || format!("the index lacks the key of receipt {id:.12} of part {part:?}"))?;
        }
        Ok(())
    }
}

/// Whether it is a run of an order on several lanes, other than the one with the first step.
fn is_shared(run: &Run) -> bool {
    match run.decoded().next() {
        Some((twinlaw_history::entry::Entry::Submission(submission), _)) => {
            submission.share.is_some_and(|share| share.indexes[0] != 0)
        }
        _ => false,
    }
}
