//! Checking a new era against this plant's own log, which has verified and admitted each of its sealed packs.
//!
//! That leaves few doubts: whether each cause comes earlier in the archive, as it does in the log, and whether two runs share
//! entries. The index answers both, so no pack is admitted again and no directory of the archive is read.
//!
//! Nothing here refuses an era. Whatever is unusual, such as a fork, a twin or an adoption, gives `false`, and a scratch store
//! then decides.

use super::Comparison;
use super::groups::seal_of;
use crate::admit::register;
use crate::index::{Keys, Row, Topic};
use crate::snapshot::spans;
use crate::state::State;
use crate::suffix::{Facts, Mention, RunFacts};
use crate::{Error, LogPosition, Result, RunPlace, Snapshot, Source};
use foldhash::{HashMap, HashSet};
use std::cell::RefCell;
use twinlaw_archive::{Archive, Begun, Branch, Chain, EraWriter, Eras, Manifest as EraManifest, gather};
use twinlaw_history::{Height, PLAIN_SCHEMA, Pack, PlanId, Position, Tip, WriterId, limits};

const SEALS_AHEAD: u64 = 255;

/// A pack's index in the era, and an item's in the pack.
type Spot = (usize, u32);

pub(super) struct Vouched<'a> {
    held: &'a Snapshot,
    /// The same without what is below its floor.
    log: Snapshot,
    archive: &'a Archive,
    /// The eras before, and the log beside them.
    earlier: Option<Eras>,
    comparison: Comparison<'a>,
    /// They have each sealed pack of the log before this.
    first_lacked: LogPosition,
    /// It has the state as of the last pack that was added, and no index.
    so_far: Snapshot,
    facts: Facts,
    /// Where the log has each sealed pack of the era, and the other way round.
    positions: Vec<Option<LogPosition>>,
    indexes: HashMap<LogPosition, usize>,
    /// The index's rows for some of each writer's seals, by number. They are all that it has for those numbers.
    seals: HashMap<WriterId, Vec<Row>>,
    /// For other packs of the log, whether an earlier era has them.
    archived: RefCell<HashMap<LogPosition, bool>>,
}

/// Runs can share entries only if this is the same for both.
fn class(row: &Row) -> (u64, u64) {
    (row.first_height(), Keys::header_print(row.print()))
}

impl<'a> Vouched<'a> {
    /// None unless the earlier eras have all that this plant has dropped.
    pub fn new(held: &'a Snapshot, archive: &'a Archive, previous: Option<&EraManifest>) -> Result<Option<Self>> {
        let earlier = previous.map(|previous| held.eras(previous));
        if let Some((_, floor)) = held.floor() {
            let find = || earlier.as_ref().map_or(Ok(None), |eras| eras.manifest_of(floor.era()));
            if held.blocks().warm(archive, find)? != Some(floor.id()) {
                return Ok(None);
            }
        }
        let mut so_far = held.log_alone();
        *so_far.state_mut() = State::default();
        previous.into_iter().for_each(|previous| so_far.state_mut().set(previous.standing()));
        let (comparison, facts) = (held.compare(archive, previous)?, Facts::new(held.keys(), held.fleet()));
        let (log, first_lacked) = (held.log_alone(), comparison.first_sealed());
        let (positions, indexes, seals, archived) = Default::default();
        Ok(Some(Vouched {
            held,
            log,
            archive,
            earlier,
            comparison,
            first_lacked,
            so_far,
            facts,
            positions,
            indexes,
            seals,
            archived,
        }))
    }

