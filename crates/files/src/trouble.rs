//! Whether a name, such as a description or a lot, says that something is wrong with a part or its inspection.
//!
//! A name may have any words, so it cannot be held to [a list of phrases](crate::phrases) as a remark is. But no word
//! excuses another: a word of trouble passes only within an exact phrase that demands or names something.

use std::sync::LazyLock;

use regex::Regex;

use crate::remembered::remembered;
use crate::sheet::Measure;
use crate::words::{self, TROUBLE, TROUBLE_PHRASES, listed};
use crate::{asides, phrases, remarks};

/// With [`TROUBLE`], the words that say so.
const FURTHER: &str = "bad notok outtol outoftol outoftolerance outofspec nonconform noncompliant failing failures \
    rejects rejection unsat unsatisfactory unusable faulty flawed oversized undersized blocked segregated abort \
    interrupted unfinished uncalibrated ncmr defekt schlecht mauvais not cannot unable too nicht";
const FURTHER_PHRASES: [&str; 6] =
    ["non complian", "not complian", "out of limit", "out of range", "red tag", "no rework"];
/// These also name checks, features and operations, unless a place follows.
const NAMES: &str = "rework repair nogo defect defects crack cracks burr burrs dent scratch damage corrosion porosity \
    leaks rust riss risse fissure bavure défaut grieta nacharbeit";
/// These name something where a noun follows, as in `hold point` and `bent tab`.
const QUALIFIERS: &str = "hold incomplete void interrupted blocked failure rejection broken oversize undersize \
    oversized undersized missing estimated bent";
const PLACES: &str = "in on at near by per for pending until";
/// A name ends in a noun. These are what a drawing may ask to have been done, or words that only look so. None may
/// also say what has befallen a part, as `pierced` can.
const DONE: &str = "spaced drilled tapped reamed threaded machined milled turned ground bored honed lapped polished \
    chamfered deburred rounded blended removed cleaned plated coated painted anodized anodised passivated treated \
    hardened tempered annealed peened welded brazed bonded sealed marked stamped engraved etched installed fitted \
    assembled applied attached masked knurled required specified allowed permitted measured checked inspected tested \
    verified approved certified calibrated accepted passed completed finished combined projected calculated \
    constructed derived fixed used noted stated indicated aligned centered centred closed extended retracted loaded \
    unloaded compressed restrained unrestrained toleranced counterbored spotfaced keyed slotted recessed grooved splined \
    tapered radiused seated affixed torqued lubricated labelled labeled identified serialized primed speed feed bleed \
    nitrided carburized carburised carbonitrided nitrocarburized broached galvanized galvanised molded moulded \
    overmolded forged extruded sintered formed swaged riveted staked soldered glued potted hobbed faced planed sawed \
    profiled contoured beveled bevelled flanged hemmed coined embossed fluted crowned domed filleted relieved \
    burnished brushed buffed blasted sandblasted shotblasted tumbled sanded phosphated chromated chromed alodined \
    electroplated electropolished superfinished metallized metallised sprayed varnished lacquered enameled enamelled \
    laminated impregnated cured quenched normalized normalised stabilized stabilised degreased oiled greased printed \
    lasered balanced mounted bolted sectioned";

/// Each try reads the whole text again.
const WORDS_TRIED_MAX: usize = 64;

/// Phrases that say what must be, or that name a kind of check.
static DEMAND: LazyLock<Regex> = LazyLock::new(|| {
    let state =
        r"(?:(?:cracked|chipped|missing|damaged|broken|bent|dented|scratched|corroded|deformed|leaking|loose) )";
    let any = format!(r"(?:<one>|{state}(?:<thing>|teeth )?)");
    let governor = r"no |keine |zero |without |free (?:of |from )|absence of |remove |reject if |(?:must|shall|should|may) not (?:be |have |show )|(?:check|inspect|inspection|examine|test) for ";
    let phrases = [
        &format!(r"(?:{governor}){any}(?:(?:, {any})*(?:, )?(?:or |nor |and ){any})?(?:allowed |permitted )?"),
        r"no <list><seen>",
        r"<defect>free |(?:<list>)?(?:is |are )?not (?:allowed|permitted) ",
        r"(?:edges?|corners?) (?:(?:must |shall |to )be )?broken ",
        r"(?:(?:must|shall|should|may|do) not |not to )(?:exceed|enter|paint|plate|coat|mask|break|scale|mark) ",
        r"not (?:applicable|required|specified|toleranced) ",
        r"(?:after |post )(?:rework|repair) ",
        r"(?:pass|accept|acc|ok|good|go) (?:/ |- |or )(?:fail|reject|rej|nok|ng|bad|no (?:- )?go|nogo) ",
        r"fail (?:- )?safe |no (?:- )?go (?:gauge|gage|plug|ring|pin|member) ",
    ];
    // The longest phrase that starts at a word must win, so those that end in what was seen come first.
    let pattern = format!(r"\b(?:{}|{})", phrases[1], phrases.join("|"));
    Regex::new(&phrases::expanded(&pattern)).expect("the phrases are fixed")
});
/// As in `N.O.K.`
static INITIALS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\b(\p{L})[./](\p{L})[./](\p{L})\b").expect("the pattern is fixed"));

