//! A part's results with the columns of AS9102 Form 3.
//!
//! What counts and what is open come from the laws. Nothing is judged again here.

mod json;

use crate::cell;
use std::collections::{BTreeMap, HashMap, HashSet};

use csv::{QuoteStyle, Terminator, WriterBuilder};
use json::{Counting, Entry, Reading, Requirement, Summary, Trail};

use crate::Error;
use crate::kept::Fields;
use crate::number::{self, Decimal};

/// Fields 5 to 12 of the form, then what the table is of.
const HEADINGS: [&str; 12] = [
    "Char No.",
    "Reference Location",
    "Characteristic Designator",
    "Requirement",
    "Results",
    "Designed / Qualified Tooling",
    "Nonconformance Number",
    "Additional Data / Comments",
    "Part",
    "Revision",
    "Part Status",
    "Basis",
];

#[derive(Default)]
struct Row<'a> {
    /// With the name of each one's revision. Only a contested part has more than one.
    requirements: Vec<(&'a str, &'a Requirement)>,
    summary: Option<&'a Summary>,
    findings: Vec<&'a str>,
}

impl Row<'_> {
    /// What the plan's line says, or else the last value.
    fn stated(&self, find: fn(&Fields) -> Option<String>) -> String {
        let mut planned = Vec::from_iter(self.requirements.iter().filter_map(|(_, line)| find(&line.fields)));
        planned.dedup();
        let measured = || self.summary.and_then(|summary| find(&summary.fields)).unwrap_or_default();
        if planned.is_empty() { measured() } else { planned.join(" or ") }
    }
}

/// The text of the first of these fields. A name may have the form's number before it, and `_` between its words.
fn field<'a>(fields: &'a Fields, names: &[&str]) -> Option<&'a str> {
    let bare =
        |name: &str| name.trim_start_matches(|c: char| !c.is_alphabetic()).replace(['_', ' '], "").to_lowercase();
    names.iter().find_map(|name| fields.iter().find(|(own, _)| bare(own) == *name)).map(|(_, text)| &**text)
}

fn location(fields: &Fields) -> Option<String> {
    let sheet = field(fields, &["sheet"]).map(|sheet| format!("sheet {sheet}"));
    let place = field(fields, &["referencelocation", "reflocation", "location", "drawingzone", "zone"]);
    Some(joined([sheet.as_deref(), place], ", ")).filter(|it| !it.is_empty())
}

fn designator(fields: &Fields) -> Option<String> {
    let names = ["characteristicdesignator", "designator", "classification", "criticality", "class"];
    field(fields, &names).map(str::to_owned)
}

/// What a deep reading adds to a part's own.
pub struct Assembly<'a> {
    /// In words, with whatever its components take away from it.
    pub status: &'a str,
    /// Each component at any depth, and its status.
    pub components: &'a [(&'a str, &'a str)],
    /// The components are as the assembly's last install or release saw them, and may have gone bad since.
    pub is_past: bool,
}

/// Makes the CSV from a part's reading, and its trail and counting values at the same basis. With no `assembly`,
/// components are unknown.
pub fn form3(reading: &str, trail: &str, values: &str, assembly: Option<&Assembly>) -> Result<String, Error> {
    let reading: Reading = serde_json::from_str(reading).map_err(|error| Error::new(error).in_file("the reading"))?;
    let values: Counting = serde_json::from_str(values).map_err(|error| Error::new(error).in_file("the values"))?;
    let unknown: Vec<_> = reading.components.iter().map(|part| (&**part, "unknown")).collect();
    let alone = Assembly { status: &reading.status, components: &unknown, is_past: false };
    let table =
        Trail::parse(trail, &reading, values).and_then(|trail| table(&reading, &trail, assembly.unwrap_or(&alone)));
    table.map_err(|error| error.in_file("the trail"))
}

