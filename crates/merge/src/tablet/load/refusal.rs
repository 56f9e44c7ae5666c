//! Why a file is refused, and the options that settle it.

use super::rivals::Clash;
use std::collections::BTreeSet;
use twinlaw_files::{Outline, name_failing_rows};
use twinlaw_replica::{Code, Error};

const OPTIONS: &str = "Give --only-new to save only the rows that are not recorded yet, --again if every row was measured \
    again, or --replace if this file corrects the earlier one";
const IF_RESTATED: &str = "Give --replace if this file corrects the earlier one, also if it has new rows too, or --again if \
    every row was measured again";
const IF_REVIVED: &str = "Take that row out of the file, or give it its corrected value, and give --replace again. If it \
    was measured again, then load it as a file of its own, with --again";
const IF_REWORKED: &str = "If it was measured after the rework, date it or give --again";
/// `--again` for the whole file would bring its old values back, also those that were withdrawn.
const IF_REWORKED_AMONG_OLD: &str = "If it was measured after the rework, date it, or first load its row as a file of its \
    own, with the failure's sample and --again";

/// Those with a text say where the recorded row is from.
pub(super) enum Doubt {
    WrittenSince,
    Clash(Clash, String),
    Empty(String),
    /// It is a flag in the place of a recorded value.
    Struck(String),
    /// It equals no recorded row, and yet may be one.
    Restates(String),
    /// A corrected file has withdrawn it.
    Replaced,
    /// It may be a value that was voided, withdrawn or corrected.
    Revives(String),
    LetGo,
    Early,
    /// It may be another repeat than the one that is wanted. The text is the heading of its number.
    Unplaced(String),
}

impl Doubt {
    fn describe(&self, part: &str, characteristic: Option<&str>) -> String {
        let of = characteristic.map_or_else(|| format!("part {part:?}"), |name| format!("{name:?} of part {part:?}"));
        let recorded = |origin| format!("{of} has a result already recorded, from {origin}");
        match self {
            Doubt::WrittenSince => format!(
                "this row for {of} is already recorded, but it may be a new test with the same result: it has no time of \
                 day and is not known to pass, and the file has been written since"
            ),
            Doubt::Clash(Clash::Undated, origin) => format!("{}, and this row has no date", recorded(origin)),
            Doubt::Clash(Clash::NotLater, origin) => {
                format!("{}, and this row is not dated after it", recorded(origin))
            }
            Doubt::Clash(Clash::Repeats, origin) => {
                format!("{}, and this row repeats it within 27 hours", recorded(origin))
            }
            Doubt::Clash(Clash::Equal, origin) => format!("an equal patch for {of} is already recorded, from {origin}"),
            Doubt::Clash(Clash::Redated, origin) => {
                format!("{}, and this row's time is written the same but read otherwise", recorded(origin))
            }
            Doubt::Restates(origin) => {
                format!("{}, and this row may be that one with another time, field or limit", recorded(origin))
            }
            Doubt::Replaced => format!("this row for {of} was recorded, and a corrected file has replaced it since"),
            Doubt::Empty(origin) => format!("{}, and this row is empty", recorded(origin)),
            Doubt::Struck(origin) => format!("{}, and this row has no valid value in its place", recorded(origin)),
            Doubt::Revives(origin) => format!(
                "this row for {of} may be the value from {origin} with another time, field or limit, and that value was \
                 voided, withdrawn or corrected"
            ),
            Doubt::LetGo => format!(
                "this row for {of} may be recorded already, and this tablet has let go of that part to stay within its disk \
                 budget. It can compare the row, also for --only-new and --replace, once it follows the part and has synced"
            ),
            Doubt::Early => format!("this value for {of} would answer a rework, but it has no date"),
            Doubt::Unplaced(heading) => format!(
                "this value for {of} could make up for a reworked or recalled one, but the part has more values of that name \
                 than the file, and this row's {heading:?} may mean another of them"
            ),
        }
    }
}

/// What a refusal says. Each doubt has its line.
#[derive(Default)]
pub(super) struct Doubts {
    /// The first of those that any option settles.
    first: Option<(usize, String)>,
    /// The first value that only a date or `--again` lets answer its rework.
    early: Option<(usize, String)>,
    /// The first that no mode settles, with what does.
    unplaced: Option<((usize, String), String)>,
    /// `--only-new` is no way on.
    is_restated: bool,
    /// Nor is `--replace`.
    is_revived: bool,
    /// A sync alone is no way on.
    pub is_let_go: bool,
    rows: usize,
    recorded_rows: usize,
    failing: BTreeSet<usize>,
}

impl Doubts {
    /// Takes each row of the file. One that `fails` is named, since the refusal keeps a finding from its part.
    pub fn count(&mut self, line: usize, is_recorded: bool, fails: bool) {
        self.rows += 1;
        self.recorded_rows += usize::from(is_recorded);
        self.failing.extend(fails.then_some(line));
    }

    pub fn add(&mut self, line: usize, part: &str, characteristic: Option<&str>, doubt: Doubt) {
        if let Doubt::Unplaced(heading) = &doubt {
            let fix = format!(
                "Load a row for each of those values, or give --ignore {heading:?} if the file has the first of them, in their order"
            );
            self.unplaced.get_or_insert(((line, doubt.describe(part, characteristic)), fix));
            return;
        }
        self.is_let_go |= matches!(doubt, Doubt::LetGo);
        self.is_restated |= matches!(doubt, Doubt::Restates(_) | Doubt::Struck(_));
        self.is_revived |= matches!(doubt, Doubt::Revives(_));
        let first = if matches!(doubt, Doubt::Early) { &mut self.early } else { &mut self.first };
        if first.as_ref().is_none_or(|(first, _)| line < *first) {
            *first = Some((line, doubt.describe(part, characteristic)));
        }
    }

    pub fn check(&self, file: &Outline) -> Result<(), Error> {
        let Doubts { first, early, rows, recorded_rows, .. } = self;
        let located = |(line, cause): &(usize, String)| format!("{}: {cause}", file.name_line(*line));
        let (cause, fix) = match (first, early) {
            (None, None) => match &self.unplaced {
                Some((doubt, fix)) => (located(doubt), &**fix),
                None => return Ok(()),
            },
            (None, Some(early)) => {
                (located(early), if *recorded_rows > 0 { IF_REWORKED_AMONG_OLD } else { IF_REWORKED })
            }
            (Some(first), _) if self.is_revived => (located(first), IF_REVIVED),
            (Some(first), _) if self.is_restated => (located(first), IF_RESTATED),
            (Some(first), None) => (located(first), OPTIONS),
            (Some(first), Some(early)) => (format!("{}; also, {}", located(first), located(early)), OPTIONS),
        };
        Err(self.refusal(file, &format!("{cause}. Rows that equal recorded ones: {recorded_rows} of {rows}"), fix))
    }

    pub fn refusal(&self, file: &Outline, cause: &str, fix: &str) -> Error {
        let failing = name_failing_rows(self.failing.iter().map(|line| file.name_line(*line)));
        Error::new(Code::MayBeRecorded, format!("{failing}{cause}. The file is refused and nothing changed. {fix}"))
    }
}
