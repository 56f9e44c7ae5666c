//! What a plant can learn from the fleet's folder that enrolled it, while that is still in its place and can be read.
//!
//! Its key is not read, and nothing is written there.

use super::fleet::enrolment_files;
use super::{FolderError, files, original};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use twinlaw_history::{Role, WriterId};

/// In a plant's folder, the path of the fleet's folder.
const ENROLLED_BY: &str = "enrolled-by";

pub(super) struct Enroller {
    pub plants: BTreeSet<WriterId>,
    /// It is no copy, and has no successor.
    pub lists_all: bool,
}

pub(super) fn note(data: &Path, fleet: &Path) -> Result<(), FolderError> {
    let fleet = fleet.canonicalize().map_err(FolderError::at(fleet))?;
    files::write_over(&data.join(ENROLLED_BY), fleet.as_os_str().as_bytes())
}

/// A backup can do without it.
pub(super) fn copy(data: &Path, to: &Path) -> Result<(), FolderError> {
    fs::read(data.join(ENROLLED_BY)).map_or(Ok(()), |fleet| files::write_over(&to.join(ENROLLED_BY), &fleet))
}

/// None unless the whole list can be read, and has this plant.
pub(super) fn read(data: &Path, plant: WriterId) -> Option<Enroller> {
    let fleet = PathBuf::from(OsString::from_vec(fs::read(data.join(ENROLLED_BY)).ok()?));
    let mut plants = BTreeSet::new();
    for file in enrolment_files(&fleet).ok()? {
        let enrolment = files::read_enrolment(&file).ok()?;
        plants.extend((enrolment.role() == Role::Plant).then(|| enrolment.id()));
    }
    plants.contains(&plant).then_some(Enroller { plants, lists_all: original::lists_all(&fleet) })
}
