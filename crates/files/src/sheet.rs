//! Where each format's reader puts its results, and how they become patches.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use serde::Serialize;
use twinlaw_history::entry::limits::MAX_NAME_BYTES;

use crate::descriptions::Descriptions;
use crate::kept::{self, Kept};
use crate::number::{Decimal, Limits, as_text};
use crate::parts::{InDoubt, Parts};
use crate::report::{Warnings, quoted};
use crate::sought::{Mark, Sought};
use crate::text_map::{TextNumber, TextNumbers};
use crate::time::{Times, When};
use crate::words::Verdict;
use crate::{
    Clock, EmptyRow, Error, MAX_FILE_BYTES, MAX_JSON_LINES_BYTES, Options, Outline, Place, asides, gauges, time,
};

/// The codes of the flags that a file can give rise to.
pub(crate) const PART_FAILED: &str = "part-failed";
pub const UNREADABLE_VALUE: &str = "unreadable-value";
pub const UNCLEAR_STATUS: &str = "unclear-status";
pub(crate) const NOT_MEASURED: &str = "not-measured";

/// The room that a call to a node leaves for fields, beside the rest of the patches.
const MAX_KEPT_BYTES: usize = MAX_JSON_LINES_BYTES - MAX_FILE_BYTES;
/// So many sets of fields are remembered at once, each of up to so many texts.
const KNOWN_SETS_MAX: usize = 1_024;
const KNOWN_TEXTS_MAX: usize = 32;

/// Where a result stands in the file, and what the file says it is about.
#[derive(Default, Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub line: usize,
    pub serial: Option<&'a str>,
    pub number: Option<&'a str>,
    pub by: Option<&'a str>,
    pub when: Option<When>,
    pub fields: Option<FieldsId>,
}

/// Stands for fields that the [sheet has taken](Sheet::keep).
#[derive(Clone, Copy)]
pub(crate) struct FieldsId(usize);

/// How a patch is tied to its result. The laws go by this, and never by the name of a sample.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Further {
    /// It repeats the next measurement for another gauge.
    Gauge,
    /// It is another value of the last result, such as its `max`.
    Value,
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
    pub further: Option<Further>,
    /// Each text that names gauges which the value rests on.
    #[serde(skip)]
    pub gauges: &'a [&'a str],
}

/// A patch has one gauge.
#[derive(Serialize)]
struct WithGauge<'a> {
    #[serde(flatten)]
    measure: Measure<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gauge: Option<&'a str>,
}

impl Measure<'_> {
    pub fn fails(&self) -> bool {
        self.verdict == Some(Verdict::Fail) || self.value.is_some_and(|value| self.limits.exclude(value))
    }

    /// The fields of a patch for each gauge. Each further one gets a sample of its own, which its recall leaves
    /// unmeasured. The first comes last.
    fn for_each_of(self, gauges: &[&str]) -> Vec<String> {
        let measure = Measure { limits: self.value.map(|_| self.limits).unwrap_or_default(), ..self };
        let further = (2..).zip(gauges.iter().skip(1)).map(|(number, gauge)| {
            let sample = joined([measure.sample, Some(&format!("gauge {number}"))]);
            let measure = Measure { sample: sample.as_deref(), further: Some(Further::Gauge), ..measure };
            fields(&WithGauge { measure, gauge: Some(gauge) })
        });
        further.chain([fields(&WithGauge { measure, gauge: gauges.first().copied() })]).collect()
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
    /// What it belongs to, which follows those.
    kept: Option<FieldsId>,
    has_a_gauge: bool,
}

impl Row {
    fn new(line: usize, kind: &'static str, part: usize, fields: String) -> Self {
        Row { line, kind, part, fields, kept: None, has_a_gauge: false }
    }

    /// `local` is a time that does not give its own offset.
    fn write(
        &self,
        out: &mut String,
        (parts, kept): (&[String], &str),
        [at, until]: [Option<&str>; 2],
        (file, local): (&str, Option<&str>),
    ) {
        out.extend(["{\"kind\":\"", self.kind, "\",\"part\":", &parts[self.part], ",", &self.fields, kept]);
        out.extend(at.into_iter().flat_map(|at| [",\"at\":\"", at, "\""]));
        out.extend(until.filter(|_| self.has_a_gauge).into_iter().flat_map(|until| [",\"until\":\"", until, "\""]));
        let line = self.line.to_string();
        let source =
            local.map_or_else(|| [file, ":", &line].concat(), |time| [file, ":", &line, " (", time, ")"].concat());
        out.extend([",\"source\":", &json(&source), "}\n"]);
    }
}

