//! Limits as a drawing writes them: `4X Ø10.00 ±0.05`, `25.0 MAX`, `12 H7` or `Flatness 0.05`.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::number::{self, Decimal, Limits};
use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::sheet::Measure;
use crate::{Options, fits, thousands, units, wording, words};

#[derive(Clone)]
pub(crate) enum Callout {
    /// The text states no limit.
    Words,
    /// A reference or basic dimension, which has no limit on purpose.
    Reference,
    /// The text has the signs of a limit, in a form that is not known.
    Unreadable,
    /// Numbers that are more than a nominal. They may be limits, as in `Ovality 0.05` or `9,9 bis 10,1`.
    Doubtful {
        is_fraction: bool,
    },
    Stated(Stated),
    /// It has the form of these limits, beside words that may change their meaning. The text is its refusal.
    Unsure(Stated, String),
}

#[derive(Clone, Copy)]
pub(crate) struct Stated {
    pub nominal: Option<Decimal>,
    pub limits: Limits,
    pub unit: Option<&'static str>,
    /// It is a geometric tolerance or a roughness.
    pub is_zone: bool,
}

impl Stated {
    /// Whether a value of 0 is too small.
    fn demands_some(&self) -> bool {
        self.limits.lower.is_some_and(|lower| number::sign(lower).is_gt())
    }
}

/// The most unknown words that a refusal names.
const NAMED_WORDS_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Form {
    EitherWay,
    Offsets,
    Fit,
    MinThenMax,
    AtMost,
    AtLeast,
    Range,
    Zone,
}

/// In a pattern, `#` is a number and `~` is a unit of size that may follow one. `¤` may be any unit.
fn pattern(text: &str) -> Regex {
    let unit = r#"\s*(?:mm\b|[µμu]m\b|[µμu]in\b|inch(?:es)?\b|in\b|deg(?:rees)?\b|°|"|%)?\s*"#;
    let text = text.replace('#', r"(?:[0-9]+(?:[.,][0-9]+)*|[.,][0-9]+)").replace('~', unit);
    let text = text.replace('¤', &format!(r"\s*(?:(?:{})\b|[°\x22%])?\s*", units::pattern()));
    Regex::new(&format!("(?i){text}")).expect("the patterns are fixed")
}

/// The names and symbols of geometric tolerances and of roughness.
const ZONES: &str = "flatness|straightness|circularity|roundness|cylindricity|parallelism|perpendicularity|angularity|\
    plan[ée]it[ée]|rectitude|circularit[ée]|cylindricit[ée]|parall[ée]lisme|perpendicularit[ée]|localisation|battement|\
    ebenheit|geradheit|rundheit|zylinderform|parallelit[äa]t|rechtwinkligkeit|koaxialit[äa]t|rundlauf|planlauf|\
    position|concentricity|coaxiality|symmetry|run-?out|profile|\\b(?:r[az]|tp|pos|tir|fim)\\b|\\br[az]|[⏥⏤○⌭∥⊥⟂∠⌖◎⌯↗⌰⌒⌓]";

