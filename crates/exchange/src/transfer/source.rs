//! The bytes that answer each kind of want, produced lazily.

use crate::Host;
use crate::held::is_causes;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::iter;
use std::sync::Arc;
use twinlaw_history::{Domain, FleetId, Hash, Item, Pack, PackBuilder, PhotoId, Role, SealNumber, Tip, WriterId};
use twinlaw_store::{Error, LoggedPack, Lookup, Shelved, Snapshot, Source, Spool};

/// A piece of a suffix, and whether it is the last. An empty one that is not says that the next is still being made.
pub(crate) type Piece = (Bytes, bool);
/// [`Error::Cold`] takes the place of no piece. Once that has been fetched, they go on.
pub(crate) type Pieces = Box<dyn Iterator<Item = Result<Piece, Error>> + Send>;

pub(crate) const READ_BYTES: u64 = 256 << 10;
/// The most earlier packs that go with one to mend. The asker asks again for the rest.
const MENDED_PACKS_MAX: u64 = 4096;

pub(crate) fn fallible<I: IntoIterator<Item = Result<Piece, Error>, IntoIter: Send + 'static>>(
    made: Result<I, Error>,
) -> Pieces {
    match made {
        Ok(pieces) => Box::new(pieces.into_iter()),
        Err(error) => Box::new(iter::once(Err(error))),
    }
}

/// Maps each item with `read`. One for which that is cold is read again at the next call.
fn map_across_fetches<T, U>(
    mut items: impl Iterator<Item = Result<T, Error>>,
    mut read: impl FnMut(&T) -> Result<U, Error>,
) -> impl Iterator<Item = Result<U, Error>> {
    let mut cold = None;
    iter::from_fn(move || {
        Some(cold.take().map(Ok).or_else(|| items.next())?.and_then(|item| {
            let found = read(&item);
            cold = matches!(found, Err(Error::Cold(_))).then_some(item);
            found
        }))
    })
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

/// What goes with each pack of a chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extras {
    Nothing,
    /// The photos of repeated calls. The receiver may lack the packs that cite them, and so never ask.
    UncitedPhotos,
    /// Its writer's enrolment and all its photos, for a node that cannot fetch anything later.
    All,
}

/// The packs that holders of these locators lack, in log order. They end with the suffix of the last of `until`, if all those
/// are in the log.
pub(crate) fn chains(
    host: Arc<dyn Host>,
    snapshot: Snapshot,
    chains: &[(WriterId, Vec<Tip>)],
    until: &[(WriterId, Tip)],
    extras: Extras,
) -> Pieces {
    let logged = |(writer, tip): &(WriterId, Tip)| match snapshot.seal_position(*writer, *tip) {
        // Only a seal that is not in the log is looked for in the archive.
        Err(Error::Cold(_)) => Ok(None),
        found => Ok(found?.filter(|it| *it >= snapshot.floor_position())),
    };
    let last = match until.iter().map(logged).collect::<Result<Option<Vec<_>>, Error>>() {
        Ok(positions) => positions.into_iter().flatten().max(),
        Err(error) => return Box::new(iter::once(Err(error))),
    };
    let mut goes_on = false;
    let mut is_past = move |pack: &LoggedPack| {
        !std::mem::replace(&mut goes_on, pack.more) && last.is_some_and(|it| pack.position > it)
    };
    let shifts = shifts(snapshot.clone(), chains, move || host.store().snapshot());
    let shifts = shifts.take_while(move |pack| !pack.as_ref().is_ok_and(&mut is_past));
    // A writer's enrolment is in its first pack, of which a tablet may have let go.
    let has_stump =
        |writer| snapshot.tips(writer).into_iter().any(|tip| snapshot.let_go_through(writer, tip).is_some());
    let unknown =
        chains.iter().filter(|(writer, locator)| locator.is_empty() && has_stump(*writer)).map(|it| it.0).collect();
    chains_with(snapshot, shifts, extras, unknown, |_| true)
}