    /// Adds whole shifts and ticks to the era. After `false`, the era must be dropped.
    pub fn add(&mut self, era: &mut EraWriter<'_>, group: &[Pack], source: Source) -> Result<bool> {
        self.archive.require_wanted()?;
        for pack in group {
            let (Some(position), Some(branch)) = (self.find(pack, source)?, self.extend_chain(pack)) else {
                return Ok(false);
            };
            self.indexes.extend(position.map(|position| (position, self.positions.len())));
            self.positions.push(position);
            let mut noted = self.facts.begin_pack(pack);
            era.push_visiting(pack, branch, |index, item| {
                noted = std::mem::replace(&mut noted, Ok(())).and_then(|()| self.facts.add(index, item));
            })?;
            noted?;
            let facts = self.facts.packs.last().expect("it has begun");
            let is_forked = |seal: crate::suffix::Link| self.so_far.tips(seal.writer).len() > 1;
            let is_unusual = |(_, mention): &(u32, Mention)| match mention {
                Mention::Adoption(_) => true,
                Mention::Keepers(_) => facts.seal.is_some_and(is_forked),
                _ => false,
            };
            if facts.mentions.iter().any(is_unusual) {
                return Ok(false);
            }
            facts.mentions.iter().try_for_each(|(_, mention)| register(&mut self.so_far, facts.seal, mention))?;
        }
        Ok(self.facts.schema <= PLAIN_SCHEMA.max(self.so_far.formats().schema()))
    }

    /// Where the log has a valid pack, if that is sealed. None if the log lacks its seal.
    fn find(&mut self, pack: &Pack, source: Source) -> Result<Option<Option<LogPosition>>> {
        let position = seal_of(pack).map(|(writer, tip)| self.position_of(writer, tip)).transpose()?.flatten();
        // Its frames may have been made anew, and no id covers its signature.
        let is_verified = source == Source::Own
            || position.map(|position| self.log.pack_at(position)).transpose()?.is_some_and(|own| own == pack.bytes());
        let author = pack.seal().and_then(|seal| self.log.enrolment(seal.writer));
        if pack.seal().is_some() && position.and(author).is_none() {
            return Ok(None);
        }
        if !is_verified {
            pack.check_may_travel()?;
            pack.verify::<Error>(author, |_, _| Ok(()))?;
        }
        Ok(Some(position))
    }

    /// Where the log has a seal. An era has hundreds of each plant's, and the index gives them for about the cost of one.
    fn position_of(&mut self, writer: WriterId, tip: Tip) -> Result<Option<LogPosition>> {
        let (rows, number) = (self.seals.entry(writer).or_default(), tip.number.0);
        if rows.first().zip(rows.last()).is_none_or(|(first, last)| !(first.number()..=last.number()).contains(&number))
        {
            *rows = self.log.seal_rows(writer, number, number.saturating_add(SEALS_AHEAD))?;
            rows.sort_by_key(Row::number);
        }
        let (later, print) =
            (&rows[rows.partition_point(|row| row.number() < number)..], self.log.keys().print(&tip.id.0));
        Ok(later.iter().take_while(|row| row.number() == number).find(|row| row.print() == print).map(Row::position))
    }

    /// The branch that a pack goes on with. None if the era's chains have its seal already, lack the one before, or fork there.
    fn extend_chain(&mut self, pack: &Pack) -> Option<u16> {
        let Some((seal, tip)) = pack.seal().zip(pack.tip()) else { return Some(0) };
        let (mut chain, branch) = match (self.so_far.chain(seal.writer), seal.previous_tip()) {
            (None, None) => (Chain { branches: vec![Branch { parent: None, first: tip.number, tip }] }, 0),
            (chain, previous) => (chain?.clone(), chain?.branch_ending_at(previous?)?),
        };
        chain.branches[branch].tip = tip;
        self.so_far.state_mut().chains.insert(seal.writer, chain);
        Some(branch as u16)
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        self.facts.size_bytes() as usize
    }

    /// A view with the state as of the era's end, if each run's causes are in order and all its entries are new.
    pub fn finish(mut self) -> Result<Option<Snapshot>> {
        self.facts.sort();
        let has_plans_in_order = self.check_plans()?;
        if !(self.has_named_entries()? && self.has_sound_lanes()? && has_plans_in_order.wait()?) {
            return Ok(None);
        }
        let state = self.so_far.state_mut();
        state.entries += self.facts.runs.iter().map(|run| u64::from(run.row.count())).sum::<u64>();
        // With no index, it has taken a photo that was cited after it came for a wanted one.
        for mention in self.facts.packs.iter().flat_map(|pack| &pack.mentions) {
            if let (_, Mention::Photo(photo) | Mention::ArchivedPhoto(photo)) = mention {
                state.wanted_photos.remove(*photo);
            }
        }
        Ok(Some(self.so_far))
    }

