//! The parts that a file is about, and the names that they are recorded under.

use std::collections::{BTreeSet, HashMap};

use crate::report::{Warnings, quoted};
use crate::table::Field;
use crate::{Error, Options, words};

const SERIAL: &str = "{serial}";
const NUMBER: &str = "{number}";
const PLACEHOLDERS: &str = "tbd tba tbc unknown null nil";
const SERIAL_MARKS: &str = "sn s n ser serial no";
/// Stands between the fields of a serial that is made of several.
const JOINT: char = '/';

#[derive(Clone, PartialEq, Eq, Hash)]
struct Part {
    serial: Option<String>,
    number: Option<String>,
}

impl Part {
    /// Fills in the pattern, or says what is missing.
    fn name(&self, pattern: &str) -> Result<String, &'static str> {
        match (&self.serial, &self.number) {
            (None, _) if pattern.contains(SERIAL) => Err(
                "there is no serial number here; write this piece's into the file, or for QIF give --missing-serial",
            ),
            (_, None) if pattern.contains(NUMBER) => Err("there is no part number here for --part"),
            (serial, number) => Ok(filled_in(pattern, serial.as_deref(), number.as_deref())),
        }
    }
}

/// Whether a sign stands between two numbers, as in `S1/S2` and `2026-0012`. Only the parts that exist can tell whether
/// that is a list.
fn may_be_a_list(serial: &str) -> bool {
    serial.trim_matches(|c: char| !c.is_numeric()).contains(|c: char| !c.is_alphanumeric())
}

/// Whether `--column` makes the serial of several fields, such as a shot and a cavity.
pub(crate) fn is_joined(options: &Options) -> bool {
    options.given(Field::Part).count() > 1
}

/// Takes the name and the text of each such field. No two pieces that differ in one get the same serial.
pub(crate) fn joined<'a>(fields: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Result<String, String> {
    let mut texts = Vec::new();
    for (name, text) in fields {
        let text = text.ok_or_else(|| format!("--column names the part by {}, which is empty here", quoted(name)))?;
        if !texts.is_empty() && text.contains(JOINT) {
            return Err(format!("{} has a {JOINT}, so give --column part={} first", quoted(text), quoted(name)));
        }
        texts.push(text);
    }
    Ok(texts.join(&JOINT.to_string()))
}

/// How to name pieces by a field that tells them apart. `field` is written as it is to be typed.
pub(crate) fn name_also_by(field: &str, options: &Options) -> String {
    let too = if options.given(Field::Part).next().is_some() { " too" } else { "" };
    format!("if it names the piece, give --column part={field}{too}")
}

/// A part whose serial may be a list. The file may be saved only if the tablet knows or follows a part of this name.
#[derive(Debug, Clone)]
pub(crate) struct InDoubt {
    pub name: String,
    pub refusal: Error,
}

/// What is filled in is not searched again.
pub(crate) fn filled_in(pattern: &str, serial: Option<&str>, number: Option<&str>) -> String {
    let (mut name, mut rest) = (String::with_capacity(64), pattern);
    while let Some(at) = rest.find('{') {
        name.push_str(&rest[..at]);
        let fillings = [(SERIAL, serial), (NUMBER, number)];
        let (mark, text) = fillings.into_iter().find(|it| rest[at..].starts_with(it.0)).unwrap_or(("{", Some("{")));
        name.push_str(text.unwrap_or_default());
        rest = &rest[at + mark.len()..];
    }
    name + rest
}

/// What stands before the serial. `PN-7/SN-12` ends with the serial `12` or `SN-12`, but not with `2`, and nor does
/// `PN-7/SN-1-2`.
pub(crate) fn before_serial<'a>(name: &'a str, serial: &str) -> Option<&'a str> {
    let runs_on = |before: &str, class: fn(char) -> bool| before.ends_with(class) && serial.starts_with(class);
    let is_within = |before: &str| before.rsplit_once('/').is_some_and(|(_, own)| own.contains(char::is_numeric));
    name.strip_suffix(serial)
        .filter(|rest| !runs_on(rest, char::is_numeric) && !runs_on(rest, char::is_alphabetic) && !is_within(rest))
}

/// The `PN-4821-` of `PN-4821-SN-7`.
fn before_serial_mark(name: &str) -> Option<&str> {
    let stem = &name[..name.to_ascii_lowercase().rfind("sn")?];
    let is_a_mark = !name[stem.len() + 2..].starts_with(char::is_alphabetic) && !stem.ends_with(char::is_alphabetic);
    (is_a_mark && stem.contains(char::is_alphanumeric)).then_some(stem)
}

