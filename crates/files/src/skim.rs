//! What can be made out of a refused file, so that a tablet can stop the parts that fail in it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::number::Decimal;
use crate::parts::Parts;
use crate::report::quoted;
use crate::sheet::{Measure, PART_FAILED};
use crate::text::Format;
use crate::time::{Times, When, has_its_own_offset};
use crate::{Beside, Error, Options, Outline, dfq, json_lines, phrases, qif, remarks, table, trouble};

/// This many results that fail are kept, and as many others. No file that could be loaded has more.
const GLIMPSES_MAX: usize = 500_000;

const UNREADABLE_TIME: &str = "an unreadable time";

/// An error is for a time that cannot be read.
type Dating = Option<Result<When, ()>>;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Skimmed {
    pub name: String,
    /// Decoded, and with line feeds for line ends.
    pub text: String,
    pub results: Vec<Glimpse>,
    /// The parts whose serials may be lists.
    #[serde(default)]
    pub parts_in_doubt: Vec<String>,
}

/// One result, as far as it is understood.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Glimpse {
    pub line: usize,
    /// None if the file and the options do not settle it.
    pub part: Option<String>,
    pub characteristic: Option<String>,
    /// None if the file names none.
    pub sample: Option<String>,
    pub value: Option<String>,
    /// What [a flag](remark_of_flag) would say.
    pub remark: Option<String>,
    /// Its time as the file writes it, unless that gives its own offset.
    pub time: Option<String>,
    /// The instant of that, if it is settled.
    pub at_ms: Option<i64>,
    /// By the file's own limits or words. A plan may fail any other.
    pub fails: bool,
    /// Its file marks the value as no ordinary one, so a load saves a flag for it.
    #[serde(default)]
    pub is_marked: bool,
}

/// What tells a flag from others on its characteristic: the text that it quotes, or else all of its own. An overall fail has none.
pub fn remark_of_flag<'a>(code: &str, text: &'a str) -> Option<&'a str> {
    let quotation = || Some(text.split_once('"')?.1.rsplit_once('"')?.0);
    (code != PART_FAILED).then(|| quotation().unwrap_or(text))
}

/// Whether the text has a word of trouble that nothing excuses.
pub(crate) fn tells_of_trouble(text: &str, options: &Options) -> bool {
    trouble::is_adverse(text) && !options.ignores(text) && !phrases::is_harmless(text, Measure::default())
}

/// A line, and the serial number and part number that hold there, unless those are in doubt.
type Place<'a> = (usize, Option<(Option<&'a str>, Option<&'a str>)>);

/// Where each format's reader puts what it makes out.
#[derive(Default)]
pub(crate) struct Skim {
    parts: Parts,
    /// With the index of each one's part.
    results: Vec<(Option<usize>, Dating, Glimpse)>,
    times: Times,
    dating: Dating,
    /// Of those that pass, and of those that fail.
    counts: [usize; 2],
}

impl Skim {
    /// Sets the time of the results that follow.
    pub fn date(&mut self, read: impl FnOnce(&mut Times) -> Result<Option<When>, Error>) {
        self.dating = read(&mut self.times).map_err(drop).transpose();
    }

    /// The text of that time.
    pub fn time(&self) -> Option<String> {
        self.text_of(self.dating)
    }

    fn text_of(&self, dating: Dating) -> Option<String> {
        Some(dating?.map_or_else(|()| UNREADABLE_TIME.to_owned(), |when| self.times.text_of(when)))
    }

    pub fn add(
        &mut self,
        place: Place,
        [characteristic, sample]: [Option<&str>; 2],
        value: Option<Decimal>,
        fails: bool,
    ) {
        let ([characteristic, sample], value) =
            ([characteristic, sample].map(|it| it.map(str::to_owned)), value.map(|it| it.to_string()));
        self.push(place, Glimpse { characteristic, sample, value, fails, ..Glimpse::default() });
    }

    /// Says of the result that was just added, from this line, that its file [marks it](Glimpse::is_marked).
    pub fn mark(&mut self, line: usize) {
        if let Some((.., result)) = self.results.last_mut().filter(|it| it.2.line == line) {
            result.is_marked = true;
        }
    }

