//! The durable record of what a node had acknowledged and can no longer read.
//!
//! Each loss is a file's name, so it needs no room and no sector can take it. The file keeps what is left of the bytes.

use crate::{Disk, Error, Result};
use std::collections::BTreeSet;
use std::io::ErrorKind;

const PREFIX: &str = "damaged-";
/// Before a loss's name, it names an empty file which says that the node no longer claims to have lost nothing.
const HEEDED_PREFIX: &str = "heeded-";
/// The same for one that says that it still does. It outlasts an operator's accepting the loss.
const UNHEEDED_PREFIX: &str = "unheeded-";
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
    /// it fails with [`Error::Lost`], so what only looks at a folder never takes a part of it for the whole.
    pub fn record(&self, disk: &dyn Disk) -> Result<()> {
        if disk.is_overlay() {
            return Err(Error::Lost(self.clone()));
        }
        // The same place may be damaged again.
        match disk.remove(&self.heeded_file()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        for file in self.is_of_others().then(|| self.unheeded_file()).iter().chain([&self.file]) {
            disk.open(file).or_else(|_| disk.create(file))?;
        }
        Ok(disk.sync_folder()?)
    }

    /// By place and position.
    pub fn all(disk: &dyn Disk) -> Result<Vec<Loss>> {
        Ok(disk.list()?.iter().filter_map(|file| Loss::of_file(file)).collect())
    }

    /// Only the log and the shelf hold what a node has saved for others.
    fn is_of_others(&self) -> bool {
        ["log", "shelf"].contains(&self.place())
    }

    pub(crate) fn unheeded(disk: &dyn Disk) -> Result<Vec<Loss>> {
        let files = disk.list()?;
        let names = BTreeSet::from_iter(files.iter().map(|file| file.strip_prefix(UNHEEDED_PREFIX).unwrap_or(file)));
        let losses = names.into_iter().filter_map(Loss::of_file).filter(Loss::is_of_others);
        Ok(losses.filter(|loss| files.binary_search(&loss.heeded_file()).is_err()).collect())
    }

    pub(crate) fn heed(&self, disk: &dyn Disk) -> Result<()> {
        disk.create(&self.heeded_file())?;
        // An earlier release made none.
        let _ = disk.remove(&self.unheeded_file());
        Ok(disk.sync_folder()?)
    }

    fn unheeded_file(&self) -> String {
        format!("{UNHEEDED_PREFIX}{}", self.file)
    }

    fn heeded_file(&self) -> String {
        format!("{HEEDED_PREFIX}{}", self.file)
    }
}
