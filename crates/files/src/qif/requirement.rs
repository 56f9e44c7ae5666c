//! What a QIF characteristic item requires, from its nominal and its definition.

use super::document::Element;
use super::zone::{OVERALL, SEGMENTS, Zone};
use super::{belonging, schema};
use crate::callout::{self, Callout, Named};
use crate::gauges::GAUGES_MAX;
use crate::kept::{self, Kept};
use crate::number::{self, Decimal, Limits};
use crate::report::{or_ignore, quoted};
use crate::{Error, Options, fits, thousands, words};

const FIT: &str = "LimitsAndFitsSpecification";

#[derive(Default)]
pub(super) struct Requirement<'a> {
    pub characteristic: String,
    /// Such as `Diameter` or `PointProfile`.
    pub kind: &'a str,
    /// Such as `Linear` or `Angular`.
    pub quantity: &'a str,
    pub nominal: Option<Decimal>,
    /// The limits of a measurement's own `Value`.
    pub limits: Limits,
    pub unit: Option<&'a str>,
    /// A geometric tolerance's zone, which gives `limits`.
    pub zone: Option<Zone<'a>>,
    /// Its other zones. Each is a characteristic of its own, since it has limits of its own.
    pub further: Vec<Zone<'a>>,
    /// `zone` is for any one length, area or angle of the feature.
    pub is_per_unit: bool,
    /// The words that pass an attribute, and those that fail it.
    pub words: [Vec<&'a str>; 2],
    /// A basic or reference dimension.
    pub untoleranced: bool,
    /// The tolerance is an offset from a nominal that the file does not give.
    pub lacks_nominal: bool,
    /// What the limits leave out, so that a measurement needs the machine's verdict.
    pub for_the_machine: Option<&'a str>,
    /// Those that may be used. They stand for a measurement that names none.
    pub devices: Vec<Element<'a>>,
    pub feature_count: usize,
    /// Those of the item, its nominal and its definition.
    pub descriptions: Vec<&'a str>,
    /// What those three say that a value belongs to.
    pub kept: Vec<Kept>,
}

impl<'a> Requirement<'a> {
    pub fn of(item: Element<'a>, options: &Options) -> Result<Self, Error> {
        let nominal = item.follow("CharacteristicNominalId", "CharacteristicNominal")?;
        let definition = nominal.follow("CharacteristicDefinitionId", "CharacteristicDefinition")?;
        let kind = item.tag().trim_end_matches("CharacteristicItem");
        let quantity = match kind {
            "Angle" | "AngleBetween" | "AngleFrom" | "AngularCoordinate" => "Angular",
            _ => kind.strip_prefix("UserDefined").unwrap_or("Linear"),
        };
        let mut for_the_machine = schema::is_for_the_machine(item, kind, options)?.then_some(kind);
        for (children, element) in [(schema::ITEM, item), (schema::NOMINAL, nominal), (schema::DEFINITION, definition)]
        {
            for_the_machine = for_the_machine.or(children.check(element, options)?);
        }
        let mut this = Self {
            characteristic: item.characteristic(),
            kind,
            quantity,
            words: ["PassValues", "FailValues"].map(|list| nominal.list(list).filter_map(Element::text).collect()),
            untoleranced: definition.at("NonTolerance").is_some(),
            for_the_machine,
            devices: item.list("MeasurementDeviceIds").take(GAUGES_MAX + 1).collect(),
            feature_count: item.list("FeatureItemIds").count(),
            descriptions: [item, nominal, definition].into_iter().filter_map(|it| it.text_at("Description")).collect(),
            ..Self::default()
        };
        let description = |text: &&str| Kept::new("Description", Some((kept::DESCRIPTION, 0)), text);
        this.kept.extend(this.descriptions.iter().filter(|_| !options.ignores("Description")).map(description));
        this.kept.extend([item, nominal, definition].into_iter().flat_map(|it| belonging::of(it, options)));
        this.nominal = this.take(nominal.at("TargetValue"))?;
        this.read_zones(definition, options)?;
        // User-defined characteristics keep their tolerance in the nominal.
        let in_nominal = ["DefinedAsLimit", "MinValue", "MaxValue"].iter().any(|tag| nominal.at(tag).is_some());
        let mut stated = Vec::from_iter(this.zone.map(|zone| zone.limits));
        if let Some(tolerance) = definition.at("Tolerance") {
            schema::TOLERANCE.check(tolerance, options)?;
            stated.push(this.size_limits(tolerance)?);
        }
        stated.extend(in_nominal.then(|| this.size_limits(nominal)).transpose()?);
        stated.extend(
            this.take(definition.at("RoughnessAverage"))?.map(|upper| Limits { lower: None, upper: Some(upper) }),
        );
        match definition.at(FIT) {
            Some(_) if options.ignores(FIT) => this.for_the_machine = Some(FIT),
            Some(fit) => stated.push(this.fit_limits(fit)?),
            None => {}
        }
        if stated.is_empty() && !this.lacks_nominal {
            let in_words = this.limits_in_words(options).map_err(|cause| item.error(cause))?;
            this.unit = this.unit.or(in_words.and_then(|it| it.unit));
            stated.extend(in_words.map(|it| it.limits));
        }
        let limits = stated.into_iter().try_fold(Limits::default(), Limits::agreed);
        let limits = limits.ok_or_else(|| definition.error("it has two tolerances, which disagree"))?;
        this.limits = limits.checked().map_err(|cause| definition.error(cause))?;
        this.untoleranced |= limits.is_open() && !this.lacks_nominal && definition.at("DimensionType").is_some();
        this.untoleranced &= limits.is_open();
        let names = [&*this.characteristic].into_iter().chain(this.descriptions.iter().copied());
        this.unit = callout::unit_with_names(this.unit, names, options).map_err(|cause| item.error(cause))?;
        Ok(this)
    }

