//! What a value belongs to, such as its lot or its operation. It is kept as the `fields` of its patches.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use regex::Regex;
use twinlaw_history::entry::is_same_field_name;
use twinlaw_history::entry::limits::{MAX_FIELD_NAME_BYTES, MAX_FIELD_TEXT_BYTES, MAX_FIELDS};

use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::sought::Mark;
use crate::{Options, lots, words};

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

/// A recall finds a part only under these very names, so each of their texts must be on one of the part's patches.
pub(crate) const RECALLED: [&str; 5] = [LOT, HEAT, WORK_ORDER, CAVITY, MACHINE];

/// These headings always give a field of their own name. Each also stands in for a usual one that the file lacks.
const STAND_INS: [(&str, &str); 5] =
    [("batch", LOT), ("k1302", LOT), ("order", WORK_ORDER), ("job", WORK_ORDER), ("nest", CAVITY)];

/// The rank of a text that is kept only if no other claims its name.
pub(crate) const LAST_RANK: usize = usize::MAX - 2;
/// That of a revision which may be the report's own. It refuses the file unless another claims its name.
pub(crate) const DOUBTFUL_RANK: usize = usize::MAX - 1;

/// The most fields that free text may state for one value.
pub(crate) const MENTIONS_MAX: usize = 256;

pub(crate) type Fields = BTreeMap<String, String>;

/// The name that all formats use for a field, and how well a title says so, with 0 as the best.
pub(crate) type Usual = (&'static str, usize);

/// A text that a file gives for a value.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Kept {
    /// What the file calls it, and so does `--ignore`.
    pub title: Rc<str>,
    pub usual: Option<Usual>,
    pub text: Rc<str>,
    /// What says which field it is, if that is not its title.
    pub heading: Option<Rc<str>>,
    /// It is from free text, which may speak of a further lot, such as a sealant's.
    pub is_mentioned: bool,
}

impl Kept {
    pub fn new(title: &str, usual: Option<Usual>, text: &str) -> Self {
        // A file's rows repeat their titles and most of their texts.
        let [title, text] = [title, text].map(|text| remembered!(text, Rc<str>, text.into()));
        Self { title, usual, text, heading: None, is_mentioned: false }
    }

    /// Gives it another title for `--ignore`.
    pub fn ignored_as(self, title: &str) -> Self {
        Self { heading: Some(self.title), title: title.into(), ..self }
    }

    pub fn heading(&self) -> &str {
        self.heading.as_ref().unwrap_or(&self.title)
    }

    /// Whether the two would be the same field.
    pub fn has_the_name_of(&self, other: &Self) -> bool {
        self.usual == other.usual && (self.usual.is_some() || self.own_name() == other.own_name())
    }

    fn own_name(&self) -> String {
        remembered!(self.heading(), String, words::split(self.heading()).join("_"))
    }

    /// The name by which a recall seeks it, which depends on its heading alone.
    fn recalled_name(&self) -> Option<&'static str> {
        let (usual, rank) = self.usual.filter(|it| RECALLED.contains(&it.0))?;
        let is_its_own = |it: &&(&str, &str)| it.1 == usual && self.own_name().contains(it.0);
        if rank <= 1 { Some(usual) } else { STAND_INS.iter().find(is_its_own).map(|it| it.0) }
    }
}

/// Whether a field of this name, in any spelling, is a lot, a heat, an order, a cavity or a machine. A part may have several of
/// each, and a patch only one, so these are sought by the part.
pub fn marks_a_part(name: &str) -> bool {
    RECALLED.into_iter().chain(STAND_INS.map(|it| it.0)).any(|it| is_same_field_name(it, name))
}

/// Whether a plan or a recall goes by the field.
pub(crate) fn decides(name: &str) -> bool {
    DEMANDED.contains(&name) || RECALLED.contains(&name)
}

/// Whether a field only repeats the usual one that it stands in for, as a `batch` may repeat the `lot`.
pub fn is_an_echo<'a>((name, text): (&str, &str), mut all: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
    STAND_INS.iter().find(|it| it.0 == name).is_some_and(|it| all.any(|other| other == (it.1, text)))
}