static FORMS: LazyLock<Vec<(Form, Regex)>> = LazyLock::new(|| {
    [
        (Form::EitherWay, r"(?<a>-?#)~\(?±\s*(?<b>#)(?<b_unit>~)"),
        (
            Form::Offsets,
            r"(?<a>-?#)~\(?(?<b>[+-]\s*#|\s0(?:[.,]0+)?)(?<b_unit>~)(?:/\s*(?<c>[+-]?\s*#)|(?<d>[+-]\s*#))(?<c_unit>~)",
        ),
        (Form::Fit, r"(?<a>#)~(?<letters>js|z[abc]|[a-hjkmnpr-vz])(?<grade>[0-9]{1,2})\b"),
        (Form::MinThenMax, r"(?<a>-?#)¤min\b[.,;/\s]*?(?<b>-?#)¤max\b"),
        (Form::MinThenMax, r"\bmin[.:\s]*?(?<a>-?#)¤[,;/\s]*max[.:\s]*?(?<b>-?#)~"),
        (Form::AtMost, r"(?<a>-?#)¤(?:(?:r[az]\s*)?max(?:imum)?(?:\s*(?:tir|fim))?|(?:tir|fim|r[az])(?:\s*max)?)\b"),
        (Form::AtMost, r"(?:\bmax(?:imum)?[.:]?|\bnmt|≤|<=)\s*(?<a>-?#)~"),
        (Form::AtLeast, r"(?<a>-?#)¤min(?:imum)?\b"),
        (Form::AtLeast, r"(?:\bmin(?:imum)?[.:]?|\bnlt|≥|>=)\s*(?<a>-?#)~"),
        (Form::Range, r"(?<a>-?#)~(?<between>-|to|\.{2,3}|…|\x7e|/)\s*[Ø⌀]?(?<b>-?#)~"),
        (Form::Zone, &format!(r"(?:{ZONES})[\s|:]*[Ø⌀]?\s*(?<a>#)~")),
    ]
    .map(|(form, text)| (form, pattern(text)))
    .into()
});
/// How many features a callout is for.
static COUNT: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^\s*\(?[0-9]+\s?[x×]\)?\s|\(?\b[0-9]+\s*(?:places|plcs?|pls?)\b\)?|\([0-9]+[x×]\)"));
/// A point or a comma that touches both a word and digits.
static GLUED: LazyLock<Regex> = LazyLock::new(|| pattern(r"(\p{L}[a-z])([.,])([0-9]+)([.,][0-9])?"));
static BARE_POINT: LazyLock<Regex> = LazyLock::new(|| pattern(r"[\s±+/-]\.[0-9]"));
static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"[±≤≥<>]|\b(?:tir|fim)\b|\+\s*#|\b(?:maxi?|mini?|maximal|minimal|maximum|minimum|within|between|exceed|than|least|most|tol|tolerance)\b|[0-9][.,][0-9]+\s*(?:-|to|/)\s*[0-9]*[.,][0-9]|[0-9]\s*(?:h|js)[0-9]{1,2}\b",
    )
});
static ZONE_NAME: LazyLock<Regex> = LazyLock::new(|| pattern(&format!(r"(?:{ZONES})(?:\P{{L}}|$)")));
/// A save in a smaller set of characters leaves `?` or `=` of a `≤`.
static LOST_SIGN: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\s*=|\s[=?\x{fffd}]#"));
static NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern("#"));
/// These have several numbers, and none is a limit.
static THREAD_OR_CHAMFER: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"\bM#|(?:\b|[0-9])(?:unj?[cfers]*|nptf?|bsp[pt]?|bs[wf]|acme|thread)\b|#~[x×]\s*#\s*(?:°|deg)")
});
/// What follows the size and pitch of `10-32 UNF`.
static THREAD_SERIES: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\s*(?:unj?[cfers]*|nptf?|bsp[pt]?|bs[wf]|acme)\b"));
static FIT_OF_A_DIAMETER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\s*(?:[Ø⌀]|bore\b|shaft\b|dia)"));
static ROUGHNESS: LazyLock<Regex> = LazyLock::new(|| pattern(r"^r[az](?:\s+[0-9]|[0-9]+[.,][0-9])"));
static ROUGHNESS_NAME: LazyLock<Regex> = LazyLock::new(|| pattern(r"\br[az]"));
static REFERENCE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^\s*(?:[(\[][Ø⌀r]?\s*#~[)\]]|[Ø⌀r]?\s*#~\(?(?:ref|reference|basic|bsc)\.?\)?)\s*$"));

/// Reads a number of the text, or says why it cannot be read.
pub(crate) type Numbers<'a> = &'a dyn Fn(&str) -> Result<Option<Decimal>, String>;

/// A description may say `Holes 1-4` or `Position 2`, so whole numbers make a range or a zone only in a requirement.
pub(crate) fn read(text: &str, is_requirement: bool, numbers: Numbers, options: &Options) -> Result<Callout, String> {
    if !text.contains(|c: char| c.is_ascii_digit()) {
        return Ok(Callout::Words);
    }
    let text = text.replace(['−', '–'], "-").replace("+/-", "±").replace("+ / -", "±").replace("+-", "±");
    let text = text.replace(['≦', '⩽'], "≤").replace(['≧', '⩾'], "≥").replace('＜', "<").replace('＞', ">");
    let text = COUNT.replace_all(&text, " ");
    if REFERENCE.is_match(&text) {
        return Ok(Callout::Reference);
    }
    let [whole, fraction] = [false, true].map(|is_decimal| unglued(&text, is_decimal));
    let read = |text| read_form(text, is_requirement, numbers, options);
    Ok(match read(&whole)? {
        found if whole != fraction && (found.is_some() || read(&fraction)?.is_some()) => Callout::Unreadable,
        Some(callout) => callout,
        None if SIGNS.is_match(&text) => Callout::Unreadable,
        None => doubt(&text, is_requirement).unwrap_or(Callout::Words),
    })
}

/// Gives each [`GLUED`] point to its word or to its number. That of `MAX.005` is the number's, and that of `max.0.5` the
/// word's. `is_decimal` decides where nothing shows it, as in `max.5`.
fn unglued(text: &str, is_decimal: bool) -> String {
    let parted = |found: &Captures| {
        let (word, point, digits) = (&found[1], &found[2], &found[3]);
        match found.get(4) {
            None if is_decimal || digits.starts_with('0') || BARE_POINT.is_match(text) => {
                format!("{word} {point}{digits}")
            }
            rest => format!("{word}{point} {digits}{}", rest.map_or("", |it| it.as_str())),
        }
    };
    GLUED.replace_all(text, parted).into_owned()
}

/// `None` if the text has none of the [`FORMS`].
fn read_form(text: &str, is_requirement: bool, numbers: Numbers, options: &Options) -> Result<Option<Callout>, String> {
    for (form, pattern) in FORMS.iter() {
        let Some(found) = pattern.captures(text) else { continue };
        let (before, after) = (&text[..found.get_match().start()], &text[found.get_match().end()..]);
        // Any other number or sign could change what these mean. So could a prefix, as in the thread `M8-6H`.
        let is_joined = before.ends_with(|c: char| c.is_ascii_alphanumeric() && !"RrDdaz".contains(c))
            || found[0].starts_with('-') && before.ends_with(char::is_alphanumeric)
            || after.starts_with(|c: char| c.is_ascii_digit() || "'′’‘´″”".contains(c))
            || THREAD_SERIES.is_match(after);
        let is_alone = !is_joined && [before, after].iter().all(|rest| !has_number(rest) && !SIGNS.is_match(rest));
        let has_fractions =
            ["a", "b"].iter().filter_map(|name| found.name(name)).all(|n| n.as_str().contains(['.', ',']));
        let is_plain = match form {
            Form::Range if &found["between"] == "/" => has_fractions,
            Form::Range => has_fractions || is_requirement && !before.to_lowercase().contains("per "),
            Form::Zone => has_fractions || is_requirement,
            _ => true,
        };
        if is_alone && is_plain {
            let Some(stated) = stated(*form, &found, text, numbers)? else { return Ok(Some(Callout::Unreadable)) };
            let mut unknown = wording::unknown(text, found.get_match().range(), stated.demands_some());
            unknown.retain(|word| !options.ignores(word));
            unknown.dedup();
            return Ok(Some(match unknown.is_empty() {
                true => Callout::Stated(stated),
                false => Callout::Unsure(stated, unsure(text, &unknown, stated.limits)),
            }));
        }
    }
    Ok(None)
}

fn unsure(text: &str, unknown: &[&str], limits: Limits) -> String {
    let words = Vec::from_iter(unknown.iter().take(NAMED_WORDS_MAX).map(|it| quoted(it)));
    let sides = [("at least", limits.lower), ("at most", limits.upper)];
    let sides = Vec::from_iter(sides.into_iter().filter_map(|(side, limit)| Some(format!("{side} {}", limit?))));
    format!(
        "the limits in {} cannot be read, since {} may change their meaning; write only the sizes that are allowed; \
         if a good value is {}, give --ignore {}",
        quoted(text.trim()),
        words.join(", "),
        sides.join(" and "),
        words.join(" --ignore ")
    )
}

/// Whether a value is negative and wider than the zone that one of these texts names, as -0.3 is for `Flatness` up to 0.1.
/// Any negative roughness counts.
pub(crate) fn is_wider_than_named_zone<'a>(
    value: Decimal,
    limits: Limits,
    texts: impl IntoIterator<Item = &'a str>,
) -> bool {
    // No roughness is below zero, but testers write -1 for no reading.
    let is_outside = |text| {
        names_a_zone(text)
            && (limits.exclude_by_size(value)
                || limits.lower.is_none() && number::sign(value).is_lt() && (ROUGHNESS.is_match(text) || text == "Ra"))
    };
    limits.upper.is_some_and(|upper| number::sign(upper).is_ge())
        && number::sign(value).is_lt()
        && texts.into_iter().any(is_outside)
}

/// Whether the `range` in a text may be the two widths of a composite tolerance, as in `Position 0.20/0.10`. The limits
/// of a coordinate lie closer together, and a roughness does have a range.
pub(crate) fn may_be_two_zones<'a>(text: &str, range: Limits, names: impl IntoIterator<Item = &'a str>) -> bool {
    let is_wide = |(lower, upper)| {
        let most = number::percent(Decimal::new(90, 0).expect("it fits"), upper);
        number::sign(lower).is_gt() && most.is_ok_and(|most| number::less(lower, most))
    };
    text.contains('/')
        && range.lower.zip(range.upper).is_some_and(is_wide)
        && names.into_iter().any(names_a_geometric_zone)
}

pub(crate) fn names_a_roughness(text: &str) -> bool {
    remembered!(text, bool, {
        names_a_zone(text) && !names_a_geometric_zone(text) || words::split(text).iter().any(|word| word == "roughness")
    })
}

pub(crate) fn names_a_geometric_zone(text: &str) -> bool {
    names_a_zone(&ROUGHNESS_NAME.replace_all(text, ""))
}

pub(crate) fn names_a_zone(text: &str) -> bool {
    remembered!(text, bool, { ZONE_NAME.is_match(text) })
}

pub(crate) fn is_a_zone(word: &str) -> bool {
    ZONE_NAME.find(word).is_some_and(|found| found.len() == word.len())
}

/// The unit of a requirement that is only a nominal, such as `Length 25.0 mm`.
pub(crate) fn unit_of_nominal(text: &str) -> Option<&'static str> {
    remembered!(text, Option<&'static str>, {
        let text = COUNT.replace_all(text, " ");
        let unit = units::among_words(&text).find_map(|it| it.1)?;
        wording::unknown(&text, NUMBER.find(&text)?.range(), true).is_empty().then_some(unit)
    })
}

