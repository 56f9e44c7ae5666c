//! Leaving an era's certificate in places, for those who have no plant to ask.
//!
//! A place gets a certificate only after all that it certifies. No certificate is replaced by one of another line: the
//! greatest era is named by `eras/latest`, and the tip of each other line by a file in `lines/`.

use crate::record::{Filed, LATEST, LINES, era_name, line_name};
use crate::{Archive, Certificate, Depth, EraId, Error, Line, Record, Result, Search};
use twinlaw_history::FleetId;
use twinlaw_history::cbor::Codec;

/// A write that has just failed may have left other bytes. Older copies are looked at only for their size, and so are those
/// that this plant read back as it signed their era.
const READ_ERAS: u32 = 8;
/// No fleet has so many splits.
const LINES_MAX: u32 = 10_000;

impl Archive {
    /// Brings some places, given by index with their records, up to the certificate's era, which is the tip of `line`. A place
    /// that lacks more than `eras_max` eras may get only an earlier certificate. For each, it gives the era that it has reached.
    pub fn publish(
        &self,
        (certificate, line): (&Certificate, &Line),
        places: &[(usize, &Record)],
        eras_max: u32,
    ) -> Vec<Result<u32>> {
        let fleet = line.tip().fleet();
        // Each step is taken in all places before the next, so that they differ for as short a time as can be.
        let filled = self.in_each(places, places.iter().map(|_| Ok(())), |index, record, ()| {
            Ok(self.fill(index, record, line, eras_max)?.unwrap_or_else(|| certificate.clone()))
        });
        let filed = self.in_each(places, filled, |index, record, reached| {
            self.survey_again(index, record, reached.era, fleet)?;
            Ok((self.file(index, reached, fleet)?, reached.clone()))
        });
        self.in_each(places, filed, |index, record, (rival, reached)| {
            self.announce(index, record, (reached, line), rival.clone()).map(|()| reached.era.number)
        })
    }

    /// Takes one step at once in each of the places where the step `before` has not failed.
    fn in_each<B: Sync, T: Send>(
        &self,
        places: &[(usize, &Record)],
        before: impl IntoIterator<Item = Result<B>>,
        step: impl Fn(usize, &Record, &B) -> Result<T> + Sync,
    ) -> Vec<Result<T>> {
        let before = Vec::from_iter(before);
        let after =
            self.at_once(places.len(), |at| before[at].as_ref().map(|it| step(places[at].0, places[at].1, it)).ok());
        before.into_iter().zip(after).map(|(before, after)| before.and_then(|_| after.expect("it was taken"))).collect()
    }

    /// Fails if the place has been swapped, or put back to a backup, since it had that record and was given this era.
    fn survey_again(&self, index: usize, before: &Record, given: EraId, fleet: FleetId) -> Result<Record> {
        let (record, watched) = (self.survey(index, fleet, Search::Quick)?, &self.places[index]);
        let shown = record.tips().map(|it| it.era).filter(|era| *era != given || record.announced == Some(given)).max();
        if record.id != before.id || shown < before.announced {
            return Err(Error::Changed { place: watched.place.to_string() });
        }
        watched.touch(given.manifest, 1).map(|()| record)
    }

    /// Copies to a place the eras of a line that it lacks, with their photos. If it stops early, it gives the certificate of the last.
    fn fill(&self, index: usize, record: &Record, line: &Line, eras_max: u32) -> Result<Option<Certificate>> {
        let (kept, last, place) = (line.kept_by(record)?, line.tip().era(), self.among(&[index], 1));
        for number in kept + 1..=last {
            let era = match line.era(number) {
                Err(error) if self.accepts_loss && error.is_bad_copy() => continue,
                era => era?,
            };
            let is_unread = last - number < READ_ERAS && !self.places[index].take_read_back(era.id());
            place.secure_from(Some(self), &era, if is_unread { Depth::Bytes } else { Depth::Size })?;
            self.fill_photos(index, &era)?;
            if number < last
                && number - kept >= eras_max
                && let reached @ Some(_) = self.certificate(number, era.fleet(), |it| it.manifest == era.id())
            {
                return Ok(reached);
            }
        }
        Ok(None)
    }

    /// Gives a place that has an era the certificate of it that another has, if its own is absent or flawed. A damaged one that no
    /// place can make good gives way to that of a `later` era.
    pub fn mend_certificate(&self, index: usize, era: EraId, later: &Certificate, fleet: FleetId) -> Result<()> {
        let copy = |era: EraId| self.certificate(era.number, fleet, |it| it == era);
        let better = match self.numbered(index, era.number, fleet)? {
            Filed::Absent => return copy(era).map_or(Ok(()), |it| self.file(index, &it, fleet).map(drop)),
            Filed::Sound(own) if own.is_flawless(fleet) => return Ok(()),
            Filed::Sound(own) => copy(own.era).unwrap_or_else(|| own.flawless(fleet)),
            Filed::Damaged => copy(era).unwrap_or_else(|| later.clone()),
        };
        self.replace(index, &era_name(era.number), &better)
    }

