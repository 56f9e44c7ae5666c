//! With which devices and when a QIF measurement was made, wherever the file says so.

use jiff::Timestamp;

use super::document::Element;
use crate::gauges::GAUGES_MAX;
use crate::report::{or_ignore, quoted};
use crate::table::{self, Field};
use crate::time::{Stated, Times, When};
use crate::{Error, Options, asides, words};

const DEVICES: &str = "MeasurementDeviceIds";

/// What holds for all the measurements of one `MeasurementResults`.
pub(super) struct Inspection<'a, 'o> {
    options: &'o Options,
    traces: [Option<Element<'a>>; 2],
    /// The devices and sensors that its traceability and its sets of points name.
    devices: Vec<Element<'a>>,
    /// Those of all its features, for a measurement that names no feature.
    of_features: Vec<Element<'a>>,
    /// The list of devices in the file, or else in its plan, unless the user has said that it does not matter.
    resources: Option<Element<'a>>,
    /// The set of points that was taken first. A value may have been worked out from it much later.
    first_points: Option<Element<'a>>,
}

pub(super) struct Trace<'a> {
    pub when: Option<When>,
    /// The devices that the file names for the measurement elsewhere than in it or its item.
    devices: Vec<Element<'a>>,
    resources: Option<Element<'a>>,
}

/// The distinct targets, or enough of them to show that they are too many.
fn targets<'a>(references: impl Iterator<Item = Element<'a>>) -> Result<Vec<Element<'a>>, Error> {
    let mut found: Vec<Element> = Vec::new();
    for reference in references {
        let target = reference.target()?;
        if found.len() <= GAUGES_MAX && found.iter().all(|other| other.identity() != target.identity()) {
            found.push(target);
        }
    }
    Ok(found)
}

impl<'a, 'o> Inspection<'a, 'o> {
    pub fn of(
        root: Element<'a>,
        results: Element<'a>,
        traces: [Option<Element<'a>>; 2],
        options: &'o Options,
    ) -> Result<Self, Error> {
        let of_points =
            results.list("MeasuredPointSets").flat_map(|set| [set.at("MeasurementDeviceId"), set.at("SensorId")]);
        let of_traces = traces.into_iter().flatten().flat_map(|trace| trace.list(DEVICES));
        let mut resources = root.documents().filter_map(|root| root.at("MeasurementResources/MeasurementDevices"));
        let stamped = results.list("MeasuredPointSets").filter(|set| set.text_at("TimeStamp").is_some());
        Ok(Self {
            options,
            traces,
            devices: targets(of_traces.chain(of_points.flatten()))?,
            of_features: targets(results.list("MeasuredFeatures").flat_map(|feature| feature.list(DEVICES)))?,
            resources: resources.find(|it| it.children().next().is_some()).filter(|it| !options.ignores(it.tag())),
            first_points: stamped
                .min_by_key(|set| set.text_at("TimeStamp").map(|text| (text.parse::<Timestamp>().ok(), text))),
        })
    }

    /// `stamped` are the elements whose `TimeStamp` is the value's own.
    pub fn when(
        &self,
        line: usize,
        stamped: &[Element<'a>],
        component: Option<Element<'a>>,
        times: &mut Times,
    ) -> Result<Option<When>, Error> {
        let of = |elements: &[Option<Element<'a>>], tags: &[&'static str]| -> Vec<Stated<'a>> {
            let tags = || tags.iter().filter(|tag| !self.options.ignores(tag));
            let texts = |element: Element<'a>| tags().filter_map(move |&tag| Some((tag, element.text_at(tag)?)));
            elements.iter().copied().flatten().flat_map(texts).collect()
        };
        let span = ["InspectionStart", "InspectionEnd"];
        let of_component = component.and_then(|component| component.at("Traceability"));
        let mut levels = [
            of(&Vec::from_iter(stamped.iter().copied().map(Some)), &["TimeStamp"]),
            of(&[self.traces[0], of_component], &span),
            of(&self.traces[1..], &span),
        ];
        let lists = stamped.iter().flat_map(|feature| feature.list("PointList"));
        let mut points = Vec::from_iter(targets(lists.filter(|id| id.target().is_ok()))?.into_iter().map(Some));
        points.extend(points.is_empty().then_some(self.first_points));
        let first = levels.iter().position(|level| !level.is_empty()).unwrap_or(0);
        levels[first].extend(of(&points, &["TimeStamp"]).into_iter().filter(|_| !stamped.is_empty()));
        times.add(line, &levels.each_ref().map(Vec::as_slice))
    }

    pub fn trace(
        &self,
        measurement: Element<'a>,
        component: Option<Element<'a>>,
        times: &mut Times,
    ) -> Result<Trace<'a>, Error> {
        let features = measurement.list("FeatureMeasurementIds").filter_map(|id| id.target().ok());
        let mut features: Vec<_> = features.collect();
        for id in features.iter().filter_map(|feature| feature.at("ActualComponentId")) {
            if component.map(Element::identity) != Some(id.target()?.identity()) {
                return Err(id.error("this feature is of another component than the measurement that rests on it"));
            }
        }
        let of_component =
            component.into_iter().flat_map(|component| component.list("Traceability/MeasurementDeviceIds"));
        let mut devices = targets(features.iter().flat_map(|feature| feature.list(DEVICES)).chain(of_component))?;
        devices.extend(&self.devices);
        if features.is_empty() {
            devices.extend(&self.of_features);
        }
        features.insert(0, measurement);
        let when = self.when(measurement.line(), &features, component, times)?;
        Ok(Trace { when, devices, resources: self.resources })
    }
}

