//! Completing the short ids that `why` and `trail` print, so that the history records only whole ones.
//!
//! They are looked up in the part's trail and not in its reading. So a command that is repeated after its hold was
//! lifted still makes the same order, and gets the same receipt.

use crate::client::Client;
use crate::output::{SHORT_ID_CHARS, items};
use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};

const WHOLE_ID_CHARS: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Hold,
    Patch,
    Photo,
}

/// What one part's trail can be asked for.
#[derive(Default)]
pub struct Names {
    /// An id that is printed, and one that it stands for. A hold is also printed as its order's entry.
    ids: BTreeSet<(Kind, String, String)>,
    refs: BTreeSet<(Kind, String)>,
    /// The holds of each order, until its receipt comes.
    holds: BTreeMap<String, Vec<String>>,
}

pub fn is_short(text: &str) -> bool {
    (SHORT_ID_CHARS..WHOLE_ID_CHARS).contains(&text.len()) && text.bytes().all(|it| b"0123456789abcdef".contains(&it))
}

/// The one of `ids` that `short` stands for, if there is any.
fn only<'a>(short: &str, ids: impl Iterator<Item = &'a str>) -> Result<Option<String>> {
    match Vec::from_iter(BTreeSet::from_iter(ids))[..] {
        [] => Ok(None),
        [id] => Ok(Some(id.to_owned())),
        ref ids => bail!("{short} is ambiguous, so give one of: {}", ids.join(", ")),
    }
}

impl Names {
    pub fn of(node: &Client, part: &str) -> Result<Names> {
        let (trail, mut names) = (node.read_held("/v1/trail", part)?, Names::default());
        for line in BufReader::new(trail.reader()).lines() {
            names.add(&serde_json::from_str(&line?)?);
        }
        Ok(names)
    }

    fn add(&mut self, entry: &Value) {
        let text = |value: &Value| value.as_str().map(str::to_owned);
        let (Some(id), order) = (text(&entry["id"]), text(&entry["order"])) else { return };
        let Some(order) = order else {
            self.refs.extend(text(&entry["ref"]).map(|it| (Kind::Patch, it)));
            self.ids.extend(text(&entry["attachment"]["photo"]).map(|it| (Kind::Photo, it.clone(), it)));
            self.ids.insert((Kind::Patch, id.clone(), id));
            return;
        };
        let holds = self.holds.entry(order).or_default();
        for step in items(&entry["steps"]).iter().filter(|step| step["kind"] == "hold") {
            self.refs.extend(text(&step["ref"]).map(|it| (Kind::Hold, it)));
            holds.extend(text(&step["recall"]).or(text(&step["id"])));
        }
        for hold in holds {
            self.ids.extend([&id, hold].map(|printed| (Kind::Hold, printed.clone(), hold.clone())));
        }
    }

    /// None if no id starts so, or if `short` is a `ref`, which the plant looks up itself.
    pub fn complete(&self, kind: Kind, short: &str) -> Result<Option<String>> {
        let from = self.ids.range((kind, short.to_owned(), String::new())..);
        let ids = from.take_while(|(of, printed, _)| *of == kind && printed.starts_with(short));
        only(short, ids.filter(|_| !self.refs.contains(&(kind, short.to_owned()))).map(|(.., id)| id.as_str()))
    }
}

/// The fields of a step or a patch that take an id.
#[derive(Deserialize)]
struct Citing<'a> {
    part: Option<String>,
    #[serde(borrow)]
    hold: Option<&'a RawValue>,
    finding: Option<&'a RawValue>,
    target: Option<&'a RawValue>,
    measurements: Option<Vec<&'a RawValue>>,
    entries: Option<Vec<&'a RawValue>>,
}

/// `text` with the short ids of these steps or patches, which lie in it, made whole. All else stays as it was typed.
fn completed<'a>(
    names_of: impl Fn(&str) -> Result<Names>,
    text: &'a str,
    citing: impl Iterator<Item = Citing<'a>>,
) -> Result<String> {
    let mut wanted = BTreeMap::<String, Vec<_>>::new();
    for Citing { part, hold, finding, target, measurements, entries } in citing {
        let patches = [finding, target]
            .into_iter()
            .flatten()
            .chain([measurements, entries].into_iter().flatten().flatten())
            .map(|raw| (Kind::Patch, raw));
        for (kind, raw) in patches.chain(hold.map(|raw| (Kind::Hold, raw))) {
            if let (Some(part), true) = (&part, is_short(raw.get().trim_matches('"')) && raw.get().starts_with('"')) {
                wanted.entry(part.clone()).or_default().push((kind, raw.get().trim_matches('"')));
            }
        }
    }
    let mut wholes = BTreeMap::new();
    for (part, shorts) in wanted {
        let names = names_of(&part).with_context(|| format!("cannot look up short ids in part {part:?}"))?;
        for (kind, short) in shorts {
            let at = short.as_ptr().addr() - text.as_ptr().addr();
            wholes.extend(names.complete(kind, short)?.map(|whole| (at, (short.len(), whole))));
        }
    }
    let (mut out, mut copied) = (String::with_capacity(text.len()), 0);
    for (at, (len, whole)) in wholes {
        out.extend([&text[copied..at], &whole]);
        copied = at + len;
    }
    Ok(out + &text[copied..])
}

/// What cannot be read is left for the plant to refuse.
pub fn in_order(node: &Client, order: Vec<u8>) -> Result<Vec<u8>> {
    #[derive(Deserialize)]
    struct Steps<'a> {
        #[serde(borrow)]
        steps: Vec<Citing<'a>>,
    }
    let Ok(text) = super::recalls::text_of(&order) else { return Ok(order) };
    let Ok(Steps { steps }) = serde_json::from_str(text) else { return Ok(order) };
    completed(|part| Names::of(node, part), text, steps.into_iter()).map(String::into_bytes)
}

pub fn in_patches(connect: impl Fn() -> Result<Client>, json_lines: String) -> Result<String> {
    let corrections = json_lines.lines().filter(|line| line.contains("\"target\""));
    let mut citing = corrections.filter_map(|line| serde_json::from_str(line).ok()).peekable();
    if citing.peek().is_none() {
        Ok(json_lines)
    } else {
        completed(|part| Names::of(&connect()?, part), &json_lines, citing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn ids_that_start_alike_are_refused_by_name_until_enough_is_typed() {
        let (ids, mut names) = (["a1", "b2"].map(|end| format!("{:0<12}{end:0<52}", "c")), Names::default());
        ids.iter().for_each(|id| names.add(&json!({ "id": id, "kind": "measure" })));
        let refusal = names.complete(Kind::Patch, &ids[0][..12]).unwrap_err().to_string();
        assert!(ids.iter().all(|id| refusal.contains(id)), "{refusal}");
        assert_eq!(names.complete(Kind::Patch, &ids[1][..13]).unwrap().as_ref(), Some(&ids[1]));
        assert_eq!(names.complete(Kind::Hold, &ids[1][..13]).unwrap(), None);
        names.add(&json!({ "id": "f".repeat(64), "kind": "flag", "ref": ids[1][..13] }));
        assert_eq!(names.complete(Kind::Patch, &ids[1][..13]).unwrap(), None);
    }
}