fn table(reading: &Reading, trail: &Trail, assembly: &Assembly) -> Result<String, Error> {
    // `None` is the part as a whole.
    let mut rows: BTreeMap<Option<&str>, Row> = BTreeMap::new();
    for revision in &reading.revisions {
        for line in &revision.characteristics {
            rows.entry(Some(&line.characteristic)).or_default().requirements.push((&revision.revision, line));
        }
    }
    for (name, summary) in &reading.measurements {
        rows.entry(Some(name)).or_default().summary = Some(summary);
    }
    let whole = (!doubts(None, reading).is_empty()).then_some(None);
    reading.voided.keys().map(|name| Some(&**name)).chain(whole).for_each(|name| _ = rows.entry(name).or_default());
    let mut states: HashMap<&str, Vec<&str>> = HashMap::new();
    for (id, state) in reading.open_findings.iter().map(|open| (&*open.id, "OPEN")).chain(trail.dispositions()) {
        let known = states.entry(id).or_default();
        if known.is_empty() {
            rows.entry(trail.characteristic(trail.entry(id)?)).or_default().findings.push(id);
        }
        known.push(state);
    }
    // Only a row can give the part's status.
    if rows.is_empty() && assembly.components.is_empty() {
        rows.insert(None, Row::default());
    }
    let mut rows: Vec<_> = rows.into_iter().collect();
    rows.sort_by_cached_key(|(name, _)| (name.is_none(), name.map(|name| Vec::from_iter(natural_order(name)))));

    let revisions = joined(reading.revisions.iter().map(|revision| Some(&revision.revision)), " or ");
    let subject = [&reading.part, &revisions, assembly.status, &reading.basis].map(cell::text);
    // Without a byte-order mark, Excel does not read the file as UTF-8.
    let mut csv = WriterBuilder::new()
        .quote_style(QuoteStyle::Always)
        .terminator(Terminator::CRLF)
        .from_writer(Vec::from("\u{feff}"));
    csv.write_record(HEADINGS).expect("memory takes any write");
    for (name, row) in &rows {
        let cells = cells(*name, row, reading, trail, &states)?;
        csv.write_record(cells.iter().chain(&subject)).expect("each row has a cell for each heading");
    }
    for (part, status) in assembly.components {
        let past = assembly.is_past.then_some("as at the last install or release, and NOT CURRENT");
        let comment = &*joined([(*status != "released").then_some("COMPONENT NOT RELEASED"), past], "; ");
        let cells = ["", "", "", &format!("component {part}"), status, "", "", comment].map(cell::text);
        csv.write_record(cells.iter().chain(&subject)).expect("each row has a cell for each heading");
    }
    Ok(String::from_utf8(csv.into_inner().expect("memory takes any write")).expect("only text was written"))
}

