//! Claimed times, as files write them.
//!
//! A time is a span. A value follows the end of its gauge's recall only if the earliest instant that its file can mean does.
//! It is older than the recall only if the latest is.

use std::ops::Range;
use std::rc::Rc;
use std::sync::LazyLock;

use foldhash::HashMap;
use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use regex::Regex;

use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::text_map::{TextNumber, TextNumbers};
use crate::{DateOrder, Error, Options, UtcOffset, words};

/// How far a measuring machine's clock may be ahead of this one.
const CLOCK_LEAD_MAX: SignedDuration = SignedDuration::from_secs(60);
const LOCAL_ZONE_FILE: &str = "/etc/localtime";
/// Databases write a bare time of day on 1 January 1900.
const FIRST_YEAR: i16 = 1901;
/// And they write a bare date with this time of day.
const FILLER: (Time, Option<Offset>) = (Time::midnight(), None);

/// The names of zones that have one meaning.
const PLAIN_ZONES: &str = "z|utc|gmt|[cwe]es?t|mes?z|jst";
/// Any other standard or daylight time may have several, as `PST` has in California and in the Philippines.
const SHARED_ZONES: &str = "[a-z]{1,2}[sd]t";

static CLOCK: LazyLock<Regex> = LazyLock::new(|| {
    let clock = r"(?:^|[\sT/,_-])(?<h>[0-9]{1,2}):(?<m>[0-9]{1,2})(?::(?<s>[0-9]{1,2})(?:[.,](?<part>[0-9]{1,9}))?)?";
    let name = format!("(?:(?<utc>{PLAIN_ZONES})|(?<name>{SHARED_ZONES}))?");
    let zone = format!(r"{name}\s*(?:(?<zh>[+-][0-9]{{2}}):?(?<zm>[0-9]{{2}})?)?");
    Regex::new(&format!(r"(?i){clock}\s*(?:(?<half>[ap])\.?m\.?)?\s*{zone}(?:\s|$)")).expect("the pattern is fixed")
});

