//! Refilling wide damage in place, so that the rest of the log stays where it is.
//!
//! The index says which sealed packs lay in a hole, and peers have their bytes. The commits and marks between them follow from
//! those, and the digest in the next sound commit proves that nothing else was there. If something was, only a cut helps.

use super::Snapshot;
use crate::index::{MAX_NUMBER, Row, Topic};
use crate::{Damage, LogPosition, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_history::{Tip, WriterId};

/// What reads have found damaged, and what is known of the stretches around that.
#[derive(Default)]
pub(crate) struct Damages {
    pub found: BTreeMap<LogPosition, Damage>,
    holes: Vec<Hole>,
}

type Lost = BTreeMap<LogPosition, (WriterId, Row)>;

struct Hole {
    range: Range<LogPosition>,
    /// The sealed packs that were unreadable when it was examined, and have not been mended since.
    lost: Lost,
    /// All the rest can be made again once those are back.
    is_refillable: bool,
}

impl Damages {
    fn hole_at(&self, position: LogPosition) -> Option<&Hole> {
        self.holes.iter().find(|hole| hole.range.contains(&position))
    }

    /// Where to look next: at damage in no known hole, or at a hole that waits for no more packs.
    pub fn to_examine(&self) -> Option<LogPosition> {
        let is_due = |hole: &&Hole| hole.is_refillable && self.found.range(hole.range.clone()).next().is_none();
        let new = self.found.keys().find(|position| self.hole_at(**position).is_none());
        new.copied().or_else(|| self.holes.iter().find(is_due).map(|hole| hole.range.start))
    }

    /// What a read within a hole that is being refilled is told.
    pub(super) fn awaited_at(&self, position: LogPosition) -> Option<Damage> {
        let hole = self.hole_at(position).filter(|hole| hole.is_refillable)?;
        Some(Damage { position, pack: self.found.range(hole.range.clone()).find_map(|(_, damage)| damage.pack) })
    }

    pub(super) fn is_lost(&self, position: LogPosition) -> bool {
        self.found.contains_key(&position) || self.hole_at(position).is_some_and(|it| it.lost.contains_key(&position))
    }

    /// How many of the packs just before this damaged one in its chain are lost with it.
    pub fn lost_before(&self, pack @ (writer, tip): (WriterId, Tip)) -> u64 {
        let hole = self.found.values().find(|it| it.pack == Some(pack)).and_then(|it| self.hole_at(it.position));
        let lost = hole.into_iter().flat_map(|hole| hole.lost.values()).filter(|(of, _)| *of == writer);
        let numbers = BTreeSet::from_iter(lost.map(|(_, row)| row.number()));
        (1..tip.number.0).rev().take_while(|number| numbers.contains(number)).count() as u64
    }

    pub(super) fn note_mended(&mut self, position: LogPosition) {
        self.found.remove(&position);
        self.holes.iter_mut().for_each(|hole| _ = hole.lost.remove(&position));
    }

    fn put(&mut self, hole: Hole) {
        self.holes.retain(|other| other.range.end <= hole.range.start || hole.range.end <= other.range.start);
        self.holes.push(hole);
    }
}

impl Snapshot {
    /// Finds what is lost around this damage, and refills it if no pack is. It must be the latest snapshot.
    pub(crate) fn examine(&self, position: LogPosition) {
        if let Err(error) = self.try_to_examine(position) {
            tracing::warn!(%error, position = position.0, "damage to the log cannot be refilled in place");
            let range = position..LogPosition(position.0 + 1);
            self.shared.damage.lock().put(Hole { range, lost: BTreeMap::new(), is_refillable: false });
        }
    }

    /// A read that failed just before a mend may have said so just after it.
    pub(crate) fn forget_readable_damage(&self) {
        let positions = Vec::from_iter(self.shared.damage.lock().found.keys().copied());
        for position in positions {
            if matches!(self.shared.packs.log.record(position.0), Ok(Some(_))) {
                self.shared.damage.lock().note_mended(position);
            }
        }
    }

    fn try_to_examine(&self, position: LogPosition) -> Result<()> {
        let log = &self.shared.packs.log;
        // Mended packs have no sound commits between them yet, but parity may have restored one.
        let last = self.shared.damage.lock().hole_at(position).map_or(position.0, |hole| hole.range.end.0 - 1);
        let commits = log.commits_around(position.0..=last, self.state.commit)?;
        let range = LogPosition(commits.start.position)..LogPosition(commits.end.position.max(position.0 + 1));
        let (lost, named) = self.lost_packs(&range)?;
        let sizes = BTreeMap::from_iter(lost.iter().map(|(at, (_, row))| (at.0, row.item().into())));
        let framing = log.lost_framing(&commits, &sizes)?;
        if let Some(framing) = framing.as_ref().filter(|_| lost.is_empty()) {
            log.mend(framing)?;
            // Without it the hole is whole all the same, and `verify` makes it again.
            let _ = log.renew_parity_of(range.start.0..commits.end.position, self.state.commit.position);
        }
        // Damage that a read met in what is awaited, or in what can be read by now, is no reason for a cut.
        let met = Vec::from_iter(self.shared.damage.lock().found.range(range.clone()).map(|(_, damage)| *damage));
        let mut explained = Vec::new();
        for Damage { position, pack } in met.into_iter().filter(|_| framing.is_some()) {
            let is_framing = pack.is_none() && !lost.contains_key(&position);
            let is_awaited = is_framing && !lost.is_empty() && log.intact(position.0)?.is_none();
            explained.extend((is_awaited || log.record(position.0)?.is_some()).then_some(position));
        }
        let mut damage = self.shared.damage.lock();
        explained.iter().for_each(|position| _ = damage.found.remove(position));
        named.into_iter().for_each(|named| _ = damage.found.entry(named.position).or_insert(named));
        let is_refillable = framing.is_some() && !lost.is_empty();
        let is_whole = lost.is_empty() && damage.found.range(range.clone()).next().is_none();
        damage.put(Hole { range, lost, is_refillable });
        if is_whole {
            damage.holes.pop();
        }
        Ok(())
    }

    /// The sealed packs in this stretch that cannot be read. Also names the last of each row of them in a chain.
    fn lost_packs(&self, range: &Range<LogPosition>) -> Result<(Lost, Vec<Damage>)> {
        let (log, mut lost, mut named) = (&self.shared.packs.log, BTreeMap::new(), Vec::new());
        for &writer in self.state.chains.keys() {
            let mut rows = self.rows(Topic::Seal, &writer.0, 1..=MAX_NUMBER, range.start)?;
            rows.retain(|row| range.contains(&row.position()));
            let mut lost_seals = BTreeSet::new();
            for row in rows.into_iter().rev() {
                let is_last = !lost_seals.contains(&(row.count(), row.number() + 1));
                let position = row.position().0;
                if log.intact(position)?.is_none() && (!is_last || log.record(position)?.is_none()) {
                    lost_seals.insert((row.count(), row.number()));
                    lost.insert(row.position(), (writer, row));
                    named.extend(is_last.then(|| self.name_seal(writer, &row)).transpose()?);
                }
            }
        }
        Ok((lost, named))
    }
}