    /// Takes a remark on a result, or on a whole part. It fails by its words, or by a value that it gives.
    pub fn remark(&mut self, place: Place, result: Option<Measure>, text: &str, options: &Options) {
        if tells_of_trouble(text, options) || remarks::unrecorded_value(text, result).is_some() {
            let characteristic = result.map(|it| it.characteristic).filter(|name| !name.is_empty());
            let (characteristic, remark) =
                (characteristic.map(str::to_owned), remark_of_flag("", &quoted(text)).map(str::to_owned));
            self.push(place, Glimpse { characteristic, remark, fails: true, ..Glimpse::default() });
        }
    }

    fn push(&mut self, (line, piece): Place, result: Glimpse) {
        let count = &mut self.counts[usize::from(result.fails)];
        if *count < GLIMPSES_MAX {
            *count += 1;
            let part = piece.map(|(serial, number)| self.parts.index(line, serial, number));
            self.results.push((part, self.dating, Glimpse { line, ..result }));
        }
    }

    fn finish(mut self, options: &Options) -> Vec<Glimpse> {
        let names: HashMap<_, _> = self.parts.sure_names(options);
        let (results, settled) = (std::mem::take(&mut self.results), self.times.settle(options).ok());
        let at_ms = |dating: Dating| unix_ms(settled.as_ref()?.get(dating?.ok()?).at.as_deref()?);
        let named = |(part, dating, it): (Option<usize>, _, _)| Glimpse {
            part: part.and_then(|at| names.get(&at).cloned()),
            time: self.text_of(dating).filter(|text| !has_its_own_offset(text)),
            at_ms: at_ms(dating).or_else(|| unix_ms(&self.text_of(dating)?)),
            ..it
        };
        results.into_iter().map(named).filter(|it| it.fails || it.value.is_some()).collect()
    }
}

pub(crate) fn unix_ms(rfc_3339: &str) -> Option<i64> {
    Some(rfc_3339.parse::<jiff::Timestamp>().ok()?.as_millisecond())
}

impl Skimmed {
    /// It passes over whatever is not understood.
    pub(crate) fn of_text(name: &str, text: String, options: &Options, beside: Beside) -> Skimmed {
        let (mut skim, mut results) = (Skim { times: Times::new(options), ..Skim::default() }, Vec::new());
        match Format::of(name, &text) {
            Format::JsonLines => {
                results.extend(json_lines::skim(&text, options.part.as_deref()).take(2 * GLIMPSES_MAX))
            }
            Format::Csv => _ = table::skim(&text, options, &mut skim),
            Format::Qif => qif::skim(&text, options, beside, &mut skim),
            Format::Dfq => _ = dfq::skim(&text, options, &mut skim),
        }
        let in_doubt = skim.parts.in_doubt(skim.results.iter().filter_map(|it| it.0).collect(), options);
        results.extend(skim.finish(options));
        Skimmed {
            name: name.to_owned(),
            text,
            results,
            parts_in_doubt: in_doubt.into_iter().map(|it| it.name).collect(),
        }
    }

    /// For a file that was converted, and refused after that.
    pub fn of_patches(outline: &Outline, json_lines: &str) -> Skimmed {
        let placed = |it: Glimpse| {
            let place = outline.places.get(it.line - 1).filter(|_| outline.text.is_some());
            let is_numbered = place.is_some_and(|place| place.number > Some(1));
            let sample = it
                .sample
                .and_then(|own| if is_numbered { Some(own.rsplit_once('/')?.0.to_owned()) } else { Some(own) });
            Glimpse { line: place.map_or(it.line, |place| place.line), sample, ..it }
        };
        Skimmed {
            name: outline.name.clone(),
            text: outline.text.as_deref().unwrap_or(json_lines).to_owned(),
            results: json_lines::skim(json_lines, None).take(2 * GLIMPSES_MAX).map(placed).collect(),
            parts_in_doubt: Vec::new(),
        }
    }
}
