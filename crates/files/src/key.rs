//! The key by which a tablet knows a file that it has recorded before.
//!
//! Tablets keep keys for good, so what a key covers is a stored format: the file, and for each of its results the
//! fields that the first readers took from it. Whatever a reader has learnt to take since, such as a further gauge, an
//! inherited time or a limit in a name, is recorded but not keyed. Otherwise a file would count again after an upgrade.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sha2::{Digest, Sha256};

use crate::earlier::Patch;
use crate::free_text::UNREAD_REMARK;
use crate::sheet::{Row, json};
use crate::{Comparison, Patches, UtcOffset, time};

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

/// How far the end of an earlier file may be from its last row, or else from the first new one.
const ENDS_TRIED_MAX: usize = 64;

/// A file's text, for the keys that show that it has only grown.
#[derive(Debug)]
pub(crate) struct Text {
    pub whole: String,
    pub part: Option<String>,
}

impl Text {
    /// Those that say anything. A spreadsheet saves an empty row as its separators.
    fn lines(&self) -> impl Iterator<Item = (usize, &str)> {
        (1..)
            .zip(self.whole.lines())
            .filter(|(_, text)| text.contains(|c: char| !c.is_whitespace() && c != ',' && c != ';'))
    }

    fn key(&self) -> String {
        let last = self.lines().last().map_or(0, |(line, _)| line);
        self.keys(last..=last).concat()
    }

    /// The key of each start of the text that has one of these numbers of lines.
    fn keys(&self, ends: RangeInclusive<usize>) -> Vec<String> {
        let (mut hash, mut keys) = (Sha256::new_with_prefix(json(&self.part)), Vec::new());
        for (line, text) in self.lines().take_while(|(line, _)| line <= ends.end()) {
            hash.update(format!("{text}\n"));
            keys.extend(ends.contains(&line).then(|| format!("text-{}", hex::encode(hash.clone().finalize()))));
        }
        keys
    }
}

impl Patches {
    /// The key that a load marks, so that a later file can show that it starts with this one.
    pub fn text_key(&self) -> String {
        self.text.key()
    }

    /// The rows of results in the file, for some lines of the JSON Lines.
    fn rows_of(&self, is_chosen: impl Fn(usize) -> bool) -> BTreeSet<usize> {
        let chosen = (1..).zip(self.json_lines.lines()).filter(|it| is_chosen(it.0));
        chosen.filter_map(|it| Patch::parse(it.1).filter(|it| it.characteristic().is_some())?.row()).collect()
    }

    /// The [key](Self::text_key) that the text had without its new rows.
    pub(crate) fn text_key_without(&self, is_new: impl Fn(usize) -> bool) -> String {
        let news = self.rows_of(is_new);
        let whole = self.text.lines().filter(|it| !news.contains(&it.0)).flat_map(|it| [it.1, "\n"]).collect();
        Text { whole, part: self.text.part.clone() }.key()
    }

    /// The key of the text without its empty rows and its new ones, by their lines in the JSON Lines. A load marks it if
    /// it has a remark, so that a later file can show that it has only gained rows.
    pub fn sheet_key(&self, is_new: impl Fn(usize) -> bool) -> Option<String> {
        self.json_lines.contains(UNREAD_REMARK).then_some(())?;
        let mut left_out = self.rows_of(is_new);
        left_out.extend(self.hints.blanks.values().flat_map(|it| it.values()));
        let kept = Vec::from_iter(self.text.lines().filter(|it| !left_out.contains(&it.0)).map(|it| it.1));
        Some(format!("sheet-{}", hex::encode(Sha256::digest(json(&(&self.text.part, kept))))))
    }

    /// Once marked, it says that the text down to this empty row was loaded while these values stood.
    pub(crate) fn key_of_empty_rows(&self, last_row: usize, ids: &[String]) -> String {
        let start = self.text.keys(1..=last_row).pop().unwrap_or_default();
        format!("empty-{}", hex::encode(Sha256::digest(json(&(start, ids)))))
    }

    /// If one of these is marked, the file starts with a loaded one that has each [unproven](Comparison::unproven) line.
    pub fn keys_of_starts(&self, found: &Comparison) -> Vec<String> {
        let in_file = |(line, text): (usize, &str)| match self.is_converted {
            true => Some((line, Patch::parse(text)?.place()?.line)),
            false => (!text.trim().is_empty()).then_some((line, line)),
        };
        let lines = Vec::from_iter((1..).zip(self.json_lines.lines()).filter_map(in_file));
        let least = lines.iter().filter(|it| found.unproven.contains(&it.0)).map(|it| it.1).max().unwrap_or(1);
        let news = lines.iter().filter(|it| it.1 > least && !found.old.contains(&it.0));
        let most = news.map(|it| it.1 - 1).min().unwrap_or_else(|| self.text.whole.lines().count());
        let last_old = lines.iter().map(|it| it.1).filter(|&line| line <= most).fold(least, usize::max);
        let near_news = least.max(most.saturating_sub(ENDS_TRIED_MAX));
        let near_old = last_old..=(last_old + ENDS_TRIED_MAX).min(near_news.saturating_sub(1));
        self.text.keys(near_news..=most).into_iter().rev().chain(self.text.keys(near_old)).collect()
    }
}