/// Whether the number stands in the name, and not within a longer one.
fn holds_number(name: &str, number: &str) -> bool {
    name.match_indices(number).any(|(at, _)| {
        !name[..at].ends_with(char::is_numeric) && !name[at + number.len()..].starts_with(char::is_alphanumeric)
    })
}

/// Whether the name has a part number, and not this one. `PN-4821/7` has `4821`, and `4821-12/7` has not.
pub(crate) fn has_other_number(name: &str, serial: Option<&str>, number: &str) -> bool {
    let is_only = |text: &str, list| words::split(text).iter().all(|word| words::listed(list, word));
    let stem = match (serial.and_then(|serial| before_serial(name, serial)), name.rsplit_once('/')) {
        (Some(stem), _) if !is_only(stem, SERIAL_MARKS) => stem,
        (None, Some(_)) => name,
        (None, None) => match before_serial_mark(name) {
            Some(stem) => stem,
            None => {
                return number.contains(char::is_numeric)
                    && name.to_lowercase().starts_with("pn")
                    && !holds_number(name, number);
            }
        },
        _ => return false,
    };
    let (stem, number) = (stem.to_lowercase(), number.to_lowercase());
    !stem.match_indices(&number).any(|(at, _)| {
        let before = stem[..at].rsplit('/').next().unwrap_or_default();
        let after = stem[at + number.len()..].split('/').next().unwrap_or_default();
        is_only(before, "pn p n part no") && is_only(after, SERIAL_MARKS)
    })
}

/// Whether a text that may be a serial number or a part number is neither of this name's.
pub(crate) fn is_other_name(name: &str, text: &str) -> bool {
    text.contains(char::is_numeric)
        && before_serial(name, text).is_none()
        && (!name.contains('/') || has_other_number(name, None, text))
}

pub(crate) fn other_part(line: usize, what: &str, text: &str, name: &str) -> Error {
    let (text, name, fix) = (quoted(text), quoted(name), "if they are the same part, give --rename");
    Error::at(line, format_args!("the {what} is {text}, but --part is {name}; {fix}"))
}

#[derive(Default)]
pub(crate) struct Parts {
    /// Each part with the line where it first stands, in the file's order.
    listed: Vec<(Part, usize)>,
    indexes: foldhash::HashMap<Part, usize>,
    /// The index that was last asked for.
    latest: usize,
    /// The part numbers that the file has without saying whose they are. A part with none must be of one of them.
    pub designs: Vec<(usize, String)>,
}

impl Parts {
    pub fn index(&mut self, line: usize, serial: Option<&str>, number: Option<&str>) -> usize {
        let is_it = |(part, _): &(Part, _)| (part.serial.as_deref(), part.number.as_deref()) == (serial, number);
        if !self.listed.get(self.latest).is_some_and(is_it) {
            let part = Part { serial: serial.map(str::to_owned), number: number.map(str::to_owned) };
            self.latest = *self.indexes.entry(part).or_insert_with_key(|part| {
                self.listed.push((part.clone(), line));
                self.listed.len() - 1
            });
        }
        self.latest
    }

    pub fn has_serial(&self, serial: &str) -> bool {
        self.listed.iter().any(|(part, _)| part.serial.as_deref() == Some(serial))
    }

    /// Of the parts with these indexes, those that are named by a serial which may be a list.
    pub fn in_doubt(&self, indexes: BTreeSet<usize>, options: &Options) -> Vec<InDoubt> {
        let (pattern, fields) = (options.part.as_deref().unwrap_or(SERIAL), options.given(Field::Part).count().max(1));
        let listed = indexes.into_iter().map(|at| &self.listed[at]).filter(|_| !options.one_serial);
        let in_doubt = |&(ref part, line): &(Part, usize)| {
            let serial = part.serial.as_deref()?.rsplitn(fields, JOINT).find(|it| may_be_a_list(it))?;
            // A name that is typed out stands for the serial too, unless `--rename` has given the part another.
            let is_named_by_it =
                |name: &String| pattern.contains(SERIAL) || part.serial.as_ref().is_some_and(|it| name.ends_with(it));
            let name = part.name(pattern).ok().filter(is_named_by_it)?;
            let cause = format!(
                "{} may be several serial numbers, and no part {} is known or followed here; give each its own rows; \
                 if each serial in this file is of one part, give --one-serial",
                quoted(serial),
                quoted(&name)
            );
            Some(InDoubt { name, refusal: Error::at(line, cause) })
        };
        listed.filter_map(in_doubt).collect()
    }