/// The first match of [`CLOCK`] in a text.
struct FoundClock<'t> {
    text: &'t str,
    /// Where each named group is. The whole match is first, and has an empty name.
    groups: Rc<[(&'static str, Range<usize>)]>,
}

impl<'t> FoundClock<'t> {
    fn in_text(text: &'t str) -> Option<Self> {
        // The pattern takes all digits alike, so a file's times need only a few searches.
        let shape = String::from_utf8(text.bytes().map(|it| if it.is_ascii_digit() { b'0' } else { it }).collect());
        let shape = shape.expect("only ASCII has changed");
        let search = || {
            let found = CLOCK.captures(&shape)?;
            let named = CLOCK.capture_names().flatten().filter_map(|name| Some((name, found.name(name)?.range())));
            Some([("", found.get_match().range())].into_iter().chain(named).collect())
        };
        Some(FoundClock { text, groups: remembered!(&shape, Option<Rc<[(&'static str, Range<usize>)]>>, search())? })
    }

    fn name(&self, name: &str) -> Option<&'t str> {
        self.groups.iter().find(|group| group.0 == name).map(|group| &self.text[group.1.clone()])
    }

    /// The text before the match, and that after it.
    fn around(&self) -> [&'t str; 2] {
        [&self.text[..self.groups[0].1.start], &self.text[self.groups[0].1.end..]]
    }

    /// The text, with a space in place of the match.
    fn rest(&self) -> String {
        self.around().join(" ")
    }
}

/// `20260302`, or `20260302T070509`.
static PACKED: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^((?:19|20)[0-9]{2})([0-9]{2})([0-9]{2})(?:[T _-]?([0-9]{2})([0-9]{2})([0-9]{2})?(Z?))?$";
    Regex::new(pattern).expect("the pattern is fixed")
});

/// `02MAR2026`.
static JOINED: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^([0-9]{1,4})([A-Za-z]{3})([0-9]{2,4})$").expect("the pattern is fixed"));

/// Whether the text names one instant, whatever the time zone.
pub(crate) fn has_its_own_offset(text: &str) -> bool {
    text.parse::<Timestamp>().is_ok()
}

pub(crate) fn may_mean_several_zones(name: &str) -> bool {
    CLOCK
        .captures(&format!("0:00 {name}"))
        .is_some_and(|found| found.name("name").is_some_and(|it| it.as_str() == name))
}

/// The zone in the file that the C library reads, if the system names a file. jiff would go by that file's name, which is false
/// in a container that has its host's zone mounted over `zoneinfo/UTC`.
fn zone_in_system_file() -> Option<TimeZone> {
    let named = std::env::var("TZ").unwrap_or_else(|_| LOCAL_ZONE_FILE.to_owned());
    let path = Some(named.trim_start_matches(':')).filter(|path| path.starts_with('/'))?;
    TimeZone::tzif(path, &std::fs::read(path).ok()?).ok()
}

/// Where and when a file is loaded.
#[derive(Debug, Clone)]
pub struct Loading {
    /// `None` if the machine has one that cannot be read, or if the file comes from another.
    zone: Option<TimeZone>,
    now: Timestamp,
}

impl Loading {
    /// Reads this machine's clock and time zone.
    pub fn here_and_now() -> Loading {
        // A machine that names no zone is on UTC.
        let names_one = cfg!(any(not(unix), target_os = "android", target_os = "ios"))
            || std::env::var_os("TZ").is_some_and(|name| !name.is_empty())
            || std::fs::symlink_metadata(LOCAL_ZONE_FILE).is_ok();
        // A running tablet may have been given another since its last file.
        jiff::tz::db().reset_system_time_zone_cache();
        let zone = zone_in_system_file().or_else(|| TimeZone::try_system().ok()).filter(|zone| !zone.is_unknown());
        Loading { zone: zone.or((!names_one).then_some(TimeZone::UTC)), now: Timestamp::now() }
    }

    /// For a file that is sent from a machine with these offsets: now, and 182 days ago. If they are not this one's, either
    /// zone may be the file's.
    pub fn sent_from(self, offsets: &[UtcOffset]) -> Loading {
        let instants = [self.now, self.now - SignedDuration::from_hours(182 * 24)];
        let agrees = |zone: &TimeZone| {
            offsets.iter().zip(instants).all(|(offset, at)| Some(zone.to_offset(at)) == offset.of(None))
        };
        Loading { zone: self.zone.filter(agrees), now: self.now }
    }
}

/// What one cell or field says: a day, a time of day, or both.
#[derive(Default)]
struct Written {
    /// Each day that it can mean, with the order of fields that gives it. `None` is the only order of its form.
    days: Vec<(Option<DateOrder>, Date)>,
    clock: Option<(Time, Option<Offset>)>,
    has_seconds: bool,
    /// With dots the day comes before the month, unless another date or `--date-order` says otherwise.
    has_dots: bool,
    /// The name of its zone, if that may mean several and no offset follows it.
    shared_zone: Option<String>,
}

impl Written {
    fn parse(text: &str) -> Option<Self> {
        if let Some(found) = PACKED.is_match(text).then(|| PACKED.captures(text)).flatten() {
            let form = match (found.get(4), found.get(6)) {
                (None, _) => "$1-$2-$3",
                (_, None) => "$1-$2-$3 $4:$5$7",
                _ => "$1-$2-$3 $4:$5:$6$7",
            };
            return Self::parse(&PACKED.replace(text, form));
        }
        let found = FoundClock::in_text(text);
        let clock = found.as_ref().map_or(Some(None), |found| clock(found).map(Some))?;
        let rest = found.as_ref().map_or_else(|| text.to_owned(), FoundClock::rest);
        let rest = remembered!(&rest, String, JOINED.replace(rest.trim(), "$1 $2 $3").into_owned());
        let rest = rest.trim();
        let days = if rest.is_empty() { Vec::new() } else { Some(days(rest)?).filter(|days| !days.is_empty())? };
        Some(Self {
            days,
            clock,
            shared_zone: found
                .as_ref()
                .filter(|it| it.name("zh").is_none())
                .and_then(|it| Some(it.name("name")?.into())),
            has_seconds: found.is_some_and(|found| found.name("s").is_some()),
            has_dots: rest.trim_start_matches(|c: char| !c.is_numeric()).contains('.') && !rest.contains(['/', '-']),
        })
    }
}

/// For one of [`PLAIN_ZONES`].
fn hours_ahead(zone: &str) -> i8 {
    match &*zone.to_lowercase() {
        "jst" => 9,
        "eest" => 3,
        "cest" | "mesz" | "eet" => 2,
        "cet" | "mez" | "west" => 1,
        _ => 0,
    }
}

/// The text without its time of day, unless that is all of it.
pub(crate) fn day_of(text: &str) -> Option<String> {
    let rest = FoundClock::in_text(text).map(|found| found.rest());
    crate::text::filled(rest.as_deref().unwrap_or(text)).map(str::to_owned)
}

pub(crate) fn has_day(text: &str) -> bool {
    FoundClock::in_text(text).map_or([text, ""], |found| found.around()).iter().any(|it| !it.trim().is_empty())
}

pub(crate) fn has_clock(text: &str) -> bool {
    FoundClock::in_text(text).is_some()
}

fn clock(found: &FoundClock) -> Option<(Time, Option<Offset>)> {
    let number = |name| found.name(name).map_or(Some(0), |digits| digits.parse::<i8>().ok());
    let hour = match found.name("half").map(|half| half.eq_ignore_ascii_case("p")) {
        Some(is_late) => Some(number("h")?).filter(|&hour| hour <= 12)? % 12 + 12 * i8::from(is_late),
        None => number("h")?,
    };
    let nanoseconds = found.name("part").map_or(Some(0), |part| format!("{part:0<9}").parse().ok())?;
    let offset = match found.name("zh") {
        Some(hours) => {
            let seconds = i32::from(number("zh")?.abs()) * 3600 + i32::from(number("zm")?) * 60;
            let (is_behind, all) = (hours.starts_with('-'), found.name("")?);
            // `13:00-15:30` and `22:00-06:00` may say from when until when.
            let is_bare =
                !all.starts_with(['T', 't']) && ["s", "utc", "name"].iter().all(|it| found.name(it).is_none());
            if seconds > 14 * 3600 || is_behind && is_bare && all.matches(':').count() > 1 {
                return None;
            }
            Some(Offset::from_seconds(if is_behind { -seconds } else { seconds }).ok()?)
        }
        None => found.name("utc").map(|zone| jiff::tz::offset(hours_ahead(zone))),
    };
    Some((Time::new(hour, number("m")?, number("s")?, nanoseconds).ok()?, offset))
}

fn days(text: &str) -> Option<Vec<(Option<DateOrder>, Date)>> {
    remembered!(text, Option<Vec<(Option<DateOrder>, Date)>>, {
        let is_weekday = |field: &str| {
            let names = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
            field.len() >= 3 && names.iter().any(|name| name.starts_with(&field.to_lowercase()))
        };
        let fields = text.split([' ', '.', ',', '/', '-']).filter(|field| !field.is_empty() && !is_weekday(field));
        let fields: [&str; 3] = fields.collect::<Vec<_>>().try_into().ok()?;
        let day = |order| {
            let [year, month, day] = match order {
                DateOrder::DayFirst => [fields[2], fields[1], fields[0]],
                DateOrder::MonthFirst => [fields[2], fields[0], fields[1]],
                DateOrder::YearFirst => fields,
            };
            let century = if year.len() == 2 { "20" } else { "" };
            let text = format!("{century}{year} {month} {day}");
            let date =
                ["%Y %m %d", "%Y %b %d", "%Y %B %d"].iter().find_map(|format| Date::strptime(format, &text).ok());
            date.filter(|date| (FIRST_YEAR..9000).contains(&date.year()))
        };
        let is_name = |at: usize| fields[at].starts_with(char::is_alphabetic);
        let only = if is_name(0) {
            Some(DateOrder::MonthFirst)
        } else if fields[0].len() == 4 {
            Some(DateOrder::YearFirst)
        } else {
            (is_name(1) && day(DateOrder::YearFirst).is_none()).then_some(DateOrder::DayFirst)
        };
        // Those who put the month first end with the year, also in `14-Mar-26`.
        let read = |order| day(if is_name(1) && order == DateOrder::MonthFirst { DateOrder::DayFirst } else { order });
        let orders = [DateOrder::DayFirst, DateOrder::MonthFirst, DateOrder::YearFirst];
        Some(match only {
            Some(order) => vec![(None, day(order)?)],
            None => orders.into_iter().filter_map(|order| Some((Some(order), read(order)?))).collect(),
        })
    })
}

/// A time's text, after the name by which `--ignore` leaves it out.
pub(crate) type Stated<'a> = (&'a str, &'a str);

pub(crate) fn is_an_end(name: &str) -> bool {
    remembered!(name, bool, {
        words::listed("k1205 k2412 k2437 inspectionend endtime enddate", &words::split(name).concat())
    })
}

/// A time of day that is this much later than the stamp beside it is of the day before.
const EVE_AFTER_MIN: SignedDuration = SignedDuration::from_hours(18);

/// The zone that a heading such as `Timestamp (UTC)` or `Time GMT+2` states.
fn zone_in(name: &str) -> Option<Offset> {
    remembered!(name, Option<Offset>, {
        static ZONE: LazyLock<Regex> = LazyLock::new(|| {
            let word = r"(?:(?:^|[^a-zA-Z])(?i:utc|gmt)|[a-z](?:Utc|UTC|GMT))";
            let pattern = format!(r"{word}(?: ?(?<sign>[+−-]) ?(?<h>[01]?[0-9])(?::?(?<m>[0-5][0-9]))?\b|[^a-z]|$)");
            Regex::new(&pattern).expect("the pattern is fixed")
        });
        let found = ZONE.captures(name)?;
        let number = |name| found.name(name).and_then(|it| it.as_str().parse::<i32>().ok()).unwrap_or(0);
        let sign = if found.name("sign").is_some_and(|it| it.as_str() != "+") { -1 } else { 1 };
        Offset::from_seconds(sign * (number("h") * 3600 + number("m") * 60)).ok()
    })
}

/// The order that a heading such as `Date (MM.DD.YYYY)` states.
fn order_in(name: &str) -> Option<DateOrder> {
    remembered!(name, Option<DateOrder>, {
        let letters = String::from_iter(name.to_lowercase().chars().filter(char::is_ascii_alphabetic));
        let forms =
            [("ddmmyy", DateOrder::DayFirst), ("mmddyy", DateOrder::MonthFirst), ("yymmdd", DateOrder::YearFirst)];
        forms.into_iter().find(|it| letters.contains(it.0)).map(|it| it.1)
    })
}

fn is_a_start(name: &str) -> bool {
    remembered!(name, bool, {
        let name = words::split(name).concat();
        words::listed("k1204 k2076 k2411", &name) || name.contains("start") || name.contains("begin")
    })
}

/// The place in [`Times`] of what a file says of one value's time.
#[derive(Clone, Copy)]
pub(crate) struct When {
    place: usize,
    /// Its time of day is that of its table, job or inspection.
    pub is_inherited: bool,
}

struct Claim {
    line: usize,
    name: String,
    text: String,
    written: Written,
}

/// A value's time as the file has it, and in RFC 3339 if it has a day and a zone.
pub(crate) struct Dated {
    pub text: String,
    pub at: Option<String>,
    /// The latest instant, or `unknown`. A time to the second has none.
    pub until: Option<String>,
    /// It has one that is not midnight.
    pub has_time_of_day: bool,
    /// The one that `at` was read with, unless the file gives it.
    pub offset_s: Option<i32>,
}

/// All the times of one file. They are worked out together, since one date may show the order of another's fields.
#[derive(Default)]
pub(crate) struct Times {
    given: Option<UtcOffset>,
    claims: Vec<Claim>,
    by_text: HashMap<(TextNumber, Option<Offset>), usize>,
    texts: TextNumbers,
    whens: Vec<Claims>,
}

/// What one [`When`] stands for, as indexes into [`Times::claims`].
#[derive(PartialEq)]
struct Claims {
    all: Vec<usize>,
    ends: Vec<usize>,
    /// They say when the work began, and not when it ended.
    is_open: bool,
    is_inherited: bool,
}

impl Times {
    pub fn new(options: &Options) -> Self {
        Self { given: options.utc_offset.clone(), ..Self::default() }
    }

    /// Takes the times that hold for a value, from its own to those of the whole file. The first that give a day stand,
    /// unless they say only when the inspection ended.
    pub fn add(&mut self, line: usize, levels: &[&[Stated]]) -> Result<Option<When>, Error> {
        let (mut when, mut is_inherited) = (Vec::new(), true);
        let (mut ends, mut has_begun) = (Vec::new(), false);
        for (depth, level) in levels.iter().enumerate() {
            let has_clock = when.iter().any(|&at: &usize| self.claims[at].written.clock.is_some());
            let mut has_start = false;
            for &stated in *level {
                let at = self.claim(line, stated)?;
                ends.extend(is_an_end(stated.0).then_some(at));
                has_begun |= is_a_start(stated.0);
                is_inherited &= depth > 0 || self.claims[at].written.clock.is_none();
                has_start |= !self.claims[at].written.days.is_empty() && !is_an_end(stated.0);
                if !(when.contains(&at) || has_clock && self.claims[at].written.days.is_empty()) {
                    when.push(at);
                }
            }
            if has_start {
                break;
            }
        }
        if when.is_empty() {
            return Ok(None);
        }
        let when = Claims { all: when, is_open: has_begun && ends.is_empty(), ends, is_inherited };
        if self.whens.last() != Some(&when) {
            self.whens.push(when);
        }
        Ok(Some(When { place: self.whens.len() - 1, is_inherited }))
    }

    fn claim(&mut self, line: usize, (name, text): Stated) -> Result<usize, Error> {
        let zone = zone_in(name);
        let key = (self.texts.of(text), zone);
        if let Some(&at) = self.by_text.get(&key) {
            return Ok(at);
        }
        let mut written = Written::parse(text).ok_or_else(|| {
            let fix = "write it as 2026-03-02 07:05, and not as a spreadsheet's count of days";
            Error::at(line, format_args!("{} is not a date or a time; {fix}; {}", quoted(text), or_ignore(name)))
        })?;
        let named = written.shared_zone.as_deref().and_then(|name| self.given.as_ref()?.of(Some(name)));
        written.shared_zone.take_if(|_| named.is_some());
        written.clock = written.clock.map(|(time, own)| (time, own.or(named).or(zone)));
        self.by_text.insert(key, self.claims.len());
        self.claims.push(Claim { line, name: name.to_owned(), text: text.to_owned(), written });
        Ok(self.claims.len() - 1)
    }

    fn join(&self, when: &Claims) -> String {
        Vec::from_iter(when.all.iter().map(|&at| &*self.claims[at].text)).join(" ")
    }

    pub fn text_of(&self, when: When) -> String {
        self.join(&self.whens[when.place])
    }

    pub fn settle(&self, options: &Options) -> Result<Settled, Error> {
        let mut orders = vec![DateOrder::DayFirst, DateOrder::MonthFirst, DateOrder::YearFirst];
        orders.retain(|&order| options.date_order.is_none_or(|given| given == order));
        for Claim { line, name, text, written } in &self.claims {
            if let Some(zone) = &written.shared_zone {
                let fix = format!("give its offset, as in --utc-offset {zone}=+HH:MM or {zone}=-HH:MM");
                return Err(Error::at(
                    *line,
                    format_args!("in {}, {zone} may be one of several zones; {fix}", quoted(text)),
                ));
            }
            let stated = order_in(name).filter(|_| options.date_order.is_none() && written.days.len() > 1);
            let fits = |order| {
                stated.is_none_or(|it| it == order)
                    && written.days.iter().any(|day| day.0.is_none_or(|own| own == order))
            };
            orders.retain(|&order| written.days.is_empty() || fits(order));
            if orders.is_empty() {
                let cause = "is not in the order of the other dates, or of --date-order";
                return Err(Error::at(*line, format_args!("{} {cause}", quoted(text))));
            }
        }
        let days = self.claims.iter().map(|Claim { line, text, written, .. }| {
            let is_usual = written.has_dots && orders.contains(&DateOrder::DayFirst);
            let is_plausible = |own| orders.contains(&own) && !(is_usual && own == DateOrder::MonthFirst);
            let mut days = written.days.iter().filter(|day| day.0.is_none_or(is_plausible));
            let first = days.next().map(|day| day.1);
            if days.any(|other| Some(other.1) != first) {
                let fix = "give --date-order day-first, month-first or year-first";
                return Err(Error::at(*line, format_args!("{} may be one of two days; {fix}", quoted(text))));
            }
            Ok(first)
        });
        let days = days.collect::<Result<Vec<_>, _>>()?;
        let claims_of = |when: &Claims| Vec::from_iter(when.all.iter().map(|&at| (&self.claims[at], days[at])));
        let day_of = |when: &Claims| when.all.iter().copied().find(|&at| days[at].is_some());
        // For each day's text: the last time of day below it, whether one has gone back, and the latest instant.
        let (mut runs, mut lasts) = (HashMap::<_, (Option<Time>, bool, Option<Timestamp>)>::default(), Vec::new());
        for when in &self.whens {
            let (claims, are_ends) =
                (claims_of(when), Vec::from_iter(when.all.iter().map(|it| when.ends.contains(it))));
            let (above, has_gone_back, of_all) = runs.entry(day_of(when)).or_default();
            let clocks = || claims.iter().filter_map(|(claim, day)| Some((claim.written.clock?.0, *day)));
            if let Some((own, _)) = clocks().find(|it| it.1.is_none()).filter(|_| !when.is_inherited) {
                *has_gone_back |= above.replace(own) > Some(own) || clocks().any(|it| it.1.is_some() && it.0 > own);
            }
            let a_day = SignedDuration::from_hours(if *has_gone_back { 25 } else { 0 });
            let last = latest(&claims, &are_ends, options)?.map(|it| it + a_day);
            *of_all = last.max(*of_all);
            lasts.push(last);
        }
        let dated = self.whens.iter().zip(lasts).map(|(when, last)| {
            // A row with no time of its own may be as late as any other.
            let (claims, last) = (claims_of(when), if when.is_inherited { runs[&day_of(when)].2 } else { last });
            let text = self.join(when);
            let has_time_of_day = claims.iter().any(|it| it.0.written.clock.is_some_and(|it| it.0 != Time::midnight()));
            let (at, offset_s) =
                earliest(&claims, options)?.map_or((None, None), |(at, offset_s)| (Some(at), offset_s));
            let until = match at {
                None => None,
                Some(_) if when.is_open => Some("unknown".to_owned()),
                Some(at) => last.filter(|&it| it > at).map(|it| it.to_string()),
            };
            Ok(Dated { text, at: at.map(|instant| instant.to_string()), until, has_time_of_day, offset_s })
        });
        dated.collect::<Result<_, _>>().map(Settled)
    }
}

fn zone_of(claim: &Claim, offset: Option<Offset>, options: &Options) -> Result<Option<TimeZone>, Error> {
    match (offset.or(options.utc_offset.as_ref().and_then(|given| given.of(None))), &options.loading) {
        (Some(offset), _) => Ok(Some(TimeZone::fixed(offset))),
        (None, Some(Loading { zone: None, .. })) => {
            let cause =
                "has no offset, and this machine's time zone cannot be read or is not the sender's; give --utc-offset";
            Err(Error::at(claim.line, format_args!("the time {} {cause}", quoted(&claim.text))))
        }
        (None, loading) => Ok(loading.as_ref().and_then(|it| it.zone.clone())),
    }
}

/// Whether a time of day with no offset is about that of a `stamp` with one, by this machine's zone.
fn repeats(
    clock: (Time, Option<Offset>),
    stamp: (Time, Option<Offset>),
    day: Date,
    claim: &Claim,
    options: &Options,
) -> bool {
    let instant = stamp.1.filter(|_| clock.1.is_none()).and_then(|it| it.to_timestamp(day.to_datetime(stamp.0)).ok());
    instant.zip(zone_of(claim, None, options).ok().flatten()).is_some_and(|(instant, zone)| {
        let gap = clock.0.duration_until(zone.to_datetime(instant).time()).abs();
        zone.to_offset(instant) != stamp.1.unwrap_or(Offset::UTC) && gap <= SignedDuration::from_mins(10)
    })
}

/// With the instant comes the offset in seconds that was assumed for it.
fn earliest(claims: &[(&Claim, Option<Date>)], options: &Options) -> Result<Option<(Timestamp, Option<i32>)>, Error> {
    let mut instants = Vec::new();
    for &(claim, day) in claims {
        let Some(day) = day else { continue };
        // A bare day takes its time from a `Time` beside it, or from another time of the same day that is no end.
        let others = claims.iter().filter(|other| other.1.is_none_or(|other| other == day));
        let others = others.filter(|other| is_an_end(&claim.name) || !is_an_end(&other.0.name));
        // One that is written as its midnight takes only that of a `Time`. Any other may be when the file was saved, so
        // it yields to an earlier `Time`, unless it says that it is the start.
        let own = claim.written.clock;
        let others = others
            .filter(|other| own.is_none() || other.1.is_none() && (own == Some(FILLER) || !is_a_start(&claim.name)));
        let other = others.filter_map(|it| it.0.written.clock).min_by_key(|it| it.0);
        let other = other.filter(|&other| !own.is_some_and(|own| repeats(other, own, day, claim, options)));
        // Beside a stamp of 00:30, a `Time` of 23:30 is of the day before.
        let stamp = own.filter(|&it| it != FILLER);
        let eve = stamp.zip(other).filter(|(stamp, other)| stamp.0.duration_until(other.0) >= EVE_AFTER_MIN);
        let day = eve.and_then(|_| day.yesterday().ok()).unwrap_or(day);
        let instant_of = |(time, offset): (Time, Option<Offset>)| -> Result<Option<Timestamp>, Error> {
            let zone = zone_of(claim, offset, options)?;
            Ok(zone.and_then(|zone| zone.to_ambiguous_timestamp(day.to_datetime(time)).earlier().ok()))
        };
        let clock = match (stamp, other) {
            (Some(stamp), Some(other)) if eve.is_some() => Some((other.0, other.1.or(stamp.1))),
            (Some(own @ (_, Some(offset))), Some(other)) => {
                // A `Time` that does not repeat the stamp is in its zone.
                let zoned = (other.0, other.1.or(Some(offset)));
                Some(if instant_of(zoned)? < instant_of(own)? { zoned } else { own })
            }
            (own_time, other) => other.into_iter().chain(own_time).min_by_key(|it| it.0).or(own),
        };
        let (time, offset) = clock.unwrap_or((Time::midnight(), None));
        let Some(instant) = instant_of((time, offset))? else { return Ok(None) };
        if options.loading.as_ref().is_some_and(|loading| loading.now.duration_until(instant) > CLOCK_LEAD_MAX) {
            let fix = "if it is another zone's, give --utc-offset; if a clock is wrong, mend it";
            let (text, ignore) = (quoted(&claim.text), or_ignore(&claim.name));
            return Err(Error::at(claim.line, format_args!("the time {text} has not come yet; {fix}; {ignore}")));
        }
        let assumed = Offset::UTC.to_datetime(instant).duration_until(day.to_datetime(time));
        instants.push((instant, offset.is_none().then_some(assumed.as_secs() as i32)));
    }
    Ok(instants.into_iter().min())
}

/// `are_ends` says of each claim whether it is a time of ending.
fn latest(claims: &[(&Claim, Option<Date>)], are_ends: &[bool], options: &Options) -> Result<Option<Timestamp>, Error> {
    let all = || claims.iter().zip(are_ends).map(|(&(claim, day), &is_an_end)| (claim, day, is_an_end));
    let mut instants = Vec::new();
    for (claim, day, is_an_end) in all() {
        let Some(day) = day else { continue };
        // A bare day takes each `Time` beside it, but the day of ending takes only a time of ending.
        let beside = all().filter(|it| it.1.is_none() && (it.2 || !is_an_end)).map(|it| (&it.0.written, it.2));
        let has_its_own = claim.written.clock.is_some_and(|it| it.0 != Time::midnight());
        let mut clocks = Vec::from_iter(beside);
        clocks.extend((has_its_own || clocks.is_empty()).then_some((&claim.written, false)));
        for (written, ends) in clocks {
            let (time, offset) = written.clock.unwrap_or(FILLER);
            let lasts_ms = match written.has_seconds {
                _ if time == Time::midnight() => 86_399_999,
                false => 59_999,
                true => 0,
            };
            // From 22:00 to 02:00 is until the next day.
            let is_overnight = ends && !is_an_end && all().any(|it| it.0.written.clock.is_some_and(|it| it.0 > time));
            let later =
                SignedDuration::from_millis(lasts_ms) + SignedDuration::from_hours(24 * i64::from(is_overnight));
            let last = day.to_datetime(time).saturating_add(later);
            instants.extend(
                zone_of(claim, offset, options)?.and_then(|zone| zone.to_ambiguous_timestamp(last).later().ok()),
            );
        }
    }
    Ok(instants.into_iter().max())
}

pub(crate) struct Settled(Vec<Dated>);

impl Settled {
    pub fn get(&self, when: When) -> &Dated {
        &self.0[when.place]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `|` stands between the texts of one level, and `>` between levels.
    fn at(texts: &str) -> Result<String, String> {
        let loading =
            Loading { zone: Some(TimeZone::fixed(jiff::tz::offset(2))), now: "2027-03-10T12:00Z".parse().unwrap() };
        let levels: Vec<Vec<_>> = texts.split('>').map(|it| it.split('|').map(|it| ("Date", it)).collect()).collect();
        let mut times = Times::default();
        let when = times.add(1, &Vec::from_iter(levels.iter().map(Vec::as_slice))).map_err(|error| error.cause)?;
        let settled = times.settle(&Options { loading: Some(loading), ..Options::default() });
        Ok(settled.map_err(|error| error.cause)?.get(when.unwrap()).at.clone().unwrap_or_default())
    }

    #[test]
    fn a_time_is_the_earliest_that_it_can_mean() {
        for (text, earliest) in [
            ("02.03.2026/07:05:09", "2026-03-02T05:05:09Z"),
            ("2026-03-02T07:05:09.25-05:30", "2026-03-02T12:35:09.25Z"),
            ("2026-03-02 07:05 UTC", "2026-03-02T07:05:00Z"),
            ("2027-03-10 13:59", "2027-03-10T11:59:00Z"),
            ("2027-03-10", "2027-03-09T22:00:00Z"),
            ("02.03.26|13.03.2026", "2026-03-01T22:00:00Z"),
            ("20260302", "2026-03-01T22:00:00Z"),
            ("20260302T070509", "2026-03-02T05:05:09Z"),
            ("202603020705", "2026-03-02T05:05:00Z"),
            ("03/24/2026 1:00 PM", "2026-03-24T11:00:00Z"),
            ("24/03/2026 12:10 am", "2026-03-23T22:10:00Z"),
            ("4-Mar-26", "2026-03-03T22:00:00Z"),
            ("Wednesday, March 4, 2026", "2026-03-03T22:00:00Z"),
            ("Wed Mar 4 07:05:09 2026", "2026-03-04T05:05:09Z"),
            ("07:05:09|2026-03-02", "2026-03-02T05:05:09Z"),
            ("07:05>2026-03-02|06:00", "2026-03-02T05:05:00Z"),
            ("2026-03-05|2026-03-02 09:00|2026-03-02", "2026-03-02T07:00:00Z"),
            ("2026-03-05>2026-03-02", "2026-03-04T22:00:00Z"),
            ("03/04/2026|03/24/2026", "2026-03-03T22:00:00Z"),
            ("2026-03-02 00:00:00|07:05:09", "2026-03-02T05:05:09Z"),
            ("7:05 AM>3/22/2026 12:00:00 AM", "2026-03-22T05:05:00Z"),
            ("2026-03-02 00:00|2026-03-02 07:05", "2026-03-01T22:00:00Z"),
            ("2026-03-02T00:00Z|07:05", "2026-03-02T00:00:00Z"),
            ("07:05:09", ""),
        ] {
            assert_eq!(at(text).as_deref(), Ok(earliest), "{text}");
        }
    }

    #[test]
    fn a_zone_that_cannot_be_read_refuses_only_a_time_that_needs_it() {
        let read = |time: &str, offset: &str| {
            let loading = Some(Loading { zone: None, now: Timestamp::MAX });
            let options = Options { loading, utc_offset: offset.parse().ok(), ..Options::default() };
            let file = format!("Serial,Char,Value,Date\nS1,C1,5,{time}\n");
            crate::patches("a", file.as_bytes(), &options, &|_| unreachable!()).err().map(|error| error.to_string())
        };
        assert!(read("2026-03-02 07:05", "").is_some_and(|it| it.contains("line 2") && it.contains("--utc-offset")));
        assert_eq!(
            [read("2026-03-02 07:05", "+09:00"), read("2026-03-02T07:05Z", ""), read("", "")],
            [None, None, None]
        );
    }

    #[test]
    fn a_time_that_is_unreadable_ambiguous_or_yet_to_come_is_refused() {
        for (text, fix) in [
            ("46353", "count of days"),
            ("46353.4375", "count of days"),
            ("night shift", "--ignore \"Date\""),
            ("2026-03-02 07:05 CST", "--utc-offset CST="),
            ("2026-03-02 07:05 HKT", "--ignore \"Date\""),
            ("2026-03-02|1900-01-01 07:05", "--ignore \"Date\""),
            ("2026-02-30", "--ignore \"Date\""),
            ("03/04/2026", "--date-order"),
            ("25-12-26", "--date-order"),
            ("24/03/2026|03/24/2026", "order of the other dates"),
            ("2027-03-10 14:02", "--utc-offset"),
            ("2027-03-10T13:00Z", "has not come yet"),
            ("2027-03-11", "has not come yet"),
        ] {
            assert!(at(text).is_err_and(|cause| cause.contains(fix)), "{text}: {:?}", at(text));
        }
    }
}
