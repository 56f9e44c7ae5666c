//! What one place has: its id and its certificates. A place that cannot say has no record, and is never taken for empty.

use crate::addresses::Addresses;
use crate::{Archive, Certificate, EraId, Error, Result};
use std::io::ErrorKind;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{FleetId, Hash};

const ERAS: &str = "eras";
pub(crate) const LINES: &str = "lines";
pub(crate) const LATEST: &str = "eras/latest";
/// Eras that come quickly may get no certificate of their own. So many are tried in a place that cannot be listed.
const FIRST_ERAS: u32 = 8;

pub(crate) fn era_name(number: u32) -> String {
    format!("{ERAS}/{number:010}")
}

pub(crate) fn line_name(number: u32) -> String {
    format!("{LINES}/{number:010}")
}

/// What a place has under a certificate's name.
pub(crate) enum Filed {
    Absent,
    /// No plant of this fleet has signed it, or it is of another era than its name says.
    Damaged,
    Sound(Certificate),
}

/// How a place's latest certificate is sought.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// Its certificates are listed only if it has no sound copy of a recent one.
    Quick,
    Thorough,
}

/// A place with no certificate is *empty*. Any other was given all of each era that it has a certificate of, and all before.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Record {
    /// None if it has no sound file `id`, as the empty folder under a share that is not mounted.
    pub id: Option<Hash>,
    /// It was empty and has been filled from other places, at an address where the fleet had an archive. That archive may be a
    /// share that is not mounted, and may have later eras.
    pub is_stand_in: bool,
    /// Each other place with its id has [proved](Archive::are_one_place) to be this very place. A survey leaves it false.
    pub has_no_copy: bool,
    /// None with no id.
    address: Option<Hash>,
    listed: Addresses,
    /// The certificates from `eras/latest` on, and then the tip of each rival line, each with its file's name.
    pub certificates: Vec<(String, Certificate)>,
    /// The era that `eras/latest` names. No place gets that until each that answers has the era's own certificate.
    pub announced: Option<EraId>,
    /// The names of the certificates that were found damaged.
    pub damaged: Vec<String>,
    /// Why it may have an era that none of its certificates shows, and the highest number that there is a sign of.
    pub doubt: Option<(u32, String)>,
}

impl Record {
    pub fn tips(&self) -> impl Iterator<Item = &Certificate> {
        self.certificates.iter().map(|(_, certificate)| certificate)
    }

    pub fn latest(&self) -> Option<&Certificate> {
        self.tips().max_by_key(|it| it.era)
    }

    /// The number of its latest era, or 0.
    pub fn eras(&self) -> u32 {
        self.latest().map_or(0, |it| it.era.number)
    }

    /// Its doubt, unless another place goes as far with none.
    pub fn doubt_among<'a>(&self, all: impl IntoIterator<Item = &'a Record>) -> Option<&str> {
        let (number, why) = self.doubt.as_ref()?;
        all.into_iter().all(|other| other.doubt.is_some() || other.eras() < *number).then_some(why)
    }

    /// Whether it is a stand-in, or the place that was last in use at its address is none of these.
    pub fn stands_in_among<'a>(&self, mut all: impl Iterator<Item = &'a Record> + Clone) -> bool {
        let last = self.last_at_address(&Addresses::merged(all.clone().map(|it| &it.listed)));
        self.is_stand_in || (last.is_some() && all.all(|it| it.id != last))
    }

    /// Whether it shares its id with another of these, and may be at the address of a share that is not mounted. If nothing says
    /// which place was last in use there, only a copy is suspect.
    pub fn is_suspect_twin_among<'a>(&self, mut all: impl Iterator<Item = &'a Record> + Clone) -> bool {
        let is_twin = self.id.is_some() && all.clone().filter(|it| it.id == self.id).count() > 1;
        is_twin
            && match self.last_at_address(&Addresses::merged(all.clone().map(|it| &it.listed))) {
                Some(last) => all.all(|it| it.id != Some(last)),
                None => !self.has_no_copy,
            }
    }

    fn last_at_address(&self, listed: &Addresses) -> Option<Hash> {
        listed.id_at(self.address?)
    }

    /// Whether each of these lists it as the place that is in use at its address, as of its latest era.
    pub fn is_listed_by<'a>(&self, mut all: impl Iterator<Item = &'a Record>) -> bool {
        let Some(address) = self.address else { return false };
        all.all(|it| it.listed.id_at(address) == self.id && it.listed.era_at(address) >= self.eras())
    }

    /// The names of the damaged files of rival lines.
    pub fn damaged_lines(&self) -> impl Iterator<Item = &String> {
        self.damaged.iter().filter(|name| name.starts_with(LINES))
    }

    fn note_damage(&mut self, name: String, number: u32) {
        self.doubt = self.doubt.take().max(Some((number, format!("its certificate {name} is damaged"))));
        self.damaged.push(name);
    }
}

impl Archive {
    pub(crate) fn filed(&self, index: usize, name: &str, fleet: FleetId) -> Result<Filed> {
        let Some(bytes) = self.places[index].find(name)? else { return Ok(Filed::Absent) };
        let signed = Certificate::from_cbor(&bytes).ok().filter(|it| it.signers(fleet).next().is_some());
        Ok(signed.map_or(Filed::Damaged, Filed::Sound))
    }

    pub(crate) fn numbered(&self, index: usize, number: u32, fleet: FleetId) -> Result<Filed> {
        Ok(match self.filed(index, &era_name(number), fleet)? {
            // One of a later era stands in for one that was damaged.
            Filed::Sound(other) if other.era.number < number => Filed::Damaged,
            filed => filed,
        })
    }

