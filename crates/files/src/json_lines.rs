//! JSON Lines, which the node validates. They pass through with their line numbers unchanged.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::report::quoted;
use crate::{Error, MAX_JSON_LINES_BYTES, Options, Patches};

#[derive(Deserialize)]
struct Named {
    #[serde(rename = "kind")]
    _kind: String,
    part: Option<String>,
}

impl Patches {
    /// Gives the time `unknown` to each value by a gauge that has none, as the other formats do. A node would take it to be
    /// measured just now, and so after any recall. The keys stay as they are.
    ///
    /// The `events` of a script may still answer a rework.
    pub fn mark_undated(&mut self, events: bool) {
        let at = if events { AFTER_REWORK } else { UNKNOWN };
        if !self.is_converted {
            self.are_events = events;
            let marked = redated(&self.json_lines, at, |fields, own| {
                own == "null" && fields.get("gauge").is_some_and(|gauge| gauge.get() != "null")
            });
            let lines = (1..).zip(marked.lines().zip(self.json_lines.lines()));
            self.hints.undated = lines.filter(|(_, (new, old))| new != old).map(|(line, _)| line).collect();
            self.json_lines = marked;
        }
    }

    /// The same lines, for a user who says that their undated values were measured after the rework.
    pub fn after_rework(json_lines: &str) -> String {
        redated(json_lines, AFTER_REWORK, |_, own| own == UNKNOWN)
    }
}

const UNKNOWN: &str = "\"unknown\"";
const AFTER_REWORK: &str = "\"after-rework\"";

/// Gives `at` to the patches that are picked by their fields and their own `at`. Both are JSON.
fn redated(json_lines: &str, at: &str, picks: impl Fn(&BTreeMap<String, &RawValue>, &str) -> bool) -> String {
    let changed = |patch: &str| {
        let fields: BTreeMap<String, &RawValue> = serde_json::from_str(patch).ok()?;
        match fields.get("at").map(|own| own.get()) {
            own if !picks(&fields, own.unwrap_or("null")) => None,
            None => Some(format!("{},\"at\":{at}}}", patch.strip_suffix('}')?)),
            Some(own) => {
                let (before, rest) = patch.split_at(own.as_ptr().addr() - patch.as_ptr().addr());
                Some(format!("{before}{at}{}", &rest[own.len()..]))
            }
        }
    };
    json_lines.lines().map(|line| changed(line).unwrap_or_else(|| line.to_owned()) + "\n").collect()
}

/// Gives `--part` to each patch that has none.
pub(crate) fn read(text: &str, options: &Options) -> Result<String, Error> {
    let mut out = String::with_capacity(text.len() + 1);
    for (line, patch) in (1..).zip(text.lines().map(str::trim)) {
        if !patch.is_empty() {
            let fields = patch.strip_prefix('{').ok_or_else(|| Error::at(line, "expected a JSON object"))?;
            let named: Named = serde_json::from_str(patch)
                .map_err(|error| Error::at(line, error.to_string().replace("at line 1 column", "at column")))?;
            match (&named.part, &options.part) {
                (None, None) => return Err(Error::at(line, "the patch has no part; add one, or give --part")),
                (None, Some(part)) => out += &format!("{{\"part\":{},{fields}", serde_json::Value::from(&**part)),
                (Some(own), Some(part)) if own != part => {
                    return Err(Error::at(line, format_args!("the patch is about {}, not --part", quoted(own))));
                }
                (Some(_), _) => out += patch,
            }
        }
        out.push('\n');
        if out.len() > MAX_JSON_LINES_BYTES {
            return Err(crate::sheet::too_large(line, MAX_JSON_LINES_BYTES));
        }
    }
    Ok(out)
}