pub(crate) struct Sheet<'a> {
    pub options: &'a Options,
    pub warnings: &'a mut Warnings,
    /// The lines that have given a failure or a flag so far.
    failing: &'a mut BTreeSet<usize>,
    pub times: Times,
    rows: Vec<(Row, Option<When>, Option<usize>)>,
    /// The notes of remarks.
    notes: Vec<(Row, Option<When>, Option<usize>)>,
    pub descriptions: Descriptions,
    /// As [`Outline::numbering`].
    pub numbering: Option<String>,
    /// The [number](Place::number) of the latest result.
    number: Option<usize>,
    /// The line, part and text of each remark about a whole part that names a gauge.
    pub naming_gauges: Vec<(usize, usize, String)>,
    /// The gauges that all of each part's values rest on.
    common_gauges: HashMap<usize, Vec<String>>,
    /// Where the patches of the last two measurements start in `rows`. Each has its extremes after it.
    latest: [usize; 2],
    /// The latest result gave a measurement, which is the last of those.
    is_recorded: bool,
    pub parts: Parts,
    /// How many results each part, characteristic and feature has had.
    repeats: HashMap<(usize, TextNumber, Option<TextNumber>), usize>,
    measured: HashSet<(usize, TextNumber)>,
    /// Of the characteristics and features in those two.
    names: TextNumbers,
    /// The line, part and characteristic of each row that has no result.
    blanks: Vec<(usize, usize, String)>,
    /// The same for those that the file marks as empty.
    empties: Vec<(usize, usize, String)>,
    size_bytes: usize,
    /// The JSON of each [`FieldsId`], with its key. Beside it is what a recall may seek, each with whether the JSON has it.
    kept: Vec<(String, Vec<(Mark, bool)>)>,
    /// What [`Sheet::keep`] has made of recent sets of texts. A file's parts mostly repeat those of the part before.
    known: HashMap<Vec<Kept>, Option<FieldsId>>,
    sought: Sought,
    /// How much of the patches is their fields. A file may state once what each patch then repeats.
    kept_bytes: usize,
    /// The same for the rows of the file, of which some give no patch.
    taken_bytes: usize,
}

impl<'a> Sheet<'a> {
    pub fn new(options: &'a Options, warnings: &'a mut Warnings, failing: &'a mut BTreeSet<usize>) -> Self {
        let (rows, latest, parts, repeats, measured, blanks) = Default::default();
        let (times, size_bytes) = (Times::new(options), 0);
        let (notes, descriptions, number, naming_gauges, common_gauges) = Default::default();
        Self {
            options,
            warnings,
            failing,
            times,
            notes,
            descriptions,
            numbering: None,
            number,
            naming_gauges,
            common_gauges,
            rows,
            latest,
            is_recorded: false,
            parts,
            repeats,
            measured,
            names: TextNumbers::default(),
            blanks,
            empties: Vec::new(),
            size_bytes,
            kept: Vec::new(),
            known: HashMap::default(),
            sought: Sought::default(),
            kept_bytes: 0,
            taken_bytes: 0,
        }
    }

    /// Takes what the file says that some patches belong to.
    pub fn keep(&mut self, line: usize, all: impl IntoIterator<Item = Kept>) -> Result<Option<FieldsId>, Error> {
        let all = Vec::from_iter(all);
        let id = match self.known.get(&all) {
            Some(&id) => id,
            None if all.len() > KNOWN_TEXTS_MAX => self.add_fields(line, all)?,
            None => {
                let id = self.add_fields(line, all.clone())?;
                if self.known.len() == KNOWN_SETS_MAX {
                    self.known.clear();
                }
                self.known.insert(all, id);
                id
            }
        };
        self.taken_bytes += id.map_or(0, |id| self.kept[id.0].0.len());
        if self.taken_bytes > MAX_KEPT_BYTES {
            return Err(too_large(line, MAX_JSON_LINES_BYTES));
        }
        Ok(id)
    }

    fn add_fields(&mut self, line: usize, all: Vec<Kept>) -> Result<Option<FieldsId>, Error> {
        let sought = kept::sought(&all, self.options).map_err(|cause| Error::at(line, cause))?;
        let fields = kept::named_fields(all).map_err(|cause| Error::at(line, cause))?;
        if fields.is_empty() {
            return Ok(None);
        }
        let text = [",\"fields\":", &json(&fields)].concat();
        let placed = |mark: Mark| {
            let is_a_field = fields.get(mark.0).is_some_and(|kept| kept.text == mark.1);
            (mark, is_a_field)
        };
        let kept = (text, sought.into_iter().map(placed).collect());
        if self.kept.last() != Some(&kept) {
            self.kept.push(kept);
        }
        Ok(Some(FieldsId(self.kept.len() - 1)))
    }

