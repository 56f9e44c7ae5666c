//! Where each format's reader puts its results, and how they become patches.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use sha2::{Digest, Sha256};
use twinlaw_history::entry::limits::MAX_NAME_BYTES;

use crate::number::{self, Decimal, Limits, as_text};
use crate::parts::Parts;
use crate::report::{Warnings, quoted};
use crate::words::{self, Verdict};
use crate::{Error, MAX_FILE_BYTES, Options, remarks, time};

/// The codes of the flags that a file can give rise to.
pub(crate) const PART_FAILED: &str = "part-failed";
const UNREADABLE_VALUE: &str = "unreadable-value";
pub(crate) const UNCLEAR_STATUS: &str = "unclear-status";
pub(crate) const NOT_MEASURED: &str = "not-measured";
const ADVERSE_REMARK: &str = "adverse-remark";

/// The most gauges that one value may rest on.
pub(crate) const GAUGES_MAX: usize = 32;

/// Where a result stands in the file, and what the file says it is about.
#[derive(Default, Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub line: usize,
    pub serial: Option<&'a str>,
    pub number: Option<&'a str>,
    pub by: Option<&'a str>,
    pub time: Option<&'a str>,
}

#[derive(Default, Clone, Copy, Serialize)]
pub(crate) struct Measure<'a> {
    pub characteristic: &'a str,
    /// Which of the features that share the characteristic this is. It becomes part of the sample.
    #[serde(skip)]
    pub feature: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    pub value: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    pub verdict: Option<Verdict>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<&'a str>,
    #[serde(flatten)]
    pub limits: Limits,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gauge: Option<&'a str>,
    /// Further gauges that the value rests on.
    #[serde(skip)]
    pub more_gauges: &'a [&'a str],
}

impl Measure<'_> {
    fn fails(&self) -> bool {
        self.verdict == Some(Verdict::Fail) || self.value.is_some_and(|value| self.limits.exclude(value))
    }
}

/// A patch whose part has no name yet, since that depends on what else the file holds.
struct Row {
    line: usize,
    kind: &'static str,
    /// An index into `Sheet::parts`.
    part: usize,
    /// The patch's other fields as JSON, without braces.
    fields: String,
    /// A time that could not become `at`.
    time: Option<String>,
}

pub(crate) struct Sheet<'a> {
    options: &'a Options,
    pub warnings: &'a mut Warnings,
    rows: Vec<Row>,
    parts: Parts,
    /// How many results each part, characteristic and feature has had.
    repeats: HashMap<(usize, String, Option<String>), usize>,
    measured: HashSet<(usize, String)>,
    /// The line, part and characteristic of each row that has no result.
    blanks: Vec<(usize, usize, String)>,
    size_bytes: usize,
}

impl<'a> Sheet<'a> {
    pub fn new(options: &'a Options, warnings: &'a mut Warnings) -> Self {
        let (rows, parts, repeats, measured, blanks) = Default::default();
        Self { options, warnings, rows, parts, repeats, measured, blanks, size_bytes: 0 }
    }

    /// Adds a measurement whose value is `text`, which reads as `measure.value`. If it does not, that is flagged.
    ///
    /// Returns its sample, which starts with the feature. Repeats that name no sample are numbered from 2, so the
    /// first matches a file that has only one.
    pub fn measure(&mut self, origin: Origin, text: Option<&str>, measure: Measure) -> Result<Option<String>, Error> {
        let part = self.part_index(origin)?;
        let mut numbered = None;
        if measure.sample.is_none() {
            let key = (part, measure.characteristic.to_owned(), measure.feature.map(str::to_owned));
            let count = self.repeats.entry(key).or_default();
            *count += 1;
            numbered = (*count > 1).then(|| count.to_string());
        }
        let sample = joined([measure.feature, measure.sample.or(numbered.as_deref())]);
        let mut measure = Measure { sample: sample.as_deref(), ..measure };
        check_names(origin.line, [Some(measure.characteristic), measure.sample, measure.unit, measure.gauge])?;
        match (text, measure.value, measure.verdict) {
            (Some(text), None, verdict) => {
                let text = format!("{} is not a valid measured value", quoted(text));
                self.flag(origin, UNREADABLE_VALUE, Some(measure.characteristic), &text)?;
                // A pass that rests on a value that nobody can read is no evidence.
                if verdict != Some(Verdict::Fail) {
                    return Ok(sample);
                }
            }
            (None, None, None) => {
                self.blanks.push((origin.line, part, measure.characteristic.to_owned()));
                return Ok(sample);
            }
            _ => {}
        }
        if measure.value.is_none() {
            measure.limits = Limits::default();
        }
        self.measured.insert((part, measure.characteristic.to_owned()));
        if measure.more_gauges.len() >= GAUGES_MAX {
            return Err(Error::at(origin.line, format_args!("the value has more than {GAUGES_MAX} gauges")));
        }
        // A patch has one gauge. So each further one gets a sample of its own, which its recall leaves unmeasured.
        for (number, gauge) in (2..).zip(measure.more_gauges) {
            let sample = joined([measure.sample, Some(&format!("gauge {number}"))]);
            check_names(origin.line, [sample.as_deref(), Some(gauge), None, None])?;
            self.push(origin, "measure", &Measure { sample: sample.as_deref(), gauge: Some(gauge), ..measure })?;
        }
        self.push(origin, "measure", &measure)?;
        Ok(sample)
    }

