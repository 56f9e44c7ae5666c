//! The remarks and titles that are known to be harmless.
//!
//! No list can hold every way to say that a part is bad, so this one holds the ways to say that it is not. A text is
//! understood only if each of its words and signs belongs to one of these phrases. A person must read any other.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::callout::{self, Callout};
use crate::remembered::remembered;
use crate::sheet::Measure;
use crate::{Options, number, trouble, words};

/// In a phrase, `<name>` stands for one of that name's words. Each word of a phrase is followed by a space.
const WORDS: [(&str, &str); 18] = [
    (
        "defect",
        "burr burrs crack cracks nick nicks dent dents scratch scratches damage defect defects leak leaks leakage pore \
         pores porosity pit pits pitting chip chips corrosion rust fod indication indications flaw flaws void voids \
         inclusions contamination deformation distortion imperfections issues problems findings remarks comments \
         nonconformances discrepancies riss risse grat",
    ),
    ("sort", "visible visual obvious apparent surface edge thread handling loose relevant any all further other sharp"),
    ("seen", "found detected observed seen noted present visible allowed permitted"),
    ("side", "front rear back left right top bottom middle centre center near far"),
    ("which", "upper lower inner outer inside outside overall main major minor first second third last other all both"),
    (
        "thing",
        "bore hole holes slot flange face faces side sides end ends edge edges web pin thread threads shaft diameter \
         diameters lengths bores angles dia od id length width height depth thickness radius angle chamfer surface finish marking datum feature \
         features dimension dimensions characteristics part parts position wall rib pocket boss",
    ),
    ("counted", "hole slot face side end edge pin feature characteristic rib pocket boss"),
    (
        "good",
        "ok okay good fine pass passed accepted acceptable conforms conforming compliant satisfactory io frei clean deburred calibrated",
    ),
    ("check", "visual visually attribute functional dimensional final incoming routine"),
    ("did", "measured remeasured rechecked checked inspected gauged gaged tested verified"),
    (
        "gauge",
        "gauge gage mic micrometer caliper calipers calliper callipers cmm indicator comparator microscope \
         profilometer tester instrument",
    ),
    ("kind", "pin plug ring thread bore height depth dial digital optical radius"),
    (
        "step",
        "rework repair plating coating painting anodizing anodising deburring cleaning grinding machining assembly",
    ),
    ("when", "first second third last day night early late morning afternoon evening"),
    (
        "paper",
        "drawing print spec specification procedure plan program section para paragraph note sheet page table fig \
         figure form rev revision issue version balloon zone item line cell bay station shift op operation cavity lot \
         batch sample report",
    ),
    ("norm", "iso din en astm ams asme ansi mil nas sae as wi sop qf"),
    ("day", "monday tuesday wednesday thursday friday saturday sunday"),
    (
        "heading",
        "report reports sheet record form log protocol summary data results measurement measurements inspection \
         dimensional visual final first article incoming receiving in-process quality control qc qa cmm fai fair test \
         characteristic characteristics dimensions accountability verification compatibility evaluation product part \
         daily shift certificate conformance department linear geometric calypso zeiss pc-dmis export messprotokoll prüfprotokoll prüfbericht messbericht",
    ),
];

/// Phrases that other phrases use. A capital stands for a [token](tokens): `V` a number that the result's limits pass,
/// `I` another whole number below 100, `W` a larger one, `N` any other, `U` the result's unit, `G` one of its gauges, `L`
/// a word or sign of limits that it meets, and the rest as in [`TOKEN`].
const PARTS: [(&str, &str); 5] = [
    ("place", r"(?:(?:<side>|<which>){0,2}(?:<thing>(?:[a-z] )?|<counted>[IV] )|<side>)"),
    ("id", r"(?:(?:no |nr |# |: )?(?:[NVIWCG] |[a-z] ))"),
    (
        "tool",
        r"(?:(?:the |a )?(?:go (?:/ |- )no (?:- )?go )?<kind>?<gauge>(?:(?:no |nr |# |: )?G )?|pin (?:gauge |gage )[NV] (?:U )?)",
    ),
    ("one", r"(?:(?:signs? of |evidence of )?<sort>{0,2}<defect>|sharp edges )"),
    ("list", r"(?:<one>(?:(?:, <one>)*(?:, )?(?:or |nor )<one>)?)"),
];

