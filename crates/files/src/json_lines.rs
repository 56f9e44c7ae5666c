//! JSON Lines, which the node validates. They pass through with their line numbers unchanged.

use serde::Deserialize;

use crate::report::quoted;
use crate::{Clock, Error, Glimpse, MAX_JSON_LINES_BYTES, Options, Outline, Place, Source, number, remark_of_flag};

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
            places.push(Place { line, clock, number: None, offset_s: None });
        }
        out.push('\n');
        if out.len() > MAX_JSON_LINES_BYTES {
            return Err(crate::sheet::too_large(line, MAX_JSON_LINES_BYTES));
        }
    }
    Ok((out, Outline { places, ..Outline::default() }))
}

/// Each value and each failure. A patch that names no part is of `part`.
pub(crate) fn skim<'a>(text: &'a str, part: Option<&'a str>) -> impl Iterator<Item = Glimpse> + 'a {
    (1..).zip(text.lines()).filter_map(move |(line, patch)| {
        let patch: serde_json::Value = serde_json::from_str(patch).ok()?;
        let number = |name| number::parse(patch[name].to_string().trim_matches('"'));
        let is_outside = number("value").is_some_and(|value| value.is_outside((number("lower"), number("upper"))));
        let fails = patch["kind"] == "flag" || patch["verdict"] == "fail" || is_outside;
        let own = patch["part"].as_str().or(part).filter(|own| part.is_none_or(|it| it == *own));
        let [characteristic, sample] = ["characteristic", "sample"].map(|it| patch[it].as_str().map(str::to_owned));
        let remark = patch["code"].as_str().zip(patch["text"].as_str()).and_then(|it| remark_of_flag(it.0, it.1));
        let (value, [part, remark]) =
            (number("value").map(|it| it.to_string()), [own, remark].map(|it| it.map(str::to_owned)));
        let time = patch["source"].as_str().and_then(|it| Some(Source::parse(it)?.time?.to_owned()));
        let at_ms = patch["at"].as_str().and_then(crate::skim::unix_ms);
        let is_a_result = (fails || value.is_some()) && patch["further"] != "gauge";
        is_a_result.then_some(Glimpse {
            line,
            part,
            characteristic,
            sample,
            value,
            remark,
            time,
            at_ms,
            fails,
            is_marked: false,
        })
    })
}
