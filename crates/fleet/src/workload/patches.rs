//! What tablets follow and record.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use serde::Serialize;
use twinlaw_history::PhotoId;

use super::inspection::{Inspector, UNIT};
use super::random::pick;
use super::shape::CHARACTERISTICS;
use super::{EPOCH_MS, Part, Workload, photo_id};

const SHIFT_MS: i64 = 8 * 3_600_000;
const WORDS: &str = "burr scratch near on the flange bore edge seen after deburring coating thin root blade cleaned \
    checked again under lamp light dent within limits per sheet zone left right inner outer face thread worn fixture";

/// A patch as the API takes it.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Patch {
    pub kind: &'static str,
    pub part: String,
    pub by: String,
    #[serde(serialize_with = "rfc_3339", rename = "at")]
    pub at_ms: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub characteristic: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gauge: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verdict: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lower: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upper: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub fields: BTreeMap<&'static str, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment: Option<Photo>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Photo {
    name: String,
    r#type: &'static str,
    pub base64: String,
    #[serde(skip)]
    pub id: PhotoId,
}

fn rfc_3339<S: serde::Serializer>(at_ms: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&jiff::Timestamp::from_millisecond(*at_ms).map_err(serde::ser::Error::custom)?)
}

/// What a tablet does on one part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visit {
    pub part: Part,
    pub measurements: u32,
    notes: u32,
    pub photos: u32,
}

impl Workload {
    /// The parts that a tablet is given for one shift. The shifts of all tablets walk through the serial numbers.
    fn own_parts(&self, shift: u32, tablet: u32) -> impl Iterator<Item = Part> {
        let shape = &self.shape;
        let listed = u64::from(shape.tablet_parts().max(shape.worklist_parts) - shape.shared_parts() - 1);
        let first = (u64::from(shift) * u64::from(shape.tablets) + u64::from(tablet)) * listed;
        let parts = u64::from(shape.parts());
        let mut rng = self.stream("returning parts", &[shift, tablet]);
        (first..first + listed).map(move |n| self.in_or_before_shift(shift, Part::Serial((n % parts) as u32), &mut rng))
    }

    /// The parts that a tablet keeps through every shift, unless parts retire.
    fn shared_parts(&self, shift: u32, tablet: u32) -> Vec<Part> {
        let mut rng = self.stream("shared parts", &[tablet]);
        let mut parts = BTreeSet::new();
        while parts.len() < self.shape.shared_parts() as usize {
            parts.insert(self.in_shift(shift, self.popular_part(&mut rng)));
        }
        parts.into_iter().collect()
    }

    /// What a tablet follows while it records `shift`. It swaps to the next shift's list as it reconnects.
    pub fn worklist(&self, shift: u32, tablet: u32) -> Vec<Part> {
        let assembly = (tablet < self.shape.assembly_tablets).then_some(Part::SharedAssembly);
        let mut listed = BTreeSet::new();
        let parts = self.own_parts(shift, tablet).chain(self.shared_parts(shift, tablet)).chain(assembly);
        parts.filter(|part| listed.insert(*part)).collect()
    }

    /// A tablet's shift, in the order of recording. Its first article comes last.
    pub fn visits(&self, shift: u32, tablet: u32) -> Vec<Visit> {
        let shape = &self.shape;
        let count = shape.tablet_parts();
        let own = self.own_parts(shift, tablet).take((count - shape.shared_parts() - 1) as usize);
        let parts = own.chain(self.shared_parts(shift, tablet)).chain([Part::FirstArticle { shift, tablet }]);
        let visit = |(index, part)| {
            let share = |total: u32| total / count + u32::from(index < total % count);
            Visit { part, measurements: share(shape.patches), notes: share(shape.notes), photos: share(shape.photos) }
        };
        let mut visits: Vec<Visit> = (0..).zip(parts).map(visit).collect();
        if tablet < shape.assembly_tablets {
            let assembly = Visit { part: Part::SharedAssembly, measurements: CHARACTERISTICS, notes: 0, photos: 0 };
            visits.insert(visits.len() - 1, assembly);
        }
        visits
    }