    /// Adds a further value of a measurement, such as its `max`, as a sample of its own under the same limits.
    pub fn extreme(
        &mut self,
        origin: Origin,
        of: Measure,
        which: &str,
        text: &str,
        value: Option<Decimal>,
    ) -> Result<(), Error> {
        let measure = Measure { feature: of.sample, sample: Some(which), value, verdict: None, more_gauges: &[], ..of };
        self.measure(origin, Some(text), measure).map(drop)
    }

    /// Flags free text that tells of trouble, which no value or verdict may show.
    pub fn remark(&mut self, origin: Origin, characteristic: Option<&str>, text: &str) -> Result<(), Error> {
        if !words::tells_of_trouble(text) {
            return Ok(());
        }
        self.flag(origin, ADVERSE_REMARK, characteristic, &format!("the file remarks {}", quoted(text)))
    }

    /// As [`Sheet::remark`], for text about one result. It may also give another value than the one that is recorded.
    pub fn remark_on(&mut self, origin: Origin, result: Measure, text: &str) -> Result<(), Error> {
        match remarks::other_value(text, result).filter(|_| !result.fails()) {
            Some(value) => {
                let text = format!("the file remarks {}, and {value} is not recorded", quoted(text));
                self.flag(origin, ADVERSE_REMARK, Some(result.characteristic), &text)
            }
            None => self.remark(origin, Some(result.characteristic), text),
        }
    }

