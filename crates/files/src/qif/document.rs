//! QIF documents, and the references by id within and between them.

use std::collections::{BTreeSet, HashMap, HashSet};

use roxmltree::{Node, ParsingOptions};

use super::version_2;
use crate::report::quoted;
use crate::text::{self, Lines, filled};
use crate::{Beside, Error, MAX_FILE_BYTES, Options};

const NAMESPACE: &str = "http://qifstandards.org/xsd/qif3";
const MAX_NODES: u32 = 8_000_000;
const MAX_ATTRIBUTES: u32 = 64;
const MAX_NAMESPACES: u32 = 100_000;
const MAX_OTHER_FILES: usize = 16;

/// The parser does not recurse, and stops at 65,535 levels. With no DTD, no entity can expand or name another file.
fn parse(text: &str) -> Result<roxmltree::Document<'_>, Error> {
    let limits = ParsingOptions {
        allow_dtd: false,
        nodes_limit: MAX_NODES,
        attributes_limit: MAX_ATTRIBUTES,
        namespaces_limit: MAX_NAMESPACES,
        ..ParsingOptions::default()
    };
    let xml = roxmltree::Document::parse_with_options(text, limits)
        .map_err(|error| Error::new(format_args!("its XML is refused: {error}")))?;
    if ![NAMESPACE, version_2::NAMESPACE].iter().any(|&it| xml.root_element().has_tag_name((it, "QIFDocument"))) {
        return Err(Error::new(format_args!(
            "it is not QIF 2 or 3: expected a QIFDocument in the namespace {NAMESPACE}"
        )));
    }
    let has_text =
        |node: Option<Node>| node.is_some_and(|node| node.is_text() && node.text().and_then(filled).is_some());
    let splits = |node: &Node| !node.is_element() && has_text(node.prev_sibling()) && has_text(node.next_sibling());
    if let Some(comment) = xml.descendants().find(splits) {
        let line = xml.text_pos_at(comment.range().start).row as usize;
        return Err(Error::at(line, "a comment stands in the middle of a value; move it"));
    }
    Ok(xml)
}

pub(super) struct Document<'a> {
    /// Empty for the file that is being converted.
    name: &'a str,
    root: Node<'a, 'a>,
    lines: Lines,
    by_id: HashMap<&'a str, Node<'a, 'a>>,
    /// The other files, by the id of their `ExternalQIFDocument`. A failure counts only once one is needed.
    others: HashMap<&'a str, Result<&'a Document<'a>, Error>>,
    /// The unit of each quantity where a value names none.
    units: HashMap<String, String>,
    /// How many characteristics have each name.
    name_counts: HashMap<String, usize>,
    /// What QIF 3 calls this document's tags, where that differs.
    renamed: HashMap<&'a str, String>,
}

impl<'a> Document<'a> {
    fn new(name: &'a str, xml: &'a roxmltree::Document<'a>) -> Result<Self, Error> {
        let lines = Lines::of(xml.input_text());
        let mut by_id = HashMap::new();
        for node in xml.descendants() {
            if let Some(id) = node.attribute("id").map(str::trim).filter(|id| by_id.insert(*id, node).is_some()) {
                let cause = format!("the id {} is used twice", quoted(id));
                return Err(Error::at(lines.at(node.range().start), cause).in_file(name));
            }
        }
        let (others, units, name_counts) = Default::default();
        let is_version_2 = xml.root_element().tag_name().namespace() == Some(version_2::NAMESPACE);
        let tags = is_version_2.then(|| HashSet::<_>::from_iter(xml.descendants().map(|it| it.tag_name().name())));
        let renamed = tags.into_iter().flatten().filter_map(|tag| Some((tag, version_2::renamed(tag)?))).collect();
        let mut this = Self { name, root: xml.root_element(), lines, by_id, others, units, name_counts, renamed };
        let (mut units, mut name_counts) = (HashMap::new(), HashMap::<_, usize>::new());
        let primary = this.root().list("FileUnits/PrimaryUnits");
        let (plain, pmi): (Vec<_>, Vec<_>) = primary.partition(|unit| !unit.tag().starts_with("PMI"));
        // For characteristics, a PMI unit overrides the plain one.
        for unit in plain.into_iter().chain(pmi) {
            let tag = unit.node.tag_name().name().trim_start_matches("PMI").trim_end_matches("Unit");
            units.extend(unit.text_at("UnitName").map(|name| (tag.to_owned(), name.to_owned())));
        }
        for name in this.root().list("Characteristics/CharacteristicItems").filter_map(Element::own_name) {
            *name_counts.entry(name.to_owned()).or_default() += 1;
        }
        (this.units, this.name_counts) = (units, name_counts);
        Ok(this)
    }

