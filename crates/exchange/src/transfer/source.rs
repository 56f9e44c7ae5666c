//! The bytes that answer each kind of want, produced lazily.

use crate::Host;
use crate::held::is_causes;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::io::Write;
use std::iter;
use std::sync::Arc;
use twinlaw_history::{Domain, FleetId, Hash, Item, Pack, PackBuilder, PhotoId, Role, Tip, WriterId};
use twinlaw_store::{Error, LoggedPack, Shelved, Snapshot, Spool};

/// A piece of a suffix, and whether it is the last. An empty one that is not says that the next is still being made.
pub(crate) type Piece = (Bytes, bool);
pub(crate) type Pieces = Box<dyn Iterator<Item = Result<Piece, Error>> + Send>;

pub(crate) const READ_BYTES: u64 = 256 << 10;

pub(crate) fn fallible<I: IntoIterator<Item = Result<Piece, Error>, IntoIter: Send + 'static>>(
    made: Result<I, Error>,
) -> Pieces {
    match made {
        Ok(pieces) => Box::new(pieces.into_iter()),
        Err(error) => Box::new(iter::once(Err(error))),
    }
}

fn framed(pack: Bytes, last: bool) -> [Result<Piece, Error>; 2] {
    [Ok((Bytes::copy_from_slice(&(pack.len() as u32).to_be_bytes()), false)), Ok((pack, last))]
}

fn unsealed(fleet: FleetId, item: &Item, last: bool) -> Result<[Result<Piece, Error>; 2], Error> {
    let mut builder = PackBuilder::default();
    builder.push(item);
    Ok(framed(builder.unsealed(fleet)?.bytes().clone(), last))
}

pub(crate) fn spool(spool: Arc<Spool>) -> Pieces {
    let len = spool.len();
    Box::new((0..len).step_by(READ_BYTES as usize).map(move |offset| {
        let end = len.min(offset + READ_BYTES);
        Ok((spool.read(offset, (end - offset) as usize)?, end == len))
    }))
}

/// What goes before each pack of a chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extras {
    Nothing,
    /// The photos of repeated calls. A whole-history tablet may lack the packs that cite them, and so never ask.
    UncitedPhotos,
    /// Its writer's enrolment and all its photos, for a node that cannot fetch anything later.
    All,
}

/// The packs that holders of these locators lack, in log order.
pub(crate) fn chains(snapshot: Snapshot, fleet: FleetId, chains: &[(WriterId, Vec<Tip>)], extras: Extras) -> Pieces {
    chains_with(snapshot, fleet, chains, extras, |_| true)
}

/// As [`chains`], with only those photos for which `is_due` says so, each time that a pack cites one.
fn chains_with(
    snapshot: Snapshot,
    fleet: FleetId,
    chains: &[(WriterId, Vec<Tip>)],
    extras: Extras,
    mut is_due: impl FnMut(&PhotoId) -> bool + Send + 'static,
) -> Pieces {
    let mut introduced = false;
    Box::new(shifts(snapshot.clone(), chains).flat_map(move |pack| -> Pieces {
        let Ok(pack) = pack else { return Box::new(pack.err().map(Err).into_iter()) };
        let own = framed(pack.bytes.clone(), !pack.more);
        match extras {
            Extras::Nothing => return Box::new(own.into_iter()),
            Extras::UncitedPhotos => {
                let ids = items_of(&pack, fleet).and_then(|items| uncited_photos(&pack, &items, &snapshot));
                return Box::new(fallible(ids.map(|ids| photos(snapshot.clone(), fleet, ids, false))).chain(own));
            }
            Extras::All => {}
        }
        let enrolment = snapshot.enrolment(pack.writer).filter(|_| !std::mem::replace(&mut introduced, pack.more));
        let enrolment =
            enrolment.map(|enrolment| fallible(unsealed(fleet, &Item::Enrolment((*enrolment).clone()), false)));
        let snapshot = snapshot.clone();
        let due = photos_with(&pack, &snapshot).map(|ids| ids.into_iter().filter(&mut is_due).collect());
        let attached = fallible(due.map(|ids| photos(snapshot, fleet, ids, false)));
        Box::new(enrolment.into_iter().flatten().chain(attached).chain(own))
    }))
}

