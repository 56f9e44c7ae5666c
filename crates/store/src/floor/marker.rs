//! The second record of where a plant's log begins, for when the manifest is lost.
//!
//! It is the name of an empty file, so it needs no room and no sector can take it.

use crate::log::{End, parse_name};
use crate::manifest::Extent;
use crate::store::LOG_NAME;
use crate::{Disk, Result};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_history::Hash;

/// The floor's hash, position and digest follow it.
pub(super) const PREFIX: &str = "start-of-floor.";

/// Makes the marker durable, unless it is there. A floor gets its marker before the manifest names that floor.
pub(super) fn make(disk: &dyn Disk, id: Hash, End { position, digest }: End) -> Result<()> {
    let name = format!("{PREFIX}{id}.{position:012x}.{digest:016x}");
    if disk.open(&name).is_err() {
        disk.create(&name).and_then(|_| disk.sync_folder())?;
    }
    Ok(())
}

fn parse(name: &str) -> Option<Extent> {
    let [id, position, digest] = Vec::from_iter(name.strip_prefix(PREFIX)?.split('.'))[..] else { return None };
    let [position, digest] = [position, digest].map(|digits| u64::from_str_radix(digits, 16).ok());
    let floor_value = Bytes::copy_from_slice(&id.parse::<Hash>().ok()?.0);
    Some(Extent { floor: End { position: position?, digest: digest? }, floor_value, ..Extent::default() })
}

/// What the markers among these files say of the log. None if it has no floor.
///
/// A rise that was cut short leaves two. The new one counts only once the files below it have begun to go, since that follows
/// the change to the manifest.
pub(crate) fn marked_extent(files: &[String]) -> Option<Extent> {
    let starts = BTreeSet::from_iter(files.iter().filter_map(|file| Some(parse_name(LOG_NAME, file).ok()??.0)));
    let marked = files.iter().filter_map(|file| parse(file)).filter(|_| !starts.contains(&0));
    marked.min_by_key(|extent| (!starts.contains(&extent.floor.position), extent.floor.position))
}
