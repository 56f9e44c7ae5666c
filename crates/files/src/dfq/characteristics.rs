//! What a DFQ file requires of each characteristic.

use std::collections::{HashMap, HashSet};

use super::decimal;
use super::fields::{Field, File};
use super::keys::{self, *};
use crate::callout::{self, Callout};
use crate::number::{self, Decimal, Limits};
use crate::report::{or_ignore, quoted};
use crate::{Error, Options, thousands};

pub(super) struct Characteristic {
    pub name: String,
    pub part: usize,
    pub limits: Limits,
    pub unit: Option<String>,
    /// The limits that its texts give for the same quantity. A value that only these fail is in doubt.
    pub worded: Vec<Limits>,
    /// A value outside these is scrap.
    pub scrap: Limits,
    /// A value outside these is a fault of the measurement.
    pub plausible: Limits,
}

impl Characteristic {
    /// Whether any of its limits fail the number.
    pub fn excludes(&self, number: Decimal) -> bool {
        self.worded.iter().chain([&self.limits, &self.scrap]).any(|limits| limits.exclude(number))
    }
}

/// Each characteristic's index and name.
pub(super) fn names(file: &File) -> impl Iterator<Item = (usize, String)> {
    let own_name = |index| NAME.into_iter().find_map(|key| file.text(key, index));
    let mut name_counts: HashMap<_, usize> = HashMap::new();
    for (&index, &part) in &file.parts {
        *name_counts.entry((part, own_name(index))).or_default() += 1;
    }
    file.parts.iter().map(move |(&index, &part)| match own_name(index) {
        Some(name) if name_counts[&(part, Some(name))] == 1 => (index, name.to_owned()),
        name => (index, format!("{}#{index}", name.unwrap_or_default())),
    })
}

pub(super) fn read(file: &File, options: &Options) -> Result<HashMap<usize, Characteristic>, Error> {
    let measured = file.values.iter().filter(|value| !super::is_filler(value));
    let measured: HashSet<_> = measured.map(|value| value.characteristic).collect();
    let described = names(file).map(|(index, name)| {
        let part = file.parts[&index];
        let described = Described { file, index, options };
        let (limits, in_words) = described.limits()?;
        let unit = described.unit(in_words)?.map(str::to_owned);
        described.check(limits, measured.contains(&index))?;
        let (scrap, plausible) = (described.bounds(SCRAP_LIMITS)?, described.bounds(PLAUSIBLE)?);
        Ok((index, Characteristic { name, part, limits, unit, worded: described.worded(limits), scrap, plausible }))
    });
    described.collect()
}

/// Its own, and those of scrap. Each is open if it cannot be read.
pub(super) fn limits(file: &File, index: usize, options: &Options) -> [Limits; 2] {
    let described = Described { file, index, options };
    [described.limits().unwrap_or_default().0, described.bounds(SCRAP_LIMITS).unwrap_or_default()]
}

struct Described<'f, 'a> {
    file: &'f File<'a>,
    index: usize,
    options: &'f Options,
}