/// As [`Snapshot::missing`], but each shift's packs come together, where its last one is. A tablet admits other packs
/// in the middle of its own shift, and one that it is still writing does not come at all.
fn shifts(
    snapshot: Snapshot,
    chains: &[(WriterId, Vec<Tip>)],
) -> impl Iterator<Item = Result<LoggedPack, Error>> + use<> {
    let mut open = Vec::new();
    snapshot.missing(chains).flat_map(move |pack| {
        let mut earlier = Vec::new();
        match &pack {
            Ok(pack) if pack.more => open.extend(pack.tip().map(|tip| (pack.writer, tip))),
            Ok(last) => earlier.extend(open.extract_if(.., |(writer, tip)| {
                *writer == last.writer
                    && last.tip().and_then(|last| snapshot.descends(*writer, last, *tip)).unwrap_or(false)
            })),
            Err(_) => {}
        }
        let snapshot = snapshot.clone();
        let earlier = earlier.into_iter().filter_map(move |(writer, tip)| snapshot.pack(writer, tip).transpose());
        earlier.chain(Some(pack).filter(|pack| !pack.as_ref().is_ok_and(|pack| pack.more)))
    })
}

fn cited_photos(items: &[Item]) -> Vec<PhotoId> {
    let cited = items.iter().filter_map(Item::run).flat_map(|run| &run.summary().photos);
    cited.map(|(id, _)| *id).collect::<BTreeSet<_>>().into_iter().collect()
}

/// The photos that must travel with a pack of the log: those that it cites, or those that a tablet committed after a pack
/// with no runs. These are from repeated calls, and the packs of an earlier life cite them.
pub fn photos_with(pack: &LoggedPack, log: &Snapshot) -> Result<Vec<PhotoId>, Error> {
    let items = items_of(pack, log.fleet())?;
    Ok([cited_photos(&items), uncited_photos(pack, &items, log)?].concat())
}

fn items_of(pack: &LoggedPack, fleet: FleetId) -> Result<Vec<Item>, Error> {
    Ok(Pack::parse(pack.bytes.clone(), fleet)?.items()?)
}

fn uncited_photos(pack: &LoggedPack, items: &[Item], log: &Snapshot) -> Result<Vec<PhotoId>, Error> {
    let mut photos = Vec::new();
    if items.iter().any(|item| item.run().is_some())
        || log.enrolment(pack.writer).is_none_or(|it| it.role() != Role::Tablet)
    {
        return Ok(photos);
    }
    for next in log.packs_between(pack.position..log.position()).skip(1) {
        let next = Pack::parse(next?.1, log.fleet())?;
        if !matches!(next.first_item()?, Some(Item::Photo(_))) {
            break;
        }
        let id = |item| if let Item::Photo(bytes) = item { Some(PhotoId(Domain::Photo.hash(&bytes))) } else { None };
        photos.extend(next.items()?.into_iter().filter_map(id));
    }
    Ok(photos)
}

/// Those of these photos that are held. With `apart`, each is a suffix of its own.
pub(crate) fn photos(snapshot: Snapshot, fleet: FleetId, ids: Vec<PhotoId>, apart: bool) -> Pieces {
    let held = ids.into_iter().filter_map(move |id| snapshot.photo(id).transpose());
    Box::new(held.flat_map(move |photo| fallible(photo.and_then(|bytes| unsealed(fleet, &Item::Photo(bytes), apart)))))
}

/// Those of these photos that are only on the shelf, each as a suffix of its own.
pub(crate) fn shelved_photos(host: Arc<dyn Host>, mut ids: Vec<PhotoId>) -> Pieces {
    let (snapshot, fleet) = (host.store().snapshot(), host.identity().fleet());
    ids.retain(|id| !snapshot.holds_photo(*id).unwrap_or(false));
    let carries = !ids.is_empty() && *host.work_list() != crate::WorkList::All;
    let shelved = if carries { host.store().shelf().list() } else { Vec::new() };
    let find = move |shelved: Shelved| -> Result<Vec<_>, Error> {
        let mut found = Vec::new();
        for pack in host.store().shelf().load(shelved.id)?.iter().flat_map(Spool::packs) {
            let pack = Pack::parse(pack?, fleet)?;
            let is_wanted =
                |item: &Item| matches!(item, Item::Photo(it) if ids.contains(&PhotoId(Domain::Photo.hash(it))));
            for photo in if pack.seal().is_none() { pack.items()? } else { Vec::new() }.into_iter().filter(is_wanted) {
                found.extend(unsealed(fleet, &photo, true)?);
            }
        }
        Ok(found)
    };
    Box::new(shelved.into_iter().map(find).flat_map(fallible))
}

