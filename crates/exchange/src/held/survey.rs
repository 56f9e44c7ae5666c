//! Finding what held suffixes lack, and which of them rest on which.
//!
//! A survey asks the log about each cause of each suffix, and an answer may need the archive. So no answer is thrown away:
//! a [`Survey`] that finds a block cold goes on where it was, and a plant keeps each suffix's [`Checklist`] for the next survey.

use crate::{Host, Node};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use twinlaw_archive::{Pins, gather, pinning};
use twinlaw_history::{Domain, EntryId, Hash, Item, Pack, PlanId, Position, Proof, Role, Run, Tip, WriterId};
use twinlaw_store::{Error, LogPosition, Lookup, Missing, Snapshot, Verified};

/// A survey fails once so many in a row have overtaken it.
const RISES_MAX: usize = 4;

/// Parts, each with some positions in its lane.
pub(crate) type Lanes = Vec<(String, Vec<Position>)>;

/// A pack that is neither in the log nor on the shelf, named by its seal or by something in it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lack {
    /// Who wrote the pack. If that is not known, who built on it.
    pub writer: WriterId,
    pub is_plants: bool,
    pub what: Missing,
}

/// What is known of one held suffix.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Finding {
    pub lacks: BTreeSet<Lack>,
    /// The lanes in which it has a cause of which not even the run is here.
    pub bare_parts: BTreeSet<String>,
    /// The other subjects that have one of its causes, or the pack of one of its runs.
    pub rests_on: BTreeSet<usize>,
    /// The log has all of its entries.
    pub is_logged: bool,
    /// For loose lanes, the seal of one of their runs that the log lacks.
    pub seal: Option<(WriterId, Tip)>,
}

pub(super) fn is_loose(suffix: &Verified) -> bool {
    suffix.seals().is_empty()
}

struct Need {
    subject: usize,
    writer: WriterId,
    /// A loose run needs its own pack, and no other loose run will do for that.
    pack: Option<Box<Missing>>,
}

/// What has not been found yet. No collection in it is empty.
#[derive(Default)]
struct Needs {
    entries: BTreeMap<String, BTreeMap<Position, Vec<Need>>>,
    /// Each with the lane that would bring it.
    plans: BTreeMap<PlanId, Vec<(Need, String)>>,
}

impl Needs {
    fn add_entry(&mut self, part: &str, position: Position, need: Need) {
        let needs = self.entries.entry(part.to_owned()).or_default().entry(position).or_default();
        if !needs.iter().any(|it| (it.subject, &it.pack) == (need.subject, &need.pack)) {
            needs.reserve_exact(1);
            needs.push(need);
        }
    }

    /// Strikes what `holder` has, and tells `met` whose need each was.
    fn strike(&mut self, host: &dyn Host, holder: &Verified, mut met: impl FnMut(usize)) -> Result<(), Error> {
        if self.plans.is_empty() && !holder.parts().any(|part| self.entries.contains_key(part)) {
            return Ok(());
        }
        for_each_item(host, holder, |item| {
            if let Item::Plan(plan) = &item {
                let needs = self.plans.remove(&PlanId(Domain::Plan.hash(plan)));
                needs.into_iter().flatten().for_each(|(need, _)| met(need.subject));
            }
            let Some((run, lane)) = item.run().and_then(|run| Some((run, self.entries.get_mut(run.part())?))) else {
                return Ok(());
            };
            // A restored writer's prefix ends in the middle of its twin.
            let heights = Position { height: run.first_height(), id: EntryId([0; 32]) }..=run.last();
            let meet = |position: &Position, needs: &mut Vec<Need>| {
                if *position == run.last() || run.count_through(*position).is_some() {
                    let is_met = |need: &mut Need| need.pack.is_none() || !is_loose(holder);
                    needs.extract_if(.., is_met).for_each(|need| met(need.subject));
                }
                needs.is_empty()
            };
            lane.extract_if(heights, meet).for_each(drop);
            if lane.is_empty() {
                self.entries.remove(run.part());
            }
            Ok(())
        })
    }
}

fn for_each_item(
    host: &dyn Host,
    suffix: &Verified,
    mut visit: impl FnMut(Item) -> Result<(), Error>,
) -> Result<(), Error> {
    for bytes in suffix.history_packs() {
        Pack::parse(bytes?, host.identity().fleet())?.visit(|_, item| visit(item))?;
    }
    Ok(())
}

fn entry(part: &str, position: Position) -> Missing {
    Missing::Entry { part: part.to_owned(), position }
}