/// A number beside these alone is a nominal.
const SIGNS_OF_SIZES: &str = ".,;:()[]|-—_/=#&*×°˚◆◇%'\"′″”⌀∅⌴⌵↧□";
const SMALL_UNITS: &str = "µ μ u my micron microns thou mil mils tenths arcmin arcsec minutes sec seconds moa mrad";
/// A number after one of these names a document or a place in it.
pub(crate) const CITATIONS: &str = "per iaw note section para rev class type grade iso din astm ams asme no";

fn doubt(text: &str, is_requirement: bool) -> Option<Callout> {
    let numbers: Vec<_> = NUMBER.find_iter(text).collect();
    let is_unknown = |word: &String| !words::listed(wording::SIZES, word) && words::unit(word).is_none();
    let has_unknown_signs = LOST_SIGN.is_match(text)
        || text.contains(|c: char| !c.is_alphanumeric() && !c.is_whitespace() && !SIGNS_OF_SIZES.contains(c));
    let has_unknown_words = has_unknown_signs || words::split(&NUMBER.replace_all(text, " ")).iter().any(is_unknown);
    let is_cited = words::split(&text[..numbers.first()?.start()]).iter().any(|word| words::listed(CITATIONS, word));
    let may_limit = match is_requirement {
        true => numbers.len() > 1 || has_unknown_words && !is_cited,
        // A description has many numbers that name things, so there only one as small as a tolerance is doubted.
        false => {
            has_unknown_words && numbers.iter().any(|it| it.as_str().starts_with("0.") || it.as_str().starts_with("0,"))
        }
    };
    let is_fraction = !is_cited && numbers.iter().any(|number| number.as_str().contains(['.', ',']));
    (may_limit && !THREAD_OR_CHAMFER.is_match(text)).then_some(Callout::Doubtful { is_fraction })
}

