//! The syntax of Q-DAS files: sorts each K-field to the part, characteristic or value that it describes.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::keys::{self, *};
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::{Error, Options, asides, number};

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
    /// It stands in a line without keys, where a field that is left off is that of the value before.
    pub is_in_a_line: bool,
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
    /// The fields of a value that make its serial number.
    serial_keys: &'a [u16],
    /// By key and the index of the part or characteristic. Index 0 stands for all of them.
    fields: HashMap<(u16, usize), Field<'a>>,
    /// Each characteristic's part.
    pub parts: BTreeMap<usize, usize>,
    pub values: Vec<Value<'a>>,
    /// That of the file's values and limits.
    pub decimal_mark: char,
    current_part: usize,
    /// How many characteristics each part has.
    part_sizes: HashMap<usize, usize>,
    /// Each characteristic's values, as indexes into `values`.
    series: HashMap<usize, Vec<usize>>,
    /// The values that a field with index 0 is for, by characteristic: the latest run that repeats none.
    round: BTreeMap<usize, usize>,
    /// The keys that were given for all of `round`.
    round_keys: Vec<u16>,
    /// The fields of [`CATALOGUES`], with the key that refers to each and its index there.
    entries: Vec<((u16, usize), u16, Field<'a>)>,
    /// Those that a value refers to.
    cited: HashSet<(u16, usize)>,
    /// The first text of each entry.
    catalogues: HashMap<(u16, usize), &'a str>,
}

/// Whether a field that is read holds free text which is not searched for trouble.
fn is_no_remark(key: u16) -> bool {
    [
        &PART_GAUGE[..],
        &CHARACTERISTIC_GAUGE,
        &[PART_SERIAL, INSPECTOR, SHORT_NAME, TOLERANCE_TEXT, TOLERANCE_WIDTH, SUBGROUP_SIZE, UNIT_NUMBER, GROUP_TYPE],
    ]
    .iter()
    .any(|keys| keys.contains(&key))
}

impl<'a> File<'a> {
    /// `on_error` decides whether a line that cannot be read refuses the file.
    pub fn parse(
        text: &'a str,
        options: &'a Options,
        serial_keys: &'a [u16],
        on_error: fn(Error) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let (fields, parts, part_sizes, values, series, round, round_keys, entries, cited) = Default::default();
        let mut file = Self {
            options,
            serial_keys,
            fields,
            parts,
            values,
            decimal_mark: '.',
            current_part: 1,
            part_sizes,
            series,
            round,
            round_keys,
            entries,
            cited,
            catalogues: HashMap::new(),
        };
        // DOS ends a text file with a substitute character.
        for (line, text) in (1..).zip(text.trim_end().trim_end_matches('\x1a').lines()) {
            let Some(text) = filled(text) else { continue };
            let read = match text.strip_prefix('K') {
                Some(keyed) => file.keyed_line(line, keyed),
                None => file.value_line(line, text),
            };
            read.or_else(|cause| on_error(Error::at(line, cause)))?;
        }
        for (_, key, Field { line, text }) in file.entries.iter().filter(|it| file.cited.contains(&it.0)) {
            asides::check_harmless(&keys::name(*key), text).or_else(|cause| on_error(Error::at(*line, cause)))?;
        }
        let entries = file.entries.iter().rev().filter_map(|it| Some((it.0, filled(it.2.text)?)));
        file.catalogues = entries.collect();
        let limits = file.fields.iter().filter(|((key, _), _)| *key == NOMINAL || LIMITS.contains(key));
        let mut numbers = limits.map(|it| it.1.text).chain(file.values.iter().filter_map(|it| it.get(VALUE)));
        if numbers.any(|it| it.contains(',')) {
            file.decimal_mark = ',';
        }
        Ok(file)
    }

