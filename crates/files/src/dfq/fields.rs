//! The syntax of Q-DAS files: sorts each K-field to the part, characteristic or value that it describes.

use std::collections::{BTreeMap, HashMap};

use super::keys::{self, *};
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::words::{self, PLAIN_FAILS};
use crate::{Error, Options};

/// Separates characteristics within a line.
const NEXT_CHARACTERISTIC: char = '\x0f';
/// Separates the fields of one value, in a line without keys.
const NEXT_FIELD: char = '\x14';
const MAX_CHARACTERISTICS: usize = 100_000;
const MAX_VALUES: usize = 1_000_000;

/// The order of fields in a line without keys, for a measured and for a counted characteristic.
const MEASURED_ORDER: [u16; 10] = [VALUE, ATTRIBUTE, TIME, EVENT, 6, 7, 8, 10, 11, GAUGE];
const COUNTED_ORDER: [u16; 12] = [SUBGROUP_SIZE, DEFECTS, 0, ATTRIBUTE, TIME, EVENT, 6, 7, 8, 10, 11, GAUGE];

#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    pub line: usize,
    pub text: &'a str,
}

pub(super) struct Value<'a> {
    pub line: usize,
    pub characteristic: usize,
    /// Few keys are given for any one value.
    fields: Vec<(u16, &'a str)>,
}

impl<'a> Value<'a> {
    pub fn get(&self, key: u16) -> Option<&'a str> {
        self.fields.iter().find(|entry| entry.0 == key).map(|entry| entry.1)
    }

    /// Whether the key may take this text. A value's own field stands, but a mark of not valid replaces a 0.
    fn give(&mut self, key: u16, text: &'a str) -> bool {
        match self.fields.iter_mut().find(|entry| entry.0 == key) {
            None => self.fields.push((key, text)),
            Some((_, held)) if *held == "0" && !matches!(key, VALUE | SERIAL) => *held = text,
            Some((_, held)) => return *held == text,
        }
        true
    }
}

pub(super) struct File<'a> {
    options: &'a Options,
    /// The field of a value that holds its serial number.
    serial_key: u16,
    /// By key and the index of the part or characteristic. Index 0 stands for all of them.
    fields: HashMap<(u16, usize), Field<'a>>,
    /// Each characteristic's part.
    pub parts: BTreeMap<usize, usize>,
    pub values: Vec<Value<'a>>,
    current_part: usize,
    /// Each characteristic's values, as indexes into `values`.
    series: HashMap<usize, Vec<usize>>,
    /// The values that a field with index 0 is for, by characteristic: the latest run that repeats none.
    round: BTreeMap<usize, usize>,
    /// The keys that were given for all of `round`.
    round_keys: Vec<u16>,
}

impl<'a> File<'a> {
    pub fn parse(text: &'a str, options: &'a Options, serial_key: u16) -> Result<Self, Error> {
        let (fields, parts, values, series, round, round_keys) = Default::default();
        let mut file = Self { options, serial_key, fields, parts, values, current_part: 1, series, round, round_keys };
        // DOS ends a text file with a substitute character.
        for (line, text) in (1..).zip(text.trim_end().trim_end_matches('\x1a').lines()) {
            let Some(text) = filled(text) else { continue };
            let read = match text.strip_prefix('K') {
                Some(keyed) => file.keyed_line(line, keyed),
                None => file.value_line(line, text),
            };
            read.map_err(|cause| Error::at(line, cause))?;
        }
        Ok(file)
    }