    pub fn name_of(&self, zone: &Zone) -> String {
        format!("{} {}", self.characteristic, zone.role).trim_end().to_owned()
    }

    fn read_zones(&mut self, definition: Element<'a>, options: &Options) -> Result<(), Error> {
        let mut per_unit = Vec::new();
        for zone in definition.children().filter(|child| child.tag().starts_with("ToleranceZonePerUnit")) {
            let width = self.take(zone.at("ToleranceValuePerUnit"))?;
            per_unit.push(width.ok_or_else(|| zone.error("the zone has no ToleranceValuePerUnit"))?);
        }
        self.is_per_unit = !per_unit.is_empty();
        if per_unit.len() > 1 {
            self.for_the_machine = Some("second zone per unit");
        }
        // Where there is a zone per unit, `Value` is about that, and another element is about the whole feature.
        let widths = per_unit.into_iter().max_by(|a, b| a.compare(*b)).into_iter();
        let mut widths = widths.chain(self.take(definition.at("ToleranceValue"))?);
        self.zone = widths.next().map(|width| Zone::of(self, definition, width, "")).transpose()?;
        if let Some(width) = widths.next() {
            let overall = Zone::of(self, definition, width, OVERALL)?;
            self.further.push(overall);
        }
        for (start, role) in SEGMENTS {
            let Some(segment) = definition.children().find(|child| child.tag().starts_with(start)) else { continue };
            self.for_the_machine = self.for_the_machine.or(schema::DEFINITION.check(segment, options)?);
            let width = self.take(segment.at("ToleranceValue"))?;
            let zone = Zone::of(
                self,
                segment,
                width.ok_or_else(|| segment.error("the segment has no ToleranceValue"))?,
                role,
            )?;
            self.further.push(zone);
        }
        Ok(())
    }