    /// Reads the record of one place. It writes nothing.
    pub fn survey(&self, index: usize, fleet: FleetId, search: Search) -> Result<Record> {
        let labelled = || {
            let label = self.label(index, fleet, None)?;
            Ok((label, label.map(|_| self.address(index)).transpose()?))
        };
        let others = || self.both(|| self.addresses(index), || self.filed(index, LATEST, fleet));
        let ((label, address), (listed, latest)) = self.both(labelled, others)?;
        let (id, is_stand_in) = (label.map(|it| it.id), label.is_some_and(|it| it.is_stand_in));
        let record = Record { id, is_stand_in, address, listed, ..Record::default() };
        // A rival line gets its file before it loses `eras/latest`, so those files are read after that one.
        let eras = || self.read_eras(index, fleet, (search, &latest), record.clone());
        let (mut record, lines) = self.both(eras, || self.read_lines(index, fleet))?;
        for (number, filed) in (1..).zip(lines) {
            match filed {
                Filed::Absent => {}
                Filed::Damaged => record.note_damage(line_name(number), record.eras().max(1)),
                Filed::Sound(tip) => record.certificates.push((line_name(number), tip)),
            }
        }
        if record.certificates.is_empty() {
            self.require_id(index, fleet, record.id)?;
        }
        Ok(record)
    }

    /// The files of rival lines, from the first on.
    fn read_lines(&self, index: usize, fleet: FleetId) -> Result<Vec<Filed>> {
        let mut lines = Vec::new();
        while !matches!(lines[..], [.., Filed::Absent, Filed::Absent]) {
            let read = |step: usize| self.filed(index, &line_name((lines.len() + step) as u32), fleet);
            // A survey looks past one lost file.
            let more = match lines.last() {
                Some(Filed::Absent) => vec![read(1)?],
                _ => <[_; 2]>::from(self.both(|| read(1), || read(2))?).into(),
            };
            lines.extend(more);
        }
        Ok(lines)
    }

    /// A share may be mounted, or taken away, between any two requests.
    fn require_id(&self, index: usize, fleet: FleetId, id: Option<Hash>) -> Result<()> {
        let is_same = self.place_id(index, fleet, None)? == id;
        if is_same { Ok(()) } else { Err(Error::Changed { place: self.places[index].place.to_string() }) }
    }

    /// Adds the numbered certificates that go on from what the place has as `eras/latest`.
    fn read_eras(
        &self,
        index: usize,
        fleet: FleetId,
        (search, latest): (Search, &Filed),
        mut whole: Record,
    ) -> Result<Record> {
        let record = &mut whole;
        match latest {
            Filed::Absent => {}
            Filed::Damaged => record.damaged.push(LATEST.to_owned()),
            Filed::Sound(latest) => {
                record.announced = Some(latest.era);
                record.certificates.push((LATEST.to_owned(), latest.clone()));
            }
        }
        // Gives whether the place has that file, and whether it is sound.
        let read = |number, record: &mut Record| -> Result<Option<bool>> {
            let filed = self.numbered(index, number, fleet)?;
            let is_sound = matches!(filed, Filed::Sound(_));
            match filed {
                Filed::Absent => return Ok(None),
                Filed::Damaged => record.note_damage(era_name(number), number),
                Filed::Sound(certificate) => record.certificates.push((era_name(number), certificate)),
            }
            Ok(Some(is_sound))
        };
        let mut last = record.eras();
        let listed = match record.announced.is_none() || search == Search::Thorough {
            true => self.numbers_after(index, last)?,
            false => None,
        };
        let is_guess = listed.is_none() && record.announced.is_none();
        let numbers = if is_guess { Vec::from_iter(1..=FIRST_ERAS) } else { listed.unwrap_or_default() };
        for number in numbers.into_iter().rev() {
            let Some(is_sound) = read(number, record)? else { continue };
            last = last.max(number);
            if is_sound {
                break;
            }
        }
        // Plants race to write `eras/latest`, so a later era may have lost.
        while last < u32::MAX && read(last + 1, record)?.is_some() {
            last += 1;
        }
        if is_guess && (last > 0 || !record.damaged.is_empty()) {
            record.doubt = Some((last.max(1), format!("it has no sound file {LATEST}, and refuses to list {ERAS}/")));
        }
        Ok(whole)
    }

    /// The numbers of a place's later certificates, ascending. None if it does not list them.
    fn numbers_after(&self, index: usize, after: u32) -> Result<Option<Vec<u32>>> {
        let watched = &self.places[index];
        let names = match watched.place.list(ERAS, &format!("{after:010}")) {
            Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(None),
            names => names.map_err(watched.failed(ERAS))?,
        };
        let mut numbers = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok()).filter(|it| *it > after));
        numbers.sort_unstable();
        Ok(Some(numbers))
    }

    /// The name of a place's certificate of an era, if it has one of which any byte is wrong.
    pub fn flawed_certificate(&self, index: usize, number: u32, fleet: FleetId) -> Result<Option<String>> {
        let is_flawed = match self.numbered(index, number, fleet)? {
            Filed::Absent => false,
            Filed::Damaged => true,
            Filed::Sound(certificate) => !certificate.is_flawless(fleet),
        };
        Ok(is_flawed.then(|| era_name(number)))
    }

    /// The certificate with most signers that any place has under an era's number, among those that pass `test`.
    pub fn certificate(&self, number: u32, fleet: FleetId, test: impl Fn(EraId) -> bool) -> Option<Certificate> {
        let found = (0..self.places.len()).filter_map(|index| match self.numbered(index, number, fleet) {
            Ok(Filed::Sound(certificate)) if test(certificate.era) => Some(certificate.flawless(fleet)),
            _ => None,
        });
        found.max_by_key(|it| it.attestations.len())
    }
}