    /// By index, the names that are beyond doubt, whatever is wrong with the other parts.
    pub fn sure_names(&self, options: &Options) -> HashMap<usize, String> {
        let alone = |part: &(Part, usize)| {
            let parts = Parts { listed: vec![part.clone()], ..Parts::default() };
            parts.names(false, options, &mut Warnings::default()).ok()?.pop()
        };
        let mut names = HashMap::from_iter((0..).zip(&self.listed).filter_map(|(at, part)| Some((at, alone(part)?))));
        let mut counts = HashMap::<String, usize>::new();
        names.values().for_each(|name: &String| *counts.entry(name.clone()).or_default() += 1);
        let is_by_serial =
            |at: usize, name: &str| self.listed[at].0.serial.as_ref().is_some_and(|it| name.ends_with(it));
        names.retain(|at, name| counts[name] == 1 || is_by_serial(*at, name));
        names
    }

    /// The names, by index. Two parts never share one, or one part's passes would count for the other.
    pub fn names(&self, has_repeats: bool, options: &Options, warnings: &mut Warnings) -> Result<Vec<String>, Error> {
        let given = options.part.as_deref();
        let has_serials = self.listed.iter().any(|(part, _)| part.serial.is_some());
        // Under its part number, a piece's failure would stop nothing. Only runs of values for several part numbers, as
        // process control keeps them, are plainly of no one piece.
        let is_named =
            has_serials || has_repeats && self.listed.len() > 1 && self.listed.iter().all(|it| it.0.number.is_some());
        if let (Some(&(ref part, line)), None, false) = (self.listed.first(), given, is_named) {
            let or = part.number.as_ref().map_or("", |_| ", or give --part '{number}' if it is of no one piece");
            return Err(Error::at(line, format_args!("the file has no serial number; name the part with --part{or}")));
        }
        let pattern = given.unwrap_or(if has_serials { SERIAL } else { NUMBER });
        let counts_from_zero = self.listed.iter().any(|it| it.0.serial.as_ref().is_some_and(|it| it.parse() == Ok(1)));
        let is_placeholder = |serial: &&str| {
            let text = words::split(serial).concat();
            text.is_empty()
                || words::listed(PLACEHOLDERS, &text)
                || text.bytes().all(|it| it == b'0') && !counts_from_zero
        };
        let mut first_lines = HashMap::new();
        let names = self.listed.iter().map(|&(ref part, line)| {
            let name = part.name(pattern).map_err(|cause| Error::at(line, cause))?;
            if let Some(serial) = part.serial.as_deref().filter(|_| pattern.contains(SERIAL)).filter(is_placeholder) {
                let fix = "mend it, or name the part with --part and --rename";
                return Err(Error::at(line, format_args!("{} stands in place of a serial; {fix}", quoted(serial))));
            }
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
            let serial = part.serial.as_deref();
            if given.is_none() && serial.is_none() {
                warnings.at(line, format_args!("no serial number, so the part is {shown}"));
            }
            // A model's number may be only a title, such as `Wing rib`, which a pattern with a number need not repeat.
            let is_numbered = pattern.contains(SERIAL) && pattern.contains(char::is_numeric);
            let is_compared = |number: &&str| number.contains(char::is_numeric) || !is_numbered;
            let is_other = |(_, number): &(usize, String)| has_other_number(&name, serial, number);
            let design = self.designs.first().filter(|_| part.number.is_none() && self.designs.iter().all(is_other));
            if let Some(number) = part.number.as_deref().or(design.map(|it| &*it.1)).filter(is_compared)
                && !options.rename
                && !pattern.contains(NUMBER)
                && pattern != SERIAL
                && has_other_number(&name, serial, number)
            {
                return Err(other_part(line, "part number", number, &name));
            }
            if let Some(serial) = serial.filter(|it| !pattern.contains(SERIAL) && before_serial(&name, it).is_none()) {
                if !options.rename {
                    return Err(other_part(line, "serial", serial, &name));
                }
                warnings.at(line, format_args!("serial {} is recorded as {shown}", quoted(serial)));
            }
            Ok(name)
        });
        names.collect()
    }
}