fn is_trouble(word: &str) -> bool {
    listed(TROUBLE, word) || listed(FURTHER, word)
}

fn has_phrase(words: &[String]) -> bool {
    let clause = format!(" {} ", words.join(" "));
    let mut phrases = TROUBLE_PHRASES.into_iter().chain(FURTHER_PHRASES);
    phrases.any(|phrase| clause.contains(phrase) && clause.contains(&format!(" {phrase}")))
}

/// The words of each clause that are in no [`DEMAND`]. `Ng` is a person, and `NG` a verdict.
fn clauses(text: &str) -> Vec<Vec<String>> {
    let text = text.split_inclusive([' ', '.', ',']).filter(|word| word.trim_end_matches([' ', '.', ',']) != "Ng");
    let text = text.collect::<String>().to_lowercase().replace("n't", " not").replace("n’t", " not");
    let text = INITIALS.replace_all(&text, "$1$2$3");
    let all = words::split(&text);
    let may_demand = all.iter().any(|word| is_trouble(word) || listed("no found detected observed", word));
    let text = if may_demand {
        DEMAND.replace_all(&phrases::tokens(&text, Measure::default()), "; ").into_owned().into()
    } else {
        text
    };
    text.split([',', ';', '.', '\n', '(', ')']).map(words::split).collect()
}

fn is_condemning(words: &[String]) -> bool {
    let is_a_name = |at: usize| match words.get(at + 1) {
        Some(next) if listed(PLACES, next) => false,
        next => listed(NAMES, &words[at]) || listed(QUALIFIERS, &words[at]) && next.is_some(),
    };
    has_phrase(words)
        || words.windows(2).any(|pair| pair[0] == "on" && pair[1] == "hold")
        || words.last().is_some_and(|last| listed("found detected observed", last))
        || (0..words.len()).any(|at| is_trouble(&words[at]) && !is_a_name(at))
}

fn is_participle(word: &str) -> bool {
    word.len() > 4 && word.ends_with("ed") && !listed(DONE, word)
}

/// For a field that holds a name, such as a lot or a program. `MRB hold` condemns, and `Crack test` does not.
pub(crate) fn condemns(text: &str) -> bool {
    remembered!(text, bool, {
        text.contains(char::is_alphabetic)
            && (asides::is_a_fail(text)
                || remarks::reports_trouble(text)
                || clauses(text).iter().any(|words| is_condemning(words)))
    })
}

/// The word for which `is_troubled` holds of the text: the last without which it does not, or else the first of which
/// it holds alone.
pub(crate) fn word_in(text: &str, is_troubled: impl Fn(&str) -> bool) -> Option<String> {
    if !is_troubled(text) {
        return None;
    }
    let words = Vec::from_iter(text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()));
    let without = |word: &str| {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        [&text[..start], &text[start + word.len()..]].concat()
    };
    let needed = words.iter().rev().take(WORDS_TRIED_MAX).find(|word| !is_troubled(&without(word)));
    needed.or_else(|| words.iter().find(|word| is_troubled(word))).map(|&word| word.to_owned())
}

/// For a description. One that ends as `thread stripped` does says what happened, whatever its words.
pub(crate) fn is_condemning_description(text: &str) -> bool {
    remembered!(text, bool, {
        let is_a_report =
            |words: &Vec<String>| is_condemning(words) || words.last().is_some_and(|it| is_participle(it));
        clauses(text).iter().any(is_a_report)
    })
}

/// Whether words that stand where a proper name may could say something of the part instead.
pub(crate) fn may_be_a_statement(text: &str) -> bool {
    words::split(text)
        .iter()
        .any(|word| is_trouble(word) || is_participle(word) || listed("no non deviation exception", word))
}

/// Whether a remark has a word of trouble. One that has none is not therefore harmless.
pub(crate) fn is_adverse(text: &str) -> bool {
    remembered!(text, bool, {
        let has_trouble = |words: &Vec<String>| has_phrase(words) || words.iter().any(|word| is_trouble(word));
        words::has_plain_trouble(text) || condemns(text) || clauses(text).iter().any(has_trouble)
    })
}
