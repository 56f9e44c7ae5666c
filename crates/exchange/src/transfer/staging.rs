//! Gathering the pieces of one transfer into suffixes, without ever waiting for the disk.
//!
//! A piece is added at once while its suffix fits in memory. Otherwise the suffix goes to a job that writes it, and the
//! pieces that come meanwhile wait here.

use super::message::Staged;
use super::spill::{Claim, KEPT_BYTES_MIN, Key, Spill};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_store::{Result, Spool};
use xxhash_rust::xxh3::Xxh3Default;

/// The start of a suffix.
pub(crate) struct Partial {
    pub spool: Spool,
    hasher: Box<Xxh3Default>,
    claim: Option<Claim>,
}

impl Partial {
    /// What an earlier process of this tablet kept.
    pub fn load(spill: &Spill, mut spool: Spool) -> Option<(Key, Partial)> {
        let mut hasher = Box::<Xxh3Default>::default();
        let (key, claim) = spill.load(|piece| spool.append(&piece).map(|()| hasher.update(&piece)))?;
        Some((key, Partial { spool, hasher, claim: Some(claim) }))
    }

    /// Names its bytes, so that a sender can skip them.
    pub fn staged(&self) -> Staged {
        Staged { bytes: self.spool.len(), xxh3: self.hasher.digest() }
    }
}

/// Pieces of one suffix, to be added to its start.
pub(crate) struct Addition {
    partial: Partial,
    pieces: Vec<Bytes>,
    is_last: bool,
    /// Where to keep it, if this addition is to do that.
    spill: Option<(Arc<Spill>, Key)>,
}

pub(crate) enum Added {
    Partial(Partial),
    Whole(Spool),
}

impl Addition {
    pub fn needs_disk(&self) -> bool {
        self.spill.is_some()
            || !self.partial.spool.has_memory_for(self.pieces.iter().map(|piece| piece.len() as u64).sum())
    }

    pub fn run(mut self) -> Result<Added> {
        self.pieces.iter().try_for_each(|piece| self.partial.spool.append(piece))?;
        if let Some((spill, key)) = &self.spill
            && (self.is_last || spill.keep(key, &mut self.partial.claim, &self.partial.spool).is_err())
        {
            self.partial.claim.take().into_iter().for_each(|claim| spill.release(claim));
        }
        if self.is_last {
            return Ok(Added::Whole(self.partial.spool));
        }
        self.pieces.iter().for_each(|piece| self.partial.hasher.update(piece));
        Ok(Added::Partial(self.partial))
    }
}

#[derive(Default)]
pub(crate) struct Staging {
    /// None also while an addition has it.
    pub partial: Option<Partial>,
    /// Each with whether it is the last of its suffix.
    waiting: VecDeque<(Bytes, bool)>,
    waiting_bytes: u64,
    is_adding: bool,
    /// On a tablet, where the start of a long suffix is kept.
    pub spill: Option<(Arc<Spill>, Key)>,
}

impl Staging {
    pub fn push(&mut self, pieces: Vec<(Bytes, bool)>) {
        self.waiting_bytes += pieces.iter().map(|(piece, _)| super::cost(piece)).sum::<u64>();
        self.waiting.extend(pieces);
    }

    /// None once every piece has been added.
    pub fn backlog_bytes(&self) -> Option<u64> {
        (self.is_adding || !self.waiting.is_empty()).then_some(self.waiting_bytes)
    }

    /// There is no next one until the result of the last has been given to [`Staging::on_added`].
    pub fn next_addition(&mut self, new_spool: impl FnOnce() -> Spool) -> Option<Addition> {
        if self.is_adding || self.waiting.is_empty() {
            return None;
        }
        let last = self.waiting.iter().position(|(_, is_last)| *is_last);
        let count = last.map_or(self.waiting.len(), |last| last + 1);
        let pieces: Vec<_> = self.waiting.drain(..count).map(|(piece, _)| piece).collect();
        self.waiting_bytes -= pieces.iter().map(super::cost).sum::<u64>();
        self.is_adding = true;
        let partial =
            self.partial.take().unwrap_or_else(|| Partial { spool: new_spool(), hasher: Box::default(), claim: None });
        let size_bytes = partial.spool.len() + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let is_kept = |spill: &Spill| {
            partial.claim.is_some() || (last.is_none() && size_bytes >= KEPT_BYTES_MIN && spill.is_free())
        };
        let spill = self.spill.clone().filter(|(spill, _)| is_kept(spill));
        Some(Addition { partial, pieces, is_last: last.is_some(), spill })
    }

    /// Returns a suffix that is now whole. After an error nothing is left here.
    pub fn on_added(&mut self, added: Result<Added>) -> Result<Option<Spool>> {
        self.is_adding = false;
        match added.inspect_err(|_| *self = Staging::default())? {
            Added::Whole(spool) => return Ok(Some(spool)),
            Added::Partial(partial) => self.partial = Some(partial),
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces(pieces: &[(&'static str, bool)]) -> Vec<(Bytes, bool)> {
        pieces.iter().map(|(text, is_last)| (Bytes::from_static(text.as_bytes()), *is_last)).collect()
    }

    #[test]
    fn the_start_of_one_long_suffix_outlives_the_process_until_it_is_whole() {
        let (disk, new_spool) = (Arc::new(twinlaw_store::MemoryDisk::new(1)), || Spool::from(Vec::new()));
        let add = |staging: &mut Staging, byte, is_last| {
            staging.push(vec![(vec![byte; KEPT_BYTES_MIN as usize].into(), is_last)]);
            let added = staging.next_addition(new_spool).unwrap().run();
            staging.on_added(added).unwrap()
        };
        let spill = Arc::new(Spill::new(disk.clone()));
        let [mut first, mut second] =
            [1, 2].map(|key| Staging { spill: Some((spill.clone(), [key; _])), ..Staging::default() });
        [1, 2]
            .into_iter()
            .for_each(|byte| assert!(add(&mut first, byte, false).or(add(&mut second, 9, false)).is_none()));

        let spill = Arc::new(Spill::new(disk.clone()));
        let (key, partial) = Partial::load(&spill, new_spool()).unwrap();
        assert_eq!((key, partial.staged()), ([1; _], first.partial.unwrap().staged()));
        let mut again = Staging { partial: Some(partial), spill: Some((spill.clone(), key)), ..Staging::default() };
        assert_eq!(add(&mut again, 3, true).unwrap().len(), 3 * KEPT_BYTES_MIN);
        assert!(spill.is_free() && Partial::load(&spill, new_spool()).is_none());
    }

    #[test]
    fn pieces_that_come_during_a_write_keep_their_order_and_their_suffixes() {
        let (mut staging, new_spool) = (Staging::default(), || Spool::from(Vec::new()));
        staging.push(pieces(&[("a", false)]));
        let slow = staging.next_addition(new_spool).unwrap();
        staging.push(pieces(&[("b", false), ("c", true), ("d", true), ("e", false)]));
        assert!(staging.next_addition(new_spool).is_none() && staging.backlog_bytes() > Some(0));

        let mut whole = Vec::from_iter(staging.on_added(slow.run()).unwrap());
        while let Some(addition) = staging.next_addition(new_spool) {
            whole.extend(staging.on_added(addition.run()).unwrap());
        }
        assert_eq!(Vec::from_iter(whole.iter().map(|spool| spool.read(0, 9).unwrap())), ["abc", "d"]);
        assert_eq!((staging.backlog_bytes(), staging.partial.unwrap().staged().bytes), (None, 1));
    }
}