impl<'a> Described<'_, 'a> {
    fn field(&self, key: u16) -> Option<Field<'a>> {
        self.file.field(key, self.index)
    }

    fn error(&self, key: u16, cause: impl std::fmt::Display) -> Error {
        let line = self.field(key).map_or(1, |field| field.line);
        Error::at(line, format_args!("{cause}; {}", or_ignore(&keys::name(key))))
    }

    fn number(&self, key: u16) -> Result<Option<Decimal>, Error> {
        let Some(field) = self.field(key) else { return Ok(None) };
        decimal(field.text)
            .map(Some)
            .ok_or_else(|| self.error(key, format_args!("{} is not a number", quoted(field.text))))
    }

    /// Programs write 0 for both where there are none.
    fn bounds(&self, [lower, upper]: [u16; 2]) -> Result<Limits, Error> {
        let bounds = Limits { lower: self.number(lower)?, upper: self.number(upper)? };
        let is_set = [bounds.lower, bounds.upper].into_iter().flatten().any(|bound| number::sign(bound).is_ne());
        Ok(if is_set { bounds } else { Limits::default() })
    }

    /// The side's limit, or else the nominal plus its allowance. Where there are both, they must agree.
    fn side(&self, side: usize) -> Result<Option<Decimal>, Error> {
        let (limit, key) = (self.number(LIMITS[side])?, ALLOWANCES[side]);
        let Some(allowance) = self.number(key)? else { return Ok(limit) };
        let Some(nominal) = self.number(NOMINAL)? else {
            return limit.map(Some).ok_or_else(|| self.error(key, "an allowance needs a nominal, K2101"));
        };
        let add = |a, b| number::add(a, b).map_err(|cause| self.error(key, cause));
        let Some(limit) = limit else { return add(nominal, allowance).map(Some) };
        // Programs round these fields apart, and some write the lower allowance with no sign.
        let rounding = Limits::either_way(Decimal::new(1, limit.scale().clamp(4, 6)).expect("it fits"));
        let offset = add(limit, number::negate(nominal))?;
        if !rounding.exclude(add(offset, number::negate(allowance))?)
            || side == 0 && !rounding.exclude(add(offset, allowance)?)
        {
            return Ok(Some(limit));
        }
        Err(self.error(key, format_args!("the limit {limit} is not the nominal {nominal} plus this allowance")))
    }

    fn unit(&self, in_words: Option<&'a str>) -> Result<Option<&'a str>, Error> {
        let stated = self.file.text(UNIT, self.index).or(in_words);
        NAME.into_iter().chain([SHORT_NAME]).try_fold(stated, |unit, key| {
            callout::unit_with_names(unit, self.file.text(key, self.index), self.options)
                .map_err(|cause| Error::at(self.field(key).map_or(1, |it| it.line), cause))
        })
    }

    /// With the unit that the same limits have in words.
    fn limits(&self) -> Result<(Limits, Option<&'static str>), Error> {
        let limits = Limits { lower: self.side(0)?, upper: self.side(1)? };
        if !limits.is_open() {
            let upper = self.field(LIMITS[1]).or(self.field(ALLOWANCES[1]));
            limits.checked().map_err(|cause| Error::at(upper.map_or(1, |field| field.line), cause))?;
            let unit = WORDS.into_iter().find_map(|key| match self.callout(key, self.field(key)?.text).ok()? {
                Callout::Stated(it) | Callout::Unsure(it, _) => limits.agreed(it.limits).and(it.unit),
                _ => None,
            });
            return Ok((limits, unit));
        }
        for key in WORDS.into_iter().filter(|_| !self.file.is_counted(self.index)) {
            let Some(Field { text, .. }) = self.field(key) else { continue };
            match self.callout(key, text)? {
                Callout::Stated(stated) => {
                    thousands::check_words(text, self.file.decimal_mark).map_err(|cause| self.error(key, cause))?;
                    return Ok((stated.limits, stated.unit));
                }
                Callout::Unsure(_, refusal) => return Err(self.error(key, refusal)),
                Callout::Reference => {}
                Callout::Words | Callout::Doubtful { .. } if key != TOLERANCE_TEXT => {}
                _ => return Err(self.error(key, format_args!("the limits in {} cannot be read", quoted(text)))),
            }
        }
        Ok((limits, None))
    }

    /// Limits in another unit than the characteristic's cannot be read.
    fn callout(&self, key: u16, text: &str) -> Result<Callout, Error> {
        let nominal = self.number(NOMINAL)?.filter(|_| key == TOLERANCE_TEXT);
        let whole = nominal.map_or_else(|| text.to_owned(), |nominal| format!("{nominal} {text}"));
        let callout = callout::read(&whole, key == TOLERANCE_TEXT, &|text| Ok(decimal(text)), self.options);
        let is_in_unit = |unit| crate::words::one_unit([self.file.text(UNIT, self.index), unit]).is_ok();
        Ok(match callout.map_err(|cause| self.error(key, cause))? {
            Callout::Stated(stated) | Callout::Unsure(stated, _) if !is_in_unit(stated.unit) => Callout::Unreadable,
            callout => callout,
        })
    }

    /// `Depth of the 10 H7 bore` has limits that lie apart from the depth's, so they are about something else.
    fn worded(&self, limits: Limits) -> Vec<Limits> {
        let is_below = |a: Limits, b: Limits| a.upper.zip(b.lower).is_some_and(|(a, b)| number::less(a, b));
        let stated = WORDS.into_iter().filter_map(|key| match self.callout(key, self.field(key)?.text) {
            Ok(Callout::Stated(stated) | Callout::Unsure(stated, _)) => Some(stated.limits),
            _ => None,
        });
        stated.filter(|&stated| !is_below(stated, limits) && !is_below(limits, stated)).collect()
    }

    /// Refuses what bears on the values in a way that cannot be worked out.
    fn check(&self, limits: Limits, is_measured: bool) -> Result<(), Error> {
        let text = |key| self.field(key).map(|field| field.text).filter(|&text| text != "0");
        if limits.is_open() && self.number(TOLERANCE_WIDTH)?.is_some_and(|width| number::sign(width).is_ne()) {
            return Err(self.error(TOLERANCE_WIDTH, "the tolerance has a width, but no limits"));
        }
        if text(UNIT_NUMBER).is_some() && text(UNIT).is_none() {
            return Err(self.error(UNIT_NUMBER, "the unit is a number from a catalogue, with no K2142 to name it"));
        }
        if text(TYPE).is_some_and(|kind| !matches!(kind, "1" | "2" | "3" | "4" | "5" | "6")) {
            return Err(self.error(TYPE, "this type of characteristic is not known"));
        }
        // Each coordinate can be within its limits while the point lies outside the round zone.
        if matches!(text(GROUP_TYPE), Some("2" | "10")) && !(is_measured && limits.upper.is_some()) {
            return Err(self.error(
                GROUP_TYPE,
                "this position has no value and limit of its own, and its coordinates do not settle it",
            ));
        }
        Ok(())
    }
}