/// One pack, and the rest of its shift, without which it would be refused.
pub(crate) fn pack(snapshot: &Snapshot, writer: WriterId, tip: Tip) -> Pieces {
    let (first, later) = (snapshot.pack(writer, tip).transpose(), snapshot.missing(&[(writer, vec![tip])]));
    let (snapshot, mut more) = (snapshot.clone(), first.is_some());
    let follows =
        move |pack: &LoggedPack| pack.tip().and_then(|own| snapshot.descends(writer, own, tip)).unwrap_or(false);
    let mut packs = first.into_iter().chain(later.filter(move |pack| pack.as_ref().map_or(true, &follows)));
    let shift = iter::from_fn(move || {
        let pack = more.then(|| packs.next())??;
        more = pack.as_ref().is_ok_and(|pack| pack.more);
        Some(pack.map(|pack| framed(pack.bytes, !pack.more)))
    });
    Box::new(shift.flat_map(fallible))
}

/// Those of these suffixes that are still on the shelf.
pub(crate) fn shelf(host: Arc<dyn Host>, ids: Vec<Hash>) -> Pieces {
    let loaded = ids.into_iter().filter_map(move |id| host.store().shelf().load(id).transpose());
    Box::new(loaded.flat_map(|loaded| fallible(loaded.map(|loaded| spool(Arc::new(loaded))))))
}

/// Writes, as one suffix, the packs of `chains` beyond their locators, and those on a tablet's shelf. With them go their
/// photos, once each, and those that the receiver has `lacked` for packs that it has. Returns its size in bytes.
pub fn write_suffix(
    host: Arc<dyn Host>,
    wanted: &[(WriterId, Vec<Tip>)],
    lacked: &[PhotoId],
    out: &mut dyn Write,
) -> Result<u64, Error> {
    let (snapshot, fleet) = (host.store().snapshot(), host.identity().fleet());
    let mut lacked = BTreeSet::from_iter(lacked.iter().copied());
    let mut written = lacked.clone();
    let logged = chains_with(snapshot.clone(), fleet, wanted, Extras::All, move |photo| written.insert(*photo));
    if host.identity().role() == Role::Plant {
        return write(photos(snapshot, fleet, Vec::from_iter(lacked), false).chain(logged), out);
    }
    let mut unordered = host.store().outgoing_spool();
    logged.into_iter().try_for_each(|piece| unordered.append(&piece?.0))?;
    for spool in
        host.store().shelf().list().iter().filter_map(|shelved| host.store().shelf().load(shelved.id).transpose())
    {
        // A tablet that follows everything, or did until now, may hold causes, which no node takes from a file.
        let Some(spool) = Some(spool?).filter(|spool| !is_causes(&*host, spool)) else { continue };
        for pack in spool.packs() {
            let pack = pack?;
            unordered.append_pack(&pack)?;
            // A photo that came after its suffix is in the log.
            lacked.extend(cited_photos(&Pack::parse(pack, fleet)?.items()?));
        }
    }
    photos(snapshot, fleet, Vec::from_iter(lacked), false).try_for_each(|piece| unordered.append(&piece?.0))?;
    let places = super::causal::sort(&unordered, fleet)?;
    write(places.into_iter().map(|(offset, size_bytes)| Ok((unordered.read(offset, size_bytes)?, false))), out)
}

/// Writes a suffix that is already made, and returns its size in bytes.
pub fn write_spool(suffix: Spool, out: &mut dyn Write) -> Result<u64, Error> {
    write(spool(Arc::new(suffix)), out)
}

fn write(mut pieces: impl Iterator<Item = Result<Piece, Error>>, out: &mut dyn Write) -> Result<u64, Error> {
    pieces.try_fold(0, |size_bytes, piece| {
        let (bytes, _) = piece?;
        Error::check_limit(
            "bytes in a suffix file",
            size_bytes + bytes.len() as u64,
            twinlaw_store::limits::SUFFIX_BYTES,
        )?;
        out.write_all(&bytes)?;
        Ok(size_bytes + bytes.len() as u64)
    })
}