fn cells(
    name: Option<&str>,
    row: &Row,
    reading: &Reading,
    trail: &Trail,
    states: &HashMap<&str, Vec<&str>>,
) -> Result<[String; 8], Error> {
    let counting = name.map(|name| trail.counting(name)).unwrap_or_default();
    let (counting, summary) = (&counting, row.summary);
    let last = summary.map(|summary| trail.entry(&summary.id)).transpose()?;
    // A rework that is still open has the state `OPEN` too.
    let is_answered = |id: &str| states[id].iter().all(|state| matches!(*state, "rework" | "repair"));
    let reworked = row.findings.iter().filter(|id| is_answered(id)).map(|id| trail.entry(id));
    let reworked = reworked.collect::<Result<Vec<_>, _>>()?;
    let current = summary.and_then(|_| trail.since_rework(&reworked, &row.findings, reading));
    let by_unit = by_unit(current.as_ref().unwrap_or(counting));
    let mut comments = Vec::new();
    let requirement = match &row.requirements[..] {
        [] => {
            comments.push(if name.is_some() { "not in the plan" } else { "the part as a whole" }.to_owned());
            let unit = last.and_then(|last| last.unit.clone()).filter(|_| by_unit.is_some());
            let own = last.map(|last| limits(&last.lower, &last.upper)).filter(|own| !own.is_empty());
            own.map(|own| joined([Some(own), unit], " ")).unwrap_or_default()
        }
        [(_, only)] => words(only),
        all => joined(all.iter().map(|(revision, line)| Some(format!("revision {revision}: {}", words(line)))), "; "),
    };
    if let Some(summary) = summary {
        let planned = row.requirements.first().and_then(|(_, line)| line.unit.as_ref());
        let unit = summary.unit.iter().filter(|&unit| Some(unit) != planned && by_unit.is_none());
        comments.extend(unit.map(|unit| format!("measured in {unit}")));
        let mismatched = name.map(|name| trail.mismatched(name)).filter(|&count| count > 0);
        comments.extend(mismatched.map(|count| format!("{count} of the results not for this plan")));
        let is_shared =
            |last: &Entry| counting.iter().all(|it| (&it.0.lower, &it.0.upper) == (&last.lower, &last.upper));
        let whose = if last.is_some_and(is_shared) { "its" } else { "the last one's" };
        let own = last.filter(|_| !row.requirements.is_empty()).map(|last| limits(&last.lower, &last.upper));
        let is_planned =
            |own: &String| row.requirements.iter().all(|(_, line)| limits(&line.lower, &line.upper) == *own);
        comments.extend(
            own.filter(|own| !own.is_empty() && !is_planned(own)).map(|own| format!("{whose} own limits: {own}")),
        );
        if summary.count > 1 {
            let latest = summary.value.as_ref().or(summary.verdict.as_ref()).map_or("", String::as_str);
            comments.push(format!("{} measurements, the last {latest}", summary.count));
        }
        let needs_a_value = |line: &Requirement| line.required && (line.lower.is_some() || line.upper.is_some());
        if summary.min.is_none() && row.requirements.iter().any(|(_, line)| needs_a_value(line)) {
            comments.push("NOT MEASURED: the plan's limits need a value".to_owned());
        }
    } else if !row.requirements.is_empty() {
        let required = row.requirements.iter().any(|(_, line)| line.required);
        comments.push(if required { "NOT MEASURED" } else { "not required" }.to_owned());
    }
    comments.extend(doubts(name, reading));
    let is_bare = summary.is_none() && row.requirements.is_empty();
    let voided = name.and_then(|name| reading.voided.get(name));
    if voided.is_some_and(|voided| voided.no_sample || (is_bare && voided.samples.is_empty())) {
        comments.push("NOT MEASURED again: the value with no sample".to_owned());
    }
    if summary.is_some_and(|it| it.incomplete) && !comments.iter().any(|it| it.starts_with("NOT MEASURED")) {
        comments.push("NOT MEASURED in full: a release needs another measurement".to_owned());
    }
    let (mut numbers, mut has_failed) = (Vec::new(), false);
    for (place, &id) in (1..).zip(&row.findings) {
        let finding = trail.entry(id)?;
        numbers.push(finding.reference.as_deref().unwrap_or(id));
        has_failed |= !is_answered(id) && finding.verdict.as_deref() == Some("fail");
        let what = finding.code.as_ref().or(finding.value.as_ref()).map_or("fail", String::as_str);
        comments.push(format!("finding {place} ({what}): {}", states[id].join(", ")));
    }
    let mut gauges = HashSet::new();
    Ok([
        cell::text(name.unwrap_or_default()),
        cell::text(&row.stated(location)),
        cell::text(&row.stated(designator)),
        cell::text(&requirement),
        by_unit
            .or_else(|| summary.map(|it| results(it, has_failed, current.as_deref().map(extremes))))
            .unwrap_or_default(),
        cell::text(&joined(counting.iter().map(|it| it.0.gauge.as_ref().filter(|&gauge| gauges.insert(gauge))), "; ")),
        cell::text(&numbers.join("; ")),
        cell::text(&comments.join("; ")),
    ])
}

fn extremes(entries: &[(&Entry, Option<&str>)]) -> [Option<String>; 2] {
    let values = entries.iter().filter_map(|&(_, text)| Some((number::parse(text?)?, text?)));
    let extremes = [values.clone().min_by(|a, b| a.0.compare(b.0)), values.max_by(|a, b| a.0.compare(b.0))];
    extremes.map(|extreme| extreme.map(|it| it.1.to_owned()))
}