/// Digits that follow a letter are part of a name, such as `C17`.
fn has_number(text: &str) -> bool {
    words::split(text).iter().any(|word| word.starts_with(|c: char| c.is_ascii_digit()))
}

fn stated(form: Form, found: &Captures, text: &str, numbers: Numbers) -> Result<Option<Stated>, String> {
    let number = |name| found.name(name).map_or(Ok(None), |text| numbers(&text.as_str().replace(' ', "")));
    let (Some(a), b, c) = (number("a")?, number("b")?, number("c")?.or(number("d")?)) else { return Ok(None) };
    let mut units: Vec<_> = units::among_words(text).filter_map(|it| it.1).collect();
    let is_share = |name| found.name(name).is_some_and(|unit| unit.as_str().contains('%'));
    let shares = usize::from(is_share("b_unit")) + usize::from(is_share("c_unit"));
    if shares > 0 {
        // `40% ±5%` may be 35 to 45, or 38 to 42.
        if text.matches('%').count() > shares || form == Form::Offsets && shares == 1 {
            return Ok(None);
        }
        units.retain(|&unit| unit != "%");
    }
    let Ok(unit) = words::one_unit(units.into_iter().map(Some)) else { return Ok(None) };
    if matches!(form, Form::EitherWay | Form::Offsets) && may_differ_in_unit(found, text, unit)
        || matches!(unit, Some("µm" | "µin" | "thou"))
            && b.is_some_and(|b| b.scale() < a.scale() && number::sign(b).is_ne())
    {
        return Ok(None);
    }
    let around = |offsets: Limits| if shares > 0 { offsets.percent_of(a)?.around(a) } else { offsets.around(a) };
    let (nominal, limits) = match (form, b, c) {
        (Form::EitherWay, Some(b), _) => (Some(a), around(Limits::either_way(b))?),
        (Form::Offsets, Some(b), Some(c)) => {
            let is_unsigned = found.name("c").is_some_and(|c| !c.as_str().starts_with(['+', '-']));
            if is_unsigned && number::sign(c).is_ne() {
                return Ok(None);
            }
            (Some(a), around(Limits::between(b, c))?)
        }
        (Form::Fit, ..) => {
            let limits = found["grade"].parse().ok().and_then(|grade| fits::limits(a, &found["letters"], grade));
            let limits = limits.filter(|_| unit.is_none_or(|unit| unit == "mm"));
            return Ok(limits.map(|limits| Stated { nominal: Some(a), limits, unit: Some("mm"), is_zone: false }));
        }
        (Form::MinThenMax, Some(b), _) => (None, Limits { lower: Some(a), upper: Some(b) }.checked()?),
        // `10.0 -0.1` is a size with one tolerance, and no range from 0.1 to 10.
        (Form::Range, Some(b), _)
            if &found["between"] != "/" && number::less(b, a) && number::less(b, number::half(a)?) =>
        {
            return Ok(None);
        }
        (Form::Range, Some(b), _) if &found["between"] == "/" && is_far(a, b)? => return Ok(None),
        (Form::Range, Some(b), _) if may_be_two_zones(text, Limits::between(a, b), [text]) => return Ok(None),
        (Form::Range, Some(b), _) => (None, Limits::between(a, b)),
        (Form::AtMost, ..) => (None, Limits { lower: None, upper: Some(a) }),
        (Form::AtLeast, ..) => (None, Limits { lower: Some(a), upper: None }),
        (Form::Zone, ..) => {
            // A profile's value may be a signed deviation, which must not pass for being negative.
            let is_profile = found[0].to_lowercase().starts_with("profile") || found[0].starts_with(['⌒', '⌓']);
            (None, Limits { lower: is_profile.then(number::zero), upper: Some(a) })
        }
        _ => return Ok(None),
    };
    Ok(Some(Stated { nominal, limits, unit, is_zone: form == Form::Zone }))
}

