//! Telling which of a run's entries a lane has already, without keeping the lane's runs.

use foldhash::fast::FixedState;
use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use twinlaw_history::{EntryId, Run};
use twinlaw_replica::Result;
use twinlaw_replica::replica::possible_twins;
use twinlaw_store::{RunPlace, Snapshot};

#[derive(Default)]
pub(super) struct Repeats {
    /// By a hash of writer and header, the first run that had it, until a second comes. Only such runs share entries.
    firsts: HashMap<u64, Option<RunPlace>, FixedState>,
    /// The entries of the runs whose hash came more than once.
    twinned: HashSet<EntryId, FixedState>,
    /// Of the runs that brought something new.
    ends: HashSet<[u8; 16], FixedState>,
}

fn half(id: &EntryId) -> [u8; 16] {
    *id.0.first_chunk().expect("an id has 32 bytes")
}

fn header_hash(run: &Run) -> u64 {
    FixedState::default().hash_one((run.writer(), run.header_bytes()))
}

impl Repeats {
    pub fn runs(&self) -> usize {
        self.ends.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.firsts.capacity() * 41 + self.twinned.capacity() * 33 + self.ends.capacity() * 17
    }

    pub fn is_end(&self, id: &EntryId) -> bool {
        self.ends.contains(&half(id))
    }

    /// Notes a run. If it may have a twin, it returns how many of its leading entries came before.
    pub fn add(&mut self, snapshot: &Snapshot, run: &Run, place: RunPlace) -> Result<Option<u32>> {
        let held = self.held(snapshot, run)?;
        match held {
            Some(_) => self.twinned.extend(run.entries().map(|(position, _)| position.id)),
            None => _ = self.firsts.insert(header_hash(run), Some(place)),
        }
        self.ends.extend((held != Some(run.count())).then(|| half(&run.last().id)));
        Ok(held)
    }

    /// As [`Repeats::add`], for a run that is not to be noted.
    pub fn held(&mut self, snapshot: &Snapshot, run: &Run) -> Result<Option<u32>> {
        let Some(first) = self.firsts.get_mut(&header_hash(run)) else { return Ok(None) };
        let places = match first.filter(|first| snapshot.has_dropped(first.position)) {
            Some(_) => {
                let mut places = possible_twins(&snapshot.lane(run.part(), Default::default())?, run);
                places.retain(|place| place.position < snapshot.floor_position());
                places
            }
            None => Vec::from_iter(*first),
        };
        for first in snapshot.load(run.part(), &places)? {
            self.twinned.extend(first.entries().map(|(position, _)| position.id));
        }
        *first = None;
        Ok(Some(run.entries().take_while(|(position, _)| self.twinned.contains(&position.id)).count() as u32))
    }
}
