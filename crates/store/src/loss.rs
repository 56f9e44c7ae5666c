//! The durable record of what a node had acknowledged and can no longer read.
//!
//! Each loss is a file's name, so it needs no room and no sector can take it. The file keeps what is left of the bytes.

use crate::{Disk, Error, Result};
use std::io::ErrorKind;

const PREFIX: &str = "damaged-";
/// Before a loss's name, it names an empty file which says that the node no longer claims to have lost nothing.
const HEEDED_PREFIX: &str = "heeded-";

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
    /// it fails with [`Error::Lost`], so what only looks at a folder never takes a part of it for the whole.
    pub fn record(&self, disk: &dyn Disk) -> Result<()> {
        if disk.is_overlay() {
            return Err(Error::Lost(self.clone()));
        }
        // The same place may be damaged again.
        match disk.remove(&self.heeded_file()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => disk.open(&self.file).or_else(|_| disk.create(&self.file))?,
        };
        Ok(disk.sync_folder()?)
    }

    /// By place and position.
    pub fn all(disk: &dyn Disk) -> Result<Vec<Loss>> {
        Ok(disk.list()?.iter().filter_map(|file| Loss::of_file(file)).collect())
    }

    /// Only the log and the shelf hold what a node has saved for others.
    pub(crate) fn unheeded(disk: &dyn Disk) -> Result<Vec<Loss>> {
        let files = disk.list()?;
        let losses = files.iter().filter_map(|file| Loss::of_file(file));
        let losses = losses.filter(|loss| ["log", "shelf"].contains(&loss.place()));
        Ok(losses.filter(|loss| files.binary_search(&loss.heeded_file()).is_err()).collect())
    }

    pub(crate) fn heed(&self, disk: &dyn Disk) -> Result<()> {
        disk.create(&self.heeded_file())?;
        Ok(disk.sync_folder()?)
    }

    fn heeded_file(&self) -> String {
        format!("{HEEDED_PREFIX}{}", self.file)
    }
}
