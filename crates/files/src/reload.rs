//! What a part's history already holds of a file, and what the file adds to that.
//!
//! A key shows only that a file was loaded, and not what was read from it. Nor has every earlier load a key that can be
//! worked out, and a file may have grown or been saved anew since.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::Patches;
use crate::earlier::Patch;
use crate::pairing;
use crate::rework::{Reworks, Stale};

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
    /// A recorded value, if nothing shows whether the file repeats it beside new rows, or has measured it again.
    pub undecided: Option<String>,
    pub stale: Vec<Stale>,
    /// The lines whose results the parts do not have yet.
    unsaved: BTreeSet<usize>,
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
    /// It has recorded one of them with the same time of day.
    is_certain: bool,
    /// What has become of the values that it recorded from a file of this name, and from each other file.
    named: Fate,
    others: BTreeMap<String, Fate>,
    /// A value with no time of day that is taken for an old one although it stands on another line.
    moved: Option<String>,
}

#[derive(Default)]
struct Fate {
    /// One that is in this file.
    kept: Option<String>,
    /// Any that is not.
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
            let Some(mut patch) =
                Patch::parse(text).filter(|it| self.is_converted || matches!(it.kind(), "measure" | "flag"))
            else {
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
            } else {
                let mut alike = HashMap::<_, Vec<&Patch>>::new();
                held.iter().for_each(|it| alike.entry(it.gist()).or_default().push(it));
                let is_held = |own: &Patch| alike.get(&own.gist()).into_iter().flatten().any(|it| own.is(it));
                tally.found.unsaved.extend(own.iter().filter(|it| !is_held(it)).map(|it| it.line));
            }
        }
        Ok(tally.finish())
    }

    /// The lines of the failures that the parts lack. `reading` gives a part's reading, whose plan may fail a value.
    pub fn failures<E>(
        &self,
        found: &Comparison,
        mut reading: impl FnMut(&str) -> Result<serde_json::Value, E>,
    ) -> Result<BTreeSet<usize>, E> {
        let (mut failures, mut readings) = (BTreeSet::new(), HashMap::new());
        for (line, text) in (1..).zip(self.json_lines.lines()) {
            let Some(patch) = Patch::parse(text).filter(|_| found.unsaved.contains(&line)) else { continue };
            if !readings.contains_key(&patch.part) {
                readings.insert(patch.part.clone(), reading(&patch.part)?);
            }
            failures.extend((patch.is_failure() || patch.fails_the_plan(&readings[&patch.part])).then_some(line));
        }
        Ok(failures)
    }

    /// Only those lines of the JSON Lines. The others are left empty, so that each keeps its number.
    pub fn only(&self, lines: &BTreeSet<usize>) -> String {
        let kept = (1..).zip(self.json_lines.lines()).map(|(line, text)| if lines.contains(&line) { text } else { "" });
        kept.flat_map(|text| [text, "\n"]).collect()
    }
}

impl Tally {
    fn add(&mut self, own: &[Patch], held: &[Patch], reworks: &Reworks, writer: &str) {
        let name = own[0].place().map_or("", |place| place.file);
        let has_the_name = |it: &Patch| pairing::has_the_name(it, name);
        let is_own = |it: &Patch| it.writer.as_deref().is_none_or(|its| its == writer);
        let rows = pairing::rows(own, held, name);
        let (mut kept, mut has_fresh_values) = (HashSet::new(), false);
        for row in rows.iter().filter(|row| row.has_values()) {
            let old = row.kept();
            has_fresh_values |= old.is_empty();
            for patch in old {
                kept.insert(std::ptr::from_ref(patch));
                self.is_own |= is_own(patch);
                self.found.earlier = self.found.earlier.take().or_else(|| patch.source.clone());
                if row.is_at_the_moment_of(patch) {
                    self.is_certain |= is_own(patch);
                } else if row.has_moved && is_own(patch) {
                    self.moved = self.moved.take().or_else(|| patch.source.clone());
                }
            }
        }
        self.has_fresh_values |= has_fresh_values;
        let mut renewed = HashSet::new();
        for patch in held.iter().rev().filter(|it| is_own(it) && it.kind() == "measure") {
            let Some(place) = patch.place() else { continue };
            let is_named = has_the_name(patch);
            let fate = if is_named { &mut self.named } else { self.others.entry(place.file.to_owned()).or_default() };
            if kept.contains(&std::ptr::from_ref(patch)) {
                fate.kept.clone_from(&patch.source);
                renewed.insert((place.file, patch.subject()));
            } else if has_fresh_values || !is_named {
                // A log that was begun anew lacks the values of the log before it.
                fate.has_changed |= !renewed.contains(&(place.file, patch.subject()));
            }
        }
        let is_measured_elsewhere = |patch: &Patch| {
            held.iter()
                .rfind(|it| it.kind() == "measure" && it.is_about_the_same(patch))
                .is_some_and(|it| !has_the_name(it))
        };
        for row in &rows {
            let (own, held) = (&row.own, &row.held);
            let is_fresh = row.has_values() && row.kept().is_empty();
            let is_certain = held.iter().any(|it| row.is_at_the_moment_of(it));
            self.found.news.extend(own.iter().filter(|_| is_fresh).map(|patch| patch.line));
            // A note bears on no status, and earlier releases made none of a remark.
            for patch in own.iter().filter(|patch| patch.kind() != "note") {
                let source = || patch.source.clone().unwrap_or_default();
                let same = Vec::from_iter(held.iter().filter(|it| patch.is(it) || patch.is_covered_by(it)));
                self.missing.extend(same.is_empty().then(|| (patch.line, source())));
                let is_settled = !is_certain && !same.is_empty() && same.iter().all(|it| reworks.is_disposed(it));
                self.found.unsaved.extend((same.is_empty() || is_settled && is_fresh).then_some(patch.line));
                if same.is_empty() && patch.is_failure() {
                    self.found.news.insert(patch.line);
                    self.found.unheld.insert(patch.line);
                } else if is_settled && !same.iter().any(|it| has_the_name(it)) {
                    // What another file said has been disposed of, so this one says it anew.
                    self.found.news.insert(patch.line);
                    self.found.unsaved.insert(patch.line);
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
        self.found.unsaved.extend(self.in_doubt.iter().filter(|_| self.has_fresh_values));
        let has_grown = |fate: &Fate| fate.kept.clone().filter(|_| self.has_fresh_values && !fate.has_changed);
        let is_the_file = !self.has_fresh_values || self.is_certain || has_grown(&self.named).is_some();
        let undecided = if is_the_file {
            self.moved.filter(|_| self.has_fresh_values)
        } else {
            self.others.values().find_map(has_grown)
        };
        let earlier = self.found.earlier.filter(|_| is_the_file && (self.is_own || !self.missing.is_empty()));
        let missing = self
            .missing
            .into_iter()
            .min_by_key(|(line, _)| (self.found.unheld.contains(line), self.found.news.contains(line), *line));
        Comparison { earlier, missing, undecided, ..self.found }
    }
}
