//! Whether each cause of a suffix is held, or comes earlier in the suffix. Of suffixes that were joined, each *member*
//! is judged by itself, and may also build on the members that have been taken.

use super::inside::Search;
use super::lanes::{Citations, Survey};
use super::seals::Seals;
use super::{Missing, Outcome};
use crate::index::Keys;
use crate::suffix::{Facts, Mention, RunFacts};
use crate::{Holding, Result, Snapshot, Verified};
use foldhash::{HashMap, HashSet};
use std::ops::Range;
use twinlaw_history::{Invalid, PlanId, Position, Role};

/// A whole-history node's frontier is its seal chains, so it holds no run that they do not name.
pub(super) fn unsealed_run(facts: &Facts) -> Option<Outcome> {
    let (pack, item) = facts
        .packs
        .iter()
        .enumerate()
        .find_map(|(index, pack)| Some((index, pack.first_run.filter(|_| pack.seal.is_none())?)))?;
    let reason = Invalid::Misplaced("a node that holds the whole history takes runs only in sealed packs");
    Some(Outcome::Refused(facts.refusal(pack, Some(item), reason)))
}

/// Why a member cannot be taken, and the other member that may yet bring what it lacks.
type Obstacle = (Outcome, Option<usize>);

/// An entry that an item needs.
#[derive(Clone, Copy)]
struct Need<'a> {
    part: &'a str,
    entry: Position,
    /// The item's pack and index.
    citer: (usize, u32),
    /// If not, a receipt names it, and it may stand anywhere in the member.
    is_parent: bool,
}

pub(super) struct Causes<'a> {
    held: &'a Snapshot,
    suffix: &'a Verified,
    seals: &'a Seals,
    holding: Holding,
    cited: Citations,
    /// The parents that are not the end of a held run, nor of an earlier one in their member. In the order of their items.
    doubtful: Vec<Need<'a>>,
    is_taken: Vec<bool>,
    /// Those in the members that have been taken.
    plans: HashSet<PlanId>,
    /// By part, all the entries that may have to be looked for in the middle of runs. None until one is.
    sought: Option<HashMap<&'a str, Search<'a>>>,
}

impl<'a> Causes<'a> {
    pub fn new(
        held: &'a Snapshot,
        suffix: &'a Verified,
        seals: &'a Seals,
        survey: &Survey,
        holding: Holding,
    ) -> Result<Self> {
        let (facts, mut doubtful) = (suffix.facts(), Vec::new());
        let (cited, is_taken) = (Citations::find(held, facts, &seals.wanted, holding)?, vec![false; seals.gaps.len()]);
        let causes = Causes {
            held,
            suffix,
            seals,
            holding,
            cited,
            doubtful: Vec::new(),
            is_taken,
            plans: <_>::default(),
            sought: None,
        };
        for lane in facts.runs.chunk_by(|a, b| a.row.key() == b.row.key()) {
            for run in lane.iter().filter(|run| seals.wanted[run.pack()]) {
                let parents = facts.parents(run).iter().zip(&survey.parent_held[run.parents.start as usize..]);
                let need = |(&entry, _)| Need { part: facts.part(run), entry, citer: run.place(), is_parent: true };
                let needs = parents.filter(|(_, is_held)| !**is_held).map(need);
                doubtful.extend(needs.filter(|need| !causes.ending(lane, need).any(|run| causes.may_use(need, run))));
            }
        }
        doubtful.sort_unstable_by_key(|need| (need.citer, need.entry));
        Ok(Causes { doubtful, ..causes })
    }

    /// Each member's outcome, and those that are `Ready` in a causal order: their own, as far as that is one.
    pub fn judge(mut self) -> Result<(Vec<Outcome>, Vec<usize>)> {
        let members: Vec<_> = self.suffix.facts().members().collect();
        let (mut outcomes, mut order) = (vec![Outcome::Ready; members.len()], Vec::with_capacity(members.len()));
        let (mut waiting, mut stack) = (vec![Vec::new(); members.len()], Vec::from_iter((0..members.len()).rev()));
        while let Some(member) = stack.pop() {
            let (outcome, awaited) = self.obstacle(member, members[member].clone())?.unwrap_or((Outcome::Ready, None));
            if outcome == Outcome::Ready {
                self.is_taken[member] = true;
                order.push(member);
                stack.extend(waiting[member].drain(..).rev());
            }
            awaited.into_iter().for_each(|other| waiting[other].push(member));
            outcomes[member] = outcome;
        }
        Ok((outcomes, order))
    }

    fn obstacle(&mut self, member: usize, packs: Range<usize>) -> Result<Option<Obstacle>> {
        if let Some(gap) = &self.seals.gaps[member] {
            return Ok(Some((Outcome::Deferred(gap.clone()), None)));
        }
        if !self.seals.wanted[packs.clone()].contains(&true) {
            return Ok(Some((Outcome::Known, None)));
        }
        if let Some((other, seal)) = self.seals.after[packs.clone()].iter().flatten().find(|it| !self.is_taken[it.0]) {
            return Ok(Some((Outcome::Deferred(seal.clone()), Some(*other))));
        }
        let [first, end] = [packs.start, packs.end].map(|pack| self.doubtful.partition_point(|it| it.citer.0 < pack));
        for index in first..end {
            if let Some(obstacle) = self.entry_obstacle(self.doubtful[index])? {
                return Ok(Some(obstacle));
            }
        }
        self.mention_obstacle(packs)
    }

