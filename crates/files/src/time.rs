//! Claimed times, as files write them.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;

use crate::UtcOffset;

/// Day first with dots and year first with hyphens each have one meaning. Slashes have two, and are not read.
const LOCAL_FORMATS: [&str; 4] = ["%d.%m.%Y/%H:%M:%S", "%d.%m.%Y %H:%M:%S", "%d.%m.%Y/%H:%M", "%d.%m.%Y %H:%M"];

/// The RFC 3339 form of a time, if that takes no guess.
pub(crate) fn rfc3339(text: &str, offset: Option<UtcOffset>) -> Option<String> {
    if let Ok(instant) = text.parse::<Timestamp>() {
        return Some(instant.to_string());
    }
    let UtcOffset(offset) = offset?;
    offset.to_timestamp(local(text)?).ok().map(|instant| instant.to_string())
}

/// A date with its time of day, in a form that has one meaning.
fn local(text: &str) -> Option<DateTime> {
    let iso = text.parse::<DateTime>().ok().filter(|_| text.contains(':'));
    let local = iso.or_else(|| LOCAL_FORMATS.iter().find_map(|format| DateTime::strptime(format, text).ok()))?;
    // A year of two digits parses as one in the first century.
    (local.year() >= 1900).then_some(local)
}

/// Where and when a file is loaded. With this, a time that takes a guess still shows that a value is old.
///
/// Dated at its loading, such a value would pass for one that was taken after its gauge's recall had ended.
#[derive(Debug, Clone)]
pub struct Loading {
    zone: TimeZone,
    now: Timestamp,
}

impl Loading {
    /// Reads this machine's clock and time zone.
    pub fn here_and_now() -> Loading {
        Loading { zone: TimeZone::system(), now: Timestamp::now() }
    }

    /// The latest instant that the text can mean, in RFC 3339. None if it is no date, or may mean the present.
    pub(crate) fn latest(&self, text: &str, offset: Option<UtcOffset>) -> Option<String> {
        let zone = offset.map_or_else(|| self.zone.clone(), |UtcOffset(offset)| TimeZone::fixed(offset));
        let local = local(text).or_else(|| {
            // A later day is a reading that the file cannot have meant.
            let tomorrow = zone.to_datetime(self.now).date().tomorrow().ok()?;
            dates(text)?.filter(|date| *date <= tomorrow).max().map(|date| date.at(23, 59, 59, 0))
        })?;
        let instant = zone.to_ambiguous_timestamp(local).later().ok()?;
        (instant < self.now).then(|| instant.to_string())
    }
}

/// Each day that the text may start with.
fn dates(text: &str) -> Option<impl Iterator<Item = Date>> {
    let mut fields = text.split(|c: char| !c.is_alphanumeric() || c == 'T').filter(|field| !field.is_empty());
    let fields = [fields.next()?, fields.next()?, fields.next()?];
    let separator = text.trim_start_matches(char::is_numeric).chars().next().filter(|&it| it != ':')?;
    let is_dotted = separator == '.';
    let orders = [[2, 1, 0], [0, 1, 2], [2, 0, 1]]
        .into_iter()
        .filter(move |[year, month, _]| fields[0].len() == 4 || !is_dotted || (*year, *month) == (2, 1));
    Some(orders.filter_map(move |order| {
        let [year, month, day] = order.map(|at| fields[at]);
        let year = match year.len() {
            2 => format!("20{year}"),
            4 => year.to_owned(),
            _ => return None,
        };
        let text = format!("{year} {month} {day}");
        ["%Y %m %d", "%Y %b %d", "%Y %B %d"].iter().find_map(|format| Date::strptime(format, &text).ok())
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_takes_a_guess_is_the_latest_that_it_can_mean() {
        let loading = Loading { zone: TimeZone::fixed(jiff::tz::offset(2)), now: "2027-03-10T12:00Z".parse().unwrap() };
        for (text, latest) in [
            ("02.03.2026/07:05:09", "2026-03-02T05:05:09Z"),
            ("2027-03-10 13:59", "2027-03-10T11:59:00Z"),
            ("2026-03-02", "2026-03-02T21:59:59Z"),
            ("02.03.26", "2026-03-02T21:59:59Z"),
            ("03/04/2026 10:00 AM", "2026-04-03T21:59:59Z"),
            ("03/09/2027", "2027-03-09T21:59:59Z"),
            ("4-Mar-26", "2026-03-04T21:59:59Z"),
            ("March 4, 2026", "2026-03-04T21:59:59Z"),
            ("2027-03-10", ""),
            ("2027-03-10 14:01", ""),
            ("10/03/2027", ""),
            ("07:05:09", ""),
            ("night shift", ""),
        ] {
            assert_eq!(loading.latest(text, None).unwrap_or_default(), latest, "{text}");
        }
    }
}