/// That there is no defect, or that none may be.
const ABSENCE: &str = r"(?:no |keine |zero |without |free (?:of |from )|(?:check|inspect) for )<list>|<defect>free ";

const REMARKS: [&str; 19] = [
    r"<place>",
    r"(?:<place>)?(?:meets |conforms to )(?:the |all )?(?:requirements?|drawing|print|spec|specification) |passed <check>(?:check|inspection) ",
    r"as expected |nothing to report |see drawing |(?:average|avg|mean) of [IV] (?:readings |measurements |points )?|<did>twice ",
    r"(?:<check>(?:check |inspection )?|<place>|all |<did>(?:and )?|looks )?(?:: |is |are )?(?:<good>|(?:in |within )(?:tol|tolerance|spec|limits) )",
    r"(?:no |keine |zero )<list><seen>?",
    r"(?:free (?:of |from )|(?:check|inspect) for )<one>and <one>",
    r"<check>(?:check |inspection )?",
    r"(?:<did>)?(?:by (?:eye|hand) |visually |(?:after |post )<step>|(?:at |in )?[NVIW] (?:x |times |places |plcs |points ))",
    r"<did>(?:(?:at |on )(?:the )?<place>)?",
    r"(?:<did>)?(?:at |temp |temperature )?(?:: )?(?:[NVIW] )?(?:room temperature |T )",
    r"(?:<did>)?(?:with |using |on |by )?<tool>",
    r"<did>(?:with |using |on )G ",
    r"(?:<did>)?(?:as )?(?:per |iaw |to )?(?:(?:<paper><id>?)|<norm>(?:[a-z] )?<id>|S )+",
    r"(?:<place>)?(?:actual |act |measured |reading |value |result )?(?:: |= |is )?V (?:U )?",
    r"(?:[NVIWU] |[-/] )*(?:L (?:[NVIWU] |[-/] )*)+",
    r"<when>(?:shift |off |piece |article (?:inspection )?|part |run )|new (?:probe|stylus) |probe [NVIW] |(?:synthetic )?demo data ",
    r"not (?:applicable|required) ",
    r"(?:for )?(?:ref|reference|information|info) (?:only |dimension )?|basic (?:dimension )?|(?:key|critical|major|minor) characteristic |key |kc ",
    r"(?:[NVIW] )x |X |H ",
];

const TITLES: [&str; 4] = [
    r"(?:<place>|generated by )?(?:<heading>|of |and |S )*<heading>(?:I )?",
    r"(?:page |sheet |seite )[NVIW] (?:(?:/ |of |von )[NVIW] )?",
    r"(?:S |<heading>)*(?:<paper><id>?)+",
    r#"<day>|continued |confidential |approval |signatures |[NVIW] " <thing>"#,
];

/// A thread, a standard, a date or time, a temperature, a count, a code, a number, a word, or any other sign.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x)
        (?<H>\b(?:[0-9]+(?:/[0-9]+)?-[0-9]+\ ?unj?[cfe]*(?:-[123][ab])?|m[0-9]{1,2}(?:x[0-9.]+)?-[0-9][gh])\b)
        |(?<S>\b(?:iso|din|en|astm|ams|asme|mil|nas|as|wi|sop|qf)(?:-[a-z]+)*-?[0-9][a-z0-9-]*\b)
        |(?<D>[0-9]{1,4}[-./][0-9]{1,2}[-./][0-9]{2,4}\b|[0-9]{1,2}:[0-9]{2}(?::[0-9]{2})?\b)
        |(?<T>(?:19|2[01])(?:[.,][0-9])?\ ?°?\ ?c\b|6[6-9]\ ?°?\ ?f\b)
        |(?<X>\b[0-9]{1,3}x\b)
        |(?<C>\b[a-z]{1,4}(?:-[a-z]{1,4})?-?[0-9]+(?:[-.][0-9]+)*[a-z]?\b)
        |(?<N>[0-9]+(?:[.,][0-9]+)?|\B\.[0-9]+)
        |in-process|pc-dmis|\+/-|\p{L}+|\ [-–—]\ |\n|\S";
    Regex::new(pattern).expect("the pattern is fixed")
});

