//! Writes a part's history as one file that needs no node. `twinlaw_audit` defines the file and checks it.

mod known_at;
mod lanes;
mod sightings;

pub use known_at::KnownAt;

use crate::read::{no_such_part, under};
use crate::recall::Unwritten;
use crate::replica::photos::photo_unless_archived;
use crate::{At, Code, Error, Replica, Result};
use bytes::Bytes;
use lanes::Chosen;
use std::collections::BTreeSet;
use twinlaw_audit::{Claim, Fault, limits};
use twinlaw_exchange::LaneRequest;
use twinlaw_history::entry::Time;
use twinlaw_history::{Enrolment, Item, PhotoId, Role, WriterId, unsealed_suffix};
use twinlaw_store::{Snapshot, Spool};

type FindPhoto<'a> = &'a dyn Fn(PhotoId) -> Result<Option<Bytes>>;

#[derive(Debug, Clone)]
pub struct ExportRequest {
    pub part: String,
    /// Where the file is to be read. It carries its lanes whole in any case.
    pub at: At,
    pub photos: bool,
    /// The export is made even if plants owe its parts a void or a hold, and says so if its version can.
    pub as_held: bool,
    /// The file is to be read as plants knew the part at this time, and `at` must be the latest.
    pub known_at: Option<Time>,
    /// The time that the exporter's statement claims.
    pub now_ms: i64,
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        Error::new(
            if matches!(fault, Fault::TooLarge { .. }) { Code::TooLarge } else { Code::Damaged },
            fault.to_string(),
        )
    }
}

impl Replica {
    /// An export file. A tablet seals its journal first, since only sealed runs can be proven. It fails while plants owe the
    /// part or a component something that makes it read worse, which a running plant writes first.
    pub fn export(&self, request: &ExportRequest) -> Result<Vec<u8>> {
        Ok(self.export_unless_owed(request, &|id| self.archived_photo(id))??)
    }

    /// `find` gets a photo that is neither on this node's disk nor in an era.
    pub fn export_unless_owed(
        &self,
        request: &ExportRequest,
        find: FindPhoto<'_>,
    ) -> Result<Result<Vec<u8>, Unwritten>> {
        let ExportRequest { part, at, photos, as_held, known_at, now_ms } = request;
        if known_at.is_some() && *at != At::Latest {
            return Err(Error::new(Code::BadInput, "known_at does not go with a basis or a frontier"));
        }
        // Even at an earlier basis, it signs that these are all the heads that it holds.
        self.require_current()?;
        let basis = self.reader_for(part, at)?.basis(part, at)?;
        self.offline().map_or(Ok(()), |tablet| tablet.seal_journal(self))?;
        let reader = self.reader();
        let (withheld, snapshot) = (reader.withheld()?, reader.snapshot.clone());
        drop(reader);
        withheld.refuse(part)?;
        let mut chosen = lanes::choose(self, &snapshot, part, &withheld)?;
        let lane = &chosen.iter().find(|chosen| chosen.part == *part).ok_or_else(|| no_such_part(part))?.lane;
        let basis = basis.map_or(Ok(lane.heads()), |basis| under(lane, part, &basis).map(|lane| lane.heads()))?;
        if basis.positions().is_empty() {
            return Err(no_such_part(part));
        }
        let subjects = chosen.iter().filter(|it| it.is_subject).map(|it| (&*it.part, &it.lane));
        if !as_held && let Some(unwritten) = self.unwritten(&snapshot, &Vec::from_iter(subjects), *now_ms)? {
            return Ok(Err(unwritten));
        }

        let (mut sightings, proven) = sightings::gather(self, &snapshot, &chosen, known_at.is_some())?;
        let request = |chosen: &Chosen| LaneRequest { part: chosen.part.clone(), ..LaneRequest::default() };
        let requests: Vec<_> = chosen.iter().map(request).collect();
        let mut introduced = twinlaw_exchange::Introduced::default();
        let excerpt = self.excerpt_after(&snapshot, &requests, &proven, &mut introduced)?;
        if excerpt.unproven.contains(part) {
            return Err(Error::unreadable(&format!("part {part:?}"), "a proof that it needs is not held"));
        }
        chosen.retain(|chosen| !excerpt.unproven.contains(&chosen.part));
        sightings.retain(|sighting| sighting.links.iter().all(|link| introduced.writers.contains(&link.writer)));

        let mut suffix = self.store().spool();
        append_root_chains(&snapshot, &mut suffix)?;
        excerpt.spool.packs().try_for_each(|pack| suffix.append_pack(&pack?))?;
        let witnesses: BTreeSet<_> = sightings.iter().map(|sighting| sighting.proof.seal.writer).collect();
        let photographed = chosen.iter().filter(|chosen| *photos && chosen.is_subject);
        append_rest(&snapshot, witnesses.difference(&introduced.writers), (photographed, find), &mut suffix)?;
        let suffix = in_memory(&suffix)?;
        twinlaw_audit::check_size(suffix.clone(), snapshot.fleet())?;

        let mut lanes: Vec<_> = chosen.into_iter().map(|chosen| (chosen.part, chosen.lane.heads())).collect();
        lanes.sort_unstable();
        let claim =
            Claim { laws: self.laws_at(at)?, is_as_held: *as_held, at_ms: *now_ms, part: part.clone(), basis, lanes };
        let write =
            |claim| twinlaw_audit::write_export(self.identity(), claim, &sightings, &suffix).map_err(Error::from);
        let Some(known_at) = known_at else { return Ok(Ok(write(claim)?)) };
        let basis = KnownAt::of_export(write(claim.clone())?.into(), *known_at)?.basis;
        Ok(Ok(write(Claim { basis, ..claim })?))
    }
}