/// Does `work` again if it fails while the floor rises, which may have taken away what it was reading.
pub(super) fn despite_rises<T>(host: &dyn Host, mut work: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..RISES_MAX {
        let floor = host.store().floor().0;
        match work() {
            Err(_) if host.store().floor().0 > floor => {}
            done => return done,
        }
    }
    work()
}

/// Why a suffix asks whether the log has something.
#[derive(Clone)]
enum Reason {
    /// It is the last entry of one of the suffix's own runs. A loose run names its seal, if it has a proof.
    OwnRun(Option<Box<Tip>>),
    Cause,
    /// A run in this lane cites the plan.
    CitedIn(String),
}

#[derive(Clone)]
struct Question {
    what: Missing,
    reason: Reason,
    /// Of the run or the seal that needs it.
    writer: WriterId,
    /// The log has said that it lacks this.
    is_answered: bool,
}

/// What one suffix has or needs that the log is not known to have. A cause in the suffix itself is left out.
#[derive(Clone)]
struct Checklist {
    questions: Vec<Question>,
    /// Each answer holds for the log up to here.
    through: LogPosition,
}

impl Checklist {
    fn of(host: &dyn Host, suffix: &Verified, through: LogPosition) -> Result<Checklist, Error> {
        let (mut needs, mut questions) = (Needs::default(), Vec::new());
        let mut ask = |what, reason, writer| questions.push(Question { what, reason, writer, is_answered: false });
        let mut add = |run: &Run, proof: Option<&Proof>, is_own: bool| {
            let (part, writer) = (run.part(), run.writer());
            let need = || Need { subject: 0, writer, pack: None };
            let seal = proof.filter(|_| is_loose(suffix)).map(|proof| Box::new(proof.seal.tip()));
            ask(entry(part, run.last()), Reason::OwnRun(seal), writer);
            // An adopted receipt does without the bases that it names in other lanes.
            let named = run.summary().named.iter().filter(|_| is_own);
            let named = named.flat_map(|(part, basis)| basis.positions().iter().map(move |it| (part.as_str(), *it)));
            for (part, position) in run.parents().iter().map(|parent| (part, *parent)).chain(named) {
                needs.add_entry(part, position, need());
            }
            for plan in &run.summary().plans {
                needs.plans.entry(*plan).or_default().push((need(), part.to_owned()));
            }
        };
        for_each_item(host, suffix, |item| {
            match item {
                Item::Run(run) => add(&run, None, true),
                Item::Foreign { run, proof } => add(&run, proof.as_deref(), false),
                _ => {}
            }
            Ok(())
        })?;
        needs.strike(host, suffix, |_| {})?;
        for (part, lane) in needs.entries {
            for (position, needs) in lane {
                needs.into_iter().for_each(|need| ask(entry(&part, position), Reason::Cause, need.writer));
            }
        }
        for (plan, needs) in needs.plans {
            needs.into_iter().for_each(|(need, part)| ask(Missing::Plan(plan), Reason::CitedIn(part), need.writer));
        }
        let own = BTreeSet::from_iter(suffix.seals().iter().map(|seal| (seal.writer, seal.tip)));
        let previous = suffix.seals().iter().filter_map(|seal| Some((seal.writer, seal.previous?)));
        for (writer, tip) in previous.filter(|it| !own.contains(it)) {
            ask(Missing::Seal { writer, tip }, Reason::Cause, writer);
        }
        Ok(Checklist { questions, through })
    }

    /// As if some suffix of this writer built on these heads.
    fn of_heads(heads: &Lanes, writer: WriterId) -> Checklist {
        let heads = heads.iter().flat_map(|(part, heads)| heads.iter().map(|head| entry(part, *head)));
        let questions = heads.map(|what| Question { what, reason: Reason::Cause, writer, is_answered: false });
        Checklist { questions: questions.collect(), through: LogPosition(0) }
    }

    /// Forgets each answer that the log's growth may have changed. An entry is still absent if its lane has got no run since.
    fn renew(&mut self, log: &Snapshot) {
        let through = std::mem::replace(&mut self.through, log.position());
        let is_unchanged =
            |part: &str| through >= log.floor_position() && matches!(log.lane(part, through).as_deref(), Ok([]));
        for question in self.questions.iter_mut().filter(|it| it.is_answered && through != log.position()) {
            question.is_answered = matches!(&question.what, Missing::Entry { part, .. } if is_unchanged(part));
        }
    }

