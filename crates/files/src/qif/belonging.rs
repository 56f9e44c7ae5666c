//! The elements and attributes that say what a QIF value belongs to, and so are kept as fields.

use std::collections::HashSet;

use super::document::Element;
use super::{components, status};
use crate::free_text::Text;
use crate::kept::{self, Kept};
use crate::{Options, mentions, table};

/// The children of a traceability, each with its name and its rank. No `Version` or `Revision` in QIF is surely the
/// revision of the part's design, so only an attribute can state that.
const TRACED: [(&str, &str, usize); 7] = [
    ("LotNumber", kept::LOT, 1),
    ("OrderNumber", kept::WORK_ORDER, 1),
    ("Job", kept::WORK_ORDER, 2),
    ("MachineIdentifier", kept::MACHINE, 1),
    ("SampleNumber", "sample_number", 1),
    ("PurchaseOrderNumber", "purchase_order", 1),
    ("Shift", "shift", 1),
];

/// What an element says of itself, of the process that it refers to, and of the processes before that.
pub(super) fn of<'a>(element: Element<'a>, options: &Options) -> Vec<Kept> {
    let (cited, mut seen) = (|it: Element<'a>, tag| it.at(tag)?.target().ok(), HashSet::new());
    let process = cited(element, PROCESS);
    let chain =
        std::iter::successors(process, |&it| cited(it, EARLIER_PROCESS)).take_while(|it| seen.insert(it.identity()));
    let own = [element].into_iter().chain(process).flat_map(|it| own(it, options));
    own.chain(recalled(chain.skip(1), options)).collect()
}

fn own(owner: Element, options: &Options) -> Vec<Kept> {
    let is_heard = |it: &Element| !options.ignores(it.tag()) && it.parent().is_none_or(|it| !options.ignores(it.tag()));
    let mut all = Vec::new();
    if is_heard(&owner) {
        let texts = TRACED.into_iter().filter_map(|(tag, name, rank)| Some((tag, (name, rank), owner.text_at(tag)?)));
        all.extend(texts.map(|(tag, usual, text)| Kept::new(tag, Some(usual), text)));
        let named =
            owner.list("Attributes").filter(is_heard).filter_map(|it| it.attribute("name").zip(it.attribute("value")));
        all.extend(named.filter_map(|(name, text)| table::kept_of_label(name, text, options)));
        // The description of a design or of a characteristic is a name.
        let is_designed =
            ["Item", "Nominal", "Definition", "Part", "Assembly"].iter().any(|it| owner.tag().ends_with(it));
        all.extend(status::remarks(owner, options).into_iter().flat_map(|(kind, text)| match kind {
            Text::IgnoredRemark => Vec::new(),
            Text::Name => mentions::lots_in(text, options),
            _ if is_designed => mentions::in_name("", text, options),
            _ => mentions::in_remark(text, options),
        }));
    }
    all.retain(|it| !options.ignores(&it.title));
    all
}

/// The lots, heats and the like of elements that a value may rest on. To have one too many only widens a recall.
fn recalled<'a>(elements: impl Iterator<Item = Element<'a>>, options: &Options) -> impl Iterator<Item = Kept> {
    let owners = elements.filter(|it| it.at("Attributes").is_some() || it.tag().ends_with("Traceability"));
    let all =
        owners.flat_map(|it| own(it, options)).filter(|it| it.usual.is_some_and(|it| kept::RECALLED.contains(&it.0)));
    let mut seen = HashSet::new();
    all.filter(move |it| seen.insert((it.usual, it.text.clone()))).map(|it| Kept { is_mentioned: true, ..it })
}

fn is_a_design(element: &Element) -> bool {
    element.parent().is_some_and(|set| matches!(set.tag(), "PartSet" | "AssemblySet"))
}

/// What a document, and any plan that it refers to, says of all that is in it. That includes each element that is not
/// known to be about only some of its parts, or about a gauge.
pub(super) fn of_document(root: Element, options: &Options) -> Vec<Kept> {
    let owners =
        root.documents().flat_map(|root| [Some(root), root.at("Header"), root.at("PreInspectionTraceability")]);
    let cited = root.descendants().filter(|it| matches!(it.tag(), PROCESS | EARLIER_PROCESS));
    let cited = HashSet::<_>::from_iter(cited.filter_map(|id| Some(id.target().ok()?.identity())));
    let sections = root.documents().flat_map(Element::children);
    let sections =
        sections.filter(|it| !matches!(it.tag(), "Results" | "MeasurementResources") && !options.ignores(it.tag()));
    let is_of_some = |it: &Element| {
        is_a_design(it)
            || cited.contains(&it.identity())
            || it.tag().split_once("Characteristic").is_some_and(|it| matches!(it.1, "Item" | "Nominal" | "Definition"))
    };
    let others = sections.flat_map(|it| [it].into_iter().chain(it.descendants())).filter(|it| !is_of_some(it));
    owners.flatten().flat_map(|it| of(it, options)).chain(recalled(others, options)).collect()
}

/// What holds for a component with no place in the product. It is of the only model, or else of any.
pub(super) fn of_designs(root: Element, options: &Options) -> Vec<Kept> {
    let products = root.documents().filter_map(|root| root.at("Product")).filter(|it| !options.ignores(it.tag()));
    match Vec::from_iter(products.flat_map(Element::children).flat_map(Element::children).filter(is_a_design)) {
        designs if designs.len() == 1 => of(designs[0], options),
        designs => recalled(designs.into_iter(), options).collect(),
    }
}

/// What one inspection says in its features, its sets of points and the like.
pub(super) fn within(results: Element, options: &Options) -> Vec<Kept> {
    let others = results.descendants().filter(|it| !it.tag().ends_with("CharacteristicMeasurement"));
    let others = others.flat_map(|it| [Some(it), it.at(PROCESS).and_then(|id| id.target().ok())]).flatten();
    recalled(others, options).collect()
}

/// `unplaced` is [what holds](of_designs) if it has no place in the product, with the only model's number.
pub(super) fn of_component(
    component: Option<Element>,
    unplaced: (&[Kept], Option<&str>),
    options: &Options,
) -> Vec<Kept> {
    let design = component.and_then(components::design);
    let number = design.map_or(unplaced.1, |design| design.text_at(MODEL)).filter(|_| !options.ignores(MODEL));
    let owners = component.into_iter().chain(component.and_then(|it| it.at("Traceability"))).chain(design);
    let number = number.map(|number| Kept::new(MODEL, Some((kept::PART_NUMBER, 0)), number));
    let of_any = unplaced.0.iter().filter(|_| design.is_none()).cloned();
    owners.flat_map(|it| of(it, options)).chain(number).chain(of_any).collect()
}

const PROCESS: &str = "ManufacturingProcessId";
const EARLIER_PROCESS: &str = "PreviousOperationId";
pub(super) const MODEL: &str = "ModelNumber";