    /// The first of [`Workload::visits`] with its measurements, and the measurements of the last.
    pub fn ends_of_shift(&self, shift: u32, tablet: u32) -> ((Part, u32), u32) {
        let (count, patches) = (self.shape.tablet_parts(), self.shape.patches);
        let own = self.own_parts(shift, tablet).next().filter(|_| count > self.shape.shared_parts() + 1);
        let drawn = || {
            let first = self.visits(shift, tablet)[0];
            (first.part, first.measurements)
        };
        (own.map_or_else(drawn, |part| (part, patches.div_ceil(count))), patches / count)
    }

    /// Every patch of a tablet's shift, made as it is asked for.
    pub fn shift_patches(&self, shift: u32, tablet: u32) -> impl Iterator<Item = (Part, Patch)> {
        let mut inspector = self.inspector(shift, tablet);
        let mut photos = self.first_photo(shift, tablet)..;
        let steps = |visit: Visit| (0..visit.measurements + visit.notes).map(move |index| (visit, index));
        self.visits(shift, tablet).into_iter().flat_map(steps).map(move |(visit, index)| {
            let patch = match index.checked_sub(visit.measurements) {
                None => self.measurement(&mut inspector, visit.part, index),
                Some(note) => {
                    self.note(&mut inspector, visit.part, (note < visit.photos).then(|| photos.next()).flatten())
                }
            };
            (visit.part, patch)
        })
    }

    /// What a connected tablet records during a shift change, each patch with its due time. The last is watched for.
    pub fn trickle(&self, shift: u32, tablet: u32) -> impl Iterator<Item = (i64, Part, Patch)> {
        let mut inspector = self.inspector(shift, tablet);
        let last = self.shape.trickled_values() - 1;
        (0..=last).map(move |number| {
            let part = if number == last { Part::FirstArticle { shift, tablet } } else { Part::Bench(tablet) };
            let due_us = self.reconnect_due_us(shift, tablet) - i64::from(last - number) * self.shape.trickle_gap_us();
            (due_us, part, self.measurement(&mut inspector, part, number))
        })
    }

    fn inspector(&self, shift: u32, tablet: u32) -> Inspector {
        let start_ms = EPOCH_MS + i64::from(shift) * SHIFT_MS;
        Inspector::new(self.stream("inspector", &[shift, tablet]), tablet, start_ms, self.shape.failure_rate)
    }

    fn measurement(&self, inspector: &mut Inspector, part: Part, index: u32) -> Patch {
        let taken = inspector.measure(self.drawing(part), index);
        let plain = Patch {
            kind: "measure",
            part: part.to_string(),
            by: inspector.name.clone(),
            at_ms: taken.at_ms,
            characteristic: Some(taken.characteristic.name.clone()),
            value: Some(taken.value.to_string()),
            unit: Some(UNIT),
            gauge: Some(taken.gauge),
            ..Patch::default()
        };
        if self.shape.file_rows { self.file_row(inspector, (part, index), &taken, plain) } else { plain }
    }

    fn note(&self, inspector: &mut Inspector, part: Part, photo: Option<u32>) -> Patch {
        let words: Vec<&str> = WORDS.split_whitespace().collect();
        let mut text = String::new();
        while text.len() < self.shape.note_bytes as usize {
            text.extend([pick(&mut inspector.rng, &words), " "]);
        }
        text.truncate(self.shape.note_bytes as usize);
        let attachment = photo.map(|photo| self.photo(photo)).map(|bytes| Photo {
            name: format!("IMG_{:04}.jpg", inspector.rng.u32(..10_000)),
            r#type: "image/jpeg",
            id: photo_id(&bytes),
            base64: base64::engine::general_purpose::STANDARD.encode(bytes),
        });
        let (by, at_ms) = (inspector.name.clone(), inspector.clock_ms);
        Patch { kind: "note", part: part.to_string(), by, at_ms, text: Some(text), attachment, ..Patch::default() }
    }
}
