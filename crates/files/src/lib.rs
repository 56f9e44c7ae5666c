//! Turns inspection files into patches and plans, and a part's results into a table.
//!
//! Converting does no I/O and reads no clock, so a result depends only on the bytes and the [`Options`].
//! A file is converted whole or refused whole. `README.md` says how each format is read.

mod asides;
mod callout;
pub mod cell;
mod descriptions;
mod dfq;
mod fits;
mod followed;
mod form3;
mod free_text;
mod gauges;
mod json_lines;
mod kept;
mod lots;
mod mentions;
mod needed;
mod number;
mod options;
mod outline;
mod parts;
mod phrases;
mod plan;
mod qif;
mod remarks;
mod remembered;
mod report;
mod saved;
mod sheet;
mod skim;
mod sought;
mod table;
mod text;
mod text_map;
mod thousands;
mod time;
mod trouble;
mod units;
mod wording;
mod words;

use std::collections::BTreeSet;

use followed::Purpose;
pub use form3::{Assembly, form3, natural_order};
pub use kept::{is_an_echo, marks_a_part};
pub use options::{
    BlankCell, BlankTolerance, Column, DateOrder, DecimalMark, GaugeList, LowerTolerance, Options, UtcOffset,
};
pub use outline::{Clock, EmptyRow, Outline, Place, Source};
pub use plan::{Characteristic, Plan, SEQUENCE, plan_order};
use report::Warnings;
pub use report::{Error, listed, name_failing_rows};
pub use sheet::{UNCLEAR_STATUS, UNREADABLE_VALUE};
pub use skim::{Glimpse, Skimmed, remark_of_flag};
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
    /// One patch a line.
    pub json_lines: String,
    pub count: usize,
    pub warnings: Vec<String>,
    pub outline: Outline,
    in_doubt: Vec<parts::InDoubt>,
    /// The lines with a failure or a flag, for a refusal.
    failing: Vec<usize>,
}

impl Patches {
    /// For a file that [`Patches::check_serials`] has refused.
    pub fn skimmed(&self) -> Skimmed {
        let parts_in_doubt = self.in_doubt.iter().map(|it| it.name.clone()).collect();
        Skimmed { parts_in_doubt, ..Skimmed::of_patches(&self.outline, &self.json_lines) }
    }

    /// Refuses a serial such as `S1/S2` or `2026-0012`, which may be a list, unless the tablet knows or follows its part.
    /// Notes alone do not make a part known. Call this before the patches are saved or shown.
    pub fn check_serials<E: From<Error>>(&self, mut is_known: impl FnMut(&str) -> Result<bool, E>) -> Result<(), E> {
        for part in &self.in_doubt {
            if !is_known(&part.name)? {
                let skimmed = Some(Box::new(self.skimmed()));
                return Err(Error { failing: self.failing.clone(), skimmed, ..part.refusal.clone() }
                    .in_file(&self.outline.name)
                    .into());
            }
        }
        Ok(())
    }
}

/// Converts JSON Lines, CSV, QIF results or Q-DAS DFQ.
pub fn patches(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Result<Patches, Error> {
    remembered::while_reading(|| convert_results(name, bytes, options, beside))
}

/// For a file that [`patches`] has refused: all the options that it needs, as the text of a file for [`Options::with_saved`].
/// None if its refusal already says all.
pub fn options_for_patches(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Option<String> {
    let read = |options: &Options| read_results(name, bytes, options, beside, &mut BTreeSet::new()).err();
    let failures = |options: &Options| {
        skim(name, bytes, options, beside).map_or(0, |it| it.results.iter().filter(|result| result.fails).count())
    };
    remembered::while_reading(|| needed::options(options, bytes.len(), read, failures))
}

/// The same for a file that [`plan`] has refused.
pub fn options_for_plan(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Option<String> {
    needed::options(options, bytes.len(), |options| plan(name, bytes, options, beside).err(), |_| 0)
}

/// `failing` gets the lines with a failure, also if the file is refused.
fn read_results(
    name: &str,
    bytes: &[u8],
    options: &Options,
    beside: Beside,
    failing: &mut BTreeSet<usize>,
) -> Result<Patches, Error> {
    let text = text::decode(name, bytes, options)?;
    let mut warnings = Warnings::default();
    let mut sheet = sheet::Sheet::new(options, &mut warnings, failing);
    let format = Format::of(name, &text);
    followed::check(options, format, Purpose::Results)?;
    let json_lines = match format {
        Format::JsonLines => Some(json_lines::read(&text, options)?),
        Format::Csv => table::results(&text, options, &mut sheet).map(|()| None)?,
        Format::Qif => qif::results(&text, options, beside, &mut sheet).map(|()| None)?,
        Format::Dfq => dfq::results(&text, options, &mut sheet).map(|()| None)?,
    };
    if options.missing_serial.as_deref().is_some_and(|serial| !sheet.parts.has_serial(serial)) {
        return Err(followed::passed_over("--missing-serial", "this file, in which no component lacks one"));
    }
    let in_doubt = sheet.parts_in_doubt();
    let (json_lines, outline) = match json_lines {
        Some(own) => own,
        None => sheet
            .into_json_lines(name)
            .map(|(json_lines, outline)| (json_lines, Outline { text: Some(text.into_owned()), ..outline }))?,
    };
    if outline.places.is_empty() {
        return Err(Error::new("it holds no results"));
    }
    let (count, outline) = (outline.places.len(), Outline { name: name.to_owned(), ..outline });
    Ok(Patches {
        json_lines,
        count,
        warnings: warnings.finish(name),
        outline,
        in_doubt,
        failing: failing.iter().copied().collect(),
    })
}

fn skim(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Option<Skimmed> {
    let (text, _) = text::decode_loosely(name, bytes, options).ok()?;
    Some(Skimmed::of_text(name, text.into_owned(), options, beside))
}

fn convert_results(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Result<Patches, Error> {
    let mut failing = BTreeSet::new();
    read_results(name, bytes, options, beside, &mut failing).map_err(|error| {
        let skimmed = skim(name, bytes, options, beside).map(Box::new);
        failing.extend(skimmed.iter().flat_map(|it| &it.results).filter(|it| it.fails).map(|it| it.line));
        // The error may be in a plan that the file refers to.
        let is_its_own = error.file.is_empty() || error.file == name;
        Error { failing: failing.into_iter().filter(|_| is_its_own).collect(), skimmed, ..error.in_file(name) }
    })
}

/// Reads the `characteristics` of a `revise` step from CSV or QIF.
pub fn plan(name: &str, bytes: &[u8], options: &Options, beside: Beside) -> Result<Plan, Error> {
    let convert = || {
        let text = text::decode(name, bytes, options)?;
        let mut warnings = Warnings::default();
        let format = Format::of(name, &text);
        let check = || followed::check(options, format, Purpose::Plan);
        let stated = match format {
            Format::Csv => check().and_then(|()| table::plan(&text, options, &mut warnings))?,
            Format::Qif => check().and_then(|()| qif::plan(&text, options, beside, &mut warnings))?,
            Format::JsonLines | Format::Dfq => return Err(Error::new("a plan is read from CSV or QIF")),
        };
        Plan::new(name, stated, warnings)
    };
    remembered::while_reading(convert).map_err(|error| error.in_file(name))
}
