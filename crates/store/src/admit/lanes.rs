//! One sorted pass over the index, which finds a suffix's parents and the runs that it may repeat.

use crate::floor::place_of;
use crate::index::{Bucket, Keys, Row, Topic};
use crate::suffix::{Facts, Mention, PackFacts, RunFacts};
use crate::{Error, Holding, Result, RunPlace, Snapshot, Verified, nonce_after};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_archive::gather;
use twinlaw_history::{Height, PlanId, Position};

pub(super) struct Survey {
    /// For each of the facts' parents: it is the last entry of a held run.
    pub parent_held: Vec<bool>,
    /// Held runs that may have the same header as one of the suffix's, each after the index where that lane starts.
    twins: Vec<(usize, Row, RunPlace)>,
}

/// What is new in a suffix's runs.
pub(super) struct Novelty {
    /// For each pack, how many.
    pub entries: Vec<u64>,
    /// For each pack: it has a run that is not held in just this form.
    pub packs: Vec<bool>,
    pub has_old_twins: bool,
}

/// Runs can share entries only if this is the same for both.
fn class(row: &Row) -> (u64, u64) {
    (row.first_height(), Keys::header_print(row.print()))
}

/// The same for two runs of one suffix, as one number.
fn kin(run: &RunFacts) -> u128 {
    let (height, print) = class(&run.row);
    u128::from(height) << 64 | u128::from(print << 32 | u64::from(run.header_print))
}

fn lanes(facts: &Facts) -> impl Iterator<Item = Range<usize>> {
    facts.runs.chunk_by(|a, b| a.row.key() == b.row.key()).scan(0, |end, lane| {
        *end += lane.len();
        Some(*end - lane.len()..*end)
    })
}

impl Survey {
    /// Leaves out the runs of the packs that are not `wanted`.
    pub fn take(held: &Snapshot, suffix: &Verified, wanted: &[bool]) -> Result<Survey> {
        let facts = suffix.facts();
        let mut survey = Survey { parent_held: vec![false; facts.parents.len()], twins: Vec::new() };
        let (keys, lanes): (Vec<u64>, Vec<_>) =
            lanes(facts).map(|lane| (facts.runs[lane.start].row.key(), lane)).unzip();
        let sought: Vec<(u64, u64)> =
            facts.parents.iter().map(|parent| (parent.height.0, facts.keys.print(&parent.id.0))).collect();
        let (mut slots, mut classes) = (Vec::new(), Vec::new());
        held.probe(&keys, |lane, bucket| {
            let runs = facts.runs[lanes[lane].clone()].iter().filter(|run| wanted[run.pack()]);
            let parents = runs.clone().flat_map(|run| run.parents.start as usize..run.parents.end as usize);
            // A long lane that is nearly all new is not sorted for the few rows that are held of it.
            let top = bucket.top(lanes[lane].len() / 8)?;
            slots.clear();
            slots.extend(
                parents
                    .filter(|&slot| !survey.parent_held[slot] && sought[slot].0 <= top)
                    .map(|slot| (sought[slot], slot)),
            );
            slots.sort_unstable();
            survey.find_parents(bucket, &slots)?;
            classes.clear();
            classes.extend(
                runs.filter(|run| run.row.first_height() <= top)
                    .map(|run| (class(&run.row), *run.twin_heights().end())),
            );
            classes.sort_unstable();
            survey.find_twins(bucket, lanes[lane].start, &classes)
        })?;
        if held.floor.is_some() {
            survey.twins.retain(|(_, _, place)| place.position >= held.floor_position());
            gather(lanes.into_iter().map(|lane| match survey.look_below_floor(held, facts, wanted, lane.clone()) {
                Err(Error::Cold(_)) if survey.needs_no_archive(held, suffix, &facts.runs[lane])? => Ok(()),
                looked => looked,
            }))?;
        }
        Ok(survey)
    }

