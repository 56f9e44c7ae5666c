//! Making a data folder on the device, whose key never leaves it.

use crate::error::bad;
use crate::{Result, TabletError};
use twinlaw_history::Role;
use twinlaw_runtime::folder::{DataFolder, EnrolmentFile, FolderError};

/// Makes a key in this folder, and returns its public half for `twinlaw enrol --key`. A repeat returns the same.
#[uniffi::export]
pub fn make_key(folder: &str) -> Result<String, TabletError> {
    Ok(hex::encode(DataFolder::make_key(folder.as_ref())?))
}

/// Finishes the folder with the text of the file that `twinlaw enrol --key` wrote. With a fleet's id, it refuses any other fleet.
#[uniffi::export(default(fleet))]
pub fn accept_enrolment(folder: &str, enrolment: &str, fleet: Option<String>) -> Result<(), TabletError> {
    let file = EnrolmentFile::parse(enrolment.as_bytes()).ok_or("it is not what `twinlaw enrol --key` wrote");
    let file = file.map_err(bad("the enrolment"))?;
    let enrolment = &file.enrolment;
    let fleet = fleet.map_or(Ok(enrolment.fleet()), |id| id.parse()).map_err(bad("the fleet"))?;
    enrolment.check(fleet).map_err(bad("the enrolment is refused"))?;
    require_tablet(enrolment.role())?;
    Ok(DataFolder::finish(folder.as_ref(), &file).map(drop)?)
}

/// Whether the folder has its enrolment, so that a tablet can open it.
#[uniffi::export]
pub fn is_enrolled(folder: &str) -> Result<bool, TabletError> {
    match DataFolder::open(folder.as_ref()) {
        Err(FolderError::NotEnrolled(_)) => Ok(false),
        opened => Ok(opened.map(|_| true)?),
    }
}

pub(crate) fn require_tablet(role: Role) -> Result<()> {
    let refusal = || TabletError::WrongRole(format!("this is a {role}'s enrolment, and an app can only be a tablet"));
    (role == Role::Tablet).then_some(()).ok_or_else(refusal)
}
