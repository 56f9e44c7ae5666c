//! What a QIF file may say of its results beside them, in places that no reader of a measurement looks at.

use super::document::Element;
use super::schema;
use crate::free_text::Text;
use crate::report::{or_ignore, quoted};
use crate::{Error, Options, asides, trouble, words};

/// The elements whose attributes are remarks, by the end of their tags.
const REMARKED: [&str; 5] =
    ["CharacteristicMeasurement", "MeasurementResults", "ActualComponent", "InspectionTraceability", "Traceability"];
const PROCESSES: &str = "ManufacturingProcessTraceabilities";
const PROCESS: &str = "ManufacturingProcessTraceability";
/// Each of these is one text.
const LEAVES: &str = "Value MinValue MaxValue Bonus SerialNumber TimeStamp NonConformanceDesignator DatumsOk Error \
    InspectionStart InspectionEnd ReportPreparationDate FeatureName CharacteristicStatusEnum InspectionStatusEnum";
/// How the tags of lists end, and those of their members.
const LISTS: [(&str, &str); 7] = [
    ("MeasurementResultsSet", "MeasurementResults"),
    ("ActualComponentSets", "ActualComponentSet"),
    ("ActualComponentSet", "ActualComponent"),
    ("MeasuredFeatures", "FeatureMeasurement"),
    ("CharacteristicMeasurements", "CharacteristicMeasurement"),
    ("Errors", "Error"),
    ("Ids", "Id"),
];

pub(super) fn check(root: Element, options: &Options) -> Result<(), Error> {
    let of_the_file = ["Attributes", "Header"].into_iter().flat_map(|tag| root.at(tag)).flat_map(Element::descendants);
    let of_results = root.at("Results").into_iter().flat_map(Element::descendants);
    for element in of_the_file.chain(of_results).filter(|element| !options.ignores(element.tag())) {
        let (tag, parent) = (element.tag(), element.parent().map_or("", Element::tag));
        let room = match tag {
            "Status" | "InspectionStatus" | "AttributeQPId" => 1,
            _ if words::listed(LEAVES, tag) || tag.ends_with("Id") => 0,
            _ => usize::MAX,
        };
        let member = LISTS.iter().find(|list| tag.ends_with(list.0)).map_or("", |list| list.1);
        let mut children = element.children().filter(|child| !options.ignores(child.tag())).enumerate();
        if let Some((_, child)) = children.find(|(place, child)| *place >= room || !child.tag().ends_with(member)) {
            return Err(child.error(format_args!("{} in {tag} is not known; {}", child.tag(), or_ignore(child.tag()))));
        }
        if parent == "MeasuredFeatures" {
            schema::FEATURE.check(element, options)?;
        }
        let checked = match (tag, parent) {
            (_, "Attributes") if options.ignores(parent) => Ok(()),
            (_, "Attributes") => attribute(element, options),
            (_, "Header") if tag != "Description" => harmless(element, options),
            _ if parent.ends_with("Traceability") && schema::TRACEABILITY.is_harmless(tag) => {
                harmless(element, options)
            }
            ("Description", "Header") => unread(tag, element.text()),
            ("NotableEventId", "NotedEvent") => unread(tag, element.target()?.text_at("Description")),
            // Those of an inspection are remarks. These may have come from another file.
            ("Id", "NotedEventIds") if !options.ignores(parent) => {
                let event = element.target()?;
                unread(parent, event.text_at("Description").filter(|_| event.identity().0 != element.identity().0))
            }
            _ => Ok(()),
        };
        checked.map_err(|cause| element.error(cause))?;
    }
    let others = ["PreInspectionTraceability", "MeasurementResources", "Product", "Features", PROCESSES];
    for section in others.into_iter().filter(|tag| !options.ignores(tag)).flat_map(|tag| root.at(tag)) {
        let is_searched =
            |it: &Element| it.tag() == "Attributes" || it.parent().is_some_and(|it| it.tag() == others[0]);
        for element in section.descendants().filter(is_searched).filter(|it| !options.ignores(it.tag())) {
            harmless(element, options).map_err(|cause| element.error(cause))?;
        }
    }
    let planned = root.at(others[0]).filter(|it| !options.ignores(it.tag()) && !options.ignores("Attributes"));
    for element in planned.into_iter().flat_map(|trace| trace.list("Attributes")) {
        attribute(element, options).map_err(|cause| element.error(cause))?;
    }
    let sections = others.into_iter().chain(["Results"]);
    for element in
        sections.filter(|tag| !options.ignores(tag)).flat_map(|tag| root.at(tag)).flat_map(Element::descendants)
    {
        let (tag, parent) = (element.tag(), element.parent().map_or("", Element::tag));
        // The readers of measurements take up the others, and a notable event is only one that may happen.
        let is_read = REMARKED.iter().any(|end| parent.ends_with(end)) && parent != PROCESS
            || parent.ends_with("Event")
            || parent.ends_with("FeatureItem");
        if let Some(text) = element.text().filter(|_| tag == "Description" && !is_read && !options.ignores(tag)) {
            asides::check_name(tag, text).map_err(|cause| element.error(cause))?;
        }
    }
    for element in
        root.at("Statistics").filter(|it| !options.ignores(it.tag())).into_iter().flat_map(Element::descendants)
    {
        study(element).map_err(|cause| element.error(cause))?;
    }
    Ok(())
}