    fn mention_obstacle(&mut self, packs: Range<usize>) -> Result<Option<Obstacle>> {
        let (facts, seals, mut plans) = (self.suffix.facts(), self.seals, HashSet::default());
        for (index, pack) in packs.filter(|index| seals.wanted[*index]).map(|index| (index, &facts.packs[index])) {
            // A pack is admitted at once, so a plan may stand anywhere in the pack that cites it.
            plans.extend(pack.mentions.iter().filter_map(|(_, mention)| match mention {
                Mention::Plan(plan) => Some(*plan),
                _ => None,
            }));
            for (item, mention) in &pack.mentions {
                match mention {
                    Mention::CitedPlan(plan) if plans.insert(*plan) && !self.has_plan(plan)? => {
                        return Ok(Some((Outcome::Deferred(Missing::Plan(*plan)), None)));
                    }
                    Mention::NamedBasis(part, basis) if self.holding == Holding::Whole => {
                        for &entry in basis.positions() {
                            let need = Need { part, entry, citer: (index, *item), is_parent: false };
                            if !self.cited.has_entry(part, &entry)
                                && let Some(obstacle) = self.entry_obstacle(need)?
                            {
                                return Ok(Some(obstacle));
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
        self.plans.extend(plans);
        Ok(None)
    }

    fn has_plan(&self, plan: &PlanId) -> Result<bool> {
        Ok(self.cited.has_plan(plan) || self.plans.contains(plan) || self.held.holds(&Missing::Plan(*plan)).known()?)
    }

    fn member_of(&self, pack: usize) -> usize {
        self.suffix.facts().packs[pack].member
    }

    fn may_use(&self, need: &Need<'_>, run: &RunFacts) -> bool {
        let member = self.member_of(run.pack());
        self.is_taken[member]
            || (member == self.member_of(need.citer.0) && (!need.is_parent || run.place() < need.citer))
    }

    /// The runs of `lane` that end with the entry.
    fn ending<'r>(
        &self,
        lane: &'r [RunFacts],
        need: &Need<'_>,
    ) -> impl Iterator<Item = &'r RunFacts> + Clone + use<'r> {
        let (height, print) = (need.entry.height.0, self.suffix.facts().keys.print(&need.entry.id.0));
        let from = &lane[lane.partition_point(|run| run.row.number() < height)..];
        let level = from.iter().take_while(move |run| run.row.number() == height);
        level.filter(move |run| Keys::same_id(run.row.print(), print))
    }

    fn search(&mut self, part: &'a str) -> &mut Search<'a> {
        let Causes { suffix, doubtful, cited, .. } = self;
        let all = self.sought.get_or_insert_with(|| {
            let mut all = HashMap::<_, Search<'a>>::default();
            doubtful.iter().for_each(|need| all.entry(need.part).or_default().entries.push(need.entry));
            for (_, mention) in suffix.facts().packs.iter().flat_map(|pack| &pack.mentions) {
                let Mention::NamedBasis(part, basis) = mention else { continue };
                let named = basis.positions().iter().filter(|entry| !cited.has_entry(part, entry));
                named.for_each(|entry| all.entry(part).or_default().entries.push(*entry));
            }
            for Search { entries, .. } in all.values_mut() {
                entries.sort_unstable();
                entries.dedup();
            }
            all
        });
        all.entry(part).or_default()
    }

    /// Looks everywhere for an entry that ends no held run, also in the middle of runs.
    fn entry_obstacle(&mut self, need @ Need { part, entry, citer, is_parent }: Need<'a>) -> Result<Option<Obstacle>> {
        let (held, suffix, facts) = (self.held, self.suffix, self.suffix.facts());
        let lane = facts.lane(part);
        let missing = || Outcome::Deferred(Missing::Entry { part: part.to_owned(), position: entry });
        let refused = |reason| (Outcome::Refused(facts.refusal(citer.0, Some(citer.1), reason)), None);
        // An entry in the middle of an order's run is its submission.
        let inside = |is_order: bool| (is_parent && is_order).then(|| refused(Invalid::SubmissionAsParent));
        let ending = self.ending(lane, &need);
        if ending.clone().any(|run| self.may_use(&need, run)) {
            return Ok(None);
        }
        let spanning = self.search(part).in_suffix(suffix, part, entry)?;
        if let Some((_, is_order)) = spanning.iter().find(|(run, _)| self.may_use(&need, run)) {
            return Ok(inside(*is_order));
        }
        let mut bringers = ending.filter(|run| self.seals.wanted[run.pack()]).map(|run| self.member_of(run.pack()));
        if let Some(other) = bringers.find(|member| *member != self.member_of(citer.0)) {
            return Ok(Some((missing(), Some(other))));
        }
        if let Some(is_order) = self.search(part).in_log(held, part, entry)? {
            return Ok(inside(is_order));
        }
        let print = facts.keys.print(&entry.id.0);
        let author = facts.packs[citer.0].seal.map(|seal| seal.writer);
        let is_tick = suffix.seals().iter().any(|seal| Some(seal.writer) == author && seal.role == Role::Plant);
        let false_height = lane.iter().any(|run| self.may_use(&need, run) && Keys::same_id(run.row.print(), print))
            || held.is_known_false(entry)
            || held.ends_run_at_another_height(part, entry, is_tick)?;
        Ok(Some(if false_height { refused(Invalid::Broken("a cause has a false height")) } else { (missing(), None) }))
    }
}