    /// Flags a result that its own description contradicts. One that fails is a finding already.
    pub fn described<'t>(
        &mut self,
        origin: Origin,
        result: Measure,
        descriptions: impl IntoIterator<Item = &'t str>,
    ) -> Result<(), Error> {
        // In `Missing teeth`, 0, the description names what was counted.
        let is_none = |value: Decimal| value.scale() == 0 && number::sign(value).is_eq();
        if result.fails() || result.value.is_some_and(is_none) {
            return Ok(());
        }
        let amount = result.value.filter(|&value| result.limits.is_open() && number::sign(value).is_ne());
        // In `Bore`, `no burrs`, 10.02, the value is of the bore. A bare whole number is a count.
        let is_count = amount.is_some_and(|amount| amount.scale() == 0 && result.unit.is_none());
        let mut denial = amount.map(|_| result.characteristic).filter(|name| remarks::demands_none(name));
        for text in descriptions {
            if remarks::reports_trouble(text) {
                let text = format!("the file describes it as {}", quoted(text));
                return self.flag(origin, ADVERSE_REMARK, Some(result.characteristic), &text);
            }
            denial = denial.or((is_count && remarks::demands_none(text)).then_some(text));
        }
        let Some((denial, amount)) = denial.zip(amount) else { return Ok(()) };
        let text = format!("the file requires {}, but its value is {amount}", quoted(denial));
        self.flag(origin, UNCLEAR_STATUS, Some(result.characteristic), &text)
    }

    /// A plan notices a characteristic with no result. It cannot notice that one of several results is missing.
    fn settle_blanks(&mut self) {
        for (line, part, characteristic) in std::mem::take(&mut self.blanks) {
            let text = format!("{} has no value or verdict", quoted(&characteristic));
            let key = (part, characteristic);
            if self.measured.contains(&key) {
                self.warnings.at(line, format_args!("flagged as {NOT_MEASURED}: {text}"));
                let fields = fields(&serde_json::json!({"code": NOT_MEASURED, "text": text, "characteristic": key.1}));
                self.rows.push(Row { line, kind: "flag", part, fields, time: None });
            } else {
                self.warnings.at(line, format_args!("{text}, and is not recorded"));
            }
        }
    }

    pub fn flag(&mut self, origin: Origin, code: &str, characteristic: Option<&str>, text: &str) -> Result<(), Error> {
        self.warnings.at(origin.line, format_args!("flagged as {code}: {text}"));
        let mut flag = serde_json::json!({"code": code, "text": text});
        if let Some(characteristic) = characteristic {
            flag["characteristic"] = characteristic.into();
        }
        self.push(origin, "flag", &flag)
    }

    pub fn note(&mut self, origin: Origin, text: &str) -> Result<(), Error> {
        self.push(origin, "note", &serde_json::json!({"text": text}))
    }

    /// Puts the latest patch before the one before it. A reading shows the last value of a characteristic.
    pub fn swap_last_two(&mut self) {
        if let [.., before, last] = &mut self.rows[..] {
            std::mem::swap(before, last);
        }
    }

    fn part_index(&mut self, origin: Origin) -> Result<usize, Error> {
        check_names(origin.line, [origin.serial, origin.number, origin.by, origin.time])?;
        Ok(self.parts.index(origin.line, origin.serial, origin.number))
    }

    fn push(&mut self, origin: Origin, kind: &'static str, body: &impl Serialize) -> Result<(), Error> {
        let mut fields = fields(body);
        let at = origin.time.and_then(|text| time::rfc3339(text, self.options.utc_offset));
        for (name, text) in [("by", origin.by), ("at", at.as_deref())] {
            if let Some(text) = text {
                fields += &format!(",\"{name}\":{}", json(&text));
            }
        }
        let time = origin.time.filter(|_| at.is_none());
        self.size_bytes += fields.len() + time.map_or(0, str::len) + origin.serial.map_or(0, str::len);
        if self.size_bytes > MAX_FILE_BYTES {
            return Err(too_large(origin.line, MAX_FILE_BYTES));
        }
        let part = self.part_index(origin)?;
        self.rows.push(Row { line: origin.line, kind, part, fields, time: time.map(str::to_owned) });
        Ok(())
    }

    /// Writes the patches, and adds to `key` all of each that the file itself gives.
    pub fn into_json_lines(mut self, file: &str, key: &mut Sha256) -> Result<String, Error> {
        self.settle_blanks();
        let parts: Vec<String> = self.parts.names(self.options, self.warnings)?.iter().map(json).collect();
        let mut out = String::new();
        for Row { line, kind, part, fields, time } in self.rows {
            let start = out.len();
            out.extend(["{\"kind\":\"", kind, "\",\"part\":", &parts[part], ",", &fields, ",\"source\":"]);
            let place = time.as_ref().map_or_else(|| line.to_string(), |time| format!("{line} ({time})"));
            key.update(&out[start..]);
            key.update(json(&place));
            out += &json(&format!("{file}:{place}"));
            // This is no part of the key, since it depends on the day and the machine.
            let loading = self.options.loading.as_ref();
            if let Some(at) = loading.zip(time).and_then(|(it, time)| it.latest(&time, self.options.utc_offset)) {
                out.extend([",\"at\":\"", &at, "\""]);
            }
            out += "}\n";
            if out.len() > MAX_FILE_BYTES {
                return Err(too_large(line, MAX_FILE_BYTES));
            }
        }
        Ok(out)
    }
}

fn check_names(line: usize, names: [Option<&str>; 4]) -> Result<(), Error> {
    match names.into_iter().flatten().find(|name| name.len() > MAX_NAME_BYTES) {
        Some(name) => Err(Error::at(line, format_args!("{} is longer than {MAX_NAME_BYTES} bytes", quoted(name)))),
        None => Ok(()),
    }
}

/// The names that are there, with `/` between them.
pub(crate) fn joined<'a>(names: impl IntoIterator<Item = Option<&'a str>>) -> Option<String> {
    Some(names.into_iter().flatten().collect::<Vec<_>>().join("/")).filter(|text| !text.is_empty())
}

/// An object's JSON without its braces.
fn fields(body: &impl Serialize) -> String {
    let object = json(body);
    object[1..object.len() - 1].to_owned()
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("patches hold only strings")
}

pub(crate) fn too_large(line: usize, limit_bytes: usize) -> Error {
    Error::at(line, format_args!("the patches pass the limit of {} MiB; split the file", limit_bytes >> 20))
}