/// Whether a unit may be that of the tolerance alone, as in `25 ±50 µm`, `45° ±30 arcmin` and `5 ±50 mV`.
fn may_differ_in_unit(found: &Captures, text: &str, unit: Option<&str>) -> bool {
    let (Some(a), Some(b)) = (found.name("a"), found.name("b")) else { return false };
    let nominal_has_unit = text[a.end()..b.start()].contains(|c: char| c.is_alphabetic() || "°\"".contains(c));
    let after = &text[found.get_match().end()..];
    let word = words::split(after).into_iter().next().filter(|_| after.starts_with(char::is_alphabetic));
    let is_bare = !found[0].trim_end().ends_with(|c: char| c.is_alphabetic() || "°\"%".contains(c));
    let size = |digits: &str| number::parse(&digits.trim_start_matches(['+', '-', ' ']).replace(',', "."));
    let is_outsized =
        size(a.as_str()).zip(size(b.as_str())).is_some_and(|(a, b)| number::sign(a).is_ne() && !number::less(b, a));
    match word.filter(|word| is_bare && !words::listed(wording::SIZES, word)) {
        Some(word) => nominal_has_unit || is_outsized || words::listed(SMALL_UNITS, &word),
        None => !nominal_has_unit && matches!(unit, Some("µm" | "µin" | "thou")),
    }
}

