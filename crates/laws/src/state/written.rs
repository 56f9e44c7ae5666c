//! What the `source` of a file's row says of its time, as in `run.dfq:12 (02.03.2026/07:05:09)`.
//!
//! Before schema 5 a value got only the earliest instant that its file could mean. The text shows how much later it may be.

use super::UNDATED;
use twinlaw_history::EffectId;
use twinlaw_history::entry::Patch;

const HOUR_MS: u64 = 3_600_000;

/// The time as the file wrote it, which is empty if that gave its own offset. `None` unless the source is a file's line.
fn time_text(source: &str) -> Option<&str> {
    let (place, text) = source.strip_suffix(')').and_then(|it| it.rsplit_once(" (")).unwrap_or((source, ""));
    let line = place.rsplit_once(':')?.1;
    (!line.is_empty() && line.bytes().all(|byte| byte.is_ascii_digit())).then_some(text)
}

pub(super) fn is_from_a_file(source: &str) -> bool {
    time_text(source).is_some()
}

/// What a word has before its time of day.
fn day_in(word: &str) -> &str {
    word.split_once(':').map_or(word, |(start, _)| start.trim_end_matches(|c: char| c.is_ascii_digit()))
}

/// At most this many days lie between the first and the last that the text names. `None` if it does not show that.
fn days_apart(text: &str) -> Option<u64> {
    let numbers = text.split(' ').flat_map(|word| day_in(word).split(|c: char| !c.is_ascii_digit()));
    let numbers = Vec::from_iter(numbers.filter(|number| !number.is_empty()));
    if numbers.len() <= 3 && numbers.iter().filter(|number| number.len() >= 8).count() <= 1 {
        return Some(0);
    }
    let numbers = numbers.iter().map(|it| it.parse().ok().filter(|_| it.len() <= 4)).collect::<Option<Vec<u64>>>()?;
    let (dates, []) = numbers.as_chunks::<3>() else { return None };
    let in_order = |[year, month, day]: [usize; 3]| {
        let count =
            |it: &[u64; 3]| (it[month] <= 12 && it[day] <= 31).then(|| (it[year] * 12 + it[month]) * 31 + it[day]);
        let days = dates.iter().map(count).collect::<Option<Vec<_>>>()?;
        Some(days.iter().max()? - days.iter().min()?)
    };
    [[0, 1, 2], [2, 1, 0], [2, 0, 1]].into_iter().filter_map(in_order).max()
}

/// How long after its date a measurement may have been taken, if its run has `seen` and is from before schema 5.
pub(super) fn earlier_span_ms(patch: &Patch<'_>, seen: &[EffectId]) -> u64 {
    let Some(text) = patch.source.and_then(time_text) else { return 0 };
    let clocks = text.split(' ').filter(|word| word.contains(':')).count();
    // The row has the time and its table has the day, so a night shift may have run into the next.
    let lacks_a_day = text.split(' ').next().is_some_and(|word| word.contains(':') && day_in(word).is_empty());
    let may_be_overnight = lacks_a_day || clocks > 1;
    let is_of_its_saving = text.is_empty() && seen.binary_search(&UNDATED).is_ok();
    match days_apart(text) {
        Some(0) if is_of_its_saving || (patch.row_mark != 0 && !may_be_overnight) => 0,
        // A day has 25 hours when clocks go back.
        Some(days) => ((days + u64::from(may_be_overnight)) * 24 + 25) * HOUR_MS,
        None => u64::MAX,
    }
}
