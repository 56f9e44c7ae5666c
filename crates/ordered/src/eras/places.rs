//! One record for each of a plant's places. Its status, its copies and its start all go by those.

use crate::Plant;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Archive, Certificate, EraId, Manifest, Record, Search};
use twinlaw_exchange::Provenance;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash};
use twinlaw_replica::{Code, Error, Result};

/// The names of the places at which this plant has found an id.
const KNOWN_NOTE: &str = "archives";
const BARE: &str = "it has no sound file `id`. Mount it again, or if it is new or has been replaced, fill it with \
    `twinlaw archive mend`";
/// With no era in any place, there is nothing to fill it from.
const ALL_BARE: &str =
    "it has no sound file `id`. Mount it again, or if it is new or has been replaced, run `twinlaw archive accept`";
pub const STAND_IN: &str = "it stands in for another archive that was there before, and which may have later \
    eras. Mount that one again, or if it is lost, run `twinlaw archive accept` with this very path";
const TWIN: &str = "it has the same id as another archive, and a share that belongs there may have later eras. \
    Mount that share, or if there is none, run `twinlaw archive accept` with this very path";
/// A round copies about this many eras to a place that is behind, and then sees to its other work.
const FILLED_ERAS: u32 = 16;

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct PlaceStatus {
    pub place: String,
    pub id: Option<Hash>,
    /// Why it does not count as a copy just now.
    pub problem: Option<String>,
}

#[derive(Debug, Clone)]
struct Surveyed {
    name: String,
    /// Or why what it has is unknown.
    record: Result<Record, String>,
    /// This plant has used an archive before, under any name, or has lost the store, or the later one, that would say so.
    may_have_been_archive: bool,
    /// Why it lacks eras that it should have.
    lag: Option<String>,
}

/// What one survey found, in the order of the command line.
#[derive(Debug, Clone, Default)]
pub(crate) struct Places(Vec<Surveyed>);

impl Surveyed {
    fn id(&self) -> Option<Hash> {
        self.record.as_ref().ok()?.id
    }
}

impl Places {
    fn records(&self) -> impl Iterator<Item = &Record> + Clone {
        self.0.iter().flat_map(|place| &place.record)
    }

    fn is_all_empty(&self) -> bool {
        self.records().all(|it| it.latest().is_none())
    }

    /// Why nothing is written there.
    fn unusable(&self, index: usize) -> Option<String> {
        let twin = |id| self.0[..index].iter().find(|it| it.id() == Some(id)).map(|it| &it.name);
        match &self.0[index].record {
            Err(error) => Some(error.clone()),
            Ok(Record { id: None, .. }) => Some(if self.is_all_empty() { ALL_BARE } else { BARE }.to_owned()),
            Ok(Record { id: Some(id), .. }) => {
                twin(*id).map(|twin| format!("it has the same id as {twin}, so the two count once"))
            }
        }
    }

    fn problem(&self, index: usize) -> Option<String> {
        self.unusable(index).or_else(|| self.0[index].lag.clone())
    }

    pub fn status(&self) -> Vec<PlaceStatus> {
        let status = |(index, it): (_, &Surveyed)| PlaceStatus {
            place: it.name.clone(),
            id: it.id(),
            problem: self.problem(index),
        };
        self.0.iter().enumerate().map(status).collect()
    }

    fn among(&self, all: &Archive, least: usize, problem: impl Fn(usize) -> Option<String>) -> Result<Archive, String> {
        let indexes = Vec::from_iter((0..self.0.len()).filter(|index| problem(*index).is_none()));
        if indexes.len() >= least {
            return Ok(all.among(&indexes, least));
        }
        let problems =
            self.0.iter().enumerate().filter_map(|(index, it)| Some(format!("{}: {}", it.name, problem(index)?)));
        let why = problems.reduce(|all, next| format!("{all}; {next}"));
        Err(why.unwrap_or_else(|| "give another --archive, or a lower --min-archives".to_owned()))
    }

    /// The different places that answer with an id.
    pub fn usable(&self, all: &Archive) -> Result<Archive> {
        let failed = |why| Error::new(Code::Unreachable, format!("no archive can be used: {why}"));
        self.among(all, 1, |index| self.unusable(index)).map_err(failed)
    }

    /// Those of them that lack no era, if there are `least`.
    pub fn copies(&self, all: &Archive, least: usize) -> Result<Archive> {
        let failed = |why| format!("nothing is dropped until {least} different archives have it: {why}");
        self.among(all, least, |index| self.problem(index)).map_err(|why| Error::new(Code::Unreachable, failed(why)))
    }

