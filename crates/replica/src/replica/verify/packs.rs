//! What one pack must be, given those before it in the log.

use super::{Tally, Verification};
use crate::{Code, Error, Result};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::noting;
use twinlaw_history::{Domain, Enrolment, Item, Pack, PhotoId, PlanId, ProofChecker, Run, Seal, Tip, WriterId};
use twinlaw_store::{LogPosition, Missing, RunPlace, Snapshot};

pub(super) struct Packs<'a> {
    snapshot: &'a Snapshot,
    /// What the log has must be found there, and not only in the archive.
    log: Snapshot,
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
        let (latest, unproven) = Default::default();
        // Under a floor, any enrolment may have come with a pack that is gone.
        let enrolled = snapshot.enrolments().filter(|_| snapshot.floor_position().0 > 0);
        let enrolments = enrolled.map(|it| (it.id(), it.clone())).collect();
        let dropped =
            |(writer, tips): (_, Vec<Tip>)| snapshot.dropped_tips(writer).iter().filter(|it| tips.contains(it)).count();
        Packs {
            snapshot,
            log: snapshot.log_alone(),
            enrolments,
            latest,
            tips_seen: snapshot.all_tips().map(dropped).sum(),
            tally: Tally::default(),
            unproven,
        }
    }

    /// Returns the pack's runs that have no parent before them in the log, one of which is the first of each lane there.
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
                roots.extend(self.is_root(run, place)?.then(|| (run.part().to_owned(), place)));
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
                    require(self.log.holds_photo(id).known()?, || format!("the index lacks photo {id:.12}"))
                }
                _ => Ok(()),
            }
        })?;
        Ok(roots)
    }

    fn is_root(&self, run: &Run, place: RunPlace) -> Result<bool> {
        for parent in run.parents() {
            if self.snapshot.floor().is_none()
                || self.log.run_ending_with(run.part(), *parent)?.is_some_and(|it| it < place)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether it is below the floor, or only a fetch could tell. Admission has checked that.
    fn may_be_dropped(&self, thing: &Missing) -> bool {
        self.snapshot.floor().is_some()
            && !self.log.holds(thing).is_yes()
            && !noting(|| self.snapshot.holds(thing)).0.is_no()
    }

    fn author(&self, writer: WriterId) -> Result<&Enrolment> {
        let lacking = || Error::new(Code::Damaged, format!("{} does not come before it", Missing::Enrolment(writer)));
        self.enrolments.get(&writer).ok_or_else(lacking)
    }

    fn indexed(&self, thing: &Missing) -> Result<()> {
        require(self.log.holds(thing).known()?, || format!("the index lacks {thing}"))
    }

    fn check_chain(&mut self, seal: &Seal, position: LogPosition) -> Result<()> {
        let (writer, tip) = (seal.writer, seal.tip());
        let latest = self.latest.insert(writer, tip);
        // Only on a fork is the previous seal another than the latest. The index then says where to look for it.
        if let Some(previous) = seal.previous_tip().filter(|previous| Some(*previous) != latest)
            && !self.may_be_dropped(&Missing::Seal { writer, tip: previous })
            && !self.snapshot.dropped_tips(writer).contains(&previous)
        {
            let earlier = self.log.pack(writer, previous)?;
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
        let found = self.log.find(part, run.last())?;
        require(found.is_some_and(|found| found <= place), || {
            format!("the index lacks entry {id:.12} of part {part:?}")
        })?;
        for plan in &run.summary().plans {
            require(
                self.log.holds(&Missing::Plan(*plan)).known()? || self.may_be_dropped(&Missing::Plan(*plan)),
                || format!("plan {plan:.12} is cited and not held"),
            )?;
        }
        // An order on many parts would load all its runs for each of them.
        if let Some(key) = run.summary().key.filter(|_| !is_shared(run)) {
            let is_indexed = self.log.orders(key, [part])?.iter().any(|(other, _)| other.last() == run.last());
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