    /// Adds a measurement whose value is `text`, which reads as `measure.value`. If it does not, that is flagged.
    ///
    /// Returns its sample, which starts with the feature. Repeats that name no sample are numbered from 2, so the
    /// first matches a file that has only one.
    pub fn measure(&mut self, origin: Origin, text: Option<&str>, measure: Measure) -> Result<Option<String>, Error> {
        let part = self.part_index(origin)?;
        let number = measure.sample.is_none().then(|| {
            let key = (part, self.names.of(measure.characteristic), self.names.of_any(measure.feature));
            *self.repeats.entry(key).and_modify(|count| *count += 1).or_insert(1)
        });
        self.number = number;
        let repeat = number.filter(|&it| it > 1).map(|it| it.to_string());
        let sample = joined([measure.feature, measure.sample, repeat.as_deref()]);
        let start = self.add_sample(origin, text, measure, sample.as_deref())?;
        self.is_recorded = start.is_some();
        self.latest = start.map_or(self.latest, |start| [self.latest[1], start]);
        Ok(sample)
    }

    /// Returns where its measurements start in `rows`, if it has any.
    fn add_sample(
        &mut self,
        origin: Origin,
        text: Option<&str>,
        measure: Measure,
        sample: Option<&str>,
    ) -> Result<Option<usize>, Error> {
        let part = self.part_index(origin)?;
        let value = measure.value.filter(|&it| !crate::number::is_no_reading(it) || measure.fails());
        let measure = Measure { sample, value, ..measure };
        check_names(origin.line, [Some(measure.characteristic), measure.sample, measure.unit])?;
        match (text, measure.value, measure.verdict) {
            (Some(text), None, verdict) => {
                let text = format!("{} is not a valid measured value", quoted(text));
                self.flag(origin, UNREADABLE_VALUE, Some(measure.characteristic), &text)?;
                // A pass that rests on a value that nobody can read is no evidence.
                if verdict != Some(Verdict::Fail) {
                    return Ok(None);
                }
            }
            (None, None, None) => {
                self.seek(origin, part, false);
                self.blanks.push((origin.line, part, measure.characteristic.to_owned()));
                return Ok(None);
            }
            _ => {}
        }
        self.failing.extend(measure.fails().then_some(origin.line));
        self.measured.insert((part, self.names.of(measure.characteristic)));
        let gauges = gauges::all(measure.gauges, self.options).map_err(|cause| Error::at(origin.line, cause))?;
        check_names(origin.line, gauges.iter().copied().map(Some))?;
        if gauges.len() > 1 {
            check_names(origin.line, [joined([measure.sample, Some(&format!("gauge {}", gauges.len()))]).as_deref()])?;
        }
        let common = self.common_gauges.entry(part).or_insert_with(|| gauges.iter().map(|&it| it.to_owned()).collect());
        common.retain(|gauge| gauges.contains(&&**gauge));
        let start = self.rows.len();
        measure.for_each_of(&gauges).into_iter().try_for_each(|fields| self.push(origin, "measure", fields))?;
        self.rows[start..].iter_mut().for_each(|(row, ..)| row.has_a_gauge = !gauges.is_empty());
        Ok(Some(start))
    }

    /// Adds a further value of a measurement, such as its `max`, as a sample of its own under the same limits.
    ///
    /// It goes before the measurement's flags, so that a result's values stand together. If the measurement gave no
    /// patch, its first further value stands for it.
    pub fn extreme(
        &mut self,
        origin: Origin,
        of: Measure,
        which: &str,
        text: &str,
        value: Option<Decimal>,
    ) -> Result<(), Error> {
        let further = self.is_recorded.then_some(Further::Value);
        let measure = Measure { value, verdict: None, further, ..of };
        let start = self.add_sample(origin, Some(text), measure, joined([of.sample, Some(which)]).as_deref())?;
        if self.is_recorded {
            self.rows[self.latest[1]..].sort_by_key(|(row, ..)| row.kind != "measure");
        } else if let Some(start) = start {
            (self.is_recorded, self.latest) = (true, [self.latest[1], start]);
        }
        Ok(())
    }

    /// Takes a result that the file marks as empty. It raises no flag, but it may have had a value in an earlier file.
    pub fn empty(&mut self, origin: Origin, characteristic: &str) -> Result<(), Error> {
        let part = self.part_index(origin)?;
        self.seek(origin, part, false);
        self.empties.push((origin.line, part, characteristic.to_owned()));
        Ok(())
    }

