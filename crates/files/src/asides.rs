//! Text that is not recorded: titles, the fields that are known not to matter, and those that a shop names itself.
//!
//! Each is checked for what would make it matter after all.

use std::sync::LazyLock;

use regex::Regex;

use crate::free_text::Text;
use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::table::{self, Field};
use crate::words::{self, Verdict, listed};
use crate::{callout, number, phrases, remarks, trouble};

/// Unless its label is understood, text with one of these words may bear on the results.
const BEARING: &str = "tol tolerance tolerances limit limits unit units inch inches mm µm um microns thou metric \
    imperial scale offset deviation deviations result status verdict disposition serial sn ser";
/// Beside a number, these name a gauge, a piece or a day.
const NUMBERED: &str = "gauge gauges gage gages instrument equipment tool cmm part piece pn date";
const PROSE_WORDS: usize = 3;
/// What a heat may be of, in which form, and to which standard.
const MATERIALS: &str = "heat lot batch melt cast coil no nr grade type class condition temper alloy per to ams astm asme \
    sae aisi uns iso din en bs mil qq ti al ni titanium aluminium aluminum steel stainless carbon nickel cobalt copper \
    brass bronze magnesium inconel monel hastelloy waspaloy nimonic invar ph cres eli bar rod plate sheet strip tube \
    wire billet ingot forging casting extrusion ring round hex flat square stock annealed";
const DENIALS: &str = "no not non never bad false nicht nein";

/// As in `gauge G-7`, `gage 12`, `used G-7`, `G-7 gauge` and `Bore (G-7)`, but not `pin gauge 0.25`.
static GAUGE_CODE: LazyLock<Regex> = LazyLock::new(|| {
    let kind =
        r"(?:gauges?|gages?|mic|micrometer|call?ipers?|instrument|indicator|tester|equipment|prüfmittel|messmittel)";
    let verb =
        r"(?:(?:measured|checked|inspected|gauged|gaged|tested|verified)\s+(?:with|using|on|by)(?:\s+\p{L}+){0,2}?)";
    let lettered = r"[a-z]+(?:[-_][a-z]+)*[-_]?[0-9][a-z0-9-]*";
    let code = format!(r"{lettered}|(?-i:[A-Z]{{1,3}}) [0-9]+|[0-9]{{3,}}[a-z0-9-]*");
    let gap = r#"[\s:=#("'-]*(?:(?:id|no|nr|sn|s/n|used|is|was)\b[\s.:=#]*)?"#;
    let end = r#"(?:$|[;)/"']|\s+(?<after>[\p{L}]*)|[.,](?:$|\s))"#;
    let forms = [
        format!(r"\b(?:{kind}|{verb})\b{gap}({code})"),
        format!(r"\b{kind}\b{gap}([0-9]+)"),
        format!(r"\b(?:used|using|w/)\s*({lettered})"),
        r"\bwith\s+([a-z]+-[0-9][a-z0-9-]*)".to_owned(),
        format!(r"\b({lettered})\s+{kind}"),
        r"(?:\(|\bon\s+)((?:g-|(?:ga|gg|mic|cmm)-?)[0-9][a-z0-9-]*)".to_owned(),
    ];
    Regex::new(&format!("(?i)(?:{}){end}", forms.join("|"))).expect("the pattern is fixed")
});
/// A thread, a fit or a length, as in `plug gauge M8-6H`.
static SIZE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:M[0-9]{1,2}(?:x[0-9]+)?(?:-[0-9][GHgh])?|[Hh][0-9]{1,2}|[0-9-]+mm)$")
        .expect("the pattern is fixed")
});

pub(crate) fn is_a_size(code: &str) -> bool {
    remembered!(code, bool, { SIZE.is_match(code) })
}

/// Refuses a text that names a gauge which is not among `gauges`, since its recall would miss the part.
/// `name` is what `--ignore` calls it.
pub(crate) fn check_gauge_in(name: &str, text: &str, gauges: &[&str]) -> Result<(), String> {
    if !text.contains(char::is_numeric) || !remembered!(text, bool, GAUGE_CODE.is_match(text)) {
        return Ok(());
    }
    let codes = GAUGE_CODE.captures_iter(text).filter_map(|found| {
        let code = found.iter().skip(1).flatten().next()?.as_str();
        let unit = found.name("after").map(|after| after.as_str()).filter(|&after| after != "in").and_then(words::unit);
        let is_of_a_method = words::split(&found[0]).iter().any(|word| listed("program routine procedure plan", word));
        (unit.is_none() && !is_of_a_method && !is_a_size(code)).then_some(code)
    });
    match { codes }.find(|code| !gauges.iter().any(|gauge| words::has_name(gauge, code))) {
        Some(code) => {
            Err(format!("a remark names the gauge {}; state it as a gauge; {}", quoted(code), or_ignore(name)))
        }
        None => Ok(()),
    }
}