    /// The ids of the places that count as [copies](Places::copies).
    pub fn ids_of_copies(&self) -> impl Iterator<Item = Hash> {
        self.0.iter().enumerate().filter(|(index, _)| self.problem(*index).is_none()).filter_map(|(_, it)| it.id())
    }

    /// The latest eras of all places, and the tips of their rival lines.
    pub fn tips(&self) -> BTreeMap<EraId, &Certificate> {
        let mut tips = Vec::from_iter(self.records().flat_map(Record::tips));
        tips.sort_by_key(|it| it.attestations.len());
        tips.into_iter().map(|it| (it.era, it)).collect()
    }

    /// The files that show this era.
    pub fn files_of(&self, era: EraId) -> Vec<String> {
        let records = self.0.iter().filter_map(|place| Some((&place.name, place.record.as_ref().ok()?)));
        let files = records.flat_map(|(place, record)| record.certificates.iter().map(move |it| (place, it)));
        files.filter(|(_, (_, it))| it.era == era).map(|(place, (name, _))| format!("{place}/{name}")).collect()
    }

    /// A place that may have eras which no certificate here shows, and why.
    pub fn unknown(&self) -> Option<String> {
        self.0.iter().find_map(|place| {
            let why = match &place.record {
                Err(error) => error,
                Ok(Record { id: None, .. }) if self.is_all_empty() && place.may_have_been_archive => ALL_BARE,
                Ok(record) => record.doubt_among(self.records())?,
            };
            Some(format!("{}: {why}", place.name))
        })
    }

    /// A place that has not answered with an id, and why.
    pub fn unheard(&self) -> Option<String> {
        let index = self.0.iter().position(|place| place.id().is_none())?;
        Some(format!("{}: {}", self.0[index].name, self.unusable(index)?))
    }

    /// The same, or else a place that stands in for one that may have had more. One that has another's id may do so too.
    pub fn doubted(&self) -> Option<String> {
        let doubt = |place: &Surveyed| {
            Some(format!("{}: {}", place.name, why_it_may_cover(place.record.as_ref().ok()?, self.records())?))
        };
        self.unheard().or_else(|| self.0.iter().find_map(doubt))
    }

    /// Finds out whether suspect twins are only one place under several names.
    fn probe_twins(&mut self, all: &Archive, earlier: &Places, fresh: Hash) {
        let suspects = self.records().filter(|it| it.is_suspect_twin_among(self.records()));
        for id in BTreeSet::from_iter(suspects.map(|it| it.id)) {
            let twins = Vec::from_iter((0..self.0.len()).filter(|index| self.0[*index].id() == id));
            let is_proved = |index: &usize| {
                earlier.0.get(*index).is_some_and(|was| was.record.iter().any(|it| it.id == id && it.has_no_copy))
            };
            // If this fails, or another plant's probe comes between, the next survey tries again.
            let are_one = twins.iter().all(is_proved) || all.among(&twins, 1).are_one_place(fresh).unwrap_or(false);
            for index in twins {
                self.0[index].record.iter_mut().for_each(|it| it.has_no_copy = are_one);
            }
        }
    }

    /// Accepts each place that has this era, which must be the fleet's latest, as the one that belongs at its address.
    pub fn accept(&self, all: &Archive, era: &Manifest) -> Result<()> {
        let (archive, usable) = (self.usable(all)?, self.usable_records());
        let records = || usable.iter().map(|(_, record)| *record);
        let is_due = |record: &Record| {
            (record.is_stand_in || !record.is_listed_by(records())) && record.tips().any(|tip| tip.era == era.into())
        };
        let due = records().enumerate().filter(|(_, record)| is_due(record));
        let accepted = Vec::from_iter(due.map(|(index, _)| archive.accept(index, era.fleet(), None)));
        Ok(accepted.into_iter().collect::<twinlaw_archive::Result<()>>()?)
    }

    pub fn ids(&self) -> BTreeSet<Hash> {
        self.0.iter().filter_map(Surveyed::id).collect()
    }

    /// Each place's id and latest era.
    pub fn outline(&self) -> Vec<(Option<Hash>, u32)> {
        self.records().map(|it| (it.id, it.eras())).collect()
    }

    /// Whether each usable place names this era as its latest, or as the tip of a rival line.
    pub fn all_show(&self, era: EraId) -> bool {
        let shows = |it: &Record| it.tips().any(|tip| tip.era == era) && it.announced == it.latest().map(|it| it.era);
        self.usable_records().iter().all(|(_, record)| shows(record))
    }

    fn usable_records(&self) -> Vec<(usize, &Record)> {
        let usable = self.0.iter().enumerate().filter(|(index, _)| self.unusable(*index).is_none());
        usable.filter_map(|(index, place)| Some((index, place.record.as_ref().ok()?))).collect()
    }