/// These say that an inspection was not whole, not the last word, not real, or of a part that had failed.
const EXTENTS: &str = "partial delta limited reduced interim preliminary provisional draft skip spot temporary pending \
    superseded obsolete invalid unofficial dummy mock fake example template placeholder simulation trial practice \
    training demo setup salvage concession waiver variance quarantine suspect incident escape recall return returns \
    complaint claim containment fault error problem anomaly discrepancy disposition corrective";

/// The name of a firm, a site or a design, as in `Corvane Aero` and `Lyon report`.
static PROPER_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let name = r"(?<name>(?:\p{Lu}[\p{L}&'.]*\s+){1,3}?)";
    let firm = r"(?:aero|aerospace|aviation|engineering|machining|manufacturing|precision|industries|gmbh|ag|inc|ltd|llc|corp|plant)\b\.?";
    let paper = r"(?<paper>(?:first article |final |dimensional )?(?:inspection|report)\b)";
    Regex::new(&format!(r"^\s*{name}(?i:(?:{firm}\s*)+|{paper})")).expect("the pattern is fixed")
});
static PIN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)\bpin\s+gau?ge\s*([0-9]*[.,][0-9]+)").expect("the pattern is fixed"));

/// Writes out each `<name>` of a phrase.
pub(crate) fn expanded(phrase: &str) -> String {
    let phrase =
        PARTS.iter().rev().fold(phrase.replace("<absence>", &format!("(?:{ABSENCE})")), |phrase, (name, part)| {
            phrase.replace(&format!("<{name}>"), part)
        });
    WORDS.iter().fold(phrase, |phrase, (name, list)| {
        phrase.replace(&format!("<{name}>"), &format!("(?:(?:{}) )", list.replace(' ', "|")))
    })
}

/// Matches a text that is these phrases and nothing else, with a stop between each two.
fn whole(phrases: &[&str]) -> Regex {
    let phrases = expanded(&phrases.join("|"));
    Regex::new(
        &format!(r"^(?:[,;] )*(?:(?:<absence>|{phrases})(?:(?:[,;] )+|$))*$")
            .replace("<absence>", &expanded("<absence>")),
    )
    .expect("the phrases are fixed")
}

static REMARK: LazyLock<Regex> = LazyLock::new(|| whole(&REMARKS));
static TITLE: LazyLock<Regex> = LazyLock::new(|| whole(&[&REMARKS[..], &TITLES].concat()));

