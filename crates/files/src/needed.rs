//! All the options that a refused file needs, as a file to save.
//!
//! A reader stops at its first doubt, and its refusal offers the options that settle that. So this tries an offered option, reads the
//! file again, and goes on. Nothing that it tries is ever loaded, and it leaves each choice to a person: such lines are comments.

use crate::saved::is_a_pattern;
use crate::{Error, Options, trouble};
use regex::Regex;
use std::sync::LazyLock;

const TRIES_MAX: usize = 64;
/// Over all tries, so that a large file's refusal stays quick.
const TRIED_BYTES_MAX: usize = 32 << 20;

const HEAD: &str = "# These are all the options that the file needs. Save the lines, and give that file as --options.\n\
    # Check each line first. Of those that start with \"# --\", take the # off any that is true.";

const CHOICES: [(&str, &[&str]); 7] = [
    ("--blank-field", &["above", "none"]),
    ("--blank-gauge", &["above", "none"]),
    ("--blank-tolerance", &["zero", "open"]),
    ("--date-order", &["day-first", "month-first", "year-first"]),
    ("--decimal", &["point", "comma"]),
    ("--gauge-list", &["one", "several"]),
    ("--lower-tolerance", &["signed", "unsigned"]),
];
/// What a refusal writes where only a person knows the text.
const BLANKS: [&str; 4] = ["HEADING", "LABEL", "FIELD", "TEXT"];

/// A file's text in a refusal, or an offer. The first is matched only so that nothing in it is taken for the second.
static OFFER: LazyLock<Regex> = LazyLock::new(|| {
    let text = r#""(?:[^"\\]|\\.)*""#;
    let option = format!(
        r#"--(?:(?:column|ignore|encoding|missing-serial) [^\s";,]*(?:{text})?|utc-offset \w+=|part '[^']*'|[a-z-]+)"#
    );
    let pattern = format!(
        r"(?<text>{text})|(?:(?<does_not_matter>does not matter(?:, give| with))|give|as in|the part with) (?<offer>{option}(?: {option})*)(?: or (?<other>--column \S+?=(?:{text})))?"
    );
    Regex::new(&pattern).expect("the pattern is fixed")
});

/// A refusal of a column, a label, a QIF element, a K-field or an encoding.
static OF_THE_LAYOUT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"^a column that is not known|is not (?:known|a known field); if it|--encoding windows-1252$"#)
        .expect("the pattern is fixed")
});

/// What one refusal offers.
#[derive(Default)]
struct Offers {
    /// For the saved file.
    lines: Vec<String>,
    /// With which the search goes on.
    trial: Option<String>,
    /// A person need only check the trial, which is then among the lines.
    is_plain: bool,
}

impl Offers {
    fn of(refusal: &Error) -> Offers {
        let (mut offers, mut is_adverse) = (Offers::default(), false);
        for found in OFFER.captures_iter(&refusal.cause) {
            is_adverse |= found.name("text").is_some_and(|text| trouble::is_adverse(text.as_str()));
            for offer in ["offer", "other"].into_iter().filter_map(|name| found.name(name)) {
                offers.add(offer.as_str(), found.name("does_not_matter").is_some());
            }
        }
        offers.lines.dedup();
        // Any other text is the file's content, such as a stray value or a comment, and the next file's may matter.
        let is_of_the_layout = OF_THE_LAYOUT.is_match(&refusal.cause);
        offers.is_plain &= offers.lines.len() == 1 && !is_adverse && is_of_the_layout;
        offers
    }

    fn add(&mut self, offer: &str, does_not_matter: bool) {
        let (name, outside_quotes) =
            (offer.split(' ').next().unwrap_or_default(), offer.split('"').next().unwrap_or_default());
        if let Some((_, choices)) = CHOICES.iter().find(|(choice, _)| *choice == name) {
            self.lines = choices.iter().map(|choice| format!("{name} {choice}")).collect();
            self.trial = self.lines.first().cloned();
        } else if name == "--utc-offset" {
            let zone = offer.strip_prefix("--utc-offset ").unwrap_or_default();
            self.lines.push(format!("{name} {zone}+HH:MM"));
            self.trial = Some(format!("{name} {zone}+00:00"));
        } else if offer == "--part" {
            self.trial.get_or_insert("--part PART".to_owned());
        } else if name == "--missing-serial" {
            self.trial = Some(offer.to_owned());
        } else if !BLANKS.iter().any(|blank| outside_quotes.contains(blank)) && !offer.ends_with('=') {
            self.lines.push(offer.to_owned());
            self.trial = Some(offer.to_owned());
            self.is_plain = does_not_matter || name == "--encoding";
        }
    }
}

/// The lines to save, or None if the file's one refusal says all. `read` must do what refused the file, with other options.
/// `failures` counts the results that can be made out to fail.
pub(crate) fn options(
    given: &Options,
    size_bytes: usize,
    read: impl Fn(&Options) -> Option<Error>,
    failures: impl Fn(&Options) -> usize,
) -> Option<String> {
    let part = given.part.clone().filter(|part| is_a_pattern(part));
    let lasting =
        Options { part, missing_serial: None, rename: false, same_piece: false, one_serial: false, ..given.clone() };
    let (mut lines, mut tried, mut causes) = (lasting.words(), given.clone(), Vec::new());
    let mut settled = 0;
    for tries in 1.. {
        let Some(refusal) = read(&tried) else { break };
        let place = refusal.line.map(|line| format!("line {line}: ")).unwrap_or_default();
        let cause = format!("{place}{}", refusal.cause).replace(char::is_control, " ");
        let Offers { lines: offered, trial, is_plain } = Offers::of(&refusal);
        let (is_new, before) = (!causes.contains(&cause), tried.clone());
        if !is_new || trial.is_none_or(|trial| tried.add_words(&trial, |_, _| Ok(())).is_err()) {
            lines.extend(is_new.then(|| format!("# With some of those, it is still refused: {cause}")));
            lines.push("# It may need more once that is mended.".to_owned());
            settled += usize::from(is_new);
            break;
        }
        let hides_a_failure = is_plain && failures(&tried) < failures(&before);
        lines.push(format!("# {cause}"));
        lines.extend(hides_a_failure.then(|| "# IT SEEMS TO TELL OF A FAILURE, which this would hide:".to_owned()));
        let is_plain = is_plain && !hides_a_failure;
        lines.extend(offered.into_iter().map(|line| if is_plain { line } else { format!("# {line}") }));
        causes.push(cause);
        settled += 1;
        if tries == TRIES_MAX || tries * size_bytes > TRIED_BYTES_MAX {
            lines.push("# It may need more, which a load with these will show.".to_owned());
            break;
        }
    }
    (settled > 1).then(|| format!("{HEAD}\n{}\n", lines.join("\n")))
}
