//! The elements and attributes that say what a QIF value belongs to, and so are kept as fields.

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

/// What an element says of itself and of the process that it refers to.
pub(super) fn of(element: Element, options: &Options) -> Vec<Kept> {
    let process = element.at("ManufacturingProcessId").and_then(|id| id.target().ok());
    let is_heard = |it: &Element| !options.ignores(it.tag()) && it.parent().is_none_or(|it| !options.ignores(it.tag()));
    let mut all = Vec::new();
    for owner in [element].into_iter().chain(process).filter(is_heard) {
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

/// What a document, and any plan that it refers to, says of all that is in it.
pub(super) fn of_document(root: Element, options: &Options) -> Vec<Kept> {
    let owners = root.documents().flat_map(|root| [Some(root), root.at("PreInspectionTraceability")]);
    owners.flatten().flat_map(|it| of(it, options)).collect()
}

/// A component with no place in the product is of the only model, if there is just one.
pub(super) fn of_component(component: Option<Element>, only_model: Option<&str>, options: &Options) -> Vec<Kept> {
    let design = component.and_then(components::design);
    let number = design.map_or(only_model, |design| design.text_at(MODEL)).filter(|_| !options.ignores(MODEL));
    let owners = component.into_iter().chain(component.and_then(|it| it.at("Traceability"))).chain(design);
    let number = number.map(|number| Kept::new(MODEL, Some((kept::PART_NUMBER, 0)), number));
    owners.flat_map(|it| of(it, options)).chain(number).collect()
}

pub(super) const MODEL: &str = "ModelNumber";