    /// For an item with no tolerance, those of a description such as `10 ±0.1`.
    fn limits_in_words(&self, options: &Options) -> Result<Option<callout::Stated>, String> {
        for text in &self.descriptions {
            match callout::read(text, false, &|text| Ok(number::parse(&text.replace(',', "."))), options) {
                Ok(Callout::Stated(it)) if words::one_unit([self.unit, it.unit]).is_ok() => {
                    match thousands::check_words(text, '.') {
                        Ok(()) => return Ok(Some(it)),
                        Err(_) if options.ignores(text) => {}
                        Err(cause) => return Err(format!("{cause}; {}", or_ignore(text))),
                    }
                }
                Ok(Callout::Unsure(_, refusal)) if self.quantity != "Attribute" && !options.ignores(text) => {
                    return Err(format!("{refusal}; {}", or_ignore(text)));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Refuses a name or a description that may fail a value which the plan's line would pass.
    pub fn check_words_for_a_plan(&self, options: &Options) -> Result<(), String> {
        let has_none = self.limits.is_open() && self.for_the_machine.is_none() && self.quantity != "Attribute";
        let texts = self.descriptions.iter().copied().chain([&*self.characteristic]);
        callout::check_each(texts, options, |named| match named {
            Named::Possible(_) => false,
            _ if self.limits.is_open() => has_none,
            _ => named.narrows(self.limits),
        })
    }

    fn fit_limits(&self, fit: Element<'a>) -> Result<Limits, Error> {
        let (letters, grade) =
            (fit.text_at("FormVariance").unwrap_or_default(), fit.text_at("Grade").unwrap_or_default());
        let letters = match fit.attribute("zoneVariance") {
            Some("HOLE") => letters.to_uppercase(),
            Some("SHAFT") => letters.to_lowercase(),
            _ => letters.to_owned(),
        };
        let size = self.nominal.filter(|_| self.unit.and_then(words::unit) == Some("mm"));
        let limits = size
            .zip(grade.trim_start_matches("IT").parse().ok())
            .and_then(|(size, grade)| fits::limits(size, &letters, grade));
        limits.ok_or_else(|| {
            let (fit_name, fix) = (quoted(&format!("{letters}{grade}")), or_ignore(FIT));
            fit.error(format_args!(
                "the limits of the fit {fit_name} are not known for this size and unit; {fix}, and its status decides"
            ))
        })
    }

    /// A value's unit. Nothing is converted, so it must be that of the requirement.
    pub fn unit_of(&self, value: Element<'a>) -> Result<Option<&'a str>, Error> {
        match (value.unit(self.quantity), self.unit) {
            (Some(own), Some(other)) if words::one_unit([Some(own), Some(other)]).is_err() => {
                Err(value.error(format_args!(
                    "{} has values in both {} and {}",
                    quoted(&self.characteristic),
                    quoted(own),
                    quoted(other)
                )))
            }
            (own, other) => Ok(own.or(other)),
        }
    }

    pub fn number(&self, element: Element<'a>) -> Result<Decimal, Error> {
        self.unit_of(element)?;
        let text = element.text().unwrap_or_default();
        number::parse(text).ok_or_else(|| element.error(format_args!("{} is not a number", quoted(text))))
    }

    pub fn take(&mut self, element: Option<Element<'a>>) -> Result<Option<Decimal>, Error> {
        let Some(element) = element else { return Ok(None) };
        self.unit = self.unit_of(element)?;
        self.number(element).map(Some)
    }

    fn size_limits(&mut self, tolerance: Element<'a>) -> Result<Limits, Error> {
        let values = match tolerance.at("DefinitionId") {
            Some(_) => tolerance.follow("DefinitionId", "Tolerance")?,
            None => tolerance,
        };
        let stated = Limits { lower: self.take(values.at("MinValue"))?, upper: self.take(values.at("MaxValue"))? };
        if stated.is_open() {
            return Err(values.error("the tolerance has neither MinValue nor MaxValue"));
        }
        match (tolerance.text_at("DefinedAsLimit"), self.nominal) {
            (Some("true" | "1"), _) => Ok(stated),
            (Some("false" | "0"), Some(nominal)) => stated.around(nominal).map_err(|cause| tolerance.error(cause)),
            (Some("false" | "0"), None) => {
                self.lacks_nominal = true;
                self.for_the_machine = Some("tolerance with no TargetValue");
                Ok(Limits::default())
            }
            _ => Err(tolerance.error("DefinedAsLimit must be true or false")),
        }
    }
}
