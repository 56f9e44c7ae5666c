//! What QIF says of a measurement or a part in words.

use super::document::Element;
use crate::words::{self, Verdict};

pub(super) enum Status<'a> {
    Judged(Verdict),
    Unjudged,
    /// The machine had trouble, or used a word of its own.
    Unclear(&'a str),
}

impl<'a> Status<'a> {
    /// Reads a characteristic's or an inspection's status, whose one child is a standard word or free text.
    pub fn of(status: Option<Element<'a>>) -> Self {
        match status.and_then(|status| status.children().next().unwrap_or(status).text()) {
            None | Some("NOT_ANALYZED" | "BASIC_OR_TED" | "UNDEFINED") => Self::Unjudged,
            Some("UNKNOWN" | "NOT_CALCULATED" | "NOT_MEASURED") => Self::Unjudged,
            Some(word) => words::verdict(word).map_or(Self::Unclear(word), Self::Judged),
        }
    }
}

/// The free text of a measurement, an inspection or a component.
pub(super) fn remarks<'a>(element: Element<'a>) -> impl Iterator<Item = &'a str> {
    let attributes = element.list("Attributes").filter_map(|attribute| attribute.attribute("value"));
    let events = element.list("NotedEvents").filter_map(|event| event.text_at("Description"));
    attributes
        .chain(events)
        .chain(["Description", "AdditionalChanges"].into_iter().filter_map(move |tag| element.text_at(tag)))
}