    /// What the file's catalogue calls the thing that a value's field gives by its index.
    pub fn cited_text(&self, key: u16, index: &str) -> Option<&'a str> {
        self.catalogues.get(&(key, index.parse().ok()?)).copied()
    }

    pub fn field(&self, key: u16, index: usize) -> Option<Field<'a>> {
        self.fields.get(&(key, index)).or_else(|| self.fields.get(&(key, 0))).copied()
    }

    pub fn text(&self, key: u16, index: usize) -> Option<&'a str> {
        self.field(key, index).map(|field| field.text)
    }

    /// Each field of a part or a characteristic, with its key and index, in no order.
    pub fn fields(&self) -> impl Iterator<Item = (u16, usize, Field<'a>)> {
        self.fields.iter().map(|(&(key, index), &field)| (key, index, field))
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
            None => {
                let is_said = filled(text).is_some() && !self.options.ignores(&keys::name(key));
                if (1000..2000).contains(&key)
                    && self.current_part > 1
                    && is_said
                    && !text.contains(NEXT_CHARACTERISTIC)
                {
                    let part = self.current_part;
                    return Err(format!(
                        "K{key} may be of the first part or of part {part}; key it, as in K{key}/{part}"
                    ));
                }
                if matches!(key, VALUE | SUBGROUP_SIZE | DEFECTS) {
                    self.check_part_of_list(text)?;
                }
                (1..).zip(text.split(NEXT_CHARACTERISTIC)).try_for_each(|(index, text)| {
                    filled(text).map_or(Ok(()), |text| self.set(key, index, None, Field { line, text }))
                })
            }
        }
    }

    /// Some programs number a list's values from the file's first characteristic, and some from the latest part's.
    fn check_part_of_list(&self, list: &str) -> Result<(), String> {
        if self.parts.values().next().is_none_or(|&first| first == self.current_part) {
            return Ok(());
        }
        let places = (1..).zip(list.split(NEXT_CHARACTERISTIC)).filter(|(_, text)| filled(text).is_some());
        let own_count = self.part_sizes.get(&self.current_part).copied().unwrap_or_default();
        if places.last().is_some_and(|(last, _)| last <= own_count) {
            let fix = "key them, as in K0001/3, or split the file by part";
            return Err(format!("these values may be of the first part or of part {}; {fix}", self.current_part));
        }
        Ok(())
    }

    fn value_line(&mut self, line: usize, text: &'a str) -> Result<(), String> {
        if !text.contains([NEXT_CHARACTERISTIC, NEXT_FIELD]) && super::decimal(text).is_none() {
            return Err(format!("{} is neither a K-field nor a line of values", quoted(text)));
        }
        self.check_part_of_list(text)?;
        (self.round, self.round_keys) = Default::default();
        let first = self.values.len();
        for (index, portion) in (1..).zip(text.split(NEXT_CHARACTERISTIC)).filter(|(_, text)| filled(text).is_some()) {
            let order: &[u16] = if self.is_counted(index) { &COUNTED_ORDER } else { &MEASURED_ORDER };
            let mut texts = portion.split(NEXT_FIELD);
            for (&key, text) in order.iter().zip(&mut texts) {
                self.set(key, index, None, Field { line, text: text.trim() })?;
            }
            if let Some(text) = texts.filter_map(filled).find(|&text| text != "0") {
                return Err(format!("{} stands after the last field that a value can have; remove it", quoted(text)));
            }
        }
        self.values[first..].iter_mut().for_each(|value| value.is_in_a_line = true);
        Ok(())
    }

    fn set(&mut self, key: u16, index: usize, number: Option<usize>, field: Field<'a>) -> Result<(), String> {
        let is_ignored = !self.options.ignore.is_empty() && self.options.ignores(&keys::name(key));
        let is_serial = self.serial_keys.contains(&key);
        match filled(field.text).filter(|&text| text != "0" && !is_ignored).map(|_| keys::use_of(key)) {
            // Programs also write their 0 for none with decimals.
            Some(Use::Unknown) if super::decimal(field.text).is_some_and(|it| number::sign(it).is_eq()) => {}
            Some(Use::Setting) if field.text.trim().replace(',', ".").parse().is_ok_and(f64::is_finite) => {}
            Some(Use::Unknown | Use::Setting) if !is_serial => {
                return Err(format!("{} is not a known field; {}", keys::name(key), or_ignore(&keys::name(key))));
            }
            Some(Use::Harmless) => asides::check_harmless(&keys::name(key), field.text)?,
            Some(Use::Read) if PIECE.contains(&key) => asides::check_harmless(&keys::name(key), field.text)?,
            Some(Use::Read) if is_no_remark(key) => asides::check_name(&keys::name(key), field.text)?,
            _ => {}
        }
        for &(citing, texts) in CATALOGUES.iter().filter(|_| !is_ignored) {
            self.cited.extend((key == citing).then(|| field.text.parse().ok()).flatten().map(|at| (key, at)));
            self.entries.extend(texts.contains(&key).then_some(((citing, index), key, field)));
        }
        match key {
            _ if is_ignored => return Ok(()),
            1000..2000 if index == 0 => {}
            1000..2000 => self.current_part = index,
            2000..3000 if index > MAX_CHARACTERISTICS => {
                return Err(format!("a file may have at most {MAX_CHARACTERISTICS} characteristics"));
            }
            2000..3000 if index > 0 && !self.parts.contains_key(&index) => {
                self.parts.insert(index, self.current_part);
                *self.part_sizes.entry(self.current_part).or_default() += 1;
            }
            2000..3000 => {}
            _ if CATALOGUE_GAUGE.contains(&key) => {}
            // Files that were joined end to end have several.
            COUNT => {
                self.fields.entry((key, 0)).or_insert(field);
                return Ok(());
            }
            // Programs also write this where it follows no value. Where it does, it ends the machine of the values before.
            MACHINE if field.text == "0" && !is_serial => {
                return self.set_of_value(key, index, number, field).or(Ok(()));
            }
            _ if VALUE_KEYS.contains(&key) || PIECE.contains(&key) || is_serial || key == MACHINE => {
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
            for &value in self.round.values() {
                let value = &mut self.values[value];
                // Of two remarks, events or gauges, neither may be lost.
                if !value.give(key, field.text) && matches!(key, TEXT | EVENT | GAUGE) && field.text != "0" {
                    return Err(format!("the value on line {} already has another K{key:04}", value.line));
                }
            }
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
            self.values.push(Value {
                line: field.line,
                characteristic: index,
                is_in_a_line: false,
                fields: Vec::new(),
            });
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
