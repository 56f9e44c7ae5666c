//! The one file that says which stretches of each log are there, and keeps what a node remembers that is not history.

mod upgrade;

use crate::disk::{overwrite_file, read_file, replace_file};
use crate::floor::marked_extent;
use crate::log::End;
use crate::store::LOG_NAME;
use crate::successor::Stump;
use crate::{Disk, Error, Loss, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::cbor_struct;
pub(crate) use upgrade::is_format_file;

const FILE: &str = "manifest";

pub type Notes = BTreeMap<String, Bytes>;

/// A fact that holds or does not. A sign can be set and cleared on a full disk.
#[derive(Debug, Clone, Copy)]
pub enum Sign<'a> {
    /// A plant may have the journal's patches, though the log has no seal of them.
    Offered,
    /// The notes were lost, and their owner has yet to make up for that.
    NotesLost,
    /// The node no longer claims what it claimed before this loss.
    Heeded(&'a Loss),
    /// The node still does. This outlasts an operator's accepting the loss.
    Unheeded(&'a Loss),
    /// All that could be read of this loss has been kept.
    Salvaged(&'a Loss),
}

const HEEDED: &str = "heeded-";
const UNHEEDED: &str = "unheeded-";
const SALVAGED: &str = "salvaged-";

impl Sign<'_> {
    /// In format 1 a sign was an empty file of this name.
    fn name(self) -> String {
        match self {
            Sign::Offered => "offered".to_owned(),
            Sign::NotesLost => "notes-lost".to_owned(),
            Sign::Heeded(loss) => format!("{HEEDED}{}", loss.file),
            Sign::Unheeded(loss) => format!("{UNHEEDED}{}", loss.file),
            Sign::Salvaged(loss) => format!("{SALVAGED}{}", loss.file),
        }
    }
}

/// What there must be of one log. Its files follow each other without a gap, so their names say the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Extent {
    /// Where the first file starts. Any file before that is litter.
    pub floor: End,
    /// What stands for all that was dropped. Only whoever raised the floor reads it.
    pub floor_value: Bytes,
    /// The places above the floor to which it may rise, in ascending order.
    pub closed: Vec<End>,
    /// A file starts here or later. A file with a head has the only note of the log's end, so nothing else would miss it.
    pub last_start: Option<u64>,
}
cbor_struct!(Extent { floor, floor_value, closed, last_start });
cbor_struct!(End { position, digest });

#[derive(Clone, Default, PartialEq, Eq)]
struct Contents {
    logs: BTreeMap<String, Extent>,
    signs: BTreeSet<String>,
    notes: Notes,
}

struct Stored {
    logs: Vec<(String, Extent)>,
    signs: Vec<String>,
    notes: Vec<(String, Bytes)>,
}
cbor_struct!(Stored { logs, signs, notes });

impl Contents {
    fn encode(&self) -> Vec<u8> {
        let Contents { logs, signs, notes } = self.clone();
        Stored { logs: Vec::from_iter(logs), signs: Vec::from_iter(signs), notes: Vec::from_iter(notes) }.to_cbor()
    }

    fn decode(bytes: &[u8]) -> Result<Contents> {
        let Stored { logs, signs, notes } = Stored::from_cbor(bytes).map_err(|_| Error::Format(FILE.to_owned()))?;
        Ok(Contents {
            logs: BTreeMap::from_iter(logs),
            signs: BTreeSet::from_iter(signs),
            notes: Notes::from_iter(notes),
        })
    }

    /// Stands in for what cannot be read, and claims nothing that might be false.
    fn after_loss(disk: &dyn Disk) -> Result<Contents> {
        Loss::at("notes", 0).record(disk)?;
        tracing::warn!("starting without the notes");
        let extent = marked_extent(&disk.list()?).or_else(|| Stump::copied_extent(disk));
        let logs = BTreeMap::from_iter(extent.map(|extent| (LOG_NAME.to_owned(), extent)));
        Ok(Contents { logs, signs: [Sign::Offered, Sign::NotesLost].map(Sign::name).into(), ..Contents::default() })
    }

    fn set_sign(&mut self, sign: Sign<'_>, holds: bool) {
        _ = if holds { self.signs.insert(sign.name()) } else { self.signs.remove(&sign.name()) };
    }
}

/// One folder has one of these at a time. Any number of threads may share it.
pub struct Manifest {
    disk: Arc<dyn Disk>,
    /// Held through each change, and taken before `held`, which is never held while waiting for the disk. It is set
    /// while the disk may have the contents of a change that failed.
    changing: Mutex<bool>,
    held: RwLock<Held>,
}

struct Held {
    contents: Arc<Contents>,
    /// The disk has these contents, in format 2 or 3.
    is_saved: bool,
    is_of_format_2: bool,
    is_marked_finalised: bool,
}

impl Manifest {
    /// Reads a folder of either format, or an empty one. Unless it finds a loss, it writes nothing.
    pub fn read(disk: Arc<dyn Disk>) -> Result<Manifest> {
        let files = disk.list()?;
        let has_format = upgrade::has_format(&files)?;
        let (contents, is_saved) = match read_file(&*disk, FILE) {
            // An upgrade that was cut short begins again, since an earlier release may have run meanwhile.
            _ if !has_format && upgrade::has_earlier_files(&files) => (upgrade::read_earlier(&*disk, &files)?, false),
            Ok(Some(bytes)) => (Contents::decode(&bytes)?, has_format),
            Ok(None) if !has_format => (Contents::default(), false),
            Ok(None) | Err(Error::DamagedFile(_)) => (Contents::after_loss(&*disk)?, false),
            Err(error) => return Err(error),
        };
        let held = RwLock::new(Held {
            contents: Arc::new(contents),
            is_saved,
            is_of_format_2: upgrade::is_of_format_2(&files),
            is_marked_finalised: upgrade::is_marked_finalised(&files),
        });
        Ok(Manifest { disk, changing: Mutex::default(), held })
    }

    fn contents(&self) -> Arc<Contents> {
        self.held.read().contents.clone()
    }

    /// If not, the disk has had no room for it so far, and the logs go on as in format 1.
    pub(crate) fn is_saved(&self) -> bool {
        self.held.read().is_saved
    }

    /// Makes the folder one of format 3, if it is not yet.
    pub(crate) fn save(&self) -> Result<()> {
        let _one_change = self.changing.lock();
        if self.held.read().is_of_format_2 {
            upgrade::leave_format_2(&*self.disk)?;
            self.held.write().is_of_format_2 = false;
        }
        if !self.is_saved() {
            self.write(&self.contents())?;
            upgrade::declare_format(&*self.disk)?;
            self.held.write().is_saved = true;
        }
        // The next start tries again.
        let _ = upgrade::remove_earlier_files(&*self.disk);
        Ok(())
    }

    pub(crate) fn is_marked_finalised(&self) -> bool {
        self.held.read().is_marked_finalised
    }

    /// Shuts the earlier release out of the folder. This must be durable before the folder has anything that only this
    /// release reads.
    pub(crate) fn mark_finalised(&self) -> Result<()> {
        if !self.is_marked_finalised() {
            upgrade::mark_finalised(&*self.disk)?;
            self.held.write().is_marked_finalised = true;
        }
        Ok(())
    }

    /// Gives a copy of this folder's log the same mark.
    pub(crate) fn copy_mark(&self, target: &dyn Disk) -> Result<()> {
        if self.is_marked_finalised() { upgrade::mark_finalised(target) } else { Ok(()) }
    }

    fn write(&self, contents: &Contents) -> Result<()> {
        let bytes = contents.encode();
        match replace_file(&*self.disk, FILE, &bytes) {
            Err(Error::Full(_)) if overwrite_file(&*self.disk, FILE, &bytes)? => Ok(()),
            replaced => replaced,
        }
    }

    /// Durably and atomically applies a change. One that changes nothing costs nothing.
    fn change(&self, change: impl FnOnce(&mut Contents)) -> Result<()> {
        let saved = if self.is_saved() { Ok(()) } else { self.save() };
        let (mut is_unsure, old) = (self.changing.lock(), self.contents());
        let mut new = Contents::clone(&old);
        change(&mut new);
        match saved {
            _ if self.is_saved() && new == *old && !*is_unsure => return Ok(()),
            _ if self.is_saved() => {
                let written = self.write(&new);
                *is_unsure = written.is_err();
                // Undoing a batch must not need room.
                let is_there = || read_file(&*self.disk, FILE).is_ok_and(|found| found == Some(new.encode()));
                written.or_else(|error| if new == *old && is_there() { Ok(()) } else { Err(error) })?
            }
            Err(Error::Full(_)) if (&new.logs, &new.notes) == (&old.logs, &old.notes) => {
                upgrade::write_earlier_signs(&*self.disk, &old.signs, &new.signs)?
            }
            saved => return saved,
        }
        self.held.write().contents = Arc::new(new);
        Ok(())
    }

    pub fn notes(&self) -> Notes {
        self.contents().notes.clone()
    }

    /// Durably puts these in place of all notes.
    pub fn set_notes(&self, notes: &Notes) -> Result<()> {
        self.change(|contents| {
            contents.notes.clone_from(notes);
            contents.set_sign(Sign::NotesLost, false);
        })
    }

    pub fn has_sign(&self, sign: Sign<'_>) -> bool {
        self.contents().signs.contains(&sign.name())
    }

    pub fn set_sign(&self, sign: Sign<'_>, holds: bool) -> Result<()> {
        if self.has_sign(sign) == holds { Ok(()) } else { self.change(|contents| contents.set_sign(sign, holds)) }
    }

    /// As [`Loss::record`], for a loss that may be of what the node has saved for others.
    pub fn record(&self, loss: &Loss) -> Result<()> {
        if loss.is_of_others() && !self.disk.is_overlay() {
            // The same place may be damaged again.
            self.change(|contents| {
                contents.set_sign(Sign::Heeded(loss), false);
                contents.set_sign(Sign::Unheeded(loss), true);
            })?;
        }
        loss.record(&*self.disk)
    }

    /// An earlier release may have recorded a loss with no sign.
    pub(crate) fn unheeded(&self) -> Result<Vec<Loss>> {
        let (contents, files) = (self.contents(), self.disk.list()?);
        let signed = contents.signs.iter().filter_map(|name| name.strip_prefix(UNHEEDED));
        let names = BTreeSet::from_iter(signed.chain(files.iter().map(String::as_str)));
        let losses = names.into_iter().filter_map(Loss::of_file).filter(Loss::is_of_others);
        Ok(losses.filter(|loss| !self.has_sign(Sign::Heeded(loss))).collect())
    }

    /// Also forgets the losses that have been both heeded and accepted, so that signs do not add up.
    pub(crate) fn heed(&self, losses: &[Loss]) -> Result<()> {
        let files = self.disk.list()?;
        let is_accepted = |name: &String| {
            let file = [HEEDED, SALVAGED].iter().find_map(|prefix| name.strip_prefix(prefix));
            file.is_some_and(|file| !files.iter().any(|other| other == file))
        };
        self.change(|contents| {
            for loss in losses {
                contents.set_sign(Sign::Heeded(loss), true);
                contents.set_sign(Sign::Unheeded(loss), false);
            }
            contents.signs.retain(|name| !is_accepted(name));
        })
    }

    pub(crate) fn extent(&self, log: &str) -> Option<Extent> {
        self.contents().logs.get(log).cloned()
    }

    pub(crate) fn set_extent(&self, log: &str, extent: Extent) -> Result<()> {
        self.change(|contents| _ = contents.logs.insert(log.to_owned(), extent))
    }

    /// Writes the manifest of a folder that has nothing but a copy of this log.
    pub(crate) fn write_for_copy(target: &dyn Disk, log: &str, extent: Extent) -> Result<()> {
        let contents = Contents { logs: [(log.to_owned(), extent)].into(), ..Contents::default() };
        replace_file(target, FILE, &contents.encode())?;
        upgrade::declare_format(target)
    }
}