    /// Whether these runs of one lane are holds that were written with no archive. They build only on the log, and their
    /// [nonce](nonce_after) rules out an old twin.
    fn needs_no_archive(&self, held: &Snapshot, suffix: &Verified, lane: &[RunFacts]) -> Result<bool> {
        let packs = &suffix.facts().packs;
        for facts in lane {
            let (own, parents) = (&packs[facts.pack()], facts.parents.start as usize..facts.parents.end as usize);
            // A tick may have several packs, and its runs were written before the first.
            let is_in_tick = |it: &&PackFacts| it.member == own.member && it.seal.is_some_and(|seal| seal.more);
            let first = packs[..facts.pack()].iter().rev().take_while(is_in_tick).last().unwrap_or(own).seal;
            let Some(first) = first.filter(|_| facts.is_ordered() && !self.parent_held[parents].contains(&false))
            else {
                return Ok(false);
            };
            let run = suffix.load(vec![facts])?.remove(0);
            if (run.writer(), run.header().nonce) != (first.writer, nonce_after(first.previous))
                || run.summary().key.is_none()
                || !held.rules_out_old_twins(first.writer, first.previous)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Nearly every run is settled by the ends on this plant's own disk. Of the others, one that builds on the archive's highest
    /// heads, or on the log above them, needs no page of the book.
    fn look_below_floor(&mut self, held: &Snapshot, facts: &Facts, wanted: &[bool], lane: Range<usize>) -> Result<()> {
        let runs = facts.runs[lane.clone()].iter().filter(|run| wanted[run.pack()]);
        let Some(part) = runs.clone().next().map(|run| facts.part(run)) else { return Ok(()) };
        if let Ok(false) = held.may_be_old(part) {
            return Ok(());
        }
        let slots = runs.clone().flat_map(|run| run.parents.start as usize..run.parents.end as usize);
        let mut slots = Vec::from_iter(slots.filter(|slot| !self.parent_held[*slot]));
        let heights = slots.iter().map(|slot| facts.parents[*slot].height.0);
        let lowest = heights.chain(runs.clone().map(|run| run.row.first_height())).min().expect("the lane has a run");
        let dropped = held.dropped_ends(facts.runs[lane.start].row.key(), lowest);
        slots.retain(|slot| dropped.has_end(facts.parents[*slot]).map(|it| self.parent_held[*slot] = it).is_none());
        let classes =
            runs.map(|run| class(&run.row)).filter(|(height, print)| !dropped.rules_out_twin(*height, *print));
        let mut classes = BTreeSet::from_iter(classes);
        if slots.is_empty() && classes.is_empty() {
            return Ok(());
        }
        let Some(heads) = held.old_heads(part)? else { return Ok(()) };
        let ends = held.old_ends(part, &heads, slots.iter().map(|slot| facts.parents[*slot]));
        classes.retain(|(height, _)| *height <= heads.top().0);
        let twins = held.visit_old_at(part, classes.iter().map(|(height, _)| Height(*height)), |old| {
            let place = place_of(old);
            let row = Row::new(0, place.last_height.0, 0, 0, place.entries as u16, facts.keys.print_of(&old.run));
            self.twins.extend(classes.contains(&class(&row)).then_some((lane.start, row, place)));
        });
        let parents = ends.map(|ends| {
            slots.into_iter().for_each(|slot| self.parent_held[slot] = ends.contains(&facts.parents[slot]));
        });
        gather([parents, twins]).map(drop)
    }

    /// Each of the sorted `slots` has a parent's height and print. A row is read once, however many have its height.
    fn find_parents(&mut self, bucket: &Bucket<'_>, slots: &[((u64, u64), usize)]) -> Result<()> {
        for level in slots.chunk_by(|a, b| a.0.0 == b.0.0) {
            let height = level[0].0.0;
            for row in bucket.rows(height..=height)? {
                let sought = (height, Keys::id_print(row.print()));
                let from = &level[level.partition_point(|(parent, _)| *parent < sought)..];
                // A second row with this id has nothing to add.
                for (_, slot) in from.iter().take_while(|(parent, _)| *parent == sought) {
                    if std::mem::replace(&mut self.parent_held[*slot], true) {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Each of the sorted `classes` has the greatest height at which a twin may end. A row is read once, though the
    /// heights of thousands of runs may reach it.
    fn find_twins(&mut self, bucket: &Bucket<'_>, lane: usize, classes: &[((u64, u64), u64)]) -> Result<()> {
        let mut rest = classes;
        while let Some(&((lowest, _), mut highest)) = rest.first() {
            let mut count = 0;
            while let Some(&(_, last)) = rest.get(count).filter(|((first, _), _)| *first <= highest) {
                (highest, count) = (highest.max(last), count + 1);
            }
            let near = rest.split_off(..count).expect("counted");
            let is_twin = |row: &&Row| near.binary_search_by_key(&class(row), |(class, _)| *class).is_ok();
            self.twins.extend(
                bucket.rows(lowest..=highest)?.iter().filter(is_twin).map(|row| (lane, *row, RunPlace::of(row))),
            );
        }
        Ok(())
    }

    /// Entries are a set by id, so a run adds only those after the longest start that it shares with an earlier run.
    /// `order` has the members that are `wanted`, as they will be logged.
    pub fn novelty(mut self, held: &Snapshot, suffix: &Verified, wanted: &[bool], order: &[usize]) -> Result<Novelty> {
        let facts = suffix.facts();
        let mut turns = vec![0; facts.members().count()];
        order.iter().enumerate().for_each(|(turn, member)| turns[*member] = turn);
        let logged_at = |run: &RunFacts| (turns[facts.packs[run.pack()].member], run.place());
        let has_old_twins = self.twins.iter().any(|(_, _, place)| place.position.archived().is_some());
        let mut novelty =
            Novelty { entries: vec![0; facts.packs.len()], packs: vec![false; facts.packs.len()], has_old_twins };
        self.twins.sort_unstable_by_key(|(lane, row, _)| (*lane, class(row), *row));
        let mut twins = &self.twins[..];
        let mut siblings = Vec::new();
        for lane in lanes(facts) {
            // In this order, the runs that may share entries are neighbours.
            siblings.clear();
            let runs = facts.runs[lane.clone()].iter().filter(|run| wanted[run.pack()]);
            siblings.extend(runs.map(|run| (kin(run), run)));
            siblings.sort_unstable_by_key(|(kin, _)| *kin);
            let in_lane =
                twins.split_off(..twins.iter().take_while(|(start, ..)| *start < lane.end).count()).expect("counted");
            // Loaded together, since each load reads whole packs.
            let (mut earlier, mut doubtful) = (Vec::new(), Vec::new());
            for siblings in siblings.chunk_by_mut(|a, b| a.0 == b.0) {
                let own = class(&siblings[0].1.row);
                let from = &in_lane[in_lane.partition_point(|(_, row, _)| class(row) < own)..];
                let logged = &from[..from.partition_point(|(_, row, _)| class(row) == own)];
                if let ([(_, run)], []) = (&*siblings, logged) {
                    novelty.packs[run.pack()] = true;
                    novelty.entries[run.pack()] += u64::from(run.row.count());
                    continue;
                }
                siblings.sort_unstable_by_key(|(_, run)| logged_at(run));
                let mut seen: BTreeSet<_> = logged.iter().map(|(_, row, _)| (row.number(), row.print())).collect();
                let (runs, before) = (siblings.iter().map(|(_, run)| *run), doubtful.len());
                doubtful.extend(runs.filter(|run| seen.insert((run.row.number(), run.row.print()))));
                if doubtful.len() > before {
                    earlier.extend(logged.iter().map(|(.., place)| *place));
                }
            }
            doubtful.iter().for_each(|run| novelty.packs[run.pack()] = true);
            count_new(held, suffix, earlier, doubtful, logged_at, &mut novelty.entries)?;
        }
        Ok(novelty)
    }
}

/// Loads runs only if some may share entries, which takes a restored writer or a chance of 2^-16.
fn count_new<Turn: Ord>(
    held: &Snapshot,
    suffix: &Verified,
    mut logged: Vec<RunPlace>,
    mut new: Vec<&RunFacts>,
    logged_at: impl Fn(&RunFacts) -> Turn,
    entries: &mut [u64],
) -> Result<()> {
    let Some(first) = new.first() else { return Ok(()) };
    logged.sort_unstable();
    logged.dedup();
    let logged = held.load(suffix.facts().part(first), &logged)?;
    let mut ids: BTreeSet<_> = logged.iter().flat_map(|run| run.entries().map(|(position, _)| position.id)).collect();
    new.sort_unstable_by_key(|run| run.place());
    let mut runs = Vec::from_iter(suffix.load(new.clone())?.into_iter().zip(new));
    runs.sort_unstable_by_key(|(_, facts)| logged_at(facts));
    for (run, facts) in runs {
        entries[facts.pack()] += run.entries().filter(|(position, _)| ids.insert(position.id)).count() as u64;
    }
    Ok(())
}

/// The plans that a suffix cites and that are held, and the entries that its receipts name and that end a held run.
pub(super) struct Citations {
    keys: Keys,
    /// Each as a key, a number and a print, in order.
    held: Vec<(u64, u64, u64)>,
}

impl Citations {
    pub fn find(held: &Snapshot, facts: &Facts, wanted: &[bool], holding: Holding) -> Result<Citations> {
        let (mut found, mut sought) = (Citations { keys: facts.keys, held: Vec::new() }, Vec::new());
        for (_, mention) in facts.packs.iter().zip(wanted).filter(|it| *it.1).flat_map(|(pack, _)| &pack.mentions) {
            match mention {
                Mention::CitedPlan(plan) => sought.push(found.plan(plan)),
                Mention::NamedBasis(part, basis) if holding == Holding::Whole => {
                    sought.extend(basis.positions().iter().map(|entry| found.entry(part, entry)));
                }
                _ => {}
            }
        }
        sought.sort_unstable();
        sought.dedup();
        let levels: Vec<_> = sought.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).collect();
        held.probe(&Vec::from_iter(levels.iter().map(|level| level[0].0)), |index, bucket| {
            let (key, number, _) = levels[index][0];
            let rows = bucket.rows(number..=number)?.iter().map(|row| (key, number, Keys::id_print(row.print())));
            found.held.extend(rows.filter(|row| levels[index].binary_search(row).is_ok()));
            Ok(())
        })?;
        found.held.sort_unstable();
        if held.floor.is_some() {
            found.look_below_floor(held, facts, wanted)?;
        }
        Ok(found)
    }

    fn look_below_floor(&mut self, held: &Snapshot, facts: &Facts, wanted: &[bool]) -> Result<()> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for (_, mention) in facts.packs.iter().zip(wanted).filter(|it| *it.1).flat_map(|(pack, _)| &pack.mentions) {
            let Mention::NamedBasis(part, basis) = mention else { continue };
            let lacking = basis.positions().iter().filter(|entry| !self.has_entry(part, entry));
            lacking.for_each(|entry| lanes.entry(part).or_default().push(*entry));
        }
        gather(lanes.into_iter().map(|(part, mut sought)| -> Result<()> {
            let dropped = held.dropped_ends_of(part, sought.iter().map(|entry| entry.height.0).min().unwrap_or(0));
            sought.retain(|entry| {
                let is_end = dropped.has_end(*entry);
                self.held.extend((is_end == Some(true)).then_some(self.entry(part, entry)));
                is_end.is_none()
            });
            let heads = if sought.is_empty() { None } else { held.old_heads(part)? };
            let Some(heads) = heads else { return Ok(()) };
            for end in held.old_ends(part, &heads, sought.into_iter())? {
                self.held.push(self.entry(part, &end));
            }
            Ok(())
        }))?;
        self.held.sort_unstable();
        Ok(())
    }

    fn plan(&self, plan: &PlanId) -> (u64, u64, u64) {
        (self.keys.key(Topic::Plan, &plan.0), 0, self.keys.print(&plan.0))
    }

    fn entry(&self, part: &str, entry: &Position) -> (u64, u64, u64) {
        (self.keys.key(Topic::Run, part.as_bytes()), entry.height.0, self.keys.print(&entry.id.0))
    }

    pub fn has_plan(&self, plan: &PlanId) -> bool {
        self.held.binary_search(&self.plan(plan)).is_ok()
    }

    pub fn has_entry(&self, part: &str, entry: &Position) -> bool {
        self.held.binary_search(&self.entry(part, entry)).is_ok()
    }
}