/// The values in each unit, if they are in several. The least and the greatest of them all would mean nothing.
fn by_unit(counting: &[(&Entry, Option<&str>)]) -> Option<String> {
    let mut units: Vec<(_, [(Decimal, &str); 2])> = Vec::new();
    for (entry, text) in counting {
        let Some(value) = text.and_then(|text| Some((number::parse(text)?, text))) else { continue };
        match units.iter_mut().find(|it| it.0 == entry.unit.as_deref()) {
            Some((_, [min, _])) if number::less(value.0, min.0) => *min = value,
            Some((_, [_, max])) if number::less(max.0, value.0) => *max = value,
            Some(_) => {}
            None => units.push((entry.unit.as_deref(), [value; 2])),
        }
    }
    let each = units.iter().map(|(unit, [(_, min), (_, max)])| {
        let unit = unit.unwrap_or("(no unit)");
        Some(if min == max { format!("{min} {unit}") } else { format!("min {min}, max {max} {unit}") })
    });
    (units.len() > 1).then(|| cell::text(&joined(each, "; ")))
}

/// What stands against a row although it is no finding.
fn doubts(name: Option<&str>, reading: &Reading) -> Vec<String> {
    let Some(name) = name else {
        let holds = reading.holds.iter().map(|hold| format!("HOLD {}: {}", hold.reference, hold.text));
        return holds.chain(reading.recalled_gauges().map(|gauge| format!("gauge {gauge} is RECALLED"))).collect();
    };
    let voided = reading.voided.get(name);
    let lacking = voided.filter(|voided| !voided.samples.is_empty());
    let doubts = [
        reading.unjudged.contains(name).then(|| "NOT JUDGED".to_owned()),
        voided.map(|voided| format!("{} voided", voided.count)),
        lacking.map(|voided| format!("NOT MEASURED on sample {}", voided.samples.join(", "))),
    ];
    let mismatched = reading.mismatched.iter().filter(|it| it.characteristic == name).map(|it| {
        format!("NOT MEASURED for {} {}: a value is for {}", it.field.replace('_', " "), it.demanded, it.stated)
    });
    doubts.into_iter().flatten().chain(mismatched).collect()
}

/// One value stays a number. Several are given by their extremes, so no later value hides an earlier one. Nor does a
/// later verdict. `extremes` replace the reading's, where those include values that a rework has made obsolete.
fn results(summary: &Summary, has_failed: bool, extremes: Option<[Option<String>; 2]>) -> String {
    let values = match &extremes.unwrap_or_else(|| [summary.min.clone(), summary.max.clone()]) {
        [Some(min), Some(max)] if min == max && number::parse(min).is_some() => min.clone(),
        [min, max] => limits(min, max),
    };
    match (values.is_empty(), has_failed) {
        (true, true) => "fail".to_owned(),
        (true, false) => cell::text(summary.verdict.as_deref().unwrap_or_default()),
        (false, _) => values,
    }
}

fn words(line: &Requirement) -> String {
    let nominal = line.nominal.as_ref().map(|nominal| format!("nominal {nominal}"));
    let numbers = joined([nominal, Some(limits(&line.lower, &line.upper))], ", ");
    let numbers = joined([Some(&numbers), line.unit.as_ref()], " ");
    joined([line.requirement.as_ref(), Some(&numbers)], ": ")
}

fn limits(lower: &Option<String>, upper: &Option<String>) -> String {
    joined([("min", lower), ("max", upper)].map(|(side, limit)| Some(format!("{side} {}", limit.as_ref()?))), ", ")
}

/// Joins the pieces that are there and not empty.
fn joined(pieces: impl IntoIterator<Item = Option<impl AsRef<str>>>, separator: &str) -> String {
    let pieces: Vec<_> = pieces.into_iter().flatten().collect();
    pieces.iter().map(AsRef::as_ref).filter(|piece| !piece.is_empty()).collect::<Vec<_>>().join(separator)
}

/// A key that puts `C2` before `C10`.
pub fn natural_order(name: &str) -> impl Iterator<Item = (usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { usize::MAX }, run))
}