    /// Goes on past what is cold, so that one fetch brings all that is lacking.
    fn ask(&mut self, mut holds: impl FnMut(&Missing) -> Lookup) -> Result<(), Error> {
        let mut outcome = Ok(());
        self.questions.retain_mut(|question| {
            if question.is_answered || !matches!(outcome, Ok(()) | Err(Error::Cold(_))) {
                return true;
            }
            let answer = holds(&question.what).known().map_err(|error| outcome = Err(error));
            question.is_answered = answer.is_ok();
            answer != Ok(true)
        });
        self.questions.shrink_to_fit();
        outcome
    }
}

/// The checklists of a plant's held suffixes, by their ids. A tablet keeps none, since its log also loses what it had.
#[derive(Default)]
pub(super) struct Checklists(BTreeMap<Hash, (Weak<Verified>, Arc<Checklist>)>);

impl Checklists {
    /// A survey that goes on from what earlier ones have found out about these suffixes.
    pub fn survey<'a>(&self, subjects: impl Iterator<Item = &'a Arc<Verified>>) -> Survey {
        let earlier = subjects.filter_map(|it| Some((it.id(), self.0.get(&it.id())?.clone())));
        Survey { earlier: Checklists(earlier.collect()), ..Survey::default() }
    }

    pub fn add(&mut self, node: &Node, more: Checklists) {
        if node.role() == Role::Plant {
            self.0.extend(more.0);
        }
    }

    /// Forgets those of suffixes that are no longer held.
    pub fn sweep(&mut self) {
        self.0.retain(|_, (suffix, _)| suffix.strong_count() > 0);
    }
}

/// One survey, through all its tries. Each try must be given the same suffixes and heads.
#[derive(Default)]
pub(super) struct Survey {
    earlier: Checklists,
    begun: Checklists,
    heads: Option<Checklist>,
    findings: Option<Vec<Finding>>,
    /// The blocks on the way to those that were cold. They would otherwise give way to what is fetched for the next try.
    pins: Pins,
}

impl Survey {
    /// One finding for each subject, and a last one for `heads`, as if some suffix built on those.
    ///
    /// A cause that one of `others` has is taken as found. Of the subjects that have it, the first is named.
    pub fn go_on(
        &mut self,
        host: &dyn Host,
        subjects: &[Arc<Verified>],
        others: &[Arc<Verified>],
        heads: &Lanes,
    ) -> Result<Vec<Finding>, Error> {
        if self.findings.is_none() {
            despite_rises(host, || self.ask(host, subjects, heads))?;
            self.pins = Pins::default();
            let lists = subjects.iter().map(|it| &*self.begun.0[&it.id()].1).chain(&self.heads);
            self.findings = Some(conclude(host, subjects, others, lists)?);
        }
        Ok(self.findings.clone().expect("they were just made"))
    }

    /// What it has found out so far, also if it has failed.
    pub fn checklists(&self) -> Checklists {
        Checklists(self.begun.0.clone())
    }

    fn ask(&mut self, host: &dyn Host, subjects: &[Arc<Verified>], heads: &Lanes) -> Result<(), Error> {
        let log = host.store().snapshot();
        for suffix in subjects {
            let Entry::Vacant(slot) = self.begun.0.entry(suffix.id()) else { continue };
            let mut list = match self.earlier.0.remove(&suffix.id()) {
                Some((_, list)) => list,
                None => Arc::new(Checklist::of(host, suffix, log.position())?),
            };
            Arc::make_mut(&mut list).renew(&log);
            slot.insert((Arc::downgrade(suffix), list));
        }
        let heads = self.heads.get_or_insert_with(|| Checklist::of_heads(heads, host.identity().id()));
        let is_open = |list: &&mut Arc<Checklist>| list.questions.iter().any(|it| !it.is_answered);
        let open = self.begun.0.values_mut().map(|(_, list)| list).filter(is_open).map(Arc::make_mut);
        let (pins, mut cold_lanes) = (&mut self.pins, BTreeSet::new());
        let mut holds = |what: &Missing| {
            let answer = log.holds(what);
            // A look-up that pins must do without the archive's memos, so it is made only once for each cold lane.
            if answer.is_cold() && !matches!(what, Missing::Entry { part, .. } if !cold_lanes.insert(part.clone())) {
                pins.add(&pinning(|| log.holds(what)).1);
            }
            answer
        };
        gather(open.chain([heads]).map(|list| list.ask(&mut holds))).map(drop)
    }
}

