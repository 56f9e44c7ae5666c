//! Which part each `ActualComponent` is.

use std::collections::HashMap;

use super::document::Element;
use super::schema;
use crate::plan::PartNumbers;
use crate::report::quoted;
use crate::sheet::Origin;
use crate::{Error, Options, words};

type Identity<'a> = (&'a str, usize);

/// A serial number and a model's number.
pub(super) type Piece<'a> = (Option<&'a str>, Option<&'a str>);

pub(super) fn origin(piece: Piece) -> Origin {
    Origin { serial: piece.0, number: piece.1, ..Origin::default() }
}

fn own_serial<'a>(component: Element<'a>) -> Option<&'a str> {
    component.text_at("SerialNumber").filter(|serial| !words::is_nothing(serial))
}

pub(super) fn names<'a>(component: Element<'a>, options: &'a Options) -> Piece<'a> {
    let serial = own_serial(component).or(options.missing_serial.as_deref());
    (serial, design(component).and_then(model).filter(|model| serial.is_some() || model.contains(char::is_numeric)))
}

/// What tells pieces apart in a component's traceability.
const MARKS: [&str; 2] = ["LotNumber", "SampleNumber"];

#[derive(Default)]
pub(super) struct Components<'a> {
    /// The first element that each name was given to, and its place in the product if that is known.
    first: HashMap<Piece<'a>, (Identity<'a>, Option<Identity<'a>>)>,
    marks: HashMap<(Piece<'a>, &'static str), &'a str>,
}

impl<'a> Components<'a> {
    /// Two components get one name only if they have one serial and one place in the product, and differ in no mark.
    pub fn piece(&mut self, component: Element<'a>, options: &'a Options) -> Result<Piece<'a>, Error> {
        schema::COMPONENT.check(component, options)?;
        let (own, piece @ (serial, _)) = (own_serial(component), names(component, options));
        // The product may be in a file that is not at hand, which matters only if the serial comes twice.
        let path = component.at("AsmPathId").and_then(|id| id.target().ok());
        let place = path.filter(|_| own.is_some()).map(Element::identity);
        for tag in MARKS.into_iter().filter(|tag| !options.same_piece && !options.ignores(tag) && serial.is_some()) {
            let Some(text) = component.at("Traceability").and_then(|it| it.text_at(tag)) else { continue };
            let first = *self.marks.entry((piece, tag)).or_insert(text);
            if first != text {
                let cause = format!("one serial has both {} and {} as its {tag}", quoted(first), quoted(text));
                return Err(component.error(format_args!("{cause}; if they are one piece, give --same-piece")));
            }
        }
        let first = *self.first.entry(piece).or_insert((component.identity(), place));
        if first.0 == component.identity() || place.is_some() && first.1 == place || options.same_piece {
            return Ok(piece);
        }
        let serial =
            serial.map_or_else(|| "no serial number".to_owned(), |serial| format!("the serial {}", quoted(serial)));
        Err(component
            .error(format_args!("this is a second component with {serial}; if they are one piece, give --same-piece")))
    }

    /// The part of results that name no component.
    pub fn unnamed(&mut self, results: Element<'a>, options: &Options) -> Result<Piece<'a>, Error> {
        if self.first.entry((None, None)).or_insert((results.identity(), None)).0 == results.identity()
            || options.same_piece
        {
            return Ok((None, None));
        }
        Err(results.error(
            "these results name no component, and are not the only ones; if all are of one piece, give --same-piece",
        ))
    }
}

/// The part numbers of a document's designs, with their lines.
pub(super) fn numbers(root: Element) -> PartNumbers {
    let designs = root.list("Product/PartSet").chain(root.list("Product/AssemblySet"));
    let numbers = designs.filter_map(|design| Some((design.line(), design.text_at("ModelNumber")?.to_owned())));
    // A model's number may be only a title, such as `Wing rib`.
    numbers.filter(|(_, number)| number.contains(char::is_numeric)).collect()
}

/// The part or assembly that a component was made as.
pub(super) fn design(component: Element) -> Option<Element> {
    let placed = component.at("AsmPathId")?.target().ok()?.list("ComponentIds").last()?.target().ok()?;
    placed.at("Part/Id").or(placed.at("Assembly/Id"))?.target().ok()
}

fn model<'a>(design: Element<'a>) -> Option<&'a str> {
    design.text_at("ModelNumber").or(design.text_at("Header/Name")).or(design.attribute("label"))
}