/// Whether a spreadsheet has written this in place of a formula's result, as it does `#NAME?` for `+Tol`.
pub(crate) fn is_an_error(text: &str) -> bool {
    static ERROR: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"^(?:##+|#[^!?\s]+[!?]|#N/?[A-Z]|Err:[0-9]+)$").expect("the pattern is fixed"));
    text.starts_with(['#', 'E']) && ERROR.is_match(text)
}

/// Refuses what a spreadsheet has written in place of a name: an error, a rounded number, a formula, or its mark of text.
pub(crate) fn check_unspoilt(what: &str, text: &str) -> Result<(), String> {
    let Some(done) = spoilt(text) else { return Ok(()) };
    Err(format!("a spreadsheet has {done} the {what} to {}; write it out, and save the cell as text", quoted(text)))
}

/// What a spreadsheet has done to a name, if anything.
fn spoilt(text: &str) -> Option<&'static str> {
    static SPOILT: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"^(?:[='].|(?<rounded>[0-9](?:[.,][0-9]+)?[Ee]\+[0-9]+$))";
        Regex::new(pattern).expect("the pattern is fixed")
    });
    let may_match = text.bytes().any(|byte| matches!(byte, b'=' | b'\'' | b'+'));
    match may_match.then(|| SPOILT.captures(text)).flatten() {
        Some(found) if found.name("rounded").is_some() => Some("rounded"),
        None if !is_an_error(text) => None,
        _ => Some("changed"),
    }
}

/// Each name and text by which a recall must find a value's part. A patch has room for only one text of a name.
pub(crate) fn sought(all: &[Kept], options: &Options) -> Result<Vec<Mark>, String> {
    if let Some(kept) = all.iter().filter(|it| it.is_mentioned).nth(MENTIONS_MAX) {
        return Err(format!("its texts state more than {MENTIONS_MAX} fields; {}", or_ignore(&kept.title)));
    }
    let mut sought = Vec::new();
    for kept in all.iter().filter(|it| is_stated(it)) {
        let Some((name, (usual, rank))) = kept.recalled_name().zip(kept.usual) else { continue };
        let further = lots::further_names(usual, &kept.text, options);
        let further = further.map_err(|cause| format!("the {name} {cause}; {}", or_ignore(&kept.title)))?;
        let is_better = |it: &Kept| !it.is_mentioned && it.usual.is_some_and(|it| it.0 == usual && it.1 < rank);
        let stands_in = name != usual && !all.iter().any(is_better);
        for text in [kept.text.clone()].into_iter().chain(further.into_iter().map(Rc::from)) {
            sought.extend([name].into_iter().chain(stands_in.then_some(usual)).map(|name| (name, text.clone())));
        }
    }
    Ok(sought)
}

fn is_stated(kept: &Kept) -> bool {
    !kept.text.is_empty() && !words::is_nothing(&kept.text)
}