    fn seek(&mut self, origin: Origin, part: usize, gives_a_patch: bool) {
        for (mark, is_a_field) in origin.fields.iter().flat_map(|id| &self.kept[id.0].1) {
            self.sought.add(part, mark, gives_a_patch && *is_a_field, (origin.line, origin.when));
        }
    }

    fn note_what_is_sought(&mut self) {
        for ((line, part, (name, text)), when) in std::mem::take(&mut self.sought).left_over() {
            let note =
                serde_json::json!({"text": format!("the file gives the {name} {text}"), "fields": {name: &*text}});
            self.notes.push((Row::new(line, "note", part, fields(&note)), when, None));
        }
    }

    /// Adds a note of a remark, after all other patches.
    pub fn note_remark(&mut self, origin: Origin, text: &str) -> Result<(), Error> {
        self.note(origin, text)?;
        self.notes.extend(self.rows.pop());
        Ok(())
    }

    /// A plan notices a characteristic with no result. It cannot notice that one of several results is missing.
    fn settle_blanks(&mut self) {
        for (line, part, characteristic) in std::mem::take(&mut self.blanks) {
            let text = format!("{} has no value or verdict", quoted(&characteristic));
            if self.measured.contains(&(part, self.names.of(&characteristic))) {
                self.warnings.at(line, format_args!("flagged as {NOT_MEASURED}: {text}"));
                let fields = flag_fields(NOT_MEASURED, Some(&characteristic), &text);
                self.rows.push((Row::new(line, "flag", part, fields), None, None));
            } else {
                self.warnings.at(line, format_args!("{text}, and is not recorded"));
            }
        }
    }

    /// The parts whose serial may be a list. A part that gets only notes is not among them, since a note decides nothing.
    pub fn parts_in_doubt(&self) -> Vec<InDoubt> {
        let judged = self.rows.iter().filter(|(row, ..)| row.kind != "note").map(|(row, ..)| row.part);
        self.parts.in_doubt(judged.collect(), self.options)
    }

    /// The lines of the file that have given rise to a flag so far.
    pub fn flagged_lines(&self) -> HashSet<usize> {
        self.rows.iter().filter(|(row, ..)| row.kind == "flag").map(|(row, ..)| row.line).collect()
    }

    /// Leaves out places among the repeats of a characteristic, so that those after them keep their samples.
    pub fn skip(&mut self, origin: Origin, of: Measure, places: usize) -> Result<(), Error> {
        if places > 0 && of.sample.is_none() {
            let part = self.part_index(origin)?;
            let key = (part, self.names.of(of.characteristic), self.names.of_any(of.feature));
            *self.repeats.entry(key).or_default() += places;
        }
        Ok(())
    }

    pub fn flag(&mut self, origin: Origin, code: &str, characteristic: Option<&str>, text: &str) -> Result<(), Error> {
        self.warnings.at(origin.line, format_args!("flagged as {code}: {text}"));
        self.failing.insert(origin.line);
        self.push(origin, "flag", flag_fields(code, characteristic, text))
    }

    pub fn note(&mut self, origin: Origin, text: &str) -> Result<(), Error> {
        self.push(origin, "note", fields(&serde_json::json!({"text": text})))
    }

    /// Puts the latest measurement before the one before it. A reading shows the last value of a characteristic.
    pub fn swap_last_two(&mut self) {
        let [before, last] = self.latest;
        self.rows[before..].rotate_left(last - before);
        self.latest = [before, self.rows.len() - (last - before)];
    }

    /// The gauges that all of the part's values so far rest on.
    pub fn gauges_of(&self, part: usize) -> Vec<&str> {
        self.common_gauges.get(&part).into_iter().flatten().map(String::as_str).collect()
    }

    pub fn part_index(&mut self, origin: Origin) -> Result<usize, Error> {
        check_names(origin.line, [origin.serial, origin.number, origin.by])?;
        let spoilt = origin.serial.map(|serial| kept::check_unspoilt("serial number", serial));
        spoilt.transpose().map_err(|cause| Error::at(origin.line, cause))?;
        Ok(self.parts.index(origin.line, origin.serial, origin.number))
    }