    /// Whether the archive has this sealed item of the log before that spot of the new era.
    fn is_before(&self, (position, item): (LogPosition, u32), spot: Spot) -> Result<bool> {
        if position < self.first_lacked {
            return Ok(true);
        }
        if let Some(index) = self.indexes.get(&position) {
            return Ok((*index, item) < spot);
        }
        let known = self.archived.borrow().get(&position).copied();
        let find = || Ok(self.log.seal_at(position)?.is_some_and(|seal| self.comparison.has(seal.writer, position)));
        known.map_or_else(find, Ok).inspect(|is_archived| _ = self.archived.borrow_mut().insert(position, *is_archived))
    }

    /// Whether each cited plan comes earlier. The archive is asked while the other checks go on.
    fn check_plans(&self) -> Result<Begun<Result<bool>>> {
        let (mut known, mut logged) = (HashSet::<PlanId>::default(), Vec::new());
        for mentions in self.facts.packs.iter().map(|pack| &pack.mentions) {
            known.extend(
                mentions.iter().filter_map(|(_, it)| if let Mention::Plan(it) = it { Some(*it) } else { None }),
            );
            for (_, mention) in mentions {
                // A plan that the log lacks is below the floor.
                if let Mention::CitedPlan(plan) = mention
                    && known.insert(*plan)
                    && self.log.holds(&crate::Missing::Plan(*plan)).known()?
                {
                    logged.push(*plan);
                }
            }
        }
        let (earlier, blocks, archive) = (self.earlier.clone(), self.held.blocks().clone(), self.archive.clone());
        Ok(self.archive.begin(move || {
            let Some(eras) = earlier else { return Ok(logged.is_empty()) };
            let found = blocks.warm(&archive, || gather(logged.iter().map(|plan| eras.plan(*plan))))?;
            Ok(found.iter().all(Option::is_some))
        }))
    }

