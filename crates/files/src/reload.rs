//! What a part's history already holds of a file, and what the file adds to that.
//!
//! A key shows only that a file was loaded, and not what was read from it. Nor has every earlier load a key that can be
//! worked out, and a file may have grown or been saved anew since.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::Patches;
use crate::earlier::Patch;
use crate::rework::{Reworks, Stale};

/// The name of a file that came on standard input.
const PIPED: &str = "stdin";

/// What the histories of a file's parts say of it. Each text is a `source`.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// A recorded value, if the parts have the file's values from the same lines of a file that may be this one, or all
    /// that this one had before it grew.
    pub earlier: Option<String>,
    /// The lines of the JSON Lines, from 1, that such a file adds: those of its new rows, and its new failures.
    pub news: BTreeSet<usize>,
    /// Those of them that are failures which the parts do not have at all.
    pub unheld: BTreeSet<usize>,
    /// A patch that its part does not have as it is read now, with its line. One that is no news comes first.
    pub missing: Option<(usize, String)>,
    /// A patch that its part has with another time, by which no recall could miss it.
    pub redated: Option<String>,
    pub stale: Vec<Stale>,
}

/// What is known of the whole file so far.
#[derive(Default)]
struct Tally {
    found: Comparison,
    missing: Vec<(usize, String)>,
    has_fresh_values: bool,
    /// The lines of undated failures that were disposed of and measured again. Beside new rows, they may be new too.
    in_doubt: Vec<usize>,
    /// This tablet has recorded one of the values.
    is_own: bool,
    /// Whether it recorded any values from a file of this name that are in this one, and any that are not.
    has_kept: bool,
    has_changed: bool,
}

impl Patches {
    /// Compares a file with the histories of its parts. `trail` gives the lines of a part's trail.
    ///
    /// `writer` is the tablet's id. A file that only another tablet has recorded, just as it is, counts again.
    pub fn compare<Lines: Iterator<Item = Result<String, E>>, E>(
        &self,
        writer: &str,
        mut trail: impl FnMut(&str) -> Result<Lines, E>,
    ) -> Result<Comparison, E> {
        let (mut parts, mut indexes) = (Vec::<Vec<Patch>>::new(), HashMap::new());
        for (line, text) in (1..).zip(self.json_lines.lines()) {
            let Some(mut patch) = Patch::parse(text).filter(|it| self.is_converted || it.kind() == "measure") else {
                continue;
            };
            patch.line = line;
            let index = *indexes.entry(patch.part.clone()).or_insert(parts.len());
            parts.resize_with(parts.len().max(index + 1), Vec::new);
            parts[index].push(patch);
        }
        let mut tally = Tally::default();
        for own in parts {
            let (mut held, mut reworks) = (Vec::new(), Reworks::default());
            for line in trail(&own[0].part)? {
                let line = line?;
                match Patch::parse(&line) {
                    Some(patch) => held.push(patch),
                    None => reworks.see(&line),
                }
            }
            tally.found.stale.extend(reworks.stale(&own, &held));
            if self.is_converted {
                tally.add(&own, &held, &reworks, writer);
            }
        }
        Ok(tally.finish())
    }

    /// Only those lines of the JSON Lines. The others are left empty, so that each keeps its number.
    pub fn only(&self, lines: &BTreeSet<usize>) -> String {
        let kept = (1..).zip(self.json_lines.lines()).map(|(line, text)| if lines.contains(&line) { text } else { "" });
        kept.flat_map(|text| [text, "\n"]).collect()
    }
}

impl Tally {
    fn add(&mut self, own: &[Patch], held: &[Patch], reworks: &Reworks, writer: &str) {
        let mut rows = BTreeMap::<_, (Vec<&Patch>, Vec<&Patch>)>::new();
        own.iter().for_each(|patch| rows.entry(patch.place().map(|it| it.line)).or_default().0.push(patch));
        let name = own[0].place().map_or("", |place| place.file);
        let has_the_name = |it: &Patch| it.place().is_some_and(|it| [name, PIPED].contains(&it.file) || name == PIPED);
        for (patch, place) in held.iter().filter_map(|patch| Some((patch, patch.place()?))) {
            let row = rows.get_mut(&Some(place.line));
            let is_in_the_file = row.as_ref().is_some_and(|row| row.0.iter().any(|own| own.may_be(patch)));
            let is_own = patch.writer.as_deref().is_none_or(|its| its == writer);
            row.into_iter().for_each(|row| row.1.push(patch));
            if is_in_the_file {
                self.is_own |= is_own;
                self.found.earlier = self.found.earlier.take().or_else(|| patch.source.clone());
            }
            if is_own && patch.kind() == "measure" && has_the_name(patch) {
                self.has_kept |= is_in_the_file;
                self.has_changed |= !is_in_the_file;
            }
        }
        let is_measured_elsewhere = |patch: &Patch| {
            held.iter()
                .rfind(|it| it.kind() == "measure" && it.is_about_the_same(patch))
                .is_some_and(|it| !has_the_name(it))
        };
        for (own, held) in rows.into_values() {
            let is_held = own.iter().any(|patch| held.iter().any(|it| patch.may_be(it)));
            let is_fresh = !is_held && own.iter().any(|patch| patch.kind() == "measure");
            self.has_fresh_values |= is_fresh;
            self.found.news.extend(own.iter().filter(|_| is_fresh).map(|patch| patch.line));
            // A note bears on no status, and earlier releases made none of a remark.
            for patch in own.into_iter().filter(|patch| patch.kind() != "note") {
                let source = || patch.source.clone().unwrap_or_default();
                let same = Vec::from_iter(held.iter().filter(|it| patch.is(it) || patch.is_covered_by(it)));
                self.missing.extend(same.is_empty().then(|| (patch.line, source())));
                let is_settled = !same.is_empty() && same.iter().all(|it| reworks.is_disposed(it));
                if same.is_empty() && patch.is_failure() {
                    self.found.news.insert(patch.line);
                    self.found.unheld.insert(patch.line);
                } else if is_settled && !same.iter().any(|it| has_the_name(it)) {
                    // What another file said has been disposed of, so this one says it anew.
                    self.found.news.insert(patch.line);
                } else if is_settled && patch.instant().is_none() && is_measured_elsewhere(patch) {
                    self.in_doubt.push(patch.line);
                }
                if self.found.redated.is_none() && !held.iter().any(|it| patch.is(it)) {
                    self.found.redated = Some(source());
                }
            }
        }
    }

    fn finish(mut self) -> Comparison {
        self.found.news.extend(self.in_doubt.iter().filter(|_| self.has_fresh_values));
        let is_the_file = !self.has_fresh_values || self.has_kept && !self.has_changed;
        let earlier = self.found.earlier.filter(|_| is_the_file && (self.is_own || !self.missing.is_empty()));
        let missing = self
            .missing
            .into_iter()
            .min_by_key(|(line, _)| (self.found.unheld.contains(line), self.found.news.contains(line), *line));
        Comparison { earlier, missing, ..self.found }
    }
}
