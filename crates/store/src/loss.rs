//! The durable record of what a node had acknowledged and can no longer read.
//!
//! Each loss is a file's name, so it needs no room and no sector can take it. The file keeps what is left of the bytes.

use crate::{Disk, Error, Result};

const PREFIX: &str = "damaged-";
/// It ends the name of a loss that may be none.
const DOUBT_SUFFIX: &str = "-maybe";

/// It is on record until someone removes its file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Loss {
    pub file: String,
}

impl Loss {
    /// Of a log from this position on, or of a whole file from 0.
    pub fn at(place: &str, position: u64) -> Loss {
        Loss::named(&format!("{place}-{position:012x}"))
    }

    pub(crate) fn in_doubt(self) -> Loss {
        Loss { file: self.file + DOUBT_SUFFIX }
    }

    /// Whether it is of a log's end that may never have been written or acknowledged.
    pub fn is_in_doubt(&self) -> bool {
        self.file.ends_with(DOUBT_SUFFIX)
    }

    pub(crate) fn named(name: &str) -> Loss {
        Loss { file: format!("{PREFIX}{name}") }
    }

    /// The loss that a file of this name stands for, if any.
    pub fn of_file(file: &str) -> Option<Loss> {
        file.strip_prefix(PREFIX).map(Loss::named)
    }

    /// The name of the log or file that had it.
    pub fn place(&self) -> &str {
        self.file[PREFIX.len()..].split(['-', '.']).next().unwrap_or_default()
    }

    pub fn position(&self) -> u64 {
        self.file.split(['-', '.']).skip(2).find_map(|digits| u64::from_str_radix(digits, 16).ok()).unwrap_or(0)
    }

    /// Must succeed before anything is cut, dropped or written anew for this loss. Under an [`Overlay`](crate::Overlay)
    /// it fails with [`Error::Lost`], so what only looks at a folder never takes a part of it for the whole. A loss of the
    /// log or the shelf goes through [`Manifest::record`](crate::Manifest::record).
    pub fn record(&self, disk: &dyn Disk) -> Result<()> {
        if disk.is_overlay() {
            return Err(Error::Lost(self.clone()));
        }
        disk.check_losses()?;
        disk.open(&self.file).or_else(|_| disk.create(&self.file))?;
        Ok(disk.sync_folder()?)
    }

    /// By place and position.
    pub fn all(disk: &dyn Disk) -> Result<Vec<Loss>> {
        Ok(disk.list()?.iter().filter_map(|file| Loss::of_file(file)).collect())
    }

    /// Only the log and the shelf hold what a node has saved for others.
    pub(crate) fn is_of_others(&self) -> bool {
        ["log", "shelf"].contains(&self.place())
    }
}