const SIGNS_OF_LIMITS: [char; 9] = ['±', '≤', '≦', '⩽', '≥', '≧', '⩾', '<', '>'];

/// Limits that a name, or a text that is not read for limits, may give.
#[derive(Clone)]
pub(crate) enum Named {
    /// As in `Bore 10 ±0.05`, `Wall 1.2 MIN` and `Ra 1.6`.
    Plain(Stated),
    /// As in `Position 1.2` and `Hole 2 max`, which may be only names.
    Possible(Stated),
    /// They would be plain, but for words that are not known. The text is the refusal.
    Unsure(Stated, String),
    Unreadable,
}

impl Named {
    /// `read` reads the text as a requirement or not. A code such as `C17-18` or `1.1/1.2` is not read at all.
    pub fn of(text: &str, read: impl Fn(bool) -> Result<Callout, String>) -> Option<Self> {
        let is_a_code =
            || !text.contains([' ', 'Ø', '⌀']) && !text.contains(SIGNS_OF_LIMITS) && !ROUGHNESS.is_match(text);
        if remembered!(text, bool, is_a_code() || !text.contains(char::is_numeric)) {
            return None;
        }
        let (lower, has_sign) = (text.to_lowercase(), text.contains('+') || text.contains(SIGNS_OF_LIMITS));
        let fractions = NUMBER.find_iter(text).filter(|number| number.as_str().contains(['.', ','])).count();
        let has_fraction = fractions > 0;
        let is_plain = |it: &Stated| match it.is_zone {
            true => it.limits.upper.is_some_and(number::is_below_one) || ROUGHNESS.is_match(text),
            false if it.nominal.is_some() => has_sign || FIT_OF_A_DIAMETER.is_match(text),
            false => has_sign || has_fraction && (lower.contains("min") || lower.contains("max")),
        };
        match read(false).unwrap_or(Callout::Unreadable) {
            Callout::Stated(it) if is_plain(&it) => Some(Self::Plain(it)),
            Callout::Unsure(it, refusal) if is_plain(&it) => Some(Self::Unsure(it, refusal)),
            Callout::Stated(it) | Callout::Unsure(it, _) => Some(Self::Possible(it)),
            Callout::Unreadable if has_fraction || text.contains('±') => Some(Self::Unreadable),
            Callout::Reference => None,
            // As in `Hardness 58-62 HRC` and `Bore 9.9 bis 10.1`.
            _ => match read(true) {
                Ok(Callout::Stated(it) | Callout::Unsure(it, _)) if it.unit.is_some() => Some(Self::Possible(it)),
                Ok(Callout::Doubtful { is_fraction: true }) if fractions > 1 || LOST_SIGN.is_match(text) => {
                    Some(Self::Unreadable)
                }
                _ => None,
            },
        }
    }

