//! The fields that a plan's file gives its part. They are those that results would keep, so a recall finds the part by either.

use std::collections::{BTreeMap, HashSet};

use twinlaw_history::entry::is_same_field_name;
use twinlaw_history::entry::limits::MAX_FIELDS;

use super::Characteristic;
use crate::kept::{self, Fields, Kept};
use crate::report::quoted;
use crate::{Error, Options, parts};

/// Each repeats the plan, so their number is bounded.
const STEPS_MAX: usize = 64;

/// A field's name and its text.
type Mark = (String, String);

/// By the serial number of their rows, each field with the first line that states it.
#[derive(Debug, Default)]
pub(crate) struct Marks(BTreeMap<Option<String>, BTreeMap<Mark, usize>>);

/// Whether a plan has this as a demand or as a line's requirement.
pub(crate) fn is_held_otherwise(kept: &Kept) -> bool {
    kept.usual.is_some_and(|(name, _)| kept::DEMANDED.contains(&name) || name == kept::DESCRIPTION)
}

impl Marks {
    /// Takes what the file says that one line belongs to.
    pub fn add(&mut self, line: usize, serial: Option<&str>, all: &[Kept], options: &Options) -> Result<(), Error> {
        let all = Vec::from_iter(all.iter().filter(|it| !is_held_otherwise(it)).cloned());
        let sought = kept::sought(&all, options).map_err(|cause| Error::at(line, cause))?;
        let fields = kept::fields(all).map_err(|cause| Error::at(line, cause))?;
        let marks = self.0.entry(serial.map(str::to_owned)).or_default();
        for mark in fields.into_iter().chain(sought.into_iter().map(|(name, text)| (name.to_owned(), text.to_string())))
        {
            marks.entry(mark).or_insert(line);
        }
        Ok(())
    }

    /// What the file gives this part. A file that is only of other pieces does not show whether the part shares their heats.
    fn of_part(&self, part: &str, given: &[(&str, &str)]) -> Result<Vec<&Mark>, Error> {
        let is_its_own = |serial: &String| parts::before_serial(part, serial).is_some();
        let is_open = |name: &str| kept::marks_a_part(name) && !given.iter().any(|it| is_same_field_name(it.0, name));
        if !self.0.keys().flatten().any(is_its_own) {
            for (serial, marks) in self.0.iter().filter_map(|(serial, marks)| Some((serial.as_ref()?, marks))) {
                if let Some(((name, text), line)) = marks.iter().find(|((name, _), _)| is_open(name)) {
                    let (serial, part, text) = (quoted(serial), quoted(part), quoted(text));
                    let cause =
                        format!("the {name} {text} is that of the serial {serial}, and may not be that of {part}");
                    let fix = format!("give the part's own with --field {name}=TEXT, or --ignore its column or label");
                    return Err(Error::at(*line, format_args!("{cause}; {fix}")));
                }
            }
        }
        Ok(self.0.iter().filter(|it| it.0.as_ref().is_none_or(is_its_own)).flat_map(|it| it.1.keys()).collect())
    }

    /// The fields of each of the part's steps: those that are `given`, and those of the file that no line has.
    pub fn for_steps(
        &self,
        part: &str,
        lines: &[Characteristic],
        given: &[(&str, &str)],
    ) -> Result<Vec<Fields>, Error> {
        let mut placed = HashSet::<_>::from_iter(lines.iter().flat_map(|it| &it.fields).map(|it| (&**it.0, &**it.1)));
        let stated = self.of_part(part, given)?.into_iter().map(|(name, text)| (&**name, &**text));
        let mut steps = Vec::<Fields>::new();
        for (name, text) in given.iter().copied().chain(stated).filter(|mark| placed.insert(*mark)) {
            let free = steps.iter().position(|it| it.len() < MAX_FIELDS && !it.contains_key(name));
            let at = free.unwrap_or(steps.len());
            if at == STEPS_MAX {
                let cause = format!("a plan may give its part {STEPS_MAX} texts of the field {}", quoted(name));
                return Err(Error::new(format_args!("{cause}; --ignore its column or label")));
            }
            steps.resize_with(steps.len().max(at + 1), Fields::new);
            steps[at].insert(name.to_owned(), text.to_owned());
        }
        Ok(steps)
    }
}
