//! Whether free text says that something is wrong with a part or its inspection. Every reader asks here.

use std::sync::LazyLock;

use regex::Regex;

use crate::words::{self, TROUBLE, TROUBLE_PHRASES, listed};
use crate::{asides, remarks};

/// With [`TROUBLE`], the words that say so.
const FURTHER: &str = "bad notok outtol outoftol outoftolerance outofspec nonconform noncompliant failing failures \
    rejects rejection unsat unsatisfactory unusable faulty flawed oversized undersized blocked segregated abort \
    interrupted unfinished uncalibrated ncmr defekt schlecht mauvais";
const FURTHER_PHRASES: [&str; 5] = ["non complian", "not complian", "out of limit", "out of range", "red tag"];
/// These also name checks, features, operations and people. Where one reports a state, [`remarks`] finds it.
const NAMES: &str = "rework repair ng nogo defect defects crack cracks burr burrs dent scratch damage broken corrosion \
    porosity oversize undersize oversized undersized missing estimated exceed exceeds leaks bent rust riss risse \
    fissure bavure défaut grieta nacharbeit";
/// These name something where a noun follows, as in `hold point` and `incomplete fusion`.
const QUALIFIERS: &str = "hold incomplete void interrupted blocked failure rejection";
const EXCUSES: &str = "no none without free zero check inspect";
/// Only these, other trouble, and the members of a list may stand between an excuse and what it excuses.
const LINKS: &str = "or nor and for of from any all visible visual obvious apparent sign signs evidence indication \
    indications surface edge edges sharp loose further other major minor handling thread part parts";
/// A denial tells of trouble, unless one of these follows.
const HARMLESS_DENIALS: &str = "applicable required needed necessary critical specified toleranced used to for a an";
/// With one of these, a name says what must be, and not what is.
const DEMANDS: &str = "must shall should may be do if any whether check inspect verify ensure allowed permitted";

/// Kinds of check, such as `pass/fail`, and names that only hold a word of trouble.
static CHOICE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern =
        r"\b(?:pass|accept|acc|ok|good|go)\s*(?:/|-|or)\s*(?:fail|reject|rej|nok|ng|bad|no[ -]?go)\b|\bfail[ -]?safe";
    Regex::new(pattern).expect("the pattern is fixed")
});
/// As in `N.O.K.`
static INITIALS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\b(\p{L})[./](\p{L})[./](\p{L})\b").expect("the pattern is fixed"));

fn clauses(text: &str) -> Vec<Vec<String>> {
    let text = text.to_lowercase().replace("n't", " not").replace("n’t", " not").replace(" - ", ";");
    let text = CHOICE.replace_all(&text, "");
    let text = INITIALS.replace_all(&text, "$1$2$3");
    text.split([',', ';', '.', '\n', '–', '—', '(', ')', '!']).map(words::split).collect()
}

fn is_trouble(word: &str) -> bool {
    listed(TROUBLE, word) || listed(FURTHER, word)
}

/// As in `no nicks or burrs`, `burr free` and `after rework`, but not `no thread so scrapped` or `check shows crack`.
fn is_excused(words: &[String], at: usize) -> bool {
    let word = |at: usize| words.get(at).map_or("", String::as_str);
    let is_link = |at| listed(LINKS, word(at)) || is_trouble(word(at)) || listed("or nor and", word(at + 1));
    let excuse = (at.saturating_sub(6)..at).rfind(|&before| listed(EXCUSES, word(before)));
    // What was done with a part is denied only directly.
    let is_an_outcome = listed("scrapped rejected failed fails quarantined", word(at));
    let holds = |excuse: usize| match word(excuse) {
        "no" | "none" | "zero" if is_an_outcome => (excuse + 1..at).all(|it| word(it) == "parts"),
        _ => !is_an_outcome && (excuse + 1..at).all(is_link),
    };
    excuse.is_some_and(holds)
        || at > 0 && listed("after post", word(at - 1)) && listed("rework repair", word(at))
        || at > 0 && word(at - 1) == "not"
        || word(at + 1) == "free"
}

fn has_phrase(words: &[String], counts: impl Fn(&str) -> bool) -> bool {
    let clause = format!(" {} ", words.join(" "));
    let mut phrases = TROUBLE_PHRASES.into_iter().chain(FURTHER_PHRASES);
    phrases.any(|phrase| clause.contains(phrase) && counts(phrase) && clause.contains(&format!(" {phrase}")))
}

/// For a remark or a title.
pub(crate) fn is_adverse(text: &str) -> bool {
    let is_adverse = |words: &Vec<String>| {
        let denies = |at: usize| {
            listed("not cannot unable too nicht", &words[at])
                && !(words[at] == "not" && words.get(at + 1).is_some_and(|next| listed(HARMLESS_DENIALS, next)))
                && !words[..at].iter().any(|word| listed("must shall should may need", word))
        };
        has_phrase(words, |_| true)
            || (0..words.len()).any(|at| denies(at) || is_trouble(&words[at]) && !is_excused(words, at))
    };
    words::is_keyed_trouble(text)
        || asides::is_a_fail(text)
        || remarks::reports_trouble(text)
        || clauses(text).iter().any(is_adverse)
}

fn is_condemning(words: &[String]) -> bool {
    let is_a_name = |at: usize| {
        let is_before_a_noun = words.get(at + 1).is_some_and(|next| !listed("for pending until by at per", next));
        listed(NAMES, &words[at]) || listed(QUALIFIERS, &words[at]) && is_before_a_noun
    };
    has_phrase(words, |phrase| phrase != "no go")
        || words.windows(2).any(|pair| pair[0] == "on" && pair[1] == "hold")
        || (0..words.len()).any(|at| is_trouble(&words[at]) && !is_a_name(at) && !is_excused(words, at))
}

/// For a field that holds a name, such as a lot or a program. `MRB hold` condemns, and `Crack test` does not.
pub(crate) fn condemns(text: &str) -> bool {
    text.contains(char::is_alphabetic)
        && (asides::is_a_fail(text)
            || remarks::reports_trouble(text)
            || clauses(text).iter().any(|words| is_condemning(words)))
}

/// For a description, which may also make a demand, as `Reject if cracked` does.
pub(crate) fn is_condemning_description(text: &str) -> bool {
    let is_a_demand = |words: &[String]| words.iter().any(|word| listed(DEMANDS, word));
    let clauses = clauses(text);
    // In `No cracked, chipped or missing teeth`, the first word governs the rest.
    let mut stated = clauses.iter().take_while(|words| !words.first().is_some_and(|word| listed(EXCUSES, word)));
    stated.any(|words| !is_a_demand(words) && is_condemning(words))
}
