//! Lines of eras that no certificate leads to. Only a listing of the objects finds them.
//!
//! `b026280d` kept no certificate for the lesser line of a split, a file in `lines/` may be lost, and an era may never be attested.
//!
//! An object is known by its hash. So one that a certified era has added is no stray's manifest, and is not read. From format 3 on,
//! the directories list those objects.

use crate::block::kind;
use crate::place::{Watched, name_of};
use crate::{Archive, EraId, Error, Line, Manifest, Result};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{FleetId, Hash};

/// So many folders are searched at once, since a bucket takes a round trip for each listing.
const SEARCHERS: usize = 16;
/// So many first bytes are asked for in one call, which must end within a place's patience.
const RANGES_MAX: usize = 64;
/// So many objects that are only listed count as one that is read.
const LISTED_FOR_ONE_READ: usize = 64;

/// The folders that have the objects.
pub(crate) fn folders() -> impl Iterator<Item = String> {
    (0..=u8::MAX).map(|first| format!("objects/{first:02x}"))
}

impl Watched {
    pub fn objects_in(&self, folder: &str) -> Result<BTreeSet<Hash>> {
        let names = self.place.list(folder, "").map_err(self.failed(folder))?;
        Ok(names.iter().flat_map(|name| name.parse()).collect())
    }

    /// Those of the objects whose first byte is that of a manifest, and those whose first byte it has lost.
    fn possible_manifests(&self, objects: &[Hash]) -> Result<Vec<Hash>> {
        let ranges = Vec::from_iter(objects.iter().map(|object| (name_of(*object), 0..1)));
        let (mut answers, mut found) = (self.place.get_ranges(&ranges).into_iter(), Vec::new());
        for (object, (name, _)) in objects.iter().zip(&ranges) {
            let answer = answers.next().unwrap_or_else(|| Err(std::io::ErrorKind::TimedOut.into()));
            let first = Error::unless_lost(answer.map_err(self.failed(name)))?;
            let is_other = matches!(first.as_deref(), Some([kind]) if kind::OF_BLOCKS.contains(kind));
            found.extend((!is_other).then_some(*object));
        }
        Ok(found)
    }
}

/// What the certified eras have added, as far as that can be read.
#[derive(Default)]
struct Certified {
    lines: Vec<Line>,
    /// The manifests that no directory lists as objects, and the objects of the lines' tips.
    unlisted: BTreeSet<Hash>,
}

/// A search that is made in steps, and keeps its progress through failures.
#[derive(Default)]
pub struct StraySearch {
    known: Option<Certified>,
    folders_done: usize,
    strays: Strays,
}

impl StraySearch {
    /// Goes on until it has listed about so many objects. Once it has ended, it gives what [`Archive::stray_tips`] would.
    pub fn go_on(
        &mut self,
        archive: &Archive,
        (fleet, certified): (FleetId, &[EraId]),
        objects_max: usize,
    ) -> Result<Option<Vec<EraId>>> {
        let known = match &self.known {
            Some(known) => known,
            None => self.known.insert(archive.certified(certified)?),
        };
        let (left, mut objects) = (Vec::from_iter(folders().skip(self.folders_done)), 0);
        for batch in left.chunks(if archive.takes_calls_at_once() { SEARCHERS } else { 1 }) {
            if objects >= objects_max {
                return Ok(None);
            }
            for found in archive.at_once(batch.len(), |at| archive.strays_in(&batch[at], fleet, known)) {
                let (strays, count) = found?;
                self.strays.extend(strays);
                (self.folders_done, objects) = (self.folders_done + 1, objects + count);
            }
        }
        Ok(Some(tips_of(&self.strays)))
    }
}

/// Eras, each with the id of the manifest before.
type Strays = BTreeMap<EraId, Option<Hash>>;

fn tips_of(strays: &Strays) -> Vec<EraId> {
    let followed = BTreeSet::from_iter(strays.values().flatten());
    strays.keys().copied().filter(|era| !followed.contains(&era.manifest)).collect()
}

impl Archive {
    /// The last era of each line that some place has and that leads to none of the `certified` eras, ascending.
    ///
    /// It lists every object of every place, and reads one byte of each that no certified era lists. `report` is told how many of the 256 folders are done.
    pub fn stray_tips(&self, fleet: FleetId, certified: &[EraId], report: impl Fn(u64, u64)) -> Result<Vec<EraId>> {
        let mut search = StraySearch::default();
        loop {
            let tips = search.go_on(self, (fleet, certified), 1)?;
            report(search.folders_done as u64, folders().count() as u64);
            if let Some(tips) = tips {
                return Ok(tips);
            }
        }
    }

    /// The eras whose manifests are in this folder and are not `known`, and how many objects it took to find those.
    fn strays_in(&self, folder: &str, fleet: FleetId, known: &Certified) -> Result<(Strays, usize)> {
        let (mut seen, mut strays, mut explained) = (BTreeSet::new(), Strays::new(), None);
        for place in &self.places {
            self.require_wanted()?;
            let mut objects = Vec::from_iter(place.objects_in(folder)?);
            objects.retain(|object| !known.unlisted.contains(object));
            if let (Some(any), None) = (objects.first(), &explained) {
                let listed = known.lines.iter().map(|line| Error::unless_lost(line.listed_objects(any.0[0])));
                explained =
                    Some(BTreeSet::from_iter(listed.collect::<Result<Vec<_>>>()?.into_iter().flatten().flatten()));
            }
            objects.retain(|object| explained.as_ref().is_none_or(|it| !it.contains(object)) && seen.insert(*object));
            for some in objects.chunks(RANGES_MAX) {
                for object in place.possible_manifests(some)? {
                    // No history can be had from an object that is sound in no place.
                    let bytes = Error::unless_lost(self.get(object))?.filter(|it| it.starts_with(&[kind::MANIFEST]));
                    let era = bytes.map(Manifest::parse).transpose()?.filter(|era| era.fleet() == fleet);
                    strays.extend(era.map(|era| (EraId::from(&era), era.previous())));
                }
            }
        }
        Ok((strays, seen.len() + explained.map_or(0, |it| it.len() / LISTED_FOR_ONE_READ)))
    }

    fn certified(&self, tips: &[EraId]) -> Result<Certified> {
        let mut known = Certified::default();
        for tip in tips {
            known.unlisted.insert(tip.manifest);
            let Some(manifest) = Error::unless_lost(self.manifest(tip.manifest))? else { continue };
            known.unlisted.extend(manifest.objects().map(|(object, _)| object));
            let line = self.line(&manifest);
            for number in (1..Error::unless_lost(line.last_old_era())?.unwrap_or(tip.number)).rev() {
                if Error::unless_lost(line.id_of(number))?.flatten().is_some_and(|id| !known.unlisted.insert(id)) {
                    break;
                }
            }
            known.lines.push(line);
        }
        Ok(known)
    }
}
