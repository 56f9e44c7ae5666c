//! Words that people and machines use for verdicts, units and trouble.

use crate::remembered::remembered;
pub(crate) use twinlaw_history::entry::Verdict;
use twinlaw_history::units;

const PASSES: &str = "pass passed p ok accept accepted acceptable acc go good conforming conforms conform complies \
    intol intolerance inspec io";
const FAILS: &str = "fail failed f nok notok ng reject rejected rej nogo bad nonconforming nonconform oot outtol \
    outoftol outoftolerance outofspec nio scrap scrapped rework";
/// In free text, these say that something is wrong, unless one of `EXCUSES` comes shortly before.
pub(crate) const TROUBLE: &str = "fail fails failed failure reject rejected rej scrap scrapped rework repair nok ng nio oot oos \
    nogo nonconforming nonconformance nonconformity ncr mrb quarantine quarantined hold invalid void aborted \
    incomplete suspect discrepant discrepancy defect defects defective crack cracks cracked burr burrs dent dented \
    scratch scratched damage damaged broken corrosion porosity oversize undersize missing wrong expired overdue \
    estimated skipped waiver concession unacceptable exceed exceeds exceeded leaks leaking leaked bent chipped pitted \
    rust rusty corroded fractured gouged warped deformed ausschuss nacharbeit gesperrt riss risse fehlerhaft beschädigt fissure fissuré rebut rebuté refusé bavure \
    défaut rechazado grieta scarto";
pub(crate) const TROUBLE_PHRASES: [&str; 27] = [
    "out of tol",
    "out of spec",
    "out of cal",
    "not ok",
    "no go",
    "no good",
    "non conform",
    "not conform",
    "not accept",
    "not pass",
    "not measured",
    "not inspected",
    "not checked",
    "not valid",
    "not free",
    "do not ",
    "not in tol",
    "not in spec",
    "not within",
    "not approved",
    "outside tol",
    "outside spec",
    "outside limit",
    "hors tol",
    "no conforme",
    "nicht in ordnung",
    "nicht io",
];
const EXCUSES: &str = "no none without free zero check inspect";

/// Units of one sign. The laws keep their case.
const SHORT_UNITS: [&str; 3] = ["m", "g", "%"];

/// Whether a list of words with spaces between them has this one.
pub(crate) fn listed(list: &str, word: &str) -> bool {
    let is_whole = |(at, _): (usize, &str)| {
        (at == 0 || list[..at].ends_with(' ')) && matches!(list.as_bytes().get(at + word.len()), None | Some(b' '))
    };
    // Most words are in no list, and the first test is much the quicker.
    list.contains(word) && !word.contains(' ') && list.match_indices(word).any(is_whole)
}

pub(crate) fn verdict(word: &str) -> Option<Verdict> {
    remembered!(word, Option<Verdict>, {
        let word = word.to_lowercase().replace(['.', ' ', '-', '_'], "");
        [(PASSES, Verdict::Pass), (FAILS, Verdict::Fail)].into_iter().find(|(list, _)| listed(list, &word)).map(|v| v.1)
    })
}

/// Of two verdicts on one thing, a fail wins.
pub(crate) fn worse(a: Option<Verdict>, b: Option<Verdict>) -> Option<Verdict> {
    a.filter(|&a| a == Verdict::Fail).or(b).or(a)
}

/// Whether the text is a way to write that there is nothing to state.
pub(crate) fn is_nothing(text: &str) -> bool {
    let is_it = |none: &&str| text.eq_ignore_ascii_case(none);
    text.len() <= 4 && ["-", "--", "---", "–", "—", "n/a", "na", "n.a.", "none"].iter().any(is_it)
}

/// The runs of letters and digits, in lower case.
pub(crate) fn split(text: &str) -> Vec<String> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