    /// Gives each usable place what it lacks of an era's line, and then the certificate. Afterwards, only those that have all
    /// of it count as copies. It says whether some place has come nearer to that, and has further to go.
    pub fn publish(&mut self, all: &Archive, certificate: &Certificate, era: &Manifest) -> Result<bool> {
        let (archive, usable) = (self.usable(all)?, self.usable_records());
        let (indexes, records): (Vec<_>, Vec<_>) = usable.into_iter().unzip();
        let records = Vec::from_iter(records.into_iter().enumerate());
        let reached = archive.publish((certificate, &archive.line(era)), &records, FILLED_ERAS);
        let is_filling = reached.iter().flatten().any(|number| *number < era.era());
        for (index, reached) in indexes.into_iter().zip(reached) {
            self.0[index].lag = match reached {
                Ok(number) => lag(number, era.era()),
                Err(error) => Some(format!("it cannot be given era {} and all before: {error}", era.era())),
            };
        }
        Ok(is_filling)
    }

    /// Whether each copy is still the same place, and has this era. One that got a new id between two questions could have
    /// passed for two.
    pub fn still_keep(&self, all: &Archive, era: &Manifest) -> Result<bool> {
        let archive = self.usable(all)?;
        for (index, place) in self.0.iter().enumerate().filter(|(index, _)| self.problem(*index).is_none()) {
            let record = all.survey(index, era.fleet(), Search::Quick)?;
            if record.id != place.id() || archive.line(era).kept_by(&record)? < era.era() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Why a place with an id may be in the stead of a share that is not mounted.
pub fn why_it_may_cover<'a>(record: &Record, all: impl Iterator<Item = &'a Record> + Clone) -> Option<&'static str> {
    let twin = record.is_suspect_twin_among(all.clone()).then_some(TWIN);
    twin.or_else(|| record.stands_in_among(all).then_some(STAND_IN))
}

fn lag(kept: u32, wanted: u32) -> Option<String> {
    (kept < wanted).then(|| format!("it lacks the eras after {kept}, which plants copy to it from another archive"))
}

impl Plant {
    /// Asks each place what it has. `seed` must be fresh. A place that never had an id gets one only if the fleet `is_founding`,
    /// since once it has an era, the empty folder under a share that is not mounted would pass for a copy.
    pub(super) fn survey_places(
        &self,
        archive: &Archive,
        earlier: &Places,
        search: Search,
        seed: u64,
        is_founding: bool,
    ) -> Places {
        let noted = self.note(KNOWN_NOTE).and_then(|bytes| BTreeSet::<String>::from_cbor(&bytes).ok());
        let (mut known, fleet) = (noted.unwrap_or_default(), self.identity().fleet());
        let floor = self.store().snapshot().floor().map_or(0, |(_, era)| era.era());
        let has_history = self.store().snapshot().has_history();
        let is_restored = self.is_restored() && has_history;
        let may_have_been_archive =
            !known.is_empty() || self.provenance() == Provenance::Lost || is_restored || floor > 0;
        let names = Vec::from_iter(archive.places().map(ToString::to_string));
        let survey = |index: usize| {
            let record = archive.survey(index, fleet, search).map_err(|error| error.to_string());
            let lag = record.as_ref().ok().and_then(|it| lag(it.eras(), floor));
            Surveyed { name: names[index].clone(), record, may_have_been_archive, lag }
        };
        let mut places = Places(archive.at_once(names.len(), survey));
        let may_name = is_founding && places.records().all(|it| it.latest().is_none() && it.damaged.is_empty());
        let fresh = |index: usize| Hash(Domain::Key.hash(&(self.identity().id(), (seed, index as u64)).to_cbor()));
        for (index, place) in places.0.iter_mut().enumerate() {
            if may_name && !known.contains(&place.name) && matches!(place.record, Ok(Record { id: None, .. })) {
                let named = archive
                    .place_id(index, fleet, Some(fresh(index)))
                    .and_then(|_| archive.survey(index, fleet, search));
                place.record = named.map_err(|error| error.to_string());
            }
            let ids = earlier.0.get(index).and_then(Surveyed::id).zip(place.id());
            if let Some((was, now)) = ids.filter(|(was, now)| was != now) {
                tracing::warn!(place = place.name, %was, %now, "an archive has another id");
            }
            known.extend(place.id().map(|_| place.name.clone()));
        }
        places.probe_twins(archive, earlier, fresh(places.0.len()));
        // A full disk must not keep a plant from dropping. The next survey tries again.
        let _: Result<()> = self.set_note(KNOWN_NOTE, Some(&known.to_cbor()));
        places
    }
}
