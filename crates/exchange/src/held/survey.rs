//! Finding what held suffixes lack, and which of them rest on which.

use crate::Host;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Domain, EntryId, Item, Pack, PlanId, Position, Proof, Role, Run, Tip, WriterId};
use twinlaw_store::{Error, Missing, Snapshot, Verified};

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
#[derive(Debug, Default, PartialEq, Eq)]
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

    fn merge(&mut self, other: Needs) {
        for (part, positions) in other.entries {
            let lane = self.entries.entry(part).or_default();
            positions.into_iter().for_each(|(position, needs)| lane.entry(position).or_default().extend(needs));
        }
        other.plans.into_iter().for_each(|(plan, needs)| self.plans.entry(plan).or_default().extend(needs));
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

/// Goes on past what is cold, so that one fetch brings all that a survey lacks. That survey then counts for nothing.
struct Finder<'a> {
    log: &'a Snapshot,
    cold: Option<Error>,
}

impl Finder<'_> {
    fn holds(&mut self, cause: &Missing) -> Result<bool, Error> {
        match self.log.holds(cause).known() {
            Err(cold @ Error::Cold(_)) => self.cold = Some(cold),
            known => return known,
        }
        Ok(true)
    }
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

/// What one subject needs that neither the log nor the subject itself has.
fn needs_of(
    host: &dyn Host,
    log: &mut Finder<'_>,
    subject: usize,
    suffix: &Verified,
) -> Result<(Needs, Finding), Error> {
    let (mut needs, mut finding) = (Needs::default(), Finding { is_logged: true, ..Finding::default() });
    let mut add = |run: &Run, proof: Option<&Proof>, is_own: bool| -> Result<(), Error> {
        let (part, writer) = (run.part(), run.writer());
        let need = |pack| Need { subject, writer, pack };
        let is_logged = log.holds(&entry(part, run.last()))?;
        finding.is_logged &= is_logged;
        if !is_logged && is_loose(suffix) {
            let seal = proof.map(|proof| (writer, proof.seal.tip()));
            finding.seal = finding.seal.or(seal);
            let pack = seal.map_or_else(|| entry(part, run.last()), |(writer, tip)| Missing::Seal { writer, tip });
            needs.add_entry(part, run.last(), need(Some(Box::new(pack))));
        }
        // An adopted receipt does without the bases that it names in other lanes.
        let named = run.summary().named.iter().filter(|_| is_own);
        let named = named.flat_map(|(part, basis)| basis.positions().iter().map(move |it| (part.as_str(), *it)));
        for (part, position) in run.parents().iter().map(|parent| (part, *parent)).chain(named) {
            if !log.holds(&entry(part, position))? {
                needs.add_entry(part, position, need(None));
            }
        }
        for plan in &run.summary().plans {
            if !log.holds(&Missing::Plan(*plan))? {
                needs.plans.entry(*plan).or_default().push((need(None), part.to_owned()));
            }
        }
        Ok(())
    };
    for_each_item(host, suffix, |item| match item {
        Item::Run(run) => add(&run, None, true),
        Item::Foreign { run, proof } => add(&run, proof.as_deref(), false),
        _ => Ok(()),
    })?;
    needs.strike(host, suffix, |_| {})?;
    Ok((needs, finding))
}

/// One finding for each subject, and a last one for `heads`, as if some suffix built on those.
///
/// A cause that one of `others` has is taken as found. Of the subjects that have it, the first is named.
pub(super) fn survey(
    host: &dyn Host,
    subjects: &[Arc<Verified>],
    others: &[Arc<Verified>],
    heads: &Lanes,
) -> Result<Vec<Finding>, Error> {
    let (log, mut needs, mut findings) = (host.store().snapshot(), Needs::default(), Vec::new());
    let mut finder = Finder { log: &log, cold: None };
    for (subject, suffix) in subjects.iter().enumerate() {
        let (own, finding) = needs_of(host, &mut finder, subject, suffix)?;
        needs.merge(own);
        findings.push(finding);
    }
    findings.push(Finding::default());
    for (part, head) in heads.iter().flat_map(|(part, heads)| heads.iter().map(move |head| (part, *head))) {
        if !finder.holds(&entry(part, head))? {
            needs.add_entry(part, head, Need { subject: subjects.len(), writer: host.identity().id(), pack: None });
        }
    }
    finder.cold.map_or(Ok(()), Err)?;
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

    let seals = || subjects.iter().enumerate().flat_map(|(index, it)| it.seals().iter().map(move |seal| (index, seal)));
    let sealed_in: BTreeMap<_, _> = seals().rev().map(|(index, seal)| ((seal.writer, seal.tip), index)).collect();
    for (subject, seal) in seals() {
        let (writer, Some(tip)) = (seal.writer, seal.previous) else { continue };
        let is_own = || subjects[subject].seals().iter().any(|seal| (seal.writer, seal.tip) == (writer, tip));
        match sealed_in.get(&(writer, tip)) {
            Some(holder) if *holder == subject || is_own() => {}
            _ if log.holds_seal(writer, tip).known()? => {}
            Some(holder) => _ = findings[subject].rests_on.insert(*holder),
            None => _ = findings[subject].lacks.insert(lack(writer, Missing::Seal { writer, tip })),
        }
    }
    Ok(findings)
}
