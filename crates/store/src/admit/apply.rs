//! Changing the derived state for packs that have just been logged, or read back.

use super::Plan;
use crate::index::{MAX_ITEM, MAX_POSITION, Row, Topic};
use crate::suffix::{Link, Mention};
use crate::{Error, Result, Snapshot, limits};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_archive::{Branch, Chain};
use twinlaw_history::{Role, WriterId};

impl Plan {
    /// Adds the packs, whose records take these bytes of the log, and returns the writers whose tips moved. After an error the
    /// snapshot must be dropped.
    pub fn apply(mut self, held: &mut Snapshot, records: &[Range<u64>]) -> Result<Vec<WriterId>> {
        let (facts, end) = (self.suffix.facts(), records.last().expect("a plan has a pack").end);
        check_position(end)?;
        let new_entries = self.new_entries();
        let mut chains: BTreeMap<WriterId, Chain> = BTreeMap::new();
        let (mut seal_rows, mut is_guessed) = (Vec::new(), self.has_old_twins);
        for (&pack, record) in self.packs.iter().zip(records) {
            let pack = &facts.packs[pack];
            if let Some(seal) = pack.seal {
                let chain =
                    chains.entry(seal.writer).or_insert_with(|| held.chain(seal.writer).cloned().unwrap_or_default());
                let branches = chain.branches.len();
                let branch = extend(chain, seal, held, &seal_rows)?;
                // Also a fork at the first seal: a replay takes many commits at once, and sees it at the earlier ones.
                is_guessed |= branches > 0 && chain.branches.len() > branches;
                let (key, print) = (facts.keys.key(Topic::Seal, &seal.writer.0), facts.keys.print(&seal.tip.id.0));
                seal_rows.push(Row::new(
                    key,
                    seal.tip.number.0,
                    (record.end - record.start) as u32 & MAX_ITEM,
                    record.start,
                    branch,
                    print,
                ));
            }
        }
        self.rows.iter_mut().for_each(|row| *row = row.at(records[row.position().0 as usize].start));
        seal_rows.sort_unstable();

        held.needs_amendment |= is_guessed && held.floor.is_some();
        let is_all_new = new_entries == self.rows.iter().map(|row| u64::from(row.count())).sum::<u64>();
        let all_new_from = held.state().all_new_from.unwrap_or(records[0].start);
        let all_new_from = (is_all_new && !held.is_replaying).then_some(all_new_from);
        let state = held.state_mut();
        state.all_new_from = all_new_from;
        state.index.push_both(self.rows, seal_rows, end);
        (state.position, state.entries) = (end, state.entries + new_entries);
        let moved = chains.keys().copied().collect();
        for (writer, chain) in chains {
            state.chains.insert(writer, chain);
            if state.enrolments.get(&writer).is_some_and(|enrolment| enrolment.role() == Role::Plant) {
                state.chains.mark_busy(writer);
                state.enrolments.mark_busy(writer);
            }
        }
        for pack in self.packs.iter().map(|&pack| &facts.packs[pack]) {
            pack.mentions.iter().try_for_each(|(_, mention)| register(held, pack.seal, mention))?;
        }
        Ok(moved)
    }
}

/// A row has no room for a later position, and one that wrapped round would point to other history.
fn check_position(end: u64) -> Result<()> {
    Error::check_limit("bytes logged by one data folder in its life: start the node on an empty one", end, MAX_POSITION)
}

/// Puts a seal on its chain, and returns its branch. `unindexed` are the rows of the suffix's earlier seals.
fn extend(chain: &mut Chain, seal: Link, held: &Snapshot, unindexed: &[Row]) -> Result<u16> {
    if let Some(branch) = seal.previous.and_then(|previous| chain.branch_ending_at(previous)) {
        chain.branches[branch].tip = seal.tip;
        return Ok(branch as u16);
    }
    let mut parent = None;
    if let Some(previous) = seal.previous {
        let print = held.keys().print(&previous.id.0);
        let earlier = unindexed.iter().rfind(|row| row.number() == previous.number.0 && row.print() == print).copied();
        let branch = match earlier {
            Some(row) => Some(row.count().into()),
            None => held.branch_of(seal.writer, previous)?,
        };
        // An amendment follows such a guess.
        let guess = (held.is_replaying && held.floor.is_some()).then_some(0);
        parent = Some(branch.or(guess).ok_or(Error::IndexDamaged)? as u32);
    }
    chain.branches.push(Branch { parent, first: seal.tip.number, tip: seal.tip });
    Error::check_limit("branches of one writer's chain", chain.branches.len() as u64, limits::CHAIN_BRANCHES)?;
    Ok((chain.branches.len() - 1) as u16)
}

/// Notes what is kept in memory and not in the index.
pub(crate) fn register(held: &mut Snapshot, seal: Option<Link>, mention: &Mention) -> Result<()> {
    match (mention, seal) {
        (Mention::Enrolment(enrolment), _) if held.enrolment(enrolment.id()).is_none() => {
            held.state_mut().enrolments.insert((**enrolment).clone());
        }
        (Mention::Decree(decree), _) => Arc::make_mut(&mut held.state_mut().decrees).push((**decree).clone()),
        (Mention::Keepers(keepers), Some(Link { writer, tip, .. })) => {
            let is_forked = held.chain(writer).is_some_and(|chain| chain.branches.len() > 1);
            held.needs_amendment |= is_forked && held.floor.is_some();
            for earlier in Vec::from_iter(held.declarations(writer).map(|(at, _)| at).filter(|at| *at != tip)) {
                if !is_forked || held.descends(writer, tip, earlier).known()? {
                    held.state_mut().keepers.remove_mut(&(writer, earlier));
                }
            }
            let declarations = &mut held.state_mut().keepers;
            let mut lists = declarations.get(&(writer, tip)).cloned().unwrap_or_default();
            if lists.len() == crate::limits::KEEPER_LISTS_MAX {
                lists.remove(0);
            }
            lists.push(keepers.clone());
            declarations.insert_mut((writer, tip), lists);
        }
        (Mention::Photo(photo), _) => held.state_mut().wanted_photos.remove(*photo),
        (Mention::ArchivedPhoto(photo), _) if !held.shared.is_tablet => held.state_mut().wanted_photos.remove(*photo),
        (Mention::CitedPhoto(photo, writer), _) if !held.accounts_for_photo(*photo)? => {
            held.state_mut().wanted_photos.insert(*photo, *writer)
        }
        _ => {}
    }
    Ok(())
}

impl Snapshot {
    /// Adds a memo or a dictionary, whose record takes these bytes of the log.
    pub(crate) fn apply_record(&mut self, topic: Topic, key: &[u8], record: Range<u64>) -> Result<()> {
        check_position(record.end)?;
        let row = Row::new(self.keys().key(topic, key), 0, 0, record.start, 0, 0);
        let state = self.state_mut();
        state.index.push(vec![row], record.end);
        state.position = record.end;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LogPosition, MemoryDisk, Options, Store};

    #[test]
    fn a_record_past_the_last_position_is_refused_and_does_not_wrap_round() {
        let options = Options::plant(Default::default(), 1);
        let mut held = Store::open(Arc::new(MemoryDisk::new(1)), options).unwrap().snapshot();
        held.apply_record(Topic::Memo, b"key", MAX_POSITION - 9..MAX_POSITION).unwrap();
        let refused = held.apply_record(Topic::Memo, b"key", MAX_POSITION..MAX_POSITION + 9);
        assert!(matches!(refused, Err(Error::Limit { limit: MAX_POSITION, .. })));
        assert_eq!(held.position(), LogPosition(MAX_POSITION));
    }
}