/// As [`chains`], with only those photos for which `is_due` says so, each time that a pack cites one.
/// The shifts of `unknown` writers come with their enrolments.
fn chains_with(
    snapshot: Snapshot,
    shifts: impl Iterator<Item = Result<LoggedPack, Error>> + Send + 'static,
    extras: Extras,
    unknown: BTreeSet<WriterId>,
    mut is_due: impl FnMut(&PhotoId) -> bool + Send + 'static,
) -> Pieces {
    let (fleet, mut introduced) = (snapshot.fleet(), false);
    Box::new(shifts.flat_map(move |pack| -> Pieces {
        let Ok(pack) = pack else { return Box::new(pack.err().map(Err).into_iter()) };
        if extras == Extras::Nothing {
            return Box::new(framed(pack.bytes, !pack.more).into_iter());
        }
        // They follow their pack, as in the log of its writer, so that the receiver can tell whose they are.
        let uncited = match uncited_photos(&pack, &snapshot) {
            Ok(uncited) => uncited,
            Err(error) => return Box::new(iter::once(Err(error))),
        };
        let end = (!uncited.is_empty() && !pack.more).then(|| Ok((Bytes::new(), true)));
        let own = framed(pack.bytes.clone(), !pack.more && end.is_none()).into_iter();
        let uncited = uncited.into_iter().filter(&mut is_due).collect();
        let own = own.chain(photos(snapshot.clone(), fleet, uncited, false)).chain(end);
        if extras == Extras::UncitedPhotos && !unknown.contains(&pack.writer) {
            return Box::new(own);
        }
        let enrolment = snapshot.enrolment(pack.writer).filter(|_| !std::mem::replace(&mut introduced, pack.more));
        let enrolment =
            enrolment.map(|enrolment| fallible(unsealed(fleet, &Item::Enrolment((*enrolment).clone()), false)));
        if extras == Extras::UncitedPhotos {
            return Box::new(enrolment.into_iter().flatten().chain(own));
        }
        let snapshot = snapshot.clone();
        let items = Pack::parse(pack.bytes, fleet).and_then(|pack| pack.items()).map_err(Error::from);
        let due = items.map(|items| cited_photos(&items).into_iter().filter(&mut is_due).collect());
        let attached = fallible(due.map(|ids| photos(snapshot, fleet, ids, false)));
        Box::new(enrolment.into_iter().flatten().chain(attached).chain(own))
    }))
}

/// As [`Snapshot::missing`], but each shift's packs come together, where its last one is. A tablet admits other packs
/// in the middle of its own shift, and one that it is still writing does not come at all.
fn shifts<F: Fn() -> Snapshot + Clone>(
    log: Snapshot,
    chains: &[(WriterId, Vec<Tip>)],
    latest: F,
) -> impl Iterator<Item = Result<LoggedPack, Error>> + use<F> {
    let (packs, mut open) = (missing_across_drops(&log, chains.to_vec(), latest.clone()), Vec::new());
    let current = latest.clone();
    let with_earlier = move |pack: &LoggedPack| {
        let mut earlier = Vec::new();
        if pack.more {
            open.push((pack.writer, pack.tip()?));
            return Ok((earlier, None));
        }
        for (writer, tip) in open.iter().filter(|(writer, _)| *writer == pack.writer) {
            earlier.extend(current().descends(*writer, pack.tip()?, *tip).known()?.then_some((*writer, *tip)));
        }
        open.retain(|it| !earlier.contains(it));
        Ok((earlier, Some(pack.clone())))
    };
    map_across_fetches(packs, with_earlier).flat_map(move |shift| {
        let (earlier, last) = match shift {
            Ok((earlier, last)) => (earlier, last.map(Ok)),
            Err(error) => (Vec::new(), Some(Err(error))),
        };
        let latest = latest.clone();
        let earlier =
            map_across_fetches(earlier.into_iter().map(Ok), move |(writer, tip)| latest().pack(*writer, *tip));
        earlier.filter_map(Result::transpose).chain(last)
    })
}

/// As [`Snapshot::missing_across_fetches`]. If the floor overtakes it, it goes on from there in the `latest` snapshot.
fn missing_across_drops<F: Fn() -> Snapshot>(
    log: &Snapshot,
    mut chains: Vec<(WriterId, Vec<Tip>)>,
    latest: F,
) -> impl Iterator<Item = Result<LoggedPack, Error>> + use<F> {
    let (mut packs, mut floor, mut given) =
        (log.missing_across_fetches(&chains), log.floor_position(), BTreeMap::new());
    iter::from_fn(move || {
        loop {
            match packs.next()? {
                Err(Error::BelowFloor(_)) if latest().floor_position() > floor => {
                    chains.extend(std::mem::take(&mut given).into_iter().map(|(writer, tip)| (writer, vec![tip])));
                    let log = latest();
                    (packs, floor) = (log.missing_across_fetches(&chains), log.floor_position());
                }
                Ok(pack) => return Some(pack.tip().map(|tip| given.insert(pack.writer, tip)).map(|_| pack)),
                failed => return Some(failed),
            }
        }
    })
}