impl<'a> Trace<'a> {
    /// The names and serial numbers of a measurement's devices. `allowed` are its item's devices, which stand for a
    /// measurement that names none.
    pub fn gauges(
        &self,
        measurement: Element<'a>,
        allowed: &[Element<'a>],
        options: &Options,
    ) -> Result<Vec<&'a str>, Error> {
        let own: Vec<_> = measurement.list(DEVICES).take(GAUGES_MAX + 1).collect();
        let devices = if own.is_empty() { allowed } else { &own }.iter().map(|id| id.target());
        let mut devices = devices.collect::<Result<Vec<_>, _>>()?;
        devices.extend(&self.devices);
        if let Some(resources) = self.resources.filter(|_| devices.is_empty()) {
            devices.extend(resources.children().take(2));
            if devices.len() > 1 {
                let cause = "the measurement does not say which of the file's devices it was made with";
                return Err(measurement.error(format_args!("{cause}; {}", or_ignore(resources.tag()))));
            }
        }
        let names = devices.iter().flat_map(|device| [device.text_at("Name"), device.text_at("SerialNumber")]);
        let names = Vec::from_iter(names.flatten().filter(|name| !words::is_nothing(name)));
        devices.iter().try_for_each(|&device| check_device(device, &names, options))?;
        Ok(names)
    }
}

/// Refuses a device that is known by more than `names`, since a recall under that name would miss the part.
fn check_device(device: Element, names: &[&str], options: &Options) -> Result<(), Error> {
    if let Some(text) = device.text_at("Description").filter(|_| !options.ignores("Description")) {
        let is_a_code = !text.contains(' ') && text.contains(char::is_numeric);
        let text = if is_a_code { &format!("gauge {text}") } else { text };
        asides::check_gauge_in("Description", text, names).map_err(|cause| device.error(cause))?;
    }
    for attribute in device.list("Attributes").filter(|_| !options.ignores("Attributes")) {
        let Some((name, text)) = attribute.attribute("name").zip(attribute.attribute("value")) else { continue };
        let is_an_id = matches!(table::field_of_label(name), Some(Field::Gauge | Field::Part))
            || words::split(name).iter().any(|word| words::listed("id no number asset inventory", word));
        if is_an_id
            && !options.ignores(name)
            && !words::is_nothing(text)
            && !names.iter().any(|it| words::has_name(it, text))
        {
            let cause = format!("the device is also known as {}; make that its Name or SerialNumber", quoted(text));
            return Err(attribute.error(format_args!("{cause}; {}", or_ignore(name))));
        }
    }
    Ok(())
}
