//! One QIF measurement: each of its values, under the limits that apply to it.

use super::document::Element;
use super::requirement::Requirement;
use super::schema;
use super::status::{self, Status};
use super::tracing::Trace;
use super::zone::{OVERALL, SEGMENTS, Zone};
use crate::free_text::Text;
use crate::number::{self, Limits};
use crate::report::{or_ignore, quoted};
use crate::sheet::{self, Measure, NOT_MEASURED, Origin, Sheet, UNCLEAR_STATUS};
use crate::words::{self, Verdict};
use crate::{Error, Options, callout};

const OVERALL_VALUES: [&str; 4] = ["MaxStraightness", "MaxFlatness", "MaxCircularity", "MaxCylindricity"];
const EXTREMES: [(&str, &str); 2] = [("MinValue", "min"), ("MaxValue", "max")];
const WORST_DEVIATIONS: [(&str, &str); 2] = [("WorstNegativeDeviation", "min"), ("WorstPositiveDeviation", "max")];

pub(super) struct Measurement<'a, 'r> {
    pub element: Element<'a>,
    pub required: &'r Requirement<'a>,
    pub origin: Origin<'a>,
    pub trace: &'r Trace<'a>,
    pub options: &'r Options,
}

impl<'a> Measurement<'a, '_> {
    pub fn record(&self, sheet: &mut Sheet) -> Result<(), Error> {
        let Self { element, required, origin, .. } = *self;
        let characteristic = required.characteristic.as_str();
        let segments = SEGMENTS.map(|(start, _)| element.children().find(|child| child.tag().starts_with(start)));
        let mut verdict = words::worse(self.status(element, sheet)?, self.verdict_in_words());
        // As that of a thread's pitch diameter.
        let inner = element.descendants().filter(|it| it.tag() == "CharacteristicStatusEnum").filter_map(Element::text);
        verdict = words::worse(verdict, inner.filter_map(words::verdict).find(|&it| it == Verdict::Fail));
        let mut for_the_machine = required.for_the_machine.or(schema::MEASUREMENT.check(element, self.options)?);
        for (segment, (_, role)) in segments.into_iter().zip(SEGMENTS) {
            let Some(segment) = segment else { continue };
            for_the_machine = for_the_machine.or(schema::MEASUREMENT.check(segment, self.options)?);
            if !required.further.iter().any(|zone| zone.role == role) {
                for_the_machine = Some("segment that the definition lacks");
            }
            verdict = words::worse(verdict, self.status(segment, sheet)?.filter(|&own| own == Verdict::Fail));
        }
        let has_worst = WORST_DEVIATIONS.iter().all(|(tag, _)| element.at(tag).is_some());
        let reading = self.one_of(&["Value", "RoughnessAverageValue"])?;
        let for_the_machine = match for_the_machine.filter(|&tag| tag != "PointDeviations" || !has_worst) {
            None if required.quantity == "Attribute" && reading.is_some() => Some("word for a value"),
            None if reading.is_some() && !has_worst && required.zone.is_some_and(|zone| zone.is_off_centre) => {
                Some("zone that is off centre")
            }
            other => other,
        };
        if let (None, Some(what)) = (verdict, for_the_machine.filter(|_| !self.options.ignores(characteristic))) {
            let name = quoted(characteristic);
            return Err(element.error(format_args!(
                "{name} has a {what}, which only the machine can judge, and its status is neither PASS nor FAIL; \
                 export it with its status, or give --ignore {name} to record its value alone"
            )));
        }

        let gauges = &self.trace.gauges(element, &required.devices, self.options)?;
        let feature = self.feature();
        let measure = Measure { characteristic, feature: feature.as_deref(), verdict, gauges, ..Measure::default() };
        // An attribute's value is a word, such as a colour.
        let reading = reading.filter(|_| required.quantity != "Attribute");
        let (sample, result) = self.values(element, reading, required.zone.as_ref(), measure, sheet)?;
        let texts = required.descriptions.iter().copied().chain([characteristic]);
        callout::check_names(result, texts, self.options).map_err(|cause| element.error(cause))?;
        sheet.described(origin, result, required.descriptions.iter().copied().chain(self.feature_texts()))?;

        let word = element.text_at("Value").filter(|_| required.quantity == "Attribute" && !result.fails());
        if let Some(word) = word.filter(|_| self.verdict_in_words().is_none()) {
            sheet.remark_on(origin, result, Text::Remark, word)?;
        }

        let overall = self.one_of(&OVERALL_VALUES)?;
        if let Some(overall) = overall.filter(|_| !required.is_per_unit) {
            let limits = self.limits(element, required.zone.as_ref(), Some(overall), verdict, sheet)?;
            self.extreme(overall, Measure { sample: sample.as_deref(), limits, ..measure }, OVERALL, sheet)?;
        }
        for zone in &required.further {
            let segment =
                segments.into_iter().zip(SEGMENTS).find(|(_, (_, role))| *role == zone.role).and_then(|found| found.0);
            let own = if zone.role == OVERALL { overall } else { segment.and_then(|segment| segment.at("Value")) };
            let name = required.name_of(zone);
            let judged = segment.map(|segment| Status::of(segment.at("Status")));
            let own_verdict = if let Some(Status::Judged(own)) = judged { Some(own) } else { None };
            if own.is_none() && own_verdict.is_none() {
                if verdict.is_none() && reading.is_some() {
                    sheet.flag(
                        origin,
                        NOT_MEASURED,
                        Some(&name),
                        &format!("{} has no value or verdict", quoted(&name)),
                    )?;
                }
                continue;
            }
            let verdict = own_verdict.or(verdict.filter(|&verdict| verdict == Verdict::Pass));
            let measure = Measure { characteristic: &name, verdict, ..measure };
            self.values(segment.unwrap_or(element), own, Some(zone), measure, sheet)?;
        }
        if element.at("DatumsOk").is_some_and(Element::is_false) {
            sheet.flag(origin, UNCLEAR_STATUS, Some(characteristic), "its datum features did not pass")?;
        }
        status::remarks(element, self.options)
            .into_iter()
            .try_for_each(|(kind, text)| sheet.remark_on(origin, result, kind, text))
    }

    /// These tags give one value, so a second of them would be lost.
    fn one_of(&self, tags: &[&str]) -> Result<Option<Element<'a>>, Error> {
        let mut found = tags.iter().filter_map(|tag| self.element.at(tag));
        match (found.next(), found.find(|it| !self.options.ignores(it.tag()))) {
            (Some(first), Some(second)) => {
                let (first, tag) = (first.tag(), second.tag());
                Err(second.error(format_args!("the measurement has both {first} and {tag}; {}", or_ignore(tag))))
            }
            (first, _) => Ok(first),
        }
    }

    fn status(&self, of: Element, sheet: &mut Sheet) -> Result<Option<Verdict>, Error> {
        match Status::of(of.at("Status")) {
            Status::Judged(verdict) => return Ok(Some(verdict)),
            Status::NotMeasured
                if of.children().any(|it| it.tag().ends_with("Value") || it.tag().ends_with("Deviation")) =>
            {
                let (text, about) =
                    ("the measurement has a value, but its status is NOT_MEASURED", &*self.required.characteristic);
                sheet.flag(self.origin, UNCLEAR_STATUS, Some(about), text)?;
            }
            Status::Unjudged | Status::NotMeasured => {}
            Status::Unclear(word) => {
                let text = format!("the measurement's status is {}", quoted(word));
                sheet.flag(self.origin, UNCLEAR_STATUS, Some(&self.required.characteristic), &text)?;
            }
        }
        Ok(None)
    }

    /// A nonconformance's number is a fail. So is an attribute's word that is not among those that pass.
    fn verdict_in_words(&self) -> Option<Verdict> {
        if self.element.text_at("NonConformanceDesignator").is_some_and(|number| !words::is_nothing(number)) {
            return Some(Verdict::Fail);
        }
        let word = self.element.text_at("Value").filter(|_| self.required.quantity == "Attribute")?;
        let [passes, fails] = &self.required.words;
        let has = |list: &[&str]| list.iter().any(|listed| listed.eq_ignore_ascii_case(word));
        match (has(passes), has(fails)) {
            (true, false) => Some(Verdict::Pass),
            (false, false) if passes.is_empty() => words::verdict(word),
            _ => Some(Verdict::Fail),
        }
    }

    /// The names and descriptions of the features that the measurement rests on.
    fn feature_texts(&self) -> Vec<&'a str> {
        let measured = self.element.list("FeatureMeasurementIds").filter_map(|id| id.target().ok());
        let both = measured.flat_map(|it| [Some(it), it.at("FeatureItemId").and_then(|id| id.target().ok())]);
        let tags = || ["FeatureName", "Description"].into_iter().filter(|tag| !self.options.ignores(tag));
        both.flatten().flat_map(|feature| tags().filter_map(move |tag| feature.text_at(tag))).collect()
    }

    /// Which of its item's features the measurement is of, if it is not of them all.
    fn feature(&self) -> Option<String> {
        let ids: Vec<_> = self.element.list("FeatureMeasurementIds").collect();
        if ids.len() >= self.required.feature_count && self.required.feature_count > 0 {
            return None;
        }
        sheet::joined(ids.into_iter().map(|id| {
            let measured = id.target().ok()?;
            let item = measured.at("FeatureItemId").and_then(|id| id.target().ok());
            item.and_then(|item| item.text_at("FeatureName"))
                .or(measured.text_at("FeatureName"))
                .or(measured.text_at("FeatureItemId"))
        }))
    }

    /// Records `reading`, and the extremes and deviations that `holder` gives for the same zone. Returns its sample, and
    /// the result.
    fn values<'m>(
        &self,
        holder: Element<'a>,
        reading: Option<Element<'a>>,
        zone: Option<&Zone>,
        measure: Measure<'m>,
        sheet: &mut Sheet,
    ) -> Result<(Option<String>, Measure<'m>), Error>
    where
        'a: 'm,
    {
        let listed = |tags: [(&str, &'static str); 2]| {
            tags.into_iter().filter_map(|(tag, which)| Some((holder.at(tag)?, which))).collect::<Vec<_>>()
        };
        let is_overall = zone.is_some_and(|zone| zone.role == OVERALL);
        let (mut extremes, mut deviations) =
            if is_overall { Default::default() } else { (listed(EXTREMES), listed(WORST_DEVIATIONS)) };
        let is_negative = |extreme: &(Element, _)| extreme.0.text().is_some_and(|text| text.starts_with('-'));
        // No width is negative, so these are a profile's signed distances.
        if zone.is_some_and(|zone| zone.band.is_some_and(|band| band != zone.limits))
            && extremes.iter().any(is_negative)
        {
            deviations.append(&mut extremes);
        }
        let limits =
            self.limits(holder, zone, extremes.last().map(|extreme| extreme.0).or(reading), measure.verdict, sheet)?;
        // With no value of its own, the first extreme stands for the measurement.
        let reading = reading.or_else(|| (!extremes.is_empty()).then(|| extremes.remove(0).0));
        let text = reading.map(|reading| reading.text().unwrap_or_default());
        let unit = reading.map(|reading| self.required.unit_of(reading)).transpose()?.flatten();
        let value = text.and_then(number::parse);
        let is_too_wide = value.is_some_and(|value| match zone {
            Some(_) => limits.exclude_by_size(value),
            None => {
                let names = self.required.descriptions.iter().copied().chain([measure.characteristic]);
                callout::is_wider_than_named_zone(value, limits, names)
            }
        });
        let verdict = if is_too_wide { Some(Verdict::Fail) } else { measure.verdict };
        let result = Measure { value, verdict, unit, limits, ..measure };
        let sample = sheet.measure(self.origin, text, result)?;
        let measure = Measure { sample: sample.as_deref(), ..result };
        extremes.into_iter().try_for_each(|(extreme, which)| self.extreme(extreme, measure, which, sheet))?;
        if let Some(limits) = zone.and_then(|zone| zone.band) {
            let name = format!("{} deviation", measure.characteristic);
            let measure = Measure { characteristic: &name, limits, ..measure };
            deviations.into_iter().try_for_each(|(deviation, which)| self.extreme(deviation, measure, which, sheet))?;
        }
        Ok((sample, result))
    }

    fn extreme(&self, element: Element<'a>, of: Measure, which: &str, sheet: &mut Sheet) -> Result<(), Error> {
        let (text, unit) = (element.text().unwrap_or_default(), self.required.unit_of(element)?);
        sheet.extreme(self.origin, Measure { unit, ..of }, which, text, number::parse(text))
    }

    /// The limits with the bonus that `holder` reports. Only the user can vouch for one that it does not report.
    fn limits(
        &self,
        holder: Element<'a>,
        zone: Option<&Zone>,
        greatest: Option<Element>,
        verdict: Option<Verdict>,
        sheet: &mut Sheet,
    ) -> Result<Limits, Error> {
        let Some(zone) = zone else { return Ok(self.required.limits) };
        let is_over = greatest
            .and_then(Element::text)
            .and_then(number::parse)
            .is_some_and(|value| number::less(zone.width, value));
        match (zone.bonus_at, holder.at("Bonus")) {
            (Some(_), Some(bonus)) => {
                zone.limits_with(self.required.number(bonus)?).map_err(|cause| bonus.error(cause))
            }
            (Some(_), None) if is_over && verdict == Some(Verdict::Pass) => {
                let name = quoted(&self.required.name_of(zone));
                let cause = format!("{name} passed on a bonus that the file does not state");
                if !self.options.ignores("Bonus") {
                    let fix = "export it with its Bonus, or give --ignore Bonus to go by its status";
                    return Err(holder.error(format_args!("{cause}; {fix}")));
                }
                sheet.warnings.at(self.origin.line, cause);
                Ok(Limits { upper: zone.cap, ..zone.limits })
            }
            _ => Ok(zone.limits),
        }
    }
}
