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
            None | Some("NOT_ANALYZED" | "BASIC" | "BASIC_OR_TED" | "UNDEFINED") => Self::Unjudged,
            Some("UNKNOWN" | "NOT_CALCULATED") => Self::Unjudged,
            Some("NOT_MEASURED") => Self::NotMeasured,
            Some(word) => words::verdict(word).map_or(Self::Unclear(word), Self::Judged),
        }
    }
}

/// The free text of a measurement, an inspection or a component. A comment that the user has said not to matter
/// is still searched for trouble.
pub(super) fn remarks<'a>(element: Element<'a>, options: &Options) -> Vec<(Text, &'a str)> {
    let kind = |name: &str| match (asides::kind_of(name), options.ignores(name) || options.ignores("Attributes")) {
        (kind, false) => Some(kind),
        (Text::Name, true) => None,
        (_, true) => Some(Text::IgnoredRemark),
    };
    let attribute = |it: Element<'a>| Some((kind(it.attribute("name").unwrap_or(it.tag()))?, it.attribute("value")?));
    let events = element.list("NotedEvents").filter_map(|event| event.at("Description"));
    let own = ["Description", "AdditionalChanges"].into_iter().filter_map(|tag| element.at(tag));
    let plain = |it: Element<'a>| {
        Some((if options.ignores(it.tag()) { Text::IgnoredRemark } else { Text::Remark }, it.text()?))
    };
    element.list("Attributes").filter_map(attribute).chain(events.chain(own).filter_map(plain)).collect()
}
