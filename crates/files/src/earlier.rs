//! Whether a part's history holds a file's values as another reader took them.
//!
//! The first release read less from most files, and its keys cover what it read, so no key shows that it loaded one.
//! Loaded again, an old value could answer a rework that nobody has measured.

use std::collections::HashMap;

use jiff::Timestamp;
use serde::Deserialize;

use crate::sheet::UNREADABLE_VALUE;
use crate::{Patches, words};

/// What a patch's JSON and its line of a trail have in common.
#[derive(Deserialize)]
struct Patch {
    part: String,
    source: String,
    at: Option<String>,
    #[serde(flatten)]
    fields: Fields,
}

#[derive(Deserialize, PartialEq)]
struct Fields {
    kind: String,
    characteristic: Option<String>,
    sample: Option<String>,
    value: Option<String>,
    verdict: Option<String>,
    unit: Option<String>,
    lower: Option<String>,
    upper: Option<String>,
    gauge: Option<String>,
    by: Option<String>,
    code: Option<String>,
    text: Option<String>,
}

impl Patch {
    /// The line, and the time as written, of a source such as `run.dfq:12 (02.03.2026/07:05:09)`.
    fn place(&self) -> Option<(usize, Option<&str>)> {
        let timed = self.source.strip_suffix(')').and_then(|source| source.rsplit_once(" ("));
        let (place, time) = timed.map_or((&*self.source, None), |(place, time)| (place, Some(time)));
        Some((place.rsplit_once(':')?.1.parse().ok()?, time))
    }

    fn instant(&self) -> Option<i64> {
        Some(self.at.as_ref()?.parse::<Timestamp>().ok()?.as_millisecond())
    }

    fn is(&self, held: &Patch) -> bool {
        let has_offset = self.place().is_some_and(|place| place.1.is_none()) && self.instant().is_some();
        self.fields == held.fields && self.place() == held.place() && (!has_offset || self.instant() == held.instant())
    }

    /// Whether `held` may be this measurement with less read. It cannot have been recorded before it was measured.
    fn may_be(&self, held: &Patch) -> bool {
        let (own, other) = (&self.fields, &held.fields);
        let is_within = |own: &Option<String>, other: &Option<String>| {
            own.as_ref().zip(other.as_ref()).is_none_or(|(own, other)| own.contains(other) || other.contains(own))
        };
        let is_the_value = other.kind == "measure"
            && own.value == other.value
            && (own.value.is_some() || own.verdict == other.verdict);
        // It flagged a value such as `10.02 mm` as unreadable.
        let is_flagged = other.code.as_deref() == Some(UNREADABLE_VALUE)
            && own
                .value
                .as_ref()
                .zip(other.text.as_ref())
                .is_some_and(|(value, text)| text.replace(',', ".").contains(value));
        let has_the_gauge = other.gauge.as_deref().is_none_or(words::is_nothing)
            || own.gauge.is_some() && is_within(&own.gauge, &other.gauge);
        (is_the_value && has_the_gauge || is_flagged)
            && is_within(&own.characteristic, &other.characteristic)
            && self.instant().zip(held.instant()).is_none_or(|(measured, recorded)| measured <= recorded)
    }
}

impl Patches {
    /// The source of a recorded value, if a part has each of its values from the same lines of some file, but not as
    /// these patches give them. `trail` gives the lines of a part's trail.
    pub fn read_otherwise<Lines: Iterator<Item = Result<String, E>>, E>(
        &self,
        mut trail: impl FnMut(&str) -> Result<Lines, E>,
    ) -> Result<Option<String>, E> {
        let parse = |line: &str| serde_json::from_str::<Patch>(line).ok();
        let (mut parts, mut indexes) = (Vec::<Vec<Patch>>::new(), HashMap::new());
        for patch in self.json_lines.lines().filter(|_| self.is_converted).filter_map(parse) {
            let index = *indexes.entry(patch.part.clone()).or_insert(parts.len());
            parts.resize_with(parts.len().max(index + 1), Vec::new);
            parts[index].push(patch);
        }
        for patches in parts {
            let mut lines: HashMap<_, Line> = HashMap::new();
            for patch in &patches {
                lines.entry(patch.place().map(|place| place.0)).or_default().missing.push(patch);
            }
            lines.values_mut().for_each(|line| line.own.clone_from(&line.missing));
            let mut source = None;
            for held in trail(&patches[0].part)? {
                let Some(held) = parse(&held?) else { continue };
                let Some(line) = held.place().and_then(|place| lines.get_mut(&Some(place.0))) else { continue };
                line.missing.retain(|patch| !patch.is(&held));
                if !line.is_held && line.own.iter().any(|patch| patch.may_be(&held)) {
                    line.is_held = true;
                    source.get_or_insert(held.source);
                }
            }
            if lines.values().any(|line| !line.missing.is_empty()) {
                // A file is saved whole, so one part that lacks its values shows that it is new.
                let is_held = |line: &Line| line.is_held || line.own.iter().all(|it| it.fields.kind != "measure");
                return Ok(source.filter(|_| lines.values().all(is_held)));
            }
        }
        Ok(None)
    }
}

/// One part's patches from one line of the file.
#[derive(Default)]
struct Line<'a> {
    own: Vec<&'a Patch>,
    /// Those that the part does not have just as they are.
    missing: Vec<&'a Patch>,
    /// The part has a value that may be one of them.
    is_held: bool,
}
