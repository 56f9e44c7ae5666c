//! An inspection plan, in the form that a `revise` step takes.

use std::collections::HashMap;

use serde::Serialize;

use crate::number::{Decimal, Limits, as_text};
use crate::report::quoted;
use crate::{Error, parts};

#[derive(Debug)]
pub struct Plan {
    pub characteristics: Vec<Characteristic>,
    pub warnings: Vec<String>,
    pub(crate) file: String,
    pub(crate) numbers: PartNumbers,
}

/// The part numbers that a file is about, each with its line.
pub(crate) type PartNumbers = Vec<(usize, String)>;

impl Plan {
    /// Refuses a part whose name has another part number than the file.
    pub fn check_part(&self, name: &str) -> Result<(), Error> {
        match self.numbers.first() {
            Some((line, number)) if self.numbers.iter().all(|it| parts::has_other_number(name, None, &it.1)) => {
                Err(parts::other_part(*line, "part number", number, name).in_file(&self.file))
            }
            _ => Ok(()),
        }
    }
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
}

/// Takes characteristics with their lines. It drops exact repeats, so that a file of results can serve as a plan.
pub(crate) fn distinct(rows: Vec<(usize, Characteristic)>) -> Result<Vec<Characteristic>, Error> {
    let mut first = HashMap::new();
    let mut plan = Vec::new();
    for (line, row) in &rows {
        match first.insert(&row.characteristic, (line, row)) {
            None => plan.push(row.clone()),
            Some((_, earlier)) if earlier == row => {}
            Some((earlier, _)) => {
                let name = quoted(&row.characteristic);
                return Err(Error::at(*line, format_args!("{name} is defined differently on line {earlier}")));
            }
        }
    }
    if plan.is_empty() { Err(Error::new("it holds no characteristics")) } else { Ok(plan) }
}