fn cited_photos(items: &[Item]) -> Vec<PhotoId> {
    let cited = items.iter().filter_map(Item::run).flat_map(|run| &run.summary().photos);
    cited.map(|(id, _)| *id).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Whether the photos that follow this pack, in a suffix or a commit, are those of its writer's repeated calls.
pub(crate) fn is_bare(pack: &Pack) -> Result<bool, Error> {
    for (number, span) in pack.head().spans().iter().enumerate().filter(|_| pack.seal().is_some()) {
        let frame = pack.frame(number)?;
        for index in span.node.leaves.clone() {
            if frame.item(index).map_err(twinlaw_history::Refusal::from)?.run().is_some() {
                return Ok(false);
            }
        }
    }
    Ok(pack.seal().is_some())
}

/// The photos that must travel with a pack of the log that does not cite them. A tablet commits them after a pack with no
/// runs. They are from repeated calls, and the packs of an earlier life cite them.
pub fn uncited_photos(pack: &LoggedPack, log: &Snapshot) -> Result<Vec<PhotoId>, Error> {
    let mut photos = Vec::new();
    // An era knows nothing of commits. Every plant has its photos, and the packs that cite them.
    if log.enrolment(pack.writer).is_none_or(|it| it.role() != Role::Tablet)
        || pack.position < log.floor_position()
        || !is_bare(&Pack::parse(pack.bytes.clone(), log.fleet())?)?
    {
        return Ok(photos);
    }
    for next in log.rest_of_commit(pack.position) {
        let next = Pack::parse(next?, log.fleet())?;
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
    let held = map_across_fetches(ids.into_iter().map(Ok), move |id| snapshot.photo(*id)).filter_map(Result::transpose);
    Box::new(held.flat_map(move |photo| fallible(photo.and_then(|bytes| unsealed(fleet, &Item::Photo(bytes), apart)))))
}

/// One photo, as a suffix of its own.
pub(crate) fn packed_photo(fleet: FleetId, bytes: Bytes) -> Pieces {
    fallible(unsealed(fleet, &Item::Photo(bytes), true))
}

/// Those of these photos that are on this node's own disk, each as its bytes alone.
pub(crate) fn bare_photos(host: Arc<dyn Host>, snapshot: &Snapshot, ids: Vec<PhotoId>) -> Pieces {
    let (log, shelved) = (snapshot.log_alone(), shelved_photos(host, ids.clone()));
    let logged = ids.into_iter().filter_map(move |id| log.photo(id).transpose());
    Box::new(logged.chain(shelved).map(|bytes| Ok((bytes?, true))))
}

/// Those of these photos that a carrier has only on its shelf.
pub(crate) fn shelved_photos(host: Arc<dyn Host>, mut ids: Vec<PhotoId>) -> impl Iterator<Item = Result<Bytes, Error>> {
    let (snapshot, fleet) = (host.store().snapshot(), host.identity().fleet());
    let carries = *host.work_list() != crate::WorkList::All;
    ids.retain(|id| carries && !snapshot.holds_photo(*id).is_yes());
    let shelved = if ids.is_empty() { Vec::new() } else { host.store().shelf().list() };
    let find = move |shelved: Shelved| -> Result<Vec<_>, Error> {
        let mut found = Vec::new();
        for pack in host.store().shelf().load_if_sound(shelved.id)?.iter().flat_map(Spool::packs) {
            let pack = Pack::parse(pack?, fleet)?;
            for item in if pack.seal().is_none() { pack.items()? } else { Vec::new() } {
                let Item::Photo(bytes) = item else { continue };
                found.extend(ids.contains(&PhotoId(Domain::Photo.hash(&bytes))).then_some(Ok(bytes)));
            }
        }
        Ok(found)
    };
    shelved.into_iter().map(find).flat_map(|found| found.unwrap_or_else(|error| vec![Err(error)]))
}

/// A pack, after as many of the `earlier` ones just before it as can be read.
pub(crate) fn packs(snapshot: &Snapshot, writer: WriterId, tip: Tip, earlier: u64) -> Pieces {
    let (held, first) = (snapshot.clone(), tip.number.0.saturating_sub(earlier.min(MENDED_PACKS_MAX)).max(1));
    let read = move |number: &u64| {
        held.ancestor(writer, tip, SealNumber(*number))?.map_or(Ok(None), |tip| held.pack(writer, tip))
    };
    let is_readable =
        |number: &u64| !Lookup::of(snapshot.ancestor(writer, tip, SealNumber(*number)), |it| it.is_some()).is_no();
    let first = (first..tip.number.0).rev().take_while(is_readable).last().unwrap_or(tip.number.0);
    let earlier = map_across_fetches((first..tip.number.0).map(Ok), read).filter_map(Result::transpose);
    let earlier = earlier.map(|pack| pack.map(|it| framed(it.bytes, !it.more)));
    Box::new(earlier.flat_map(fallible).chain(pack(snapshot, writer, tip)))
}

/// One pack, and the rest of its shift, without which it would be refused.
fn pack(snapshot: &Snapshot, writer: WriterId, tip: Tip) -> Pieces {
    let (log, later) = (snapshot.clone(), snapshot.missing_across_fetches(&[(writer, vec![tip])]));
    let first = map_across_fetches(iter::once(Ok(tip)), move |tip| log.pack(writer, *tip));
    let (snapshot, mut more) = (snapshot.clone(), true);
    let if_following =
        move |pack: &LoggedPack| Ok(snapshot.descends(writer, pack.tip()?, tip).known()?.then(|| pack.clone()));
    let mut packs = first.chain(map_across_fetches(later, if_following).filter(|pack| !matches!(pack, Ok(None))));
    let shift = iter::from_fn(move || {
        let pack = more.then(|| packs.next())??.transpose()?;
        more = pack.as_ref().map_or_else(|error| matches!(error, Error::Cold(_)), |pack| pack.more);
        Some(pack.map(|pack| framed(pack.bytes, !pack.more)))
    });
    Box::new(shift.flat_map(fallible))
}

/// Those of these suffixes that are still on the shelf.
pub(crate) fn shelf(host: Arc<dyn Host>, ids: Vec<Hash>) -> Pieces {
    let loaded = ids.into_iter().filter_map(move |id| host.store().shelf().load(id).transpose());
    Box::new(loaded.flat_map(|loaded| fallible(loaded.map(|loaded| spool(Arc::new(loaded))))))
}

/// The suffixes on a plant's shelf that its log stands for, since they were adopted. Each needs the one before it in its chain,
/// so those that follow each other are left out together or not at all. One with no runs is no sign of an adoption.
fn adopted(host: &dyn Host, shelved: &[Shelved]) -> Result<BTreeSet<Hash>, Error> {
    let (store, log, mut suffixes) = (host.store(), host.store().snapshot(), Vec::new());
    for shelved in shelved {
        let Some(spool) = store.shelf().load_if_sound(shelved.id)? else { continue };
        let Ok(suffix) = store.verify(spool, Source::Peer) else { continue };
        let Some((first, last)) = suffix.seals().first().zip(suffix.seals().last()) else { continue };
        let is_read = log.holds_entries(&suffix).is_yes() && !suffix.has_uncited_photos();
        suffixes.push(((last.writer, last.tip), first.previous, shelved.id, is_read, suffix.entries() > 0));
    }
    suffixes.sort_unstable();
    let (mut starts, mut lines) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (end @ (writer, _), previous, id, is_read, has_runs) in suffixes {
        let start = previous.and_then(|previous| starts.get(&(writer, previous)).copied()).unwrap_or(end);
        starts.insert(end, start);
        lines.entry(start).or_default().push((id, is_read, has_runs));
    }
    lines.retain(|_, line| line.iter().all(|(_, is_read, _)| *is_read) && line.iter().any(|(.., has_runs)| *has_runs));
    Ok(lines.into_values().flatten().map(|(id, ..)| id).collect())
}

/// Adds the packs on the shelf to `out`, and returns the photos that they cite. One that came after its suffix is in the log.
fn append_shelf(host: &dyn Host, out: &mut Spool) -> Result<BTreeSet<PhotoId>, Error> {
    let (store, fleet, mut cited) = (host.store(), host.identity().fleet(), BTreeSet::new());
    let (shelved, log, mut introduced) = (store.shelf().list(), store.snapshot(), BTreeSet::new());
    let adopted = if host.identity().role() == Role::Plant { adopted(host, &shelved)? } else { BTreeSet::new() };
    for shelved in shelved.iter().filter(|shelved| !adopted.contains(&shelved.id)) {
        // No node takes loose lanes from a file.
        let spool = store.shelf().load_if_sound(shelved.id)?.filter(|spool| !is_causes(host, spool));
        let Some(spool) = spool else { continue };
        for pack in spool.packs() {
            let pack = Pack::parse(pack?, fleet)?;
            // One that came over a link has no enrolment.
            let writer = pack.seal().map(|seal| seal.writer).filter(|writer| introduced.insert(*writer));
            if let Some(enrolment) = writer.and_then(|writer| log.enrolment(writer)) {
                let pieces = unsealed(fleet, &Item::Enrolment(enrolment.clone()), false)?;
                pieces.into_iter().try_for_each(|piece| out.append(&piece?.0))?;
            }
            out.append_pack(pack.bytes())?;
            cited.extend(cited_photos(&pack.items()?));
        }
    }
    Ok(cited)
}

/// Writes, as one suffix, the packs of the log beyond the receiver's locators, and those on the shelf. With them go their
/// photos, once each, and those that the receiver has `lacked` for packs that it has. Returns its size in bytes.
pub fn write_suffix(
    host: Arc<dyn Host>,
    theirs: &BTreeMap<WriterId, Vec<Tip>>,
    lacked: &[PhotoId],
    out: &mut dyn Write,
) -> Result<u64, Error> {
    let (fleet, is_plant) = (host.identity().fleet(), host.identity().role() == Role::Plant);
    let (mut unordered, mut lacked) = (host.store().outgoing_spool(), BTreeSet::from_iter(lacked.iter().copied()));
    // A plant admits from its shelf at any moment, so its log is looked at later.
    let shelved = if is_plant { append_shelf(&*host, &mut unordered)? } else { BTreeSet::new() };
    let (snapshot, mut written) = (host.store().snapshot(), &lacked | &shelved);
    let locator = |(writer, _)| (writer, theirs.get(&writer).cloned().unwrap_or_default());
    let wanted = Vec::from_iter(snapshot.all_tips().map(locator));
    // A later snapshot's packs could rest on chains that the file leaves out.
    let same = snapshot.clone();
    let shifts = shifts(snapshot.clone(), &wanted, move || same.clone());
    let mut logged =
        chains_with(snapshot.clone(), shifts, Extras::All, BTreeSet::new(), move |photo| written.insert(*photo));
    let in_order: Pieces = if is_plant {
        let lacked = Vec::from_iter(&lacked - &shelved);
        // The shelf may have these too, and sorting leaves one copy.
        let mut shelved = fetching(&*host, photos(snapshot.clone(), fleet, Vec::from_iter(shelved), false));
        shelved.try_for_each(|piece| unordered.append(&piece?.0))?;
        fetching(&*host, Box::new(photos(snapshot, fleet, lacked, false).chain(logged)))
    } else {
        logged.try_for_each(|piece| unordered.append(&piece?.0))?;
        lacked.extend(append_shelf(&*host, &mut unordered)?);
        photos(snapshot, fleet, Vec::from_iter(lacked), false).try_for_each(|piece| unordered.append(&piece?.0))?;
        Box::new(iter::empty())
    };
    let places = super::causal::sort(&unordered, fleet)?;
    let sorted = places.into_iter().map(|(offset, size_bytes)| Ok((unordered.read(offset, size_bytes)?, false)));
    write(in_order.chain(sorted), out)
}

/// The same pieces, for a thread that may wait for the archive.
fn fetching(host: &dyn Host, mut pieces: Pieces) -> Pieces {
    let (blocks, Some(archive)) = (host.store().blocks(), host.archive().cloned()) else { return pieces };
    Box::new(iter::from_fn(move || blocks.warm(&archive, || pieces.next().transpose()).transpose()))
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