/// Checks the attributes of a measured item, its nominal and its definition, which may stand in another file.
pub(super) fn check_item(item: Element, options: &Options) -> Result<(), Error> {
    let nominal = item.at("CharacteristicNominalId").map(Element::target).transpose()?;
    let definition = nominal.and_then(|it| it.at("CharacteristicDefinitionId")).map(Element::target).transpose()?;
    let owners = [Some(item), nominal, definition].into_iter().flatten().filter(|_| !options.ignores("Attributes"));
    for element in owners.flat_map(|owner| owner.list("Attributes")) {
        attribute(element, options).map_err(|cause| element.error(cause))?;
    }
    Ok(())
}

/// Searches each text in an element that is known not to matter.
fn harmless(element: Element, options: &Options) -> Result<(), String> {
    // This lists what may happen, and says nothing of what did.
    if element.tag() == "NotableEvents" {
        return Ok(());
    }
    for inner in [element].into_iter().chain(element.descendants()) {
        let name = inner.attribute("name").unwrap_or(inner.tag());
        let text = inner.text().or(inner.attribute("value")).filter(|_| !options.ignores(name));
        match (name, text) {
            ("ReasonForPartialInspection", _) => unread(name, text)?,
            (_, Some(text)) => asides::check_harmless(name, text)?,
            (_, None) => {}
        }
    }
    Ok(())
}

fn attribute(element: Element, options: &Options) -> Result<(), String> {
    let name = element.attribute("name").unwrap_or(element.tag());
    // Such an attribute holds only a UUID.
    if options.ignores(name) || element.tag() == "AttributeQPId" {
        return Ok(());
    }
    if element.children().next().is_some() || element.text().is_some() {
        return Err(format!("the data in the attribute {} is not read; {}", quoted(name), or_ignore(name)));
    }
    let owner = element.parent().and_then(Element::parent).map_or("", Element::tag);
    if !REMARKED.iter().any(|end| owner.ends_with(end)) {
        element.attribute("value").map_or(Ok(()), |text| asides::check_unplaced(name, asides::kind_of(name), text))?;
    }
    element.attribute("value").map_or(Ok(()), |text| asides::check_own(name, name, text))
}

fn unread(name: &str, text: Option<&str>) -> Result<(), String> {
    text.map_or(Ok(()), |text| asides::check_unplaced(name, Text::Remark, text))
}

/// A study's verdict, or its count of failures, is about values that the results may not have.
fn study(element: Element) -> Result<(), String> {
    let is_a_count =
        ["NumberFailures", "NumberOutOfTolerance", "NumberOverUpperTolerance", "NumberUnderLowerTolerance"];
    let count = element.text().or(element.text_at("Value")).filter(|_| is_a_count.contains(&element.tag()));
    match element.text().filter(|text| trouble::condemns(text)).or(count.filter(|&count| count != "0")) {
        Some(text) => {
            Err(format!("{} is {}, which tells of a failure; {}", element.tag(), quoted(text), or_ignore("Statistics")))
        }
        None => Ok(()),
    }
}