/// For a remark about a whole report, which may set its unit or its general tolerance.
pub(crate) fn check_general_remark(text: &str) -> Result<(), String> {
    let words = words::split(text);
    let has = |list| words.iter().any(|word| listed(list, word));
    if text.contains('±')
        || text.contains("+/-")
        || has("all dimensions units values") && has("inch inches mm µm um microns thou")
    {
        return Err(format!(
            "{} may set a unit or a tolerance; state it in the table; {}",
            quoted(text),
            or_ignore(text)
        ));
    }
    Ok(())
}

/// Unlike `F`, `no go` or `rework`, such a text is never the name of a zone, a check or an operation. `Ng` is a person.
pub(crate) fn is_a_fail(text: &str) -> bool {
    text != "Ng"
        && words::verdict(text) == Some(Verdict::Fail)
        && !listed("f nogo rework", &words::split(text).concat())
}

/// For a field that holds a name, such as a gauge's. `name` is what `--ignore` calls it.
pub(crate) fn check_name(name: &str, text: &str) -> Result<(), String> {
    if trouble::condemns(text) {
        let word = trouble::word_in(text, trouble::condemns).filter(|word| word != text);
        let word = word.map(|word| format!(" for its word {}", quoted(&word))).unwrap_or_default();
        return Err(format!("{name} holds {}, which may be a verdict{word}; {}", quoted(text), or_ignore(name)));
    }
    Ok(())
}

/// A lot is known by a code and its material. Other prose in its place says something else, whatever its words.
pub(crate) fn check_lot(name: &str, text: &str) -> Result<(), String> {
    if !text.contains(char::is_whitespace) {
        return Ok(());
    }
    let is_a_word =
        |token: &&str| token.chars().filter(|c| c.is_alphabetic()).count() > 1 && !token.contains(char::is_numeric);
    let prose = Vec::from_iter(text.split_whitespace().filter(is_a_word));
    if prose.len() < PROSE_WORDS || words::split(&prose.join(" ")).iter().all(|word| listed(MATERIALS, word)) {
        return Ok(());
    }
    let label = words::split(name).into_iter().filter(|word| !listed("no nr number id code", word)).collect::<String>();
    if listed("lot batch heat lotnumber", &label) || name == "K0006" {
        return Err(format!("{name} holds {}, which is more than a code; {}", quoted(text), or_ignore(name)));
    }
    Ok(())
}

/// For a field that is known not to matter.
pub(crate) fn check_harmless(name: &str, text: &str) -> Result<(), String> {
    check_lot(name, text)?;
    check_name(name, text)?;
    check_gauge_in(name, text, &[])?;
    match remarks::any_value(text) {
        Some(value) => Err(format!("{name} gives the value {value}, which is not recorded; {}", or_ignore(name))),
        None => Ok(()),
    }
}

/// Whether the text has a code or a number that is not that of a document, as `per WI-12 with Micrometer 1042` has.
pub(crate) fn has_a_code(text: &str) -> bool {
    text.split([',', ';']).any(|clause| {
        let (mut is_cited, mut has_number) = (false, false);
        clause.split_whitespace().any(|token| {
            let word = words::split(token).into_iter().next().unwrap_or_default();
            if word != "no" && listed(callout::CITATIONS, &word) {
                (is_cited, has_number) = (true, false);
            } else if token.contains(char::is_numeric) {
                has_number = true;
                return !is_cited;
            } else if has_number && word.len() > 1 || listed("with using", &word) {
                is_cited = false;
            }
            false
        })
    })
}

/// What the text of a field is, by the label that the shop has given it.
pub(crate) fn kind_of(label: &str) -> Text {
    let is_a_name = matches!(table::field_of_label(label), Some(Field::Other | Field::By | Field::Piece));
    if is_a_name { Text::Name } else { Text::Remark }
}