/// The text as the phrases are written.
pub(crate) fn tokens(text: &str, beside: Measure) -> String {
    let numbers = |text: &str| Ok(number::parse(&text.replace(',', ".")));
    let is_met = match callout::read(text, false, &numbers, &Options::default()) {
        // The phrases account for the other words.
        Ok(Callout::Stated(it) | Callout::Unsure(it, _)) => {
            let is_in_unit = words::one_unit([it.unit, beside.unit]).is_ok();
            // `max 10.5` may also be what was measured.
            let is_within =
                [it.limits.lower, it.limits.upper].into_iter().flatten().all(|it| !beside.limits.exclude(it));
            let is_met = beside.value.is_some_and(|value| !it.limits.exclude(value) || beside.fails());
            is_in_unit && is_met && is_within && !beside.limits.is_open()
        }
        Ok(Callout::Reference) => true,
        _ => {
            words::listed("max min maximum minimum", &words::split(text).concat())
                && text.starts_with(char::is_alphabetic)
                && !beside.limits.is_open()
        }
    };
    let is_passed = |value| match beside.value {
        _ if !beside.limits.is_open() => !beside.limits.exclude(value),
        own => own.is_some_and(|own| own.compare(value).is_eq()),
    };
    let text =
        text.to_lowercase().replace("i.o.", "io").replace("o.k.", "ok").replace("-free", " free").replace("re-", "re");
    let token = |found: Captures| {
        let word = found.get_match().as_str();
        let class = ["H", "S", "D", "T", "X", "C", "N"].into_iter().find(|class| found.name(class).is_some());
        let is_signed = text[..found.get_match().start()].ends_with('-');
        let is_own_unit = || words::unit(word).is_some_and(|unit| beside.unit.and_then(words::unit) == Some(unit));
        let token = match (class, word) {
            (Some("C" | "N"), _) if beside.gauges.iter().any(|gauge| words::has_name(gauge, word)) => "G",
            (Some("N"), _) if !is_signed && numbers(word).is_ok_and(|it| it.is_some_and(is_passed)) => "V",
            (Some("N"), _) if !word.contains(['.', ',']) => {
                if word.len() < 3 {
                    "I"
                } else {
                    "W"
                }
            }
            (Some(class), _) => class,
            (_, "." | "(" | ")" | "\n" | " - " | " – " | " — ") => ";",
            (
                _,
                "max" | "min" | "maximum" | "minimum" | "±" | "+/-" | "+" | "ø" | "≤" | "≥" | "ra" | "ref" | "basic",
            ) if is_met => "L",
            _ if is_met && callout::names_a_zone(word) && word != "position" => "L",
            _ if word != "in" && is_own_unit() => "U",
            _ => word,
        };
        format!("{token} ")
    };
    TOKEN.captures_iter(&text).map(token).collect()
}

pub(crate) fn is_a_defect(word: &str) -> bool {
    words::listed(WORDS[0].1, word)
}

/// Whether all of a remark is understood, and says nothing against the result beside it.
pub(crate) fn is_harmless(text: &str, beside: Measure) -> bool {
    // A pin that goes in shows the hole to be at least so wide.
    let fits = |size| beside.limits.upper.or(beside.value).is_none_or(|widest| !number::less(widest, size));
    let has_fitting_pins =
        || PIN.captures_iter(text).all(|it| number::parse(&it[1].replace(',', ".")).is_some_and(fits));
    words::is_nothing(text) || REMARK.is_match(&tokens(text, beside)) && has_fitting_pins()
}

/// The same for text with no label, which may also name the report and whose it is.
pub(crate) fn is_a_title(text: &str) -> bool {
    remembered!(text, bool, {
        let is_a_word = |word: &String| [WORDS[0].1, EXTENTS].iter().any(|list| words::listed(list, word));
        let is_a_name = |name: &str| !trouble::may_be_a_statement(name) && !words::split(name).iter().any(is_a_word);
        let named = PROPER_NAME.captures(text).filter(|found| is_a_name(&found["name"]));
        let rest = if named.is_some() { PROPER_NAME.replace(text, "$paper") } else { text.into() };
        let rest = rest.trim_matches(|c: char| c.is_whitespace() || "-=*#_".contains(c));
        TITLE.is_match(&tokens(rest, Measure::default()).replace(": ", "; "))
    })
}

/// Whether the text is only places, codes and numbers, as the name of a characteristic may be.
pub(crate) fn is_a_callout(text: &str) -> bool {
    static CALLOUT: LazyLock<Regex> =
        LazyLock::new(|| whole(&[r"(?:<thing>|<side>|<which>|[NIWCHXa-z] |[-_/±+ø] |mm |max |min )+"]));
    CALLOUT.is_match(&tokens(text, Measure::default()))
}

/// Whether the text is a thread, such as `1/4-20 UNC-2B`, and has no other number.
pub(crate) fn is_a_thread(text: &str) -> bool {
    let has_pitch = text.contains('-') && text.contains(char::is_alphabetic);
    has_pitch && remembered!(text, bool, tokens(text, Measure::default()).matches(char::is_uppercase).eq(["H"]))
}
