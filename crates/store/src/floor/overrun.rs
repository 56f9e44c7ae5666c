//! A floor that release `b026280d` moved past a lost file of the log. It kept the digest of the true floor, which gives that away.

use super::marker;
use crate::log::{Log, Scan};
use crate::store::LOG_NAME;
use crate::{Error, Manifest, Result};

fn has_overrun(log: &Log, is_tablet: bool) -> Result<bool> {
    let floor = log.floor();
    if log.extent().floor_value.is_empty() {
        return Ok(floor.position > 0 && floor.digest == 0);
    }
    // That release made no markers, so a plant is asked only at its upgrade.
    if is_tablet || log.disk.list()?.iter().any(|name| name.starts_with(marker::PREFIX)) {
        return Ok(false);
    }
    Ok(Scan::new(log, floor).does_next_batch_follow()? == Some(false))
}

/// Puts such a floor below the log's first file, so that recovery finds the loss. If so, the log must be opened again.
pub(crate) fn take_back_overrun(log: &Log, manifest: &Manifest, is_tablet: bool) -> Result<bool> {
    if !has_overrun(log, is_tablet)? {
        return Ok(false);
    }
    let mut extent = log.extent();
    // Nothing says where the true floor was, and any position between the two serves as well.
    extent.floor.position = if extent.floor_value.is_empty() { 0 } else { extent.floor.position - 1 };
    match manifest.set_extent(LOG_NAME, extent) {
        Err(Error::Full(_)) => Ok(false),
        set => set.map(|()| true),
    }
}