    pub fn into_plain(self) -> Self {
        if let Self::Possible(it) = self { Self::Plain(it) } else { self }
    }

    /// Whether they plainly fail some value that `limits` pass.
    pub fn narrows(&self, limits: Limits) -> bool {
        let (Self::Plain(Stated { limits: own, .. }) | Self::Unsure(Stated { limits: own, .. }, _)) = self else {
            return false;
        };
        let adds_a_side = [(own.lower, limits.lower), (own.upper, limits.upper)].into_iter().any(|(own, other)| {
            other.is_none() && own.is_some_and(|it| number::sign(it).is_ne() && !limits.exclude(it))
        });
        adds_a_side || [limits.lower, limits.upper].into_iter().flatten().any(|limit| self.may_fail(limit, limits))
    }

    /// Whether they may fail a value that `limits` pass. Limits that lie apart from those are about something else, as
    /// in `Depth of the 10 H7 bore`.
    pub fn may_fail(&self, value: Decimal, limits: Limits) -> bool {
        let is_below = |a: Limits, b: Limits| a.upper.zip(b.lower).is_some_and(|(a, b)| !number::less(b, a));
        match self {
            Self::Unsure(..) if limits.is_open() => true,
            Self::Plain(it) | Self::Possible(it) | Self::Unsure(it, _) => {
                let is_apart = is_below(it.limits, limits) || is_below(limits, it.limits);
                it.limits.exclude(value) && !limits.exclude(value) && !is_apart
            }
            Self::Unreadable => limits.is_open(),
        }
    }

    pub fn refusal(self, text: &str) -> String {
        let cause = match self {
            Self::Unsure(_, refusal) => refusal,
            _ => format!("{} may give limits that the file has nowhere else; state them as limits", quoted(text)),
        };
        format!("{cause}; {}", or_ignore(text))
    }
}

/// Refuses a value that only the limits in one of these texts may fail.
pub(crate) fn check_names<'a>(
    result: Measure,
    texts: impl IntoIterator<Item = &'a str>,
    options: &Options,
) -> Result<(), String> {
    let Some(value) = result.value.filter(|_| !result.fails()) else { return Ok(()) };
    check_each(texts, options, |named| {
        let is_in_another_unit = matches!(named, Named::Plain(it) if words::one_unit([it.unit, result.unit]).is_err());
        named.may_fail(value, result.limits) || is_in_another_unit && result.limits.is_open()
    })
}

/// Refuses the first text whose limits matter.
pub(crate) fn check_each<'a>(
    texts: impl IntoIterator<Item = &'a str>,
    options: &Options,
    matter: impl Fn(&Named) -> bool,
) -> Result<(), String> {
    for text in texts.into_iter().filter(|text| !options.ignores(text)) {
        let numbers = |text: &str| Ok(number::parse(&text.replace(',', ".")));
        let under = |options: &Options| Named::of(text, |is_requirement| read(text, is_requirement, &numbers, options));
        // An option can only make its limits sure.
        let named = match remembered!(text, Option<Named>, under(&Options::default())) {
            Some(_) if !options.ignore.is_empty() => under(options),
            named => named,
        };
        let Some(named) = named else { continue };
        if matter(&named) || thousands::check_words(text, '.').is_err() && matter(&Named::Unreadable) {
            return Err(named.refusal(text));
        }
    }
    Ok(())
}

/// The one unit of some values: that which they have so far, and any that their names give.
pub(crate) fn unit_with_names<'a, 'n>(
    unit: Option<&'a str>,
    names: impl IntoIterator<Item = &'n str>,
    options: &Options,
) -> Result<Option<&'a str>, String> {
    names.into_iter().try_fold(unit, |unit, name| {
        let both = words::one_unit([unit, units::of_name(name).filter(|_| !options.ignores(name))]);
        both.map_err(|cause| format!("the values and {} have {cause}; {}", quoted(name), or_ignore(name)))
    })
}

/// Whether one is over twice the other, as in the flatness per length `0.05/25.0`, and unlike two limits of a size.
fn is_far(a: Decimal, b: Decimal) -> Result<bool, String> {
    Ok(number::less(a, number::half(b)?) || number::less(b, number::half(a)?))
}
