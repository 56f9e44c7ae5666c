//! What QIF says of a measurement or a part in words.

use super::document::Element;
use crate::free_text::Text;
use crate::words::{self, Verdict};
use crate::{Options, asides};

pub(super) enum Status<'a> {
    Judged(Verdict),
    Unjudged,
    /// So no value may stand beside it.
    NotMeasured,
    /// The machine had trouble, or used a word of its own.
    Unclear(&'a str),
}

impl<'a> Status<'a> {
    /// Reads a characteristic's or an inspection's status, whose one child is a standard word or free text.
    pub fn of(status: Option<Element<'a>>) -> Self {
        match status.and_then(|status| status.children().next().unwrap_or(status).text()) {
            None | Some("NOT_ANALYZED" | "BASIC_OR_TED" | "UNDEFINED") => Self::Unjudged,
            Some("UNKNOWN" | "NOT_CALCULATED") => Self::Unjudged,
            Some("NOT_MEASURED") => Self::NotMeasured,
            Some(word) => words::verdict(word).map_or(Self::Unclear(word), Self::Judged),
        }
    }
}

/// The free text of a measurement, an inspection or a component. What the user has said not to matter is only
/// searched, as a name is.
pub(super) fn remarks<'a>(element: Element<'a>, options: &Options) -> Vec<(Text, &'a str)> {
    let kind = |name: &str| {
        if options.ignores(name) || options.ignores("Attributes") { Text::Name } else { asides::kind_of(name) }
    };
    let attribute = |it: Element<'a>| Some((kind(it.attribute("name").unwrap_or(it.tag())), it.attribute("value")?));
    let events = element.list("NotedEvents").filter_map(|event| event.at("Description"));
    let own = ["Description", "AdditionalChanges"].into_iter().filter_map(|tag| element.at(tag));
    let plain = |it: Element<'a>| Some((if options.ignores(it.tag()) { Text::Name } else { Text::Remark }, it.text()?));
    element.list("Attributes").filter_map(attribute).chain(events.chain(own).filter_map(plain)).collect()
}