/// Whole, since only a chain can show that no decree was left out before its tip.
fn append_root_chains(snapshot: &Snapshot, suffix: &mut Spool) -> Result<()> {
    let roots = snapshot.enrolments().filter(|enrolment| enrolment.role() == Role::Root).map(Enrolment::id);
    let chains: Vec<_> = roots.map(|root| (root, Vec::new())).collect();
    Ok(snapshot.missing(&chains).try_for_each(|pack| suffix.append_pack(&pack?.bytes))?)
}

/// Appends the enrolments of `writers`, and the photos of `lanes`, but for those that no plant has been given.
fn append_rest<'a>(
    snapshot: &Snapshot,
    writers: impl Iterator<Item = &'a WriterId>,
    (lanes, find): (impl Iterator<Item = &'a Chosen>, FindPhoto<'_>),
    suffix: &mut Spool,
) -> Result<()> {
    let enrolments = writers.filter_map(|writer| snapshot.enrolment(*writer).cloned()).map(Item::Enrolment);
    let runs = lanes.flat_map(|chosen| chosen.lane.runs());
    let cited: BTreeSet<_> = runs.flat_map(|held| &held.run.summary().photos).map(|(photo, _)| *photo).collect();
    let read = |id| match snapshot.log_alone().photo(id)?.map_or_else(|| find(id), |bytes| Ok(Some(bytes))) {
        Ok(None) => photo_unless_archived(snapshot, id),
        // An era may have the photo, and its block may be cached.
        Err(error) => snapshot.photo(id)?.ok_or(error).map(Some),
        found => found,
    };
    let photos = cited.into_iter().filter_map(|photo| read(photo).transpose());
    let items = enrolments.map(Ok).chain(photos.map(|bytes| Ok(Item::Photo(bytes?))));
    unsealed_suffix(snapshot.fleet(), items, |pack| {
        require_room(suffix.len())?;
        Ok(suffix.append_pack(pack.bytes())?)
    })
}

fn in_memory(suffix: &Spool) -> Result<Bytes> {
    require_room(suffix.len())?;
    Ok(suffix.read(0, suffix.len() as usize)?)
}

fn require_room(size_bytes: u64) -> Result<()> {
    let too_large = Fault::TooLarge { what: "the file's size in bytes", limit: limits::FILE_BYTES };
    if size_bytes <= limits::FILE_BYTES { Ok(()) } else { Err(too_large.into()) }
}
