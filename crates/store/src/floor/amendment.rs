//! A start must not wait for the archive, so it indexes the log as if nothing were below the floor.
//!
//! That gives the right rows. It may miscount entries that a dropped run has too, and it must guess where a fork leaves a
//! dropped part of its chain, and whether a dropped declaration of keepers is superseded. So each commit that asked the
//! archive about one of those ends with an *amendment*, a memo with the state as it then was. So does each rise of the
//! floor, for all the commits that had the dropped packs at hand.

use crate::state::{State, WantedPhotos};
use crate::{LogPosition, Result, Snapshot};
use std::sync::Arc;
use twinlaw_archive::Standing;
use twinlaw_history::cbor::Codec;

pub(crate) const AMENDMENT_MEMO: &[u8] = b"amendment";

impl State {
    /// With no enrolments, which are large and never guessed.
    pub(super) fn standing(&self) -> Standing {
        Standing {
            entries: self.entries,
            chains: self.chains.iter().map(|(writer, chain)| (*writer, chain.clone())).collect(),
            enrolments: Vec::new(),
            decrees: self.decrees.to_vec(),
            keepers: self.keepers.iter().map(|(seal, lists)| (*seal, lists.clone())).collect(),
            wanted_photos: self.wanted_photos.by_photo.iter().copied().collect(),
        }
    }

    /// It keeps the enrolments that it has.
    pub(super) fn set(&mut self, standing: &Standing) {
        self.entries = standing.entries;
        self.flushed.1 = self.flushed.1.min(self.entries);
        self.chains = standing.chains.iter().cloned().collect();
        standing.enrolments.iter().for_each(|it| self.enrolments.insert(it.clone()));
        self.decrees = Arc::new(standing.decrees.clone());
        self.keepers = standing.keepers.iter().cloned().collect();
        self.wanted_photos = WantedPhotos::default();
        standing.wanted_photos.iter().for_each(|&(photo, writer)| self.wanted_photos.insert(photo, writer));
    }
}

impl Snapshot {
    /// The value of an amendment that is about to be logged at `position`.
    pub(crate) fn amendment(&self, position: u64) -> Vec<u8> {
        (position, self.state().standing()).to_cbor()
    }

    /// Takes in an amendment that a replay has met. One that a drop has logged again is not where it says, and is stale.
    pub(crate) fn amend(&mut self, position: u64, value: &[u8]) -> Result<()> {
        let (at, standing) = <(u64, Standing)>::from_cbor(value).map_err(|_| self.damaged(LogPosition(position)))?;
        if at == position {
            self.state_mut().set(&standing);
        }
        Ok(())
    }
}
