//! What becomes of remarks and descriptions. A remark is always recorded, and stops its part unless it is understood.
//!
//! A name, a description or a title never raises a flag, since only a guess about its words could. It refuses the file.

use crate::descriptions::Described;
use crate::number::{self, Decimal};
use crate::report::{or_ignore, quoted};
use crate::sheet::{Measure, Origin, Sheet};
use crate::{Error, asides, phrases, remarks, trouble, words};

const ADVERSE_REMARK: &str = "adverse-remark";
const UNREAD_REMARK: &str = "unread-remark";
const IF_A_DEFECT: &str = "if it reports one, move it to a comment";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Text {
    /// It may say anything.
    Remark,
    /// A remark in a field that the user has said not to matter. It is only searched for trouble.
    IgnoredRemark,
    /// It has no label, and may also name the report.
    Title,
    /// Its label says that it is a name, such as a customer's.
    Name,
}

impl Text {
    pub fn is_a_remark(self) -> bool {
        self == Text::Remark
    }
}

/// Refuses a name, a description or a title for what `word` may say of the part.
fn refusal(line: usize, text: &str, word: Option<String>) -> Error {
    let cause = match word {
        Some(word) => format!("{} in {} may tell of a defect", quoted(&word), quoted(text)),
        None => format!("{} is not known to be harmless", quoted(text)),
    };
    Error::at(line, format_args!("{cause}; {IF_A_DEFECT}; {}", or_ignore(text)))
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
            Text::Name | Text::IgnoredRemark => !trouble::condemns(text),
        };
        let value = remarks::unrecorded_value(text, result);
        let (other_value, has_value) = (result.and(value), result.is_none() && value.is_some());
        let is_plain_trouble = words::has_plain_trouble(text);
        if matches!(kind, Text::Name | Text::Title) {
            let is_in_doubt =
                other_value.is_some() || has_value || !is_understood || is_plain_trouble && kind == Text::Name;
            if is_in_doubt && !self.options.ignores(text) {
                let value = other_value.or_else(|| remarks::any_value(text)).map(|value| value.to_string());
                return Err(refusal(origin.line, text, value.or_else(|| trouble::word_in(text, trouble::is_adverse))));
            }
            // What the user has vouched for is still kept.
            return if is_in_doubt { self.note_remark(origin, text) } else { Ok(()) };
        }
        // A remark that is understood may list what is absent, as `no cracks, burrs or dents` does.
        let is_plainly_adverse = is_plain_trouble && !(is_understood && kind == Text::Remark);
        let mut is_flagged = true;
        if let Some(value) = other_value {
            self.flag(origin, ADVERSE_REMARK, about, &format!("{said}, and {value} is not recorded"))?;
        } else if is_plainly_adverse || has_value || !is_understood && trouble::is_adverse(text) {
            self.flag(origin, ADVERSE_REMARK, about, &said)?;
        } else if !is_understood && !self.options.ignores(text) {
            self.flag(origin, UNREAD_REMARK, about, &format!("{said}, which is not known to be harmless"))?;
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

    /// Refuses a result that its own description contradicts. One that fails is a finding already.
    pub fn described<'t>(
        &self,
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
        let amount = result.value.filter(|&value| result.limits.is_open() && number::sign(value).is_ne());
        // In `Bore`, `no burrs`, 10.02, the value is of the bore. A bare whole number is a count.
        let is_count = amount.is_some_and(|amount| amount.scale() == 0 && result.unit.is_none());
        let is_heard = |text: &&str| !self.options.ignores(text);
        for text in descriptions.iter().copied().filter(is_heard) {
            if asides::is_a_fail(text) {
                let cause = format!("{} may be a verdict; give --column verdict=HEADING", quoted(text));
                return Err(Error::at(origin.line, format_args!("{cause}; {}", or_ignore(text))));
            }
            let condemns = |text: &str| trouble::is_condemning_description(text) || remarks::reports_trouble(text);
            if condemns(text) {
                return Err(refusal(origin.line, text, trouble::word_in(text, condemns)));
            }
        }
        let texts = [result.characteristic].into_iter().chain(descriptions.into_iter().filter(|_| is_count));
        let denial = amount.and_then(|_| texts.filter(is_heard).find(|text| remarks::demands_none(text)));
        let Some((denial, amount)) = denial.zip(amount) else { return Ok(()) };
        let cause = format!("{} may demand none, but the value is {amount} and has no limits", quoted(denial));
        Err(Error::at(origin.line, format_args!("{cause}; give it a limit; {}", or_ignore(denial))))
    }

    /// Refuses a description that has a word which most parts lack, unless its row is flagged anyway.
    pub fn check_descriptions(&mut self) -> Result<(), Error> {
        let (flagged, mut odd) = (self.flagged_lines(), std::mem::take(&mut self.descriptions).odd().into_iter());
        let found = odd.find(|(it, _)| !self.options.ignores(&it.text) && !flagged.contains(&it.line));
        let Some((Described { line, text, .. }, word)) = found else { return Ok(()) };
        let cause = format!("{} in {} may tell of a defect, since other parts lack it", quoted(&word), quoted(&text));
        Err(Error::at(line, format_args!("{cause}; {IF_A_DEFECT}; {}", or_ignore(&text))))
    }
}
