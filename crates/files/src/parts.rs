//! The parts that a file is about, and the names that they are recorded under.

use std::collections::HashMap;

use crate::report::{Warnings, quoted};
use crate::{Error, Options};

const SERIAL: &str = "{serial}";
const NUMBER: &str = "{number}";

#[derive(Clone, PartialEq, Eq, Hash)]
struct Part {
    serial: Option<String>,
    number: Option<String>,
}

impl Part {
    /// Fills in the pattern, or says what is missing. What is filled in is not searched again.
    fn name(&self, pattern: &str) -> Result<String, &'static str> {
        match (&self.serial, &self.number) {
            (None, _) if pattern.contains(SERIAL) => Err("there is no serial number here"),
            (_, None) if pattern == NUMBER => Err("the file has no serial number; name the part with --part"),
            (_, None) if pattern.contains(NUMBER) => Err("there is no part number here for --part"),
            (serial, number) => {
                let pieces = pattern.split(SERIAL).map(|piece| piece.replace(NUMBER, number.as_deref().unwrap_or("")));
                Ok(pieces.collect::<Vec<_>>().join(serial.as_deref().unwrap_or("")))
            }
        }
    }
}

/// `PN-7/SN-12` ends with the serial `12` or `SN-12`, but not with `2`.
fn ends_with_serial(name: &str, serial: &str) -> bool {
    let runs_on = |before: &str, class: fn(char) -> bool| before.ends_with(class) && serial.starts_with(class);
    name.strip_suffix(serial)
        .is_some_and(|rest| !runs_on(rest, char::is_numeric) && !runs_on(rest, char::is_alphabetic))
}

#[derive(Default)]
pub(crate) struct Parts {
    /// Each part with the line where it first stands, in the file's order.
    listed: Vec<(Part, usize)>,
    indexes: HashMap<Part, usize>,
}

impl Parts {
    pub fn index(&mut self, line: usize, serial: Option<&str>, number: Option<&str>) -> usize {
        let part = Part { serial: serial.map(str::to_owned), number: number.map(str::to_owned) };
        *self.indexes.entry(part).or_insert_with_key(|part| {
            self.listed.push((part.clone(), line));
            self.listed.len() - 1
        })
    }

    /// The names, by index. Two parts never share one, or one part's passes would count for the other.
    pub fn names(&self, options: &Options, warnings: &mut Warnings) -> Result<Vec<String>, Error> {
        let given = options.part.as_deref();
        let has_serials = self.listed.iter().any(|(part, _)| part.serial.is_some());
        let pattern = given.unwrap_or(if has_serials { SERIAL } else { NUMBER });
        let mut first_lines = HashMap::new();
        let names = self.listed.iter().map(|&(ref part, line)| {
            let name = part.name(pattern).map_err(|cause| Error::at(line, cause))?;
            let shown = quoted(&name);
            if let Some(first) = first_lines.insert(name.clone(), line) {
                let number = if part.number.is_some() { NUMBER } else { "PN-1" };
                let serial = if has_serials { SERIAL } else { "SN-1" };
                let cause = format!(
                    "this line and line {first} are about different parts, but both would be recorded as {shown}; \
                     give a pattern, as in --part '{number}/{serial}'"
                );
                return Err(Error::at(line, cause));
            }
            let is_typed_out = given.is_some_and(|pattern| !pattern.contains(SERIAL) && !pattern.contains(NUMBER));
            if let Some(number) = part.number.as_ref().filter(|_| is_typed_out && name.contains('/') && !options.rename)
                && !name.contains(number)
            {
                let (number, fix) = (quoted(number), "if they are the same part, give --rename");
                return Err(Error::at(line, format_args!("the part number is {number}, but --part is {shown}; {fix}")));
            }
            match (given, &part.serial) {
                (None, None) => warnings.at(line, format_args!("no serial number, so the part is {shown}")),
                (Some(pattern), Some(serial)) if !pattern.contains(SERIAL) && !ends_with_serial(&name, serial) => {
                    if !options.rename {
                        let serial = quoted(serial);
                        let fix = "if they are the same part, give --rename";
                        return Err(Error::at(
                            line,
                            format_args!("the serial is {serial}, but --part is {shown}; {fix}"),
                        ));
                    }
                    warnings.at(line, format_args!("serial {} is recorded as {shown}", quoted(serial)));
                }
                _ => {}
            }
            Ok(name)
        });
        names.collect()
    }
}
