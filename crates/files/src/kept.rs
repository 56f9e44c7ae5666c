//! What a value belongs to, such as its lot or its operation. It is kept as the `fields` of its patches.

use std::collections::BTreeMap;

use twinlaw_history::entry::limits::{MAX_FIELD_NAME_BYTES, MAX_FIELD_TEXT_BYTES, MAX_FIELDS};

use crate::report::{or_ignore, quoted};
use crate::words;

pub(crate) const OPERATION: &str = "operation";
pub(crate) const PART_NUMBER: &str = "part_number";
pub(crate) const REVISION: &str = "revision";
pub(crate) const LOT: &str = "lot";
pub(crate) const HEAT: &str = "heat";
pub(crate) const WORK_ORDER: &str = "work_order";
pub(crate) const CAVITY: &str = "cavity";
pub(crate) const MACHINE: &str = "machine";
pub(crate) const DESCRIPTION: &str = "description";
pub(crate) const PART_DESCRIPTION: &str = "part_description";

/// A plan can demand these, so a value must not have two of one.
pub(crate) const DEMANDED: [&str; 3] = [OPERATION, PART_NUMBER, REVISION];

/// A recall finds a part only under these names, so a value must not have two of one either.
const RECALLED: [&str; 2] = [LOT, HEAT];

pub(crate) type Fields = BTreeMap<String, String>;

/// The name that all formats use for a field, and how well a title says so, with 0 as the best.
pub(crate) type Usual = (&'static str, usize);

/// A text that a file gives for a value.
#[derive(Debug, Clone)]
pub(crate) struct Kept {
    /// What the file calls it, and so does `--ignore`.
    pub title: String,
    pub usual: Option<Usual>,
    pub text: String,
}

impl Kept {
    pub fn new(title: &str, usual: Option<Usual>, text: &str) -> Self {
        Self { title: title.to_owned(), usual, text: text.to_owned() }
    }

    /// Whether the two would be the same field.
    pub fn has_the_name_of(&self, other: &Self) -> bool {
        self.usual == other.usual && (self.usual.is_some() || self.own_name() == other.own_name())
    }

    fn own_name(&self) -> String {
        words::split(&self.title).join("_")
    }
}

/// Gives each usual name to the text with the best claim, or else to the first. Any other goes under its own title.
pub(crate) fn fields(all: impl IntoIterator<Item = Kept>) -> Result<Fields, String> {
    let mut all = Vec::from_iter(all.into_iter().filter(|it| !words::is_nothing(&it.text)));
    all.sort_by_key(|it| it.usual.map_or(usize::MAX, |(_, rank)| rank));
    let mut named = BTreeMap::<String, Kept>::new();
    for kept in all {
        let holder = kept.usual.and_then(|(name, _)| named.get(name));
        let name = match (kept.usual, holder) {
            (_, Some(first)) if first.text == kept.text => continue,
            (Some((name, _)), Some(first))
                if first.usual == kept.usual && (DEMANDED.contains(&name) || RECALLED.contains(&name)) =>
            {
                let (first, second) = (quoted(&first.text), quoted(&kept.text));
                return Err(format!("the {name} is both {first} and {second}; {}", or_ignore(&kept.title)));
            }
            (Some((name, _)), None) => name.to_owned(),
            _ => kept.own_name(),
        };
        let names = (1..).map(|count| if count == 1 { name.clone() } else { format!("{name}_{count}") });
        let name = { names }.find(|it| named.get(it).is_none_or(|other| other.text == kept.text)).expect("one is free");
        let limit = match (name.len(), kept.text.len()) {
            (0, _) => continue,
            (length, _) if length > MAX_FIELD_NAME_BYTES => {
                format!("a field's name has at most {MAX_FIELD_NAME_BYTES} bytes")
            }
            (_, length) if length > MAX_FIELD_TEXT_BYTES => format!("a field has at most {MAX_FIELD_TEXT_BYTES} bytes"),
            _ if named.len() == MAX_FIELDS => format!("a value has at most {MAX_FIELDS} fields"),
            _ => {
                named.insert(name, kept);
                continue;
            }
        };
        return Err(format!("{} cannot be kept, since {limit}; {}", quoted(&kept.title), or_ignore(&kept.title)));
    }
    Ok(named.into_iter().map(|(name, kept)| (name, kept.text)).collect())
}