/// As in `no cracks or burrs`, `burr free` and `after rework`, but not `hole no 3 cracked`.
fn is_excused(words: &[String], at: usize) -> bool {
    let before = &words[at.saturating_sub(3)..at];
    // `Check for cracks` is an instruction, and `check failed` is a result.
    let is_result = words[at].starts_with("fail") && before.iter().all(|word| !listed("no none", word));
    let is_about_a_number = before.iter().any(|word| word.starts_with(char::is_numeric));
    before.iter().any(|word| listed(EXCUSES, word)) && !is_about_a_number && !is_result
        || before.last().is_some_and(|word| listed("after post", word)) && listed("rework repair", &words[at])
        || words.get(at + 1).is_some_and(|word| word == "free")
}

/// Whether the text has a word of trouble that no word just before it excuses. [`is_adverse`](crate::trouble::is_adverse) finds more.
pub(crate) fn has_plain_trouble(text: &str) -> bool {
    remembered!(text, bool, {
        let text = text.to_lowercase().replace("go/no", "").replace("n.i.o", "nio").replace("i.o.", "io");
        text.split([',', ';', '.', '\n']).map(split).any(|words| {
            let clause = format!(" {} ", words.join(" "));
            (0..words.len()).any(|at| listed(TROUBLE, &words[at]) && !is_excused(&words, at))
                || TROUBLE_PHRASES.iter().any(|phrase| clause.contains(&format!(" {phrase}")))
        })
    })
}

/// Whether `name` stands in the text, and not within a longer name. `G-7` is in `Mic G-7`, and not in `G-71`.
pub(crate) fn has_name(text: &str, name: &str) -> bool {
    let (text, name) = (text.to_lowercase(), name.to_lowercase());
    let runs_on = |c: char| c.is_alphanumeric() || c == '-';
    text.match_indices(&name)
        .any(|(at, _)| !text[..at].ends_with(runs_on) && !text[at + name.len()..].starts_with(runs_on))
}

/// Whether the text stands for another cell's, as `"`, `-do-` and `same as above` do.
pub(crate) fn is_ditto(text: &str) -> bool {
    remembered!(text, bool, {
        let words = split(text);
        let is_pointer =
            |word: &String| listed("above same ditto dito dto do idem previous prev before oben saa", word);
        match &words[..] {
            _ if matches!(text, "//" | "s.o." | "s. o.") => true,
            [] => text.contains(['↓', '|', '"', '\'', '“', '”', '„', '〃', '″', '^', '↑', ',']),
            [first, second, ..] if first == "same" && second == "as" => true,
            _ => {
                let is_filler =
                    |word: &String| listed("as see like the row line gauge gage lot heat batch wie siehe", word);
                words.iter().any(is_pointer) && words.iter().all(|word| is_pointer(word) || is_filler(word))
            }
        }
    })
}

/// The usual spelling of a unit that is known.
pub(crate) fn unit(text: &str) -> Option<&'static str> {
    remembered!(text, Option<&'static str>, {
        let text = text.to_lowercase();
        units::usual(text.as_bytes()).or_else(|| SHORT_UNITS.into_iter().find(|&it| it == text))
    })
}

/// The spelling itself, in lower case, if it is that of a known unit.
pub(crate) fn unit_as_spelled(text: &str) -> Option<&'static str> {
    let text = text.to_lowercase();
    let mut spellings = units::SPELLINGS.into_iter().chain(SHORT_UNITS).flat_map(|it| it.split(' '));
    spellings.find(|&spelling| spelling == text)
}

/// The one unit that several places in a file state, as the first of them spells it.
pub(crate) fn one_unit<'a>(stated: impl IntoIterator<Item = Option<&'a str>>) -> Result<Option<&'a str>, String> {
    let mut stated = stated.into_iter().flatten();
    let Some(first) = stated.next() else { return Ok(None) };
    let usual = |text: &'a str| unit(text).or_else(|| crate::units::further(text)).unwrap_or(text);
    match stated.find(|&other| other != first && usual(other) != usual(first)) {
        Some(other) => Err(format!("different units, {} and {}", first.escape_debug(), other.escape_debug())),
        None => Ok(Some(first)),
    }
}
