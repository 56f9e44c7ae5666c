//! With which gauges and when each value of a DFQ file was measured.
//!
//! In a line of values, a time or gauge that is left off is that of the characteristic's value before. Some programs
//! also hand it on to the next characteristic, and some to keyed values. A gauge is in doubt there.

use std::collections::HashMap;

use super::fields::{File, Value};
use super::keys::{self, *};
use crate::sheet::Sheet;
use crate::time::{Times, When};
use crate::{Error, Options};

pub(super) struct Trace<'a> {
    pub when: Option<When>,
    pub gauges: Vec<&'a str>,
}

/// The last text of [`TIME`] and of [`GAUGE`], by key and characteristic. Index 0 is for the whole file.
#[derive(Default)]
pub(super) struct Tracing<'a>(HashMap<(u16, usize), &'a str>);

/// A gauge's numbers. Its description counts where there is no number, or where it may hold one itself.
fn names<'a>(file: &File<'a>, keys: &[u16], index: usize) -> Vec<&'a str> {
    let text = |key| file.text(key, index).filter(|&text| text != "0" && !crate::words::is_nothing(text));
    let is_a_name = |key, own: &str| key != keys[1] || text(keys[0]).is_none() || own.contains(char::is_numeric);
    keys.iter().filter_map(|&key| text(key).filter(|own| is_a_name(key, own))).collect()
}

fn day_of(key: u16, text: &str) -> &str {
    let day = text.rsplit_once(['/', ' ']).filter(|(_, clock)| key == START_OR_SETTING && clock.contains(':'));
    day.map_or(text, |(day, _)| day)
}

impl<'a> Tracing<'a> {
    /// Notes what later values may take over. The zeros of an empty field end nothing.
    pub fn pass_on(&mut self, value: &Value<'a>) {
        let stated = [TIME, GAUGE].into_iter().filter_map(|key| Some((key, value.get(key)?)));
        for (key, text) in stated.filter(|it| it.1 != "0" || !super::is_filler(value)) {
            self.0.extend([((key, value.characteristic), text), ((key, 0), text)]);
        }
    }

    pub fn next(
        &mut self,
        file: &File<'a>,
        value: &Value<'a>,
        options: &Options,
        sheet: &mut Sheet,
    ) -> Result<Trace<'a>, Error> {
        let (index, part) = (value.characteristic, file.parts[&value.characteristic]);
        self.pass_on(value);
        let last = |key, index| self.0.get(&(key, index)).copied();
        let taken_over = |key| value.get(key).or(last(key, index).filter(|_| value.is_in_a_line));
        let is_set = |text: &&str| *text != "0";

        let mut own = taken_over(GAUGE).filter(is_set);
        let described = names(file, &CHARACTERISTIC_GAUGE, index);
        if taken_over(GAUGE).is_none()
            && let Some(above) = last(GAUGE, index).or(last(GAUGE, 0).filter(|_| described.is_empty())).filter(is_set)
        {
            own = options.blank_gauge(above).map_err(|cause| Error::at(value.line, cause))?;
        }
        let listed = own.and_then(|number| number.parse().ok()).map(|at| names(file, &CATALOGUE_GAUGE, at));
        let gauges = [Vec::from_iter(own), described, listed.unwrap_or_default(), names(file, &PART_GAUGE, part)];
        Ok(Trace { when: self.when(file, value, &mut sheet.times)?, gauges: gauges.concat() })
    }

    /// For the value that was passed on last.
    pub fn when(&self, file: &File<'a>, value: &Value<'a>, times: &mut Times) -> Result<Option<When>, Error> {
        let (index, part) = (value.characteristic, file.parts[&value.characteristic]);
        let last = |index| self.0.get(&(TIME, index)).copied().filter(|_| value.is_in_a_line);
        let time = value.get(TIME).or(last(index)).or(last(0)).map(|text| (TIME, text));
        let of = |keys: &[u16], index| keys.iter().filter_map(|&key| Some((key, file.text(key, index)?))).collect();
        let levels: [Vec<_>; 3] = [Vec::from_iter(time), of(&CHARACTERISTIC_TIMES, index), of(&PART_TIMES, part)];
        let levels = levels.map(|level| {
            Vec::from_iter(
                level.into_iter().filter(|it| it.1 != "0").map(|(key, text)| (keys::name(key), day_of(key, text))),
            )
        });
        let levels = levels.each_ref().map(|level| Vec::from_iter(level.iter().map(|(name, text)| (&**name, *text))));
        times.add(value.line, &levels.each_ref().map(Vec::as_slice))
    }
}
