//! What becomes of remarks and descriptions. A remark is always recorded, and stops its part unless it is understood.

use crate::number::{self, Decimal};
use crate::report::{or_ignore, quoted};
use crate::sheet::{Measure, Origin, Sheet, UNCLEAR_STATUS};
use crate::{Error, asides, phrases, remarks, trouble, words};

const ADVERSE_REMARK: &str = "adverse-remark";
pub(crate) const UNREAD_REMARK: &str = "unread-remark";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Text {
    /// It may say anything.
    Remark,
    /// It has no label, and may also name the report.
    Title,
    /// Its label says that it is a name, such as a customer's.
    Name,
}

impl Sheet<'_> {
    /// Takes free text about a whole part. A gauge that it names must be one of each of the part's values.
    pub fn remark(&mut self, origin: Origin, kind: Text, text: &str) -> Result<(), Error> {
        if !self.options.ignores(text) && asides::check_gauge_in(text, text, &[]).is_err() {
            let part = self.part_index(origin)?;
            self.naming_gauges.push((origin.line, part, text.to_owned()));
        }
        self.add_remark(origin, None, kind, text)
    }

    /// As [`Sheet::remark`], for text about one result. It may also give another value than the one that is recorded.
    pub fn remark_on(&mut self, origin: Origin, result: Measure, kind: Text, text: &str) -> Result<(), Error> {
        self.check_gauge_in(origin, text, result.gauges)?;
        self.add_remark(origin, Some(result), kind, text)
    }

    fn add_remark(&mut self, origin: Origin, result: Option<Measure>, kind: Text, text: &str) -> Result<(), Error> {
        let (about, said) = (result.map(|it| it.characteristic), format!("the file remarks {}", quoted(text)));
        let part = self.part_index(origin)?;
        let gauges = &self.gauges_of(part);
        let is_understood = match kind {
            Text::Remark => phrases::is_harmless(text, result.unwrap_or(Measure { gauges, ..Measure::default() })),
            Text::Title => phrases::is_a_title(text),
            Text::Name => !trouble::condemns(text),
        };
        let other_value = result.filter(|it| !it.fails()).and_then(|result| remarks::other_value(text, result));
        let has_value = result.is_none() && remarks::any_value(text).is_some();
        let is_keyed = words::is_keyed_trouble(text);
        let mut is_flagged = true;
        if let Some(value) = other_value {
            self.flag(origin, ADVERSE_REMARK, about, &format!("{said}, and {value} is not recorded"))?;
        } else if is_keyed && is_understood && kind != Text::Name && !has_value {
            // Earlier releases flagged a list such as `no cracks, burrs or dents`.
            self.flag_in_key_only(origin, ADVERSE_REMARK, about, &said)?;
            is_flagged = false;
        } else if is_keyed || has_value || !is_understood && trouble::is_adverse(text) {
            self.keyed_if(is_keyed, |sheet| sheet.flag(origin, ADVERSE_REMARK, about, &said))?;
        } else if !is_understood && !self.options.ignores(text) {
            let said = format!("{said}, which is not known to be harmless");
            self.keyed_if(false, |sheet| sheet.flag(origin, UNREAD_REMARK, about, &said))?;
            self.warnings.at(origin.line, format_args!("another time, {}", or_ignore(text)));
        } else {
            is_flagged = false;
        }
        // A flag shows only the start of a long text.
        let is_unsaid =
            if is_flagged { !said.ends_with('"') } else { kind == Text::Remark && !words::is_nothing(text) };
        if is_unsaid {
            self.note_remark(origin, &about.map_or_else(|| text.to_owned(), |about| format!("{about}: {text}")))?;
        }
        Ok(())
    }

    fn check_gauge_in(&self, origin: Origin, text: &str, gauges: &[&str]) -> Result<(), Error> {
        let checked = asides::check_gauge_in(text, text, gauges);
        checked.or_else(|cause| if self.options.ignores(text) { Ok(()) } else { Err(Error::at(origin.line, cause)) })
    }

    /// Flags a result that its own description contradicts. One that fails is a finding already.
    pub fn described<'t>(
        &mut self,
        origin: Origin,
        result: Measure,
        descriptions: impl IntoIterator<Item = &'t str>,
    ) -> Result<(), Error> {
        let descriptions = Vec::from_iter(descriptions);
        for text in descriptions.iter().chain([&result.characteristic]) {
            self.check_gauge_in(origin, text, result.gauges)?;
        }
        // In `Missing teeth`, 0, the description names what was counted.
        let is_none = |value: Decimal| value.scale() == 0 && number::sign(value).is_eq();
        if result.fails() || result.value.is_some_and(is_none) {
            return Ok(());
        }
        let is_condemning = |text: &&&str| {
            !self.options.ignores(text)
                && trouble::is_condemning_description(text)
                && !remarks::reports_trouble(text)
                && !asides::is_a_fail(text)
        };
        if let Some(text) = descriptions.iter().find(is_condemning) {
            let text = format!("the file describes it as {}", quoted(text));
            self.keyed_if(false, |sheet| sheet.flag(origin, ADVERSE_REMARK, Some(result.characteristic), &text))?;
        }
        let amount = result.value.filter(|&value| result.limits.is_open() && number::sign(value).is_ne());
        // In `Bore`, `no burrs`, 10.02, the value is of the bore. A bare whole number is a count.
        let is_count = amount.is_some_and(|amount| amount.scale() == 0 && result.unit.is_none());
        let mut denial = amount.map(|_| result.characteristic).filter(|name| remarks::demands_none(name));
        for text in descriptions {
            if remarks::reports_trouble(text) {
                let text = format!("the file describes it as {}", quoted(text));
                return self.flag(origin, ADVERSE_REMARK, Some(result.characteristic), &text);
            }
            if asides::is_a_fail(text) {
                let cause =
                    format!("{} may be a verdict; give --column verdict=HEADING, or --ignore its field", quoted(text));
                return Err(Error::at(origin.line, cause));
            }
            denial = denial.or((is_count && remarks::demands_none(text)).then_some(text));
        }
        let Some((denial, amount)) = denial.zip(amount) else { return Ok(()) };
        let text = format!("the file requires {}, but its value is {amount}", quoted(denial));
        self.flag(origin, UNCLEAR_STATUS, Some(result.characteristic), &text)
    }
}