    fn root(&'a self) -> Element<'a> {
        Element { document: self, node: self.root }
    }
}

/// Parses a file and the files that it refers to, and passes its root to `read`.
pub(super) fn open<T>(
    text: &str,
    options: &Options,
    beside: Beside,
    read: impl FnOnce(Element) -> Result<T, Error>,
) -> Result<T, Error> {
    let xml = parse(text)?;
    let mut main = Document::new("", &xml)?;
    let references = xml.descendants().filter(|node| node.has_attribute("xId"));
    let ids: BTreeSet<&str> = references.filter_map(|node| node.text().and_then(filled)).collect();
    if ids.len() > MAX_OTHER_FILES {
        return Err(Error::new(format_args!("it refers to more than {MAX_OTHER_FILES} other files")));
    }
    let mut room_bytes = MAX_FILE_BYTES;
    let mut load = |id: &str| {
        let link = main.root().by_id(id)?;
        // Only the last name of the path is used, so a file cannot make us read outside its folder.
        let name = link.text_at("URI").and_then(|uri| uri.rsplit(['/', '\\', ':']).next()).unwrap_or_default();
        if name.trim_matches('.').is_empty() {
            return Err(link.error("it refers to another file, but does not name it"));
        }
        let name = name.replace("%20", " ");
        let bytes = beside(&name).map_err(|error| {
            link.error(format_args!("it refers to {}, which must be in the same folder: {error}", quoted(&name)))
        })?;
        room_bytes = room_bytes.checked_sub(bytes.len()).ok_or_else(|| {
            link.error(format_args!("the files that it refers to pass the limit of {} MiB", MAX_FILE_BYTES >> 20))
        })?;
        let text = text::decode(&name, &bytes, options).map_err(|error| error.in_file(&name))?.into_owned();
        Ok((name, text, link.text_at("QPId").map(str::to_ascii_lowercase)))
    };
    let texts: Vec<_> = ids.iter().map(|id| load(id)).collect();
    let trees: Vec<_> = (texts.iter().map(|loaded| loaded.as_ref().map_err(Error::clone)))
        .map(|loaded| loaded.and_then(|(name, text, id)| Ok((name, parse(text).map_err(|e| e.in_file(name))?, id))))
        .collect();
    let documents: Vec<_> = (trees.iter().map(|parsed| parsed.as_ref().map_err(Error::clone)))
        .map(|parsed| {
            let (name, xml, wanted) = parsed?;
            let document = Document::new(name, xml)?;
            if document.root().text_at("QPId").map(str::to_ascii_lowercase) != **wanted {
                return Err(Error::new("its QPId is not the one that the other file refers to").in_file(name));
            }
            Ok(document)
        })
        .collect();
    main.others = ids.into_iter().zip(documents.iter().map(|other| other.as_ref().map_err(Error::clone))).collect();
    read(main.root())
}

#[derive(Clone, Copy)]
pub(super) struct Element<'a> {
    document: &'a Document<'a>,
    node: Node<'a, 'a>,
}