    pub fn field(&self, key: u16, index: usize) -> Option<Field<'a>> {
        self.fields.get(&(key, index)).or_else(|| self.fields.get(&(key, 0))).copied()
    }

    pub fn text(&self, key: u16, index: usize) -> Option<&'a str> {
        self.field(key, index).map(|field| field.text)
    }

    /// Whether the characteristic is an attribute or a tally of defects.
    pub fn is_counted(&self, characteristic: usize) -> bool {
        matches!(self.text(TYPE, characteristic), Some("1" | "5" | "6"))
    }

    /// `K2110/3 9.9`, `K0001/3/2 9.95` for a value by its number, or `K2110 9.9` with a list for all in turn.
    fn keyed_line(&mut self, line: usize, keyed: &'a str) -> Result<(), String> {
        let (address, text) = keyed.split_once([' ', '\t']).unwrap_or((keyed, ""));
        let bad = || format!("{} is not a K-field", quoted(&format!("K{address}")));
        let numbers: Result<Vec<usize>, _> = address.splitn(3, '/').map(str::parse).collect();
        let numbers = numbers.map_err(|_| bad())?;
        let key = u16::try_from(numbers[0]).map_err(|_| bad())?;
        match numbers.get(1) {
            Some(&index) => self.set(key, index, numbers.get(2).copied(), Field { line, text: text.trim() }),
            None => (1..).zip(text.split(NEXT_CHARACTERISTIC)).try_for_each(|(index, text)| {
                filled(text).map_or(Ok(()), |text| self.set(key, index, None, Field { line, text }))
            }),
        }
    }

    fn value_line(&mut self, line: usize, text: &'a str) -> Result<(), String> {
        if !text.contains([NEXT_CHARACTERISTIC, NEXT_FIELD]) && super::decimal(text).is_none() {
            return Err(format!("{} is neither a K-field nor a line of values", quoted(text)));
        }
        (self.round, self.round_keys) = Default::default();
        for (index, portion) in (1..).zip(text.split(NEXT_CHARACTERISTIC)).filter(|(_, text)| filled(text).is_some()) {
            let order: &[u16] = if self.is_counted(index) { &COUNTED_ORDER } else { &MEASURED_ORDER };
            for (&key, text) in order.iter().zip(portion.split(NEXT_FIELD)) {
                self.set(key, index, None, Field { line, text: text.trim() })?;
            }
        }
        Ok(())
    }

    fn set(&mut self, key: u16, index: usize, number: Option<usize>, field: Field<'a>) -> Result<(), String> {
        let is_ignored = !self.options.ignore.is_empty() && self.options.ignores(&keys::name(key));
        if !is_ignored && !keys::is_known(key) && filled(field.text).is_some_and(|text| text != "0") {
            return Err(format!("{} is not a known field; {}", keys::name(key), or_ignore(&keys::name(key))));
        }
        if !is_ignored && keys::is_free_text(key) && words::listed(PLAIN_FAILS, &field.text.to_lowercase()) {
            let (name, text) = (keys::name(key), quoted(field.text));
            return Err(format!("{name} holds {text}, which may be a verdict; {}", or_ignore(&name)));
        }
        match key {
            _ if is_ignored => return Ok(()),
            1000..2000 => self.current_part = index.max(1),
            2000..3000 if index > MAX_CHARACTERISTICS => {
                return Err(format!("a file may have at most {MAX_CHARACTERISTICS} characteristics"));
            }
            2000..3000 if index > 0 => _ = self.parts.entry(index).or_insert(self.current_part),
            2000..3000 => {}
            _ if VALUE_KEYS.contains(&key) || key == self.serial_key => {
                return self.set_of_value(key, index, number, field);
            }
            _ => return Ok(()),
        }
        // Files that were joined end to end use their indexes twice. Only the last description would be kept.
        match filled(field.text).and_then(|_| self.fields.insert((key, index), field)) {
            Some(old) if old.text != field.text => {
                Err(format!("K{key}/{index} has another value on line {}", old.line))
            }
            _ => Ok(()),
        }
    }

    fn set_of_value(&mut self, key: u16, index: usize, number: Option<usize>, field: Field<'a>) -> Result<(), String> {
        let starts_value = matches!(key, VALUE | SUBGROUP_SIZE);
        if !starts_value && filled(field.text).is_none() {
            return Ok(());
        }
        let misplaced = || format!("K{key:04}/{index} does not follow a value that it could belong to");
        if index == 0 {
            if starts_value || number.is_some() || self.round.is_empty() || self.round_keys.contains(&key) {
                return Err(misplaced());
            }
            self.round_keys.push(key);
            self.round.values().for_each(|&value| _ = self.values[value].give(key, field.text));
            return Ok(());
        }
        if !self.parts.contains_key(&index) {
            return Err(format!("characteristic {index} has a value, but has not been described"));
        }
        let series = self.series.entry(index).or_default();
        let is_new = match number {
            Some(number) => number == series.len() + 1,
            // K0001 and K0020 may both describe one value, so only a repeat starts the next.
            None => starts_value && series.last().is_none_or(|&last| self.values[last].get(key).is_some()),
        };
        if is_new {
            if self.values.len() == MAX_VALUES {
                return Err(format!("a file may have at most {MAX_VALUES} values"));
            }
            if !self.round_keys.is_empty() || self.round.contains_key(&index) {
                (self.round, self.round_keys) = Default::default();
            }
            self.round.insert(index, self.values.len());
            series.push(self.values.len());
            self.values.push(Value { line: field.line, characteristic: index, fields: Vec::new() });
        }
        let value = number.map_or(series.last(), |number| series.get(number.wrapping_sub(1))).ok_or_else(misplaced)?;
        let value = &mut self.values[*value];
        if matches!(key, VALUE | DEFECTS) && value.get(key).is_some() {
            return Err(misplaced());
        }
        if !value.give(key, field.text) {
            return Err(format!("the value on line {} already has another K{key:04}", value.line));
        }
        Ok(())
    }
}