    /// What a receipt names may stand anywhere in the era.
    fn has_named_entries(&self) -> Result<bool> {
        let mut named = Vec::new();
        for (_, mention) in self.facts.packs.iter().flat_map(|pack| &pack.mentions) {
            let Mention::NamedBasis(part, basis) = mention else { continue };
            let key = self.log.keys().key(Topic::Run, part.as_bytes());
            named.extend(basis.positions().iter().map(|entry| (key, *entry, &part[..])));
        }
        named.sort_unstable();
        named.dedup();
        let mut found = vec![Vec::new(); named.len()];
        self.log.probe(&Vec::from_iter(named.iter().map(|(key, ..)| *key)), |index, bucket| {
            let height = named[index].1.height.0;
            let rows = bucket.rows(height..=height.saturating_add(limits::RUN_ENTRIES as u64))?;
            found[index].extend(rows.iter().filter(|row| row.position() >= self.log.floor_position()));
            Ok(())
        })?;
        for ((_, entry, part), mut rows) in named.into_iter().zip(found) {
            rows.sort_unstable();
            if !self.is_cause_before((part, entry), &rows, (usize::MAX, 0))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `rows` are the log's for the cause's lane, by height. This plant holds each cause. So one that ends no logged run has been
    /// dropped, or is inside a run, and only a run that comes too late need be read to tell.
    fn is_cause_before(&self, (part, cause): (&str, Position), rows: &[Row], spot: Spot) -> Result<bool> {
        let (height, print) = (cause.height.0, self.log.keys().print(&cause.id.0));
        let higher = &rows[rows.partition_point(|row| row.number() < height)..];
        let mut level = higher.iter().take_while(|row| row.number() == height);
        if let Some(row) = level.find(|row| Keys::same_id(row.print(), print)) {
            return self.is_before((row.position(), row.item()), spot);
        }
        let (mut may_be_before, mut late) = (self.held.floor().is_some(), Vec::new());
        for row in higher.iter().filter(|row| spans(row, &[cause])) {
            match self.is_before((row.position(), row.item()), spot)? {
                true => may_be_before = true,
                false => late.push(RunPlace::of(row)),
            }
        }
        if late.is_empty() || self.held.dropped_ends_of(part, height).has_end(cause) == Some(true) {
            return Ok(may_be_before);
        }
        Ok(may_be_before && self.log.load(part, &late)?.iter().all(|run| run.count_through(cause).is_none()))
    }

    fn has_sound_lanes(&self) -> Result<bool> {
        let lanes = Vec::from_iter(self.facts.runs.chunk_by(|a, b| a.row.key() == b.row.key()));
        let (keys, mut found) = (Vec::from_iter(lanes.iter().map(|lane| lane[0].row.key())), Vec::new());
        self.log.probe(&keys, |lane, bucket| {
            let runs = lanes[lane];
            let lowest = runs.iter().map(|run| self.facts.parents(run).first().map_or(0, |it| it.height.0)).min();
            let heights = lowest.unwrap_or(0)..=runs[runs.len() - 1].row.number() + limits::RUN_ENTRIES as u64;
            found.extend(bucket.rows(heights)?.iter().filter(|row| row.position() >= self.log.floor_position()));
            Ok(())
        })?;
        found.sort_unstable();
        let mut logged = found.chunk_by_mut(|a: &Row, b| a.key() == b.key());
        let mut unsure = Vec::new();
        for runs in lanes {
            let Some(rows) = logged.next().filter(|rows| rows[0].key() == runs[0].row.key()) else { return Ok(false) };
            for run in runs {
                for parent in self.facts.parents(run) {
                    if !self.is_cause_before((self.facts.part(run), *parent), rows, run.place())? {
                        return Ok(false);
                    }
                }
            }
            rows.sort_unstable_by_key(class);
            for run in runs {
                let from = &rows[rows.partition_point(|row| class(row) < class(&run.row))..];
                let alike = &from[..from.partition_point(|row| class(row) == class(&run.row))];
                if alike.len() > 1 && self.has_twin(run, alike.iter().map(RunPlace::of).collect())? {
                    return Ok(false);
                }
                unsure.extend(self.may_have_dropped_twin(run).then_some(run));
            }
        }
        let has_twins = || gather(unsure.iter().map(|run| self.has_dropped_twin(run)));
        Ok(!self.held.blocks().warm(self.archive, has_twins)?.contains(&true))
    }

    /// Whether two of these runs of its lane have one writer and one header.
    fn has_twin(&self, run: &RunFacts, places: Vec<RunPlace>) -> Result<bool> {
        let runs = self.held.load(self.facts.part(run), &places)?;
        Ok(HashSet::from_iter(runs.iter().map(|run| (run.writer(), run.header_bytes()))).len() < runs.len())
    }

    fn place_in_log(&self, run: &RunFacts) -> RunPlace {
        RunPlace { position: self.positions[run.pack()].expect("a run's pack is sealed"), ..RunPlace::of(&run.row) }
    }

    /// False if its admission is remembered to have found all its entries new, or the ends of dropped runs show that.
    fn may_have_dropped_twin(&self, run: &RunFacts) -> bool {
        let (all_new_from, (height, print)) = (self.held.state().all_new_from, class(&run.row));
        self.held.floor().is_some()
            && all_new_from.is_none_or(|from| self.place_in_log(run).position.0 < from)
            && !self.held.dropped_ends(run.row.key(), height).rules_out_twin(height, print)
    }

    fn has_dropped_twin(&self, run: &RunFacts) -> Result<bool> {
        let (height, mut alike) = (Height(run.row.first_height()), vec![self.place_in_log(run)]);
        self.held.visit_old_at(self.facts.part(run), [height].into_iter(), |old| {
            let is_alike = (old.run.first_height().0, Keys::header_print(self.held.keys().print_of(&old.run)));
            alike.extend((is_alike == class(&run.row)).then(|| super::place_of(old)));
        })?;
        Ok(alike.len() > 1 && self.has_twin(run, alike)?)
    }
}
