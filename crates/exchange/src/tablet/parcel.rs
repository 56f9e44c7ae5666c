//! Shelving a suffix that a tablet carries for others, as the parcels into which it is cut.

use crate::Host;
use crate::intake::{cut, is_compound};
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_store::{Error, Verified};

/// Shelves all of the suffix or none, and returns the parcels that are on the shelf, each with whether the log has all
/// its entries.
pub(crate) fn carry(host: &dyn Host, suffix: Arc<Verified>) -> Result<Vec<(Arc<Verified>, bool)>, Error> {
    let mut parcels = if is_compound(&suffix) { cut(host, &suffix)? } else { vec![suffix.clone()] };
    // Every node admits the root's chain, as far as it can.
    let decrees: Vec<_> = parcels.extract_if(.., |it| it.seals().iter().all(|seal| seal.role == Role::Root)).collect();
    let admitted = if decrees.is_empty() { Vec::new() } else { host.admit(&decrees).unwrap_or_default() };
    let is_held = |index| matches!(admitted.get(index), Some(crate::Admit::Admitted { .. } | crate::Admit::Known));
    parcels.extend(decrees.into_iter().enumerate().filter(|(index, _)| !is_held(*index)).map(|(_, parcel)| parcel));
    // A parcel is let go at a plant's word, which covers only the photos that its packs cite.
    let mut with_uncited = parcels.iter().filter(|parcel| parcel.has_uncited_photos());
    with_uncited.try_for_each(|parcel| crate::photo::admit_attached(host, parcel))?;
    host.store().shelf().put(&parcels.iter().map(|parcel| &**parcel).collect::<Vec<_>>())?;
    if !parcels.iter().any(|parcel| parcel.id() == suffix.id()) {
        // An earlier release shelved it uncut.
        host.store().shelf().remove(&[suffix.id()])?;
    }
    let log = host.store().snapshot();
    Ok(parcels.into_iter().map(|parcel| (parcel.clone(), log.holds_entries(&parcel).is_yes())).collect())
}