    /// Adds a patch with these `fields`, which are JSON.
    fn push(&mut self, origin: Origin, kind: &'static str, mut fields: String) -> Result<(), Error> {
        let part = self.part_index(origin)?;
        origin.by.inspect(|by| fields.extend([",\"by\":", &json(by)]));
        self.size_bytes += fields.len() + origin.serial.map_or(0, str::len);
        self.seek(origin, part, true);
        self.kept_bytes += origin.fields.map_or(0, |id| self.kept[id.0].0.len());
        if self.size_bytes > MAX_FILE_BYTES {
            return Err(too_large(origin.line, MAX_FILE_BYTES));
        }
        if self.kept_bytes > MAX_KEPT_BYTES {
            return Err(too_large(origin.line, MAX_JSON_LINES_BYTES));
        }
        let number = self.number.filter(|_| kind == "measure");
        self.rows.push((Row { kept: origin.fields, ..Row::new(origin.line, kind, part, fields) }, origin.when, number));
        Ok(())
    }

    /// Writes the patches, and returns them with what a second load must know of them.
    pub fn into_json_lines(mut self, file: &str) -> Result<(String, Outline), Error> {
        let empty_rows = [&self.blanks[..], &self.empties].concat();
        self.settle_blanks();
        self.note_what_is_sought();
        for (line, part, text) in &self.naming_gauges {
            asides::check_gauge_in(text, text, &self.gauges_of(*part)).map_err(|cause| Error::at(*line, cause))?;
        }
        if !self.rows.is_empty() {
            self.rows.append(&mut self.notes);
        }
        let has_repeats = self.repeats.values().any(|&count| count > 1);
        let names = self.parts.names(has_repeats, self.options, self.warnings)?;
        let parts = Vec::from_iter(names.iter().map(json));
        let empty_row =
            |(line, part, characteristic): (_, usize, _)| EmptyRow { line, part: names[part].clone(), characteristic };
        let empty_rows = empty_rows.into_iter().map(empty_row).collect();
        let times = self.times.settle(self.options)?;
        let size_bytes = (self.size_bytes + 128 * self.rows.len()).min(MAX_FILE_BYTES) + self.kept_bytes;
        let (mut out, mut places) = (String::with_capacity(size_bytes), Vec::with_capacity(self.rows.len()));
        for (row, when, number) in self.rows {
            let dated = when.map(|when| times.get(when));
            let clock = match when.filter(|_| dated.is_some_and(|it| it.has_time_of_day)) {
                None => Clock::None,
                Some(when) if when.is_inherited => Clock::Inherited,
                Some(_) => Clock::Own,
            };
            places.push(Place { line: row.line, clock, number, offset_s: dated.and_then(|it| it.offset_s) });
            let local = dated.map(|it| &*it.text).filter(|text| !time::has_its_own_offset(text));
            check_names(row.line, [local])?;
            // A value with no `at` would count as measured just now.
            let at = dated.and_then(|it| it.at.as_deref()).or((row.kind == "measure").then_some("unknown"));
            let kept = row.kept.map_or("", |id| &self.kept[id.0].0);
            row.write(&mut out, (&parts, kept), [at, dated.and_then(|it| it.until.as_deref())], (file, local));
            if out.len() > MAX_FILE_BYTES + self.kept_bytes {
                return Err(too_large(row.line, MAX_FILE_BYTES));
            }
        }
        Ok((out, Outline { places, empty_rows, numbering: self.numbering, ..Outline::default() }))
    }
}

fn flag_fields(code: &str, characteristic: Option<&str>, text: &str) -> String {
    let mut flag = serde_json::json!({"code": code, "text": text});
    if let Some(characteristic) = characteristic {
        flag["characteristic"] = characteristic.into();
    }
    fields(&flag)
}

fn check_names<'a>(line: usize, names: impl IntoIterator<Item = Option<&'a str>>) -> Result<(), Error> {
    match names.into_iter().flatten().find(|name| name.len() > MAX_NAME_BYTES) {
        Some(name) => Err(Error::at(line, format_args!("{} is longer than {MAX_NAME_BYTES} bytes", quoted(name)))),
        None => Ok(()),
    }
}

/// The names that are there, with `/` between them.
pub(crate) fn joined<'a>(names: impl IntoIterator<Item = Option<&'a str>>) -> Option<String> {
    let mut names = names.into_iter().flatten();
    let first = names.next()?.to_owned();
    Some(names.fold(first, |all, name| all + "/" + name)).filter(|text| !text.is_empty())
}

/// An object's JSON without its braces.
fn fields(body: &impl Serialize) -> String {
    let object = json(body);
    object[1..object.len() - 1].to_owned()
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("patches hold only strings")
}

pub(crate) fn too_large(line: usize, limit_bytes: usize) -> Error {
    Error::at(line, format_args!("the patches pass the limit of {} MiB; split the file", limit_bytes >> 20))
}
