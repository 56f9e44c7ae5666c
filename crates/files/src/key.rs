//! The key by which a tablet knows a file that it has recorded before.
//!
//! Tablets keep keys for good, so what a key covers is a stored format: the file, and for each of its results the
//! fields that the first readers took from it. Whatever a reader has learnt to take since, such as a further gauge, an
//! inherited time or a limit in a name, is recorded but not keyed. Otherwise a file would count again after an upgrade.

use sha2::{Digest, Sha256};

use crate::earlier::Patch;
use crate::sheet::{Row, json};
use crate::{Patches, UtcOffset, time};

/// A row, and the text of its own time.
pub(crate) type Keyed = (Row, Option<String>);

pub(crate) enum Content {
    JsonLines,
    /// With the JSON of the parts' names.
    Rows(Vec<Keyed>, Vec<String>),
}

impl Content {
    /// The key, and the others that earlier releases may have given the same load. Theirs also depended on the file's
    /// line ends, its encoding and `--utc-offset`.
    pub fn keys(&self, bytes: &[u8], text: &str, json_lines: &str, offset: Option<UtcOffset>) -> (String, Vec<String>) {
        let key = self.key(text.as_bytes(), json_lines, None);
        let mut former = Vec::new();
        former.extend((bytes != text.as_bytes()).then(|| self.key(bytes, json_lines, None)));
        former.extend(offset.map(|_| self.key(bytes, json_lines, offset)));
        former.dedup();
        former.retain(|other| *other != key);
        (key, former)
    }

    fn key(&self, file: &[u8], json_lines: &str, offset: Option<UtcOffset>) -> String {
        let mut key = Sha256::new().chain_update("twinlaw file\0").chain_update(Sha256::digest(file));
        match self {
            Self::JsonLines => key.update(json_lines),
            Self::Rows(rows, parts) => {
                for (row, time) in rows {
                    let at = time.as_deref().and_then(|text| time::rfc3339(text, offset));
                    let local = time.as_deref().filter(|_| at.is_none());
                    key.update(row.up_to_source(parts, at.as_deref()));
                    key.update(json(&row.place(local)));
                }
            }
        }
        format!("file-{}", hex::encode(key.finalize()))
    }
}

/// `converted` is the name and the patches of a file whose key leaves something out.
pub(crate) fn of_reading(key: &str, converted: Option<(&str, &str)>) -> String {
    let Some((name, json_lines)) = converted else { return format!("{key}-read") };
    let nameless = json_lines.replace(&format!("\"source\":{}:", json(&name).trim_end_matches('"')), "");
    format!("{key}-read-{}", hex::encode(Sha256::digest(nameless)))
}

impl Patches {
    /// A key of what some lines say, and of the text around them, in whatever order, form or file. A load marks that of all its lines. So if the
    /// old lines of a later file have a marked key, that file has lost nothing of the earlier one.
    pub fn key_of_lines(&self, is_chosen: impl Fn(usize) -> bool) -> String {
        let chosen = (1..).zip(self.json_lines.lines()).filter(|(line, _)| is_chosen(*line));
        let counted = chosen.filter(|(line, _)| !self.hints.reworded.contains(line));
        let patches =
            counted.filter_map(|(line, text)| Some((Patch::parse(text)?, self.hints.descriptions.get(&line))));
        let digest = |(it, description): (Patch, _)| {
            Sha256::digest(json(&(&it.part, it.content(), description, (!self.is_converted).then(|| it.details()))))
        };
        let mut digests = Vec::from_iter(patches.filter(|it| it.0.is_a_result() || !self.is_converted).map(digest));
        digests.sort();
        let key = digests.iter().fold(Sha256::new_with_prefix(&self.hints.frame), Sha256::chain_update);
        format!("lines-{}", hex::encode(key.finalize()))
    }
}
