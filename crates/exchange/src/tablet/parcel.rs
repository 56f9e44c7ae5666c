//! Shelving a suffix that a tablet carries for others. It is cut into its shifts and ticks first, so that one whose
//! cause is gone cannot keep the others out of a plant.

use crate::Host;
use crate::held::is_compound;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Item, Pack, PackBuilder, Role};
use twinlaw_store::{Error, Source, Spool, Verified};

/// A photo goes with the first parcel that cites it, since it is let go with its parcel. Other unsealed packs go with the
/// seal after them, or with the last. Each parcel gets its writers' enrolments.
fn cut(host: &dyn Host, suffix: &Verified) -> Result<Vec<Arc<Verified>>, Error> {
    let (store, mut spools, mut open) = (host.store(), Vec::<Spool>::new(), BTreeSet::new());
    let (mut seals, mut ended) = (suffix.seals().iter(), true);
    let (fleet, mut enrolments, mut introduced) = (host.identity().fleet(), BTreeMap::new(), BTreeSet::new());
    let (citers, mut photos, mut parcel_of_seal) = (suffix.photo_citers(), Vec::new(), Vec::new());
    for (index, bytes) in suffix.spool().packs().enumerate() {
        if let Some(citers) = citers.get(&index) {
            photos.push((index, citers));
            continue;
        }
        let pack = Pack::parse(bytes?, fleet)?;
        if std::mem::take(&mut ended) {
            spools.push(store.spool());
            introduced.clear();
        }
        let spool = spools.last_mut().expect("one was added");
        if let Some(Item::Enrolment(enrolment)) = pack.first_item()? {
            introduced.insert(enrolment.id());
            enrolments.insert(enrolment.id(), enrolment);
        }
        let unknown = pack.seal().filter(|seal| introduced.insert(seal.writer));
        if let Some(enrolment) = unknown.and_then(|seal| enrolments.get(&seal.writer)) {
            let mut builder = PackBuilder::default();
            builder.push(&Item::Enrolment(enrolment.clone()));
            spool.append_pack(builder.unsealed(fleet)?.bytes())?;
        }
        spool.append_pack(pack.bytes())?;
        if let Some(seal) = pack.seal().and_then(|_| seals.next()) {
            parcel_of_seal.push(spools.len() - 1);
            open.retain(|tip| Some(*tip) != seal.previous);
            open.extend(seal.more.then_some(seal.tip));
            ended = open.is_empty() && seals.len() > 0;
        }
    }
    for (index, citers) in photos {
        let pack = suffix.pack_bytes(index)?;
        for parcel in BTreeSet::from_iter(citers.iter().map(|seal| parcel_of_seal[*seal])) {
            spools[parcel].append_pack(&pack)?;
        }
    }
    spools.into_iter().map(|spool| store.verify(spool, Source::Peer).map(Arc::new)).collect()
}

/// Shelves all of the suffix or none, and returns the parcels that are on the shelf, each with whether the log has all
/// its entries.
pub(crate) fn carry(host: &dyn Host, suffix: Arc<Verified>) -> Result<Vec<(Arc<Verified>, bool)>, Error> {
    let mut parcels = match is_compound(&suffix).then(|| cut(host, &suffix)) {
        // Some part of it cannot be checked without another, such as one with an enrolment.
        None | Some(Err(Error::Missing(_) | Error::Refused(_))) => vec![suffix.clone()],
        Some(parcels) => parcels?,
    };
    // Every node admits the root's chain, as far as it can.
    let decrees: Vec<_> = parcels.extract_if(.., |it| it.seals().iter().all(|seal| seal.role == Role::Root)).collect();
    let admitted = if decrees.is_empty() { Vec::new() } else { host.admit(&decrees).unwrap_or_default() };
    let is_held = |index| matches!(admitted.get(index), Some(crate::Admit::Admitted { .. } | crate::Admit::Known));
    parcels.extend(decrees.into_iter().enumerate().filter(|(index, _)| !is_held(*index)).map(|(_, parcel)| parcel));
    host.store().shelf().put(&parcels.iter().map(|parcel| &**parcel).collect::<Vec<_>>())?;
    if !parcels.iter().any(|parcel| parcel.id() == suffix.id()) {
        // It was deferred while this tablet followed everything.
        host.store().shelf().remove(&[suffix.id()])?;
    }
    let log = host.store().snapshot();
    Ok(parcels.into_iter().map(|parcel| (parcel.clone(), log.holds_entries(&parcel).unwrap_or(false))).collect())
}