    /// Writes a certificate in place of whatever has this name. That must be damaged, or of the same line.
    pub fn replace(&self, index: usize, name: &str, certificate: &Certificate) -> Result<()> {
        let watched = &self.places[index];
        watched.place.put(name, certificate.to_cbor().into()).map_err(watched.failed(name))
    }

    fn claim(&self, index: usize, name: &str, certificate: &Certificate) -> Result<bool> {
        let watched = &self.places[index];
        watched.place.put_if_absent(name, certificate.to_cbor().into()).map_err(watched.failed(name))
    }

    /// Writes a certificate under its era's number. If that of a rival era is there, it gives that instead.
    fn file(&self, index: usize, certificate: &Certificate, fleet: FleetId) -> Result<Option<Certificate>> {
        let (name, read) = (era_name(certificate.era.number), || self.numbered(index, certificate.era.number, fleet));
        let there = match read()? {
            Filed::Absent if self.claim(index, &name, certificate)? => return Ok(None),
            Filed::Absent => read()?,
            there => there,
        };
        match there {
            Filed::Absent => Err(Error::Changed { place: self.places[index].place.to_string() }),
            Filed::Sound(rival) if rival.era != certificate.era => Ok(Some(rival)),
            Filed::Sound(same) if same.worth(fleet) >= certificate.worth(fleet) => Ok(None),
            _ => self.replace(index, &name, certificate).map(|()| None),
        }
    }

    /// Has a survey of the place find this certificate's era, and each other that it has. Of two plants that publish rivals at
    /// once, at least one sees the other's, since each has filed its own before it looks.
    fn announce(
        &self,
        index: usize,
        before: &Record,
        (own, line): (&Certificate, &Line),
        rival: Option<Certificate>,
    ) -> Result<()> {
        let fleet = line.tip().fleet();
        let record = self.survey_again(index, before, own.era, fleet)?;
        let (kept, main): (Vec<_>, Vec<_>) = record.certificates.iter().partition(|(name, _)| name.starts_with(LINES));
        let mut seen = Vec::from_iter(main.iter().map(|(_, it)| it).chain(&rival).chain([own]).cloned());
        for number in before.eras().max(record.announced.map_or(1, |it| it.number + 1))..own.era.number {
            if let Filed::Sound(passed) = self.numbered(index, number, fleet)? {
                seen.push(passed);
            }
        }
        let greatest = seen.iter().max_by_key(|it| it.worth(fleet)).expect("its own is among them").flawless(fleet);
        let leads_to = |earlier: &Certificate, later: &Certificate| -> Result<bool> {
            if earlier.era.number >= later.era.number {
                return Ok(earlier.era == later.era);
            }
            let found = match line.has(later.era)? {
                true => line.has(earlier.era),
                false => self.manifest(later.era.manifest).and_then(|later| self.line(&later).has(earlier.era)),
            };
            Ok(Error::unless_lost(found)? == Some(true))
        };
        let mut kept = Vec::from_iter(kept.into_iter().cloned());
        for tip in &seen {
            if !leads_to(tip, &greatest)? {
                self.keep(index, (&tip.flawless(fleet), fleet), &mut kept, leads_to)?;
            }
        }
        match main.iter().any(|(name, it)| name == LATEST && it.worth(fleet) >= greatest.worth(fleet)) {
            true => self.places[index].settle(LATEST),
            false => self.replace(index, LATEST, &greatest),
        }
    }

    /// Leaves the tip of a rival line in `lines/`, where `kept` are. A line that grows keeps its file.
    fn keep(
        &self,
        index: usize,
        (tip, fleet): (&Certificate, FleetId),
        kept: &mut Vec<(String, Certificate)>,
        leads_to: impl Fn(&Certificate, &Certificate) -> Result<bool>,
    ) -> Result<()> {
        for name in (1..=LINES_MAX).map(line_name) {
            let known = kept.iter().rfind(|(it, _)| *it == name).map(|(_, there)| Filed::Sound(there.clone()));
            if known.is_some() || !self.claim(index, &name, tip)? {
                match known.map_or_else(|| self.filed(index, &name, fleet), Ok)? {
                    Filed::Sound(there) if leads_to(tip, &there)? => return self.places[index].settle(&name),
                    Filed::Sound(there) if leads_to(&there, tip)? => self.replace(index, &name, tip)?,
                    _ => continue,
                }
            }
            kept.push((name, tip.clone()));
            return Ok(());
        }
        Err(Error::Format(format!("it has more than {LINES_MAX} rival lines of eras")))
    }
}
