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
    pub fn mark_undated(&mut self) {
        if !self.is_converted {
            let marked = |line: &str| as_undated(line).unwrap_or_else(|| line.to_owned()) + "\n";
            self.json_lines = self.json_lines.lines().map(marked).collect();
        }
    }
}

fn as_undated(patch: &str) -> Option<String> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(patch).ok()?;
    fields.get("gauge").filter(|gauge| gauge.get() != "null")?;
    match fields.get("at").map(|at| at.get()) {
        None => Some(format!("{},\"at\":\"unknown\"}}", patch.strip_suffix('}')?)),
        Some(at @ "null") => {
            let (before, rest) = patch.split_at(at.as_ptr().addr() - patch.as_ptr().addr());
            Some(format!("{before}\"unknown\"{}", &rest[at.len()..]))
        }
        Some(_) => None,
    }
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