/// For text that is about no one part, and so cannot be recorded. `name` is what `--ignore` calls it.
pub(crate) fn check_unplaced(name: &str, kind: Text, text: &str) -> Result<(), String> {
    if trouble::is_adverse(text) {
        return Err(format!("{} tells of trouble, but not of which part; {}", quoted(text), or_ignore(name)));
    }
    check_harmless(name, text)?;
    if kind != Text::Name && !words::is_nothing(text) && !phrases::is_a_title(text) {
        return Err(format!(
            "{} is not known to be harmless, and is about no one part; {}",
            quoted(text),
            or_ignore(name)
        ));
    }
    Ok(())
}

/// For a field whose label the shop has chosen, as a QIF attribute's. Its text must be searched as a remark too.
pub(crate) fn check_own(name: &str, label: &str, text: &str) -> Result<(), String> {
    let is_unlabelled = label.strip_prefix('K').is_some_and(|key| key.parse::<u16>().is_ok());
    let may_matter = match table::field_of_label(label) {
        _ if words::is_nothing(text) && !text.eq_ignore_ascii_case("none") => false,
        Some(_) if words::is_nothing(text) => false,
        _ if trouble::is_adverse(text) => false,
        Some(Field::Other | Field::By | Field::Piece | Field::Remark) => is_a_fail(text),
        Some(field) if table::VERDICTS.contains(&field) => {
            !table::read_verdict(field, text).is_ok_and(|verdict| verdict != Some(Verdict::Fail))
        }
        Some(_) => true,
        None => {
            let is_about_trouble = trouble::is_adverse(label) && words::verdict(text).is_none();
            // Under `Deburred`, `none` is no good news.
            let is_an_answer = words::verdict(text).is_none() && phrases::is_harmless(text, Default::default());
            let is_unasked = is_an_answer && !is_unlabelled && !phrases::is_a_title(label);
            text.contains(char::is_numeric)
                || is_unasked
                || is_about_trouble
                || is_a_fail(text)
                || table::yes_or_no(text).is_some()
        }
    };
    if may_matter {
        let (label, text) = (quoted(label), quoted(text));
        return Err(format!("{label} is {text}, which may bear on the results and is not read; {}", or_ignore(name)));
    }
    Ok(())
}

/// For text with no label. It is a title that is understood, or it tells of trouble and is flagged. In a table, the text
/// may also be the name of a characteristic that has no result.
pub(crate) fn check_title(text: &str, may_be_a_name: bool) -> Result<(), String> {
    if phrases::is_a_title(text) && text.contains(char::is_alphabetic) {
        return Ok(());
    }
    // Results with another separator, or with none, look like one cell of text.
    let is_decimal = |word: &&str| word.contains(['.', ',']) && number::parse(&word.replace(',', ".")).is_some();
    let decimals =
        text.split([' ', ';', '|', '\t']).map(|word| word.trim_end_matches(['.', ','])).filter(is_decimal).count();
    if decimals > usize::from(!text.contains([';', '|', '\t'])) {
        return Err(format!("{} looks like results outside a table; {}", quoted(text), or_ignore(text)));
    }
    let words = words::split(&text.to_lowercase().replace("s/n", "sn").replace("p/n", "pn"));
    let has = |list| words.iter().any(|word| listed(list, word.trim_end_matches(char::is_numeric)));
    let is_plain = |token: &str| {
        let token = token.trim_matches(|c: char| !c.is_alphanumeric());
        !token.contains(char::is_numeric)
            || token.starts_with("AS9102")
            || token.len() <= 2 && token.parse::<u8>().is_ok()
    };
    let is_title = text.split_whitespace().all(is_plain)
        && text.contains(char::is_alphabetic)
        && !has(DENIALS)
        && !is_a_fail(text)
        && trouble::is_adverse(text);
    let is_mute = !text.contains(char::is_alphanumeric);
    let may_bear = text.contains('±') || has(BEARING) || has(NUMBERED) && text.contains(char::is_numeric);
    if !words::has_plain_trouble(text) && (may_bear || !(is_title || is_mute || may_be_a_name)) {
        let fix = "write it as a label and a value, such as Serial:, Gauge:, Date:, Unit: or Note:";
        return Err(format!("{} may bear on the results; {fix}; {}", quoted(text), or_ignore(text)));
    }
    Ok(())
}