/// Each text under the name of its field.
#[derive(Default)]
pub(crate) struct NamedFields(Vec<(Cow<'static, str>, Kept)>);

impl NamedFields {
    pub fn get(&self, name: &str) -> Option<&Kept> {
        self.0.iter().find(|it| it.0 == name).map(|it| &it.1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl serde::Serialize for NamedFields {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, kept)| (name, &*kept.text)))
    }
}

pub(crate) fn fields(all: impl IntoIterator<Item = Kept>) -> Result<Fields, String> {
    let NamedFields(named) = named_fields(Vec::from_iter(all))?;
    Ok(named.into_iter().map(|(name, kept)| (name.into_owned(), kept.text.to_string())).collect())
}

/// Gives each usual name to the text with the best claim, or else to the first. Any other goes under its own heading.
/// They ascend by name.
pub(crate) fn named_fields(mut all: Vec<Kept>) -> Result<NamedFields, String> {
    // A batch is no lot in a table that has both, even in a row with no lot.
    let has_lots = all.iter().any(|it| !it.is_mentioned && matches!(it.usual, Some((LOT, ..=1))));
    all.retain(is_stated);
    // The comment `op 20` only repeats the label `OP20`.
    let repeats = |kept: &Kept, other: &Kept| {
        let rest = other.text.strip_suffix(&*kept.text).filter(|_| !other.is_mentioned && other.usual == kept.usual);
        rest.is_some_and(|rest| {
            words::listed("op operation rev", words::split(rest).concat().trim_end_matches('0'))
                || rest.bytes().all(|it| it == b'0')
        })
    };
    while let Some(at) = all.iter().position(|it| it.is_mentioned && all.iter().any(|other| repeats(it, other))) {
        all.remove(at);
    }
    let is_further = |it: &Kept| it.is_mentioned && it.usual.is_some_and(|it| RECALLED.contains(&it.0));
    all.sort_by_key(|it| (is_further(it), it.usual.map_or(usize::MAX, |(_, rank)| rank)));
    let mut named = NamedFields(Vec::with_capacity(all.len()));
    for kept in all {
        let Some((usual, rank)) = kept.usual else {
            add(&mut named, kept.own_name().into(), kept)?;
            continue;
        };
        if decides(usual) {
            if spoilt(&kept.text).is_some() {
                check_unspoilt(&usual.replace('_', " "), &kept.text)?;
            }
            if words::is_ditto(&kept.text) {
                return Err(format!("{} stands for another {usual}; write it out", quoted(&kept.text)));
            }
        }
        let stand_in = kept.recalled_name().filter(|&name| name != usual);
        match named.get(usual) {
            None if stand_in.is_some() && usual == LOT && has_lots => {}
            None if rank == DOUBTFUL_RANK => {
                let (text, ignore) = (quoted(&kept.text), quoted(&kept.title));
                return Err(format!(
                    "the revision {text} may be the report's or the part's; if it is the report's, give --ignore {ignore}; \
                     otherwise add a label Revision"
                ));
            }
            None => add(&mut named, usual.into(), kept.clone())?,
            Some(first) if first.text == kept.text || rank >= LAST_RANK || is_further(&kept) => {}
            Some(first) if first.usual == kept.usual && DEMANDED.contains(&usual) => {
                let ignore = or_ignore(if first.is_mentioned { &first.title } else { &kept.title });
                let (first, second) = (quoted(&first.text), quoted(&kept.text));
                return Err(format!("the {usual} is both {first} and {second}; {ignore}"));
            }
            Some(_) if stand_in.is_some() => {}
            Some(_) => add(&mut named, kept.own_name().into(), kept.clone())?,
        }
        stand_in.map(|name| add(&mut named, name.into(), kept)).transpose()?;
    }
    named.0.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    Ok(named)
}

/// A second text of one name gets a number.
fn add(named: &mut NamedFields, name: Cow<'static, str>, kept: Kept) -> Result<(), String> {
    let mut names = (1..).map(|count| if count == 1 { name.clone() } else { format!("{name}_{count}").into() });
    let name = names.find(|it| named.get(it).is_none_or(|other| other.text == kept.text)).expect("one is free");
    let limit = match (name.len(), kept.text.len()) {
        (0, _) => return Ok(()),
        (length, _) if length > MAX_FIELD_NAME_BYTES => {
            format!("a field's name has at most {MAX_FIELD_NAME_BYTES} bytes")
        }
        (_, length) if length > MAX_FIELD_TEXT_BYTES => format!("a field has at most {MAX_FIELD_TEXT_BYTES} bytes"),
        _ if named.0.len() == MAX_FIELDS => format!("a value has at most {MAX_FIELDS} fields"),
        _ => {
            named.0.retain(|it| it.0 != name);
            named.0.push((name, kept));
            return Ok(());
        }
    };
    Err(format!("{} cannot be kept, since {limit}; {}", quoted(&kept.title), or_ignore(&kept.title)))
}
