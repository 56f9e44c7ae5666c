//! An inspection plan, in the form that a `revise` step takes.

mod marks;

use std::collections::HashMap;

use serde::Serialize;
use serde_json::{Value, json};
use twinlaw_history::entry::limits::MAX_FIELDS;

pub(crate) use self::marks::{Marks, is_held_otherwise};
use crate::kept::{self, Fields, Kept};
use crate::number::{Decimal, Limits, as_text};
use crate::report::{Warnings, or_ignore, quoted};
use crate::{Error, natural_order, parts, words};

/// The field of a plan's line that has its place in the plan.
pub const SEQUENCE: &str = "sequence";

/// The order of two characteristics in a plan. Each has its line's [`SEQUENCE`], and its name.
pub fn plan_order((a_place, a): (Option<&str>, &str), (b_place, b): (Option<&str>, &str)) -> std::cmp::Ordering {
    let number = |place: Option<&str>| place.and_then(|it| it.trim().parse().ok()).unwrap_or(u64::MAX);
    number(a_place).cmp(&number(b_place)).then_with(|| natural_order(a).cmp(natural_order(b)))
}

#[derive(Debug)]
pub struct Plan {
    pub characteristics: Vec<Characteristic>,
    pub warnings: Vec<String>,
    file: String,
    numbers: PartNumbers,
    revisions: Vec<(usize, Kept)>,
    marks: Marks,
}

/// The part numbers that a file is about, each with its line.
pub(crate) type PartNumbers = Vec<(usize, String)>;

/// What a reader finds in a plan's file. Each thing has its line.
pub(crate) struct Stated {
    pub rows: Vec<(usize, Characteristic)>,
    pub numbers: PartNumbers,
    pub revisions: Vec<(usize, Kept)>,
    pub marks: Marks,
}

impl Plan {
    pub(crate) fn new(file: &str, stated: Stated, warnings: Warnings) -> Result<Self, Error> {
        let Stated { rows, numbers, revisions, marks } = stated;
        let (characteristics, warnings) = (distinct(rows)?, warnings.finish(file));
        Ok(Self { characteristics, warnings, file: file.to_owned(), numbers, revisions, marks })
    }

    /// A stored plan is sorted by name. So each line says where it stood, unless the names alone give the file's order.
    fn in_sequence(&self) -> Vec<Characteristic> {
        let mut lines = self.characteristics.clone();
        let is_by_name =
            lines.is_sorted_by(|a, b| natural_order(&a.characteristic).le(natural_order(&b.characteristic)));
        if !is_by_name && lines.iter().all(|it| it.fields.len() < MAX_FIELDS && !it.fields.contains_key(SEQUENCE)) {
            (1..).zip(&mut lines).for_each(|(place, it)| _ = it.fields.insert(SEQUENCE.to_owned(), format!("{place}")));
        }
        lines
    }

    /// The `revise` steps for one part, with the fields that the file states and those that are `given`. A step has room for one
    /// text of a field, so the step is repeated for a part with several heats or the like.
    ///
    /// They demand the file's part number, if the file has just one. A file of another revision is refused, and so is a name that
    /// has another part number than the file. With `rename`, such a part gets the plan without that demand.
    pub fn steps(&self, part: &str, revision: &str, rename: bool, given: &[(&str, &str)]) -> Result<Vec<Value>, Error> {
        let step = self.step(part, revision, rename)?;
        let sets = self.marks.for_steps(part, &self.characteristics, given).map_err(|it| it.in_file(&self.file))?;
        let with = |fields: Fields| {
            let mut step = step.clone();
            step["fields"] = json!(fields);
            step
        };
        Ok(if sets.is_empty() { vec![step] } else { sets.into_iter().map(with).collect() })
    }

    fn step(&self, part: &str, revision: &str, rename: bool) -> Result<Value, Error> {
        if let Some((line, stated)) = self.revisions.iter().find(|(_, it)| &*it.text != revision.trim()) {
            let cause =
                format!("the file is for revision {}, but --revision is {}", quoted(&stated.text), quoted(revision));
            return Err(Error::at(*line, format_args!("{cause}; {}", or_ignore(&stated.title))).in_file(&self.file));
        }
        let characteristics = self.in_sequence();
        let mut step =
            json!({"kind": "revise", "part": part, "revision": revision, "characteristics": characteristics});
        let Some((line, number)) = self.numbers.first() else { return Ok(step) };
        if self.numbers.iter().all(|it| parts::has_other_number(part, None, &it.1)) {
            let refusal = parts::other_part(*line, "part number", number, part).in_file(&self.file);
            return if rename { Ok(step) } else { Err(refusal) };
        }
        if self.numbers.iter().all(|it| it.1 == *number) {
            step["demands"] = json!({kept::PART_NUMBER: number});
        }
        Ok(step)
    }
}

/// Of what a file says that a line belongs to, that which the line demands of a value.
pub(crate) fn demands_of_a_line(all: Vec<Kept>) -> Result<Fields, String> {
    let mut demands = kept::fields(all.into_iter().filter(|it| it.usual.is_some_and(|it| it.0 == kept::OPERATION)))?;
    demands.retain(|name, _| name == kept::OPERATION);
    Ok(demands)
}

/// The text that would be a value's revision.
pub(crate) fn revision_in(all: &[Kept]) -> Option<&Kept> {
    let is_a_revision = |it: &&Kept| {
        it.usual.is_some_and(|it| it.0 == kept::REVISION && it.1 < kept::LAST_RANK) && !words::is_nothing(&it.text)
    };
    all.iter().filter(is_a_revision).min_by_key(|it| it.usual)
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Characteristic {
    pub characteristic: String,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    pub nominal: Option<Decimal>,
    #[serde(flatten)]
    pub(crate) limits: Limits,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requirement: Option<String>,
    pub required: bool,
    #[serde(skip_serializing_if = "Fields::is_empty")]
    pub fields: Fields,
    /// A value that states another text for one of these fields does not meet the line.
    #[serde(skip_serializing_if = "Fields::is_empty")]
    pub demands: Fields,
}

/// Takes characteristics with their lines. It drops exact repeats, so that a file of results can serve as a plan.
fn distinct(rows: Vec<(usize, Characteristic)>) -> Result<Vec<Characteristic>, Error> {
    let mut first = HashMap::new();
    let mut plan = Vec::new();
    for (line, row) in &rows {
        match first.insert(&row.characteristic, (line, row)) {
            None => plan.push(row.clone()),
            Some((_, earlier)) if *earlier == (Characteristic { fields: earlier.fields.clone(), ..row.clone() }) => {}
            Some((earlier, _)) => {
                let name = quoted(&row.characteristic);
                return Err(Error::at(*line, format_args!("{name} is defined differently on line {earlier}")));
            }
        }
    }
    if plan.is_empty() { Err(Error::new("it holds no characteristics")) } else { Ok(plan) }
}
