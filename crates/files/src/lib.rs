//! Turns inspection files into patches and plans, and a part's results into a table.
//!
//! Converting does no I/O and reads no clock, so a result depends only on the bytes and the [`Options`].
//! A file is converted whole or refused whole. `README.md` says how each format is read.

mod asides;
mod callout;
mod descriptions;
mod dfq;
mod earlier;
mod extremes;
mod fits;
mod form3;
mod free_text;
mod gauges;
mod json_lines;
mod kept;
mod key;
mod number;
mod options;
mod pairing;
mod parts;
mod phrases;
mod plan;
mod qif;
mod reload;
mod remarks;
mod report;
mod sheet;
mod table;
mod text;
mod time;
mod trail;
mod trouble;
mod words;

pub use form3::{Assembly, form3};
pub use options::{
    BlankGauge, BlankTolerance, Column, DateOrder, DecimalMark, GaugeList, LowerTolerance, Options, UtcOffset,
};
pub use plan::{Characteristic, Plan};
pub use reload::{Comparison, Histories};
pub use report::Error;
use report::Warnings;
use text::Format;
pub use time::Loading;

/// The largest file that is read, and the most JSON that one file may become.
pub const MAX_FILE_BYTES: usize = 64 << 20;
/// The same for JSON Lines, which may hold photos.
pub const MAX_JSON_LINES_BYTES: usize = 256 << 20;

/// Reads another file from the folder of the one being converted. It is only ever given a bare file name.
pub type Beside<'a> = &'a dyn Fn(&str) -> std::io::Result<Vec<u8>>;

/// What a file of results becomes.
#[derive(Debug)]
pub struct Patches {
    /// The body for `POST /v1/patches`.
    pub json_lines: String,
    pub count: usize,
    /// The `Idempotency-Key` to send. It covers the file's text and its patches, but not the file's name
    /// in their `source`. So if a node knows the key with another body, it has this file under another name.
    pub key: String,
    /// A key that covers all of how the file is read, but for its name.
    pub reading_key: String,
    /// The other keys under which an earlier release may have recorded this file.
    pub former_keys: Vec<String>,
    pub warnings: Vec<String>,
    /// The lines of `json_lines` are not the file's own.
    pub is_converted: bool,
    /// They are a script's JSON Lines, and not a file.
    are_events: bool,
    is_a_table: bool,
    name: String,
    hints: sheet::Hints,
    text: key::Text,
    in_doubt: Vec<parts::InDoubt>,
}

impl Patches {
    /// Refuses a serial such as `S1/S2` or `2026-0012`, which may be a list, unless the tablet knows or follows its part.
    /// Notes alone do not make a part known. Call this before the patches are saved or shown.
    pub fn check_serials<E: From<Error>>(&self, mut is_known: impl FnMut(&str) -> Result<bool, E>) -> Result<(), E> {
        for part in &self.in_doubt {
            if !is_known(&part.name)? {
                return Err(part.refusal.clone().in_file(&self.name).into());
            }
        }
        Ok(())
    }

    /// The further warnings of those lines that are `saved`, as [`Patches::only`] gives them.
    pub fn warnings_of(&self, saved: &str) -> Vec<String> {
        let mut warnings = Warnings::default();
        let lines = (1..).zip(saved.lines()).filter(|(_, text)| !text.is_empty());
        lines.filter_map(|(line, _)| self.hints.reworded.get(&line)).for_each(|(line, text)| warnings.at(*line, text));
        warnings.finish(&self.name)
    }

    /// A node's warning starts with a line of `json_lines`. This puts the place in the file there.
    pub fn locate(&self, warning: String) -> String {
        let located = || {
            let (line, rest) = warning.strip_prefix("line ").filter(|_| self.is_converted)?.split_once(": ")?;
            let patch = self.json_lines.lines().nth(line.parse::<usize>().ok()?.checked_sub(1)?)?;
            Some(format!("{}: {rest}", serde_json::from_str::<serde_json::Value>(patch).ok()?["source"].as_str()?))
        };
        located().unwrap_or(warning)
    }
}

/// Converts JSON Lines, CSV, QIF results or Q-DAS DFQ.
pub fn patches(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Result<Patches, Error> {
    let convert = || {
        let text = text::decode(name, bytes, options)?;
        let mut warnings = Warnings::default();
        let mut sheet = sheet::Sheet::new(options, &mut warnings);
        let format = Format::of(name, &text);
        let is_a_table = matches!(format, Format::Csv);
        let json_lines = match format {
            Format::JsonLines => Some(json_lines::read(&text, options)?),
            Format::Csv => table::results(&text, options, &mut sheet).map(|()| None)?,
            Format::Qif => qif::results(&text, options, beside, &mut sheet).map(|()| None)?,
            Format::Dfq => dfq::results(&text, options, &mut sheet).map(|()| None)?,
        };
        let (is_converted, in_doubt) = (json_lines.is_none(), sheet.parts_in_doubt());
        let (json_lines, content, hints) = json_lines.map_or_else(
            || sheet.into_json_lines(name),
            |own| Ok((own, key::Content::JsonLines, Default::default())),
        )?;
        let count = json_lines.lines().filter(|line| !line.trim().is_empty()).count();
        if count == 0 {
            return Err(Error::new("it holds no results"));
        }
        let (key, former_keys) = content.keys(bytes, &text, &json_lines, options.utc_offset);
        let warnings = warnings.finish(name);
        let reading_key = key::of_reading(&key, is_converted.then_some((name, &json_lines)));
        Ok(Patches {
            json_lines,
            count,
            key,
            reading_key,
            former_keys,
            warnings,
            is_converted,
            are_events: false,
            is_a_table,
            name: name.to_owned(),
            hints,
            in_doubt,
            text: key::Text { whole: text.into_owned(), part: options.part.clone() },
        })
    };
    convert().map_err(|error| error.in_file(name))
}

/// Reads the `characteristics` of a `revise` step from CSV or QIF.
pub fn plan(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Result<Plan, Error> {
    let convert = || {
        let text = text::decode(name, bytes, options)?;
        let mut warnings = Warnings::default();
        let stated = match Format::of(name, &text) {
            Format::Csv => table::plan(&text, options, &mut warnings)?,
            Format::Qif => qif::plan(&text, options, beside, &mut warnings)?,
            Format::JsonLines | Format::Dfq => return Err(Error::new("a plan is read from CSV or QIF")),
        };
        Plan::new(name, stated, warnings)
    };
    convert().map_err(|error| error.in_file(name))
}
