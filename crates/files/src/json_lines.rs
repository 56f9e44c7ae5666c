//! JSON Lines, which the node validates. They pass through with their line numbers unchanged.

use serde::Deserialize;

use crate::report::quoted;
use crate::{Clock, Error, MAX_JSON_LINES_BYTES, Options, Outline, Place};

#[derive(Deserialize)]
struct Named {
    #[serde(rename = "kind")]
    _kind: String,
    part: Option<String>,
    at: Option<serde_json::Value>,
}

/// For a time in RFC 3339, or one of the words that stand for none.
fn clock(at: &str) -> Clock {
    let time = at.get("2026-03-02T".len()..).and_then(|rest| rest.split(['Z', 'z', '+', '-']).next());
    if time.is_some_and(|time| time.contains(|c| matches!(c, '1'..='9'))) { Clock::Own } else { Clock::None }
}

/// Gives `--part` to each patch that has none.
pub(crate) fn read(text: &str, options: &Options) -> Result<(String, Outline), Error> {
    let (mut out, mut places) = (String::with_capacity(text.len() + 1), Vec::new());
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
            let clock = named.at.as_ref().and_then(|at| at.as_str()).map_or(Clock::None, clock);
            places.push(Place { line, clock, number: None });
        }
        out.push('\n');
        if out.len() > MAX_JSON_LINES_BYTES {
            return Err(crate::sheet::too_large(line, MAX_JSON_LINES_BYTES));
        }
    }
    Ok((out, Outline { places, ..Outline::default() }))
}

/// The lines with a flag, a fail, or a value outside its own limits.
pub(crate) fn failing(text: &str) -> Vec<usize> {
    let fails = |patch: serde_json::Value| {
        let number = |name| patch[name].as_str().and_then(crate::number::parse);
        let is_outside = number("value").is_some_and(|value| value.is_outside((number("lower"), number("upper"))));
        patch["kind"] == "flag" || patch["verdict"] == "fail" || is_outside
    };
    (1..).zip(text.lines()).filter(|(_, patch)| serde_json::from_str(patch).is_ok_and(fails)).map(|it| it.0).collect()
}
