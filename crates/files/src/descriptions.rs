//! A description belongs to a characteristic, so it is the same for each part. Words that only a few parts have are
//! about those parts, whatever they are.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};

use crate::number::{Decimal, Limits};
use crate::sheet::{Measure, Origin};
use crate::text_map::{TextNumber, TextNumbers};
use crate::{phrases, words};

/// Only the commonest words are searched for abbreviations.
const USUAL_WORDS_MAX: usize = 32;

/// As `dia` does `diameter`, and `thd` does `thread`. `thread` is a word of its own beside `threadbare`.
fn abbreviates(short: &str, word: &str) -> bool {
    let mut letters = word.chars();
    let is_contracted = !short.contains(['a', 'e', 'i', 'o', 'u'])
        && short.chars().next() == word.chars().next()
        && short.chars().all(|own| letters.any(|it| it == own));
    (3..=4).contains(&short.chars().count()) && (word.starts_with(short) || is_contracted)
}

/// A part number, a characteristic, a feature and limits.
type Subject = ([Option<TextNumber>; 3], [Option<Decimal>; 2]);

pub(crate) struct Described {
    pub line: usize,
    part: usize,
    pub text: String,
}

#[derive(Default)]
pub(crate) struct Descriptions(foldhash::HashMap<Subject, Vec<Described>>, TextNumbers);

impl Descriptions {
    pub fn add(&mut self, origin: Origin, part: usize, result: Measure, text: &str) {
        let Limits { lower, upper } = result.limits;
        let names = [origin.number, Some(result.characteristic), result.feature].map(|name| self.1.of_any(name));
        let subject = (names, [lower, upper]);
        self.0.entry(subject).or_default().push(Described { line: origin.line, part, text: text.to_owned() });
    }

    /// Those with a word that at most half of the parts have, each with that word, in the file's order.
    pub fn odd(self) -> Vec<(Described, String)> {
        let mut odd = Vec::new();
        for mut rows in self.0.into_values().filter(|rows| rows.iter().any(|it| it.text != rows[0].text)) {
            // A merged cell gives its text only once.
            if !rows[0].text.is_empty() {
                rows.retain(|it| !it.text.is_empty());
            }
            let words =
                |it: &Described| words::split(&it.text).into_iter().filter(|word| !word.contains(char::is_numeric));
            let mut parts = HashMap::<_, HashSet<_>>::new();
            rows.iter().for_each(|it| words(it).for_each(|word| _ = parts.entry(word).or_default().insert(it.part)));
            let count = rows.iter().map(|it| it.part).collect::<BTreeSet<_>>().len();
            let mut usual = Vec::from_iter(parts.iter());
            usual.sort_by_key(|&(word, parts)| (Reverse(parts.len()), word));
            usual.truncate(USUAL_WORDS_MAX);
            let is_rare = |word: &str| {
                let forms = usual.iter().filter(|(other, _)| abbreviates(word, other) || abbreviates(other, word));
                let others = HashSet::<_>::from_iter(forms.flat_map(|it| it.1).filter(|it| !parts[word].contains(it)));
                (parts[word].len() + others.len()) * 2 <= count
            };
            let rare = HashSet::<_>::from_iter(parts.keys().filter(|word| is_rare(word)));
            let own =
                rows.into_iter().filter_map(|it| words(&it).find(|word| rare.contains(word)).map(|word| (it, word)));
            odd.extend(own.filter(|(it, _)| !phrases::is_harmless(&it.text, Measure::default())));
        }
        odd.sort_by_key(|it| it.0.line);
        odd
    }
}