/// The findings of checklists whose questions have all been answered. This needs no archive.
fn conclude<'a>(
    host: &dyn Host,
    subjects: &[Arc<Verified>],
    others: &[Arc<Verified>],
    lists: impl Iterator<Item = &'a Checklist>,
) -> Result<Vec<Finding>, Error> {
    let (log, mut needs, mut findings, mut gaps) = (host.store().snapshot(), Needs::default(), Vec::new(), Vec::new());
    for (subject, list) in lists.enumerate() {
        let mut finding = Finding { is_logged: subject < subjects.len(), ..Finding::default() };
        for Question { what, reason, writer, .. } in &list.questions {
            let need = |pack| Need { subject, writer: *writer, pack };
            match (what, reason) {
                (Missing::Entry { part, position }, Reason::OwnRun(tip)) => {
                    finding.is_logged = false;
                    if is_loose(&subjects[subject]) {
                        let seal = tip.as_deref().map(|tip| (*writer, *tip));
                        finding.seal = finding.seal.or(seal);
                        let pack = seal.map_or_else(|| what.clone(), |(writer, tip)| Missing::Seal { writer, tip });
                        needs.add_entry(part, *position, need(Some(Box::new(pack))));
                    }
                }
                (Missing::Entry { part, position }, _) => needs.add_entry(part, *position, need(None)),
                (Missing::Plan(plan), Reason::CitedIn(part)) => {
                    needs.plans.entry(*plan).or_default().push((need(None), part.clone()));
                }
                (Missing::Seal { writer, tip }, _) => gaps.push((subject, *writer, *tip)),
                _ => unreachable!("a checklist has no other questions"),
            }
        }
        findings.push(finding);
    }
    others.iter().try_for_each(|other| needs.strike(host, other, |_| {}))?;
    for (holder, suffix) in subjects.iter().enumerate() {
        needs.strike(host, suffix, |subject| _ = findings[subject].rests_on.insert(holder))?;
    }

    let enrolled = subjects.iter().flat_map(|suffix| suffix.enrolments());
    let plants: BTreeSet<_> = enrolled.filter(|it| it.role() == Role::Plant).map(|it| it.id()).collect();
    let lack = |writer, what| {
        let is_plants = plants.contains(&writer) || log.enrolment(writer).is_some_and(|it| it.role() == Role::Plant);
        Lack { writer, is_plants, what }
    };
    let mut note = |Need { subject, writer, pack }, part: &str, cause: Missing| {
        let Finding { lacks, bare_parts, .. } = &mut findings[subject];
        match pack {
            Some(pack) => _ = lacks.insert(lack(writer, *pack)),
            // One is enough to keep it from being read, and a suffix may name thousands in one lane.
            None => lacks.extend(bare_parts.insert(part.to_owned()).then(|| lack(writer, cause))),
        }
    };
    for (part, lane) in needs.entries {
        for (position, needs) in lane {
            needs.into_iter().for_each(|need| note(need, &part, entry(&part, position)));
        }
    }
    for (plan, needs) in needs.plans {
        needs.into_iter().for_each(|(need, part)| note(need, &part, Missing::Plan(plan)));
    }

    let seals = subjects.iter().enumerate().flat_map(|(index, it)| it.seals().iter().map(move |seal| (index, seal)));
    let sealed_in: BTreeMap<_, _> = seals.rev().map(|(index, seal)| ((seal.writer, seal.tip), index)).collect();
    for (subject, writer, tip) in gaps {
        match sealed_in.get(&(writer, tip)) {
            Some(holder) => _ = findings[subject].rests_on.insert(*holder),
            None => _ = findings[subject].lacks.insert(lack(writer, Missing::Seal { writer, tip })),
        }
    }
    Ok(findings)
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::Height;

    #[test]
    fn a_try_that_fails_keeps_its_answers_and_the_next_asks_only_the_rest() {
        let head = Position { height: Height(1), id: EntryId([0; 32]) };
        let heads = Vec::from_iter(["held", "absent", "unread", "later"].map(|part| (part.to_owned(), vec![head])));
        let (mut list, mut asked) = (Checklist::of_heads(&heads, WriterId::default()), Vec::new());
        for can_read in [false, true, true] {
            let outcome = list.ask(|what| {
                let Missing::Entry { part, .. } = what else { panic!("a head is an entry") };
                asked.push(part.clone());
                match &part[..] {
                    "unread" if !can_read => Lookup::Unknown(Error::BelowFloor(LogPosition(1))),
                    "absent" => Lookup::No,
                    _ => Lookup::Yes,
                }
            });
            assert_eq!(outcome.is_ok(), can_read);
        }
        assert_eq!(asked, ["held", "absent", "unread", "unread", "later"]);
        assert_eq!(Vec::from_iter(list.questions.into_iter().map(|it| it.what)), [entry("absent", head)]);
    }
}