impl<'a> Element<'a> {
    pub fn tag(self) -> &'a str {
        let tag = self.node.tag_name().name();
        self.document.renamed.get(tag).map_or(tag, String::as_str)
    }

    fn is_a_wrapper(self) -> bool {
        !self.document.renamed.is_empty() && self.node.tag_name().name() == version_2::WRAPPER
    }

    /// Tells elements apart, also across files.
    pub fn identity(self) -> (&'a str, usize) {
        (self.document.name, self.node.range().start)
    }

    pub fn line(self) -> usize {
        self.document.lines.at(self.node.range().start)
    }

    pub fn error(self, cause: impl std::fmt::Display) -> Error {
        Error::at(self.line(), cause).in_file(self.document.name)
    }

    pub fn children(self) -> impl Iterator<Item = Self> {
        let within = |it: Self| it.node.children().filter(Node::is_element).map(move |node| Self { node, ..it });
        within(self).flat_map(move |child| {
            let members = child.is_a_wrapper().then(|| within(child));
            members.is_none().then_some(child).into_iter().chain(members.into_iter().flatten())
        })
    }

    /// The elements within this one, at any depth.
    pub fn descendants(self) -> impl Iterator<Item = Self> {
        let all = self.node.descendants().skip(1).filter(Node::is_element).map(move |node| Self { node, ..self });
        all.filter(|it| !it.is_a_wrapper())
    }

    /// The root of its document, and those of the other files that were read.
    pub fn documents(self) -> impl Iterator<Item = Self> {
        let mut others = Vec::from_iter(self.document.others.values().flatten().copied());
        others.sort_by_key(|other| other.name);
        [self.document].into_iter().chain(others).map(Document::root)
    }

    pub fn parent(self) -> Option<Self> {
        let above = self.node.ancestors().skip(1).filter(Node::is_element);
        above.map(|node| Self { node, ..self }).find(|it| !it.is_a_wrapper())
    }

    /// The first element at a path such as `Status/CharacteristicStatusEnum`.
    pub fn at(self, path: &str) -> Option<Self> {
        path.split('/').try_fold(self, |parent, tag| parent.children().find(|child| child.tag() == tag))
    }

    /// The children of the element at `path`.
    pub fn list(self, path: &str) -> impl Iterator<Item = Self> + use<'a> {
        self.at(path).into_iter().flat_map(Self::children)
    }

    pub fn text(self) -> Option<&'a str> {
        // A comment may come first. The parser joins the text on both sides of an entity or CDATA.
        self.node.children().filter(Node::is_text).find_map(|node| node.text().and_then(filled))
    }

    pub fn text_at(self, path: &str) -> Option<&'a str> {
        self.at(path)?.text()
    }

    pub fn is_false(self) -> bool {
        matches!(self.text(), Some("false" | "0"))
    }

    pub fn attribute(self, name: &str) -> Option<&'a str> {
        self.node.attribute(name).and_then(filled)
    }

    fn by_id(self, id: &str) -> Result<Self, Error> {
        let node = self.document.by_id.get(id.trim());
        node.map(|&node| Self { node, ..self })
            .ok_or_else(|| self.error(format_args!("nothing has the id {}; export the file again", quoted(id))))
    }

    /// The element that this reference names. With `xId`, the text names a file, and `xId` an element there.
    pub fn target(self) -> Result<Self, Error> {
        let id = self.text().unwrap_or_default();
        match (self.node.attribute("xId"), self.document.others.get(id)) {
            (None, _) => self.by_id(id),
            (Some(id), Some(other)) => other.clone()?.root().by_id(id),
            (Some(_), None) => Err(self.error("a file that is referred to may not refer to a third")),
        }
    }

    /// Follows the reference at `path`, which must be there and lead to a tag that ends in `suffix`.
    pub fn follow(self, path: &str, suffix: &str) -> Result<Self, Error> {
        let reference = self.at(path).ok_or_else(|| self.error(format_args!("{} has no {path}", self.tag())))?;
        let target = reference.target()?;
        let cause = || reference.error(format_args!("{path} leads to a {}", target.tag()));
        Some(target).filter(|target| target.tag().ends_with(suffix)).ok_or_else(cause)
    }

    /// This value's unit: its own, or the file's for that quantity.
    pub fn unit(self, quantity: &str) -> Option<&'a str> {
        let own = self.node.attributes().find(|a| a.name().ends_with("Unit") || a.name() == "unitName");
        own.and_then(|own| filled(own.value())).or_else(|| self.document.units.get(quantity).map(String::as_str))
    }

    /// Whether one of the two files gives a unit for this quantity, and the other does not.
    pub fn has_other_units_than(self, other: Self, quantity: &str) -> bool {
        self.document.units.contains_key(quantity) != other.document.units.contains_key(quantity)
    }

    fn own_name(self) -> Option<&'a str> {
        self.text_at("Name").or_else(|| self.text_at("CharacteristicDesignator/Designator"))
    }

    /// A characteristic item's name. Its id is added where the name alone does not tell it from the others.
    pub fn characteristic(self) -> String {
        match self.own_name() {
            Some(name) if self.document.name_counts.get(name) == Some(&1) => name.to_owned(),
            name => format!("{}#{}", name.unwrap_or_default(), self.node.attribute("id").unwrap_or_default()),
        }
    }
}
