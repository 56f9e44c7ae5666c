//! What a file adds to its parts' histories.
//!
//! A key shows only that the very same file was loaded. So each result is [counted](crate::pairing) against those that
//! its part has. One with no twin is new. One with a twin is never saved, unless the user says that it was measured
//! again. It is plainly the old one if it has the same time of day, or if the file has only grown or been sorted and
//! nothing has become of the twin. Otherwise the user is asked.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde_json::Value;

use crate::Patches;
use crate::earlier::{Patch, Timing};
use crate::free_text::UNREAD_REMARK;
use crate::pairing::{self, Pairing};
use crate::report::quoted;
use crate::trail::Trail;

const OLD_OR_AGAIN: &str = "if it is the old one, give --only-new; if the whole file was measured again, give --again";
const WRONG_OR_STANDS: &str = "if that was wrong, withdraw it first; if it stands, give --only-new";
const FURTHER_OR_AGAIN: &str = "if it is a further sample, give --only-new; if it was measured again, load its row as \
    a file of its own, with the sample that it replaces";

/// Why a file can be read in two ways, and what settles that.
type Doubt = (String, &'static str);

/// What a tablet knows of parts.
pub trait Histories {
    type Error;
    /// Gives `see` each line of a part's trail.
    fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<(), Self::Error>;
    fn reading(&self, part: &str) -> Result<Value, Self::Error>;
    /// Whether a load has marked this key.
    fn is_marked(&self, _key: &str) -> Result<bool, Self::Error> {
        Ok(false)
    }
}

/// What the histories of a file's parts say of it. Lines are those of the JSON Lines, from 1.
#[derive(Debug, Default)]
pub struct Comparison {
    /// The source of a recorded result that the file repeats.
    pub earlier: Option<String>,
    /// The lines that repeat what is recorded.
    pub old: BTreeSet<usize>,
    /// The lines of the other results. In JSON Lines, only of those that their parts lack.
    pub unsaved: BTreeSet<usize>,
    /// The lines of the new fixes of each value that they leave failing. The last fix counts, so they go together.
    pub failing_fixes: BTreeSet<usize>,
    /// The lines of the fixes that their parts have, perhaps from a refusal.
    pub old_fixes: BTreeSet<usize>,
    pub doubt: Option<Doubt>,
    /// The old lines with no time of their own that it would do harm to leave out, if they are new after all: what may
    /// fail, and whatever in JSON Lines is no result. Only [a key](Patches::keys_of_starts) shows that they are old.
    pub unproven: BTreeSet<usize>,
    /// The lines of new values with no date that would answer an open rework, and whether the part has had each before.
    pub early: Vec<(usize, bool)>,
    /// The lines of old failures that still await their disposition.
    pub awaiting: BTreeSet<usize>,
    /// The lines that the parts do not have as they are read now, at whatever time, with their sources.
    pub missing: Vec<(usize, String)>,
    /// The source of a patch that its part has with another time, by which no recall could miss it.
    pub redated: Option<String>,
    /// The lines that the parts have in no form.
    pub unheld: BTreeSet<usize>,
    /// The key to mark once the file is loaded, so that its empty rows raise no doubt when it grows.
    pub empty_rows_key: Option<String>,
    /// The new sample of each line whose own was taken.
    samples: HashMap<usize, Option<String>>,
}

impl Comparison {
    /// The first of two doubts. `--only-new` settles both, so one about a changed row must not hide the other.
    pub fn both(first: Option<Doubt>, second: Option<Doubt>) -> Option<Doubt> {
        match (first, second) {
            (Some((changed, WRONG_OR_STANDS)), Some((cause, fix))) => {
                Some((format!("{changed} ({WRONG_OR_STANDS}); also, {cause}"), fix))
            }
            (first, second) => first.or(second),
        }
    }
}

/// What depends on all of a file's parts.
#[derive(Default)]
struct Tally {
    found: Comparison,
    doubts: Vec<(usize, String, &'static str)>,
    /// The line of each repeated result with no time of day, and the recorded name and source of its twin.
    untimed: Vec<(usize, String, String)>,
    /// The recorded names of the files that have a value which this one lacks.
    others: HashSet<String>,
    /// Repeated failures that were disposed of, and whether their characteristic was measured since.
    settled: Vec<(usize, bool)>,
    /// The line, characteristic and time of each repeated failure that has its twin's time.
    timed_failures: Vec<(usize, Option<String>, Option<i64>)>,
    /// The same for passes.
    timed_passes: Vec<(usize, Option<String>, Option<i64>)>,
    /// The lines of values from another file that only a plan could fail, where there is none.
    /// Each has its time, if that is its twin's.
    bare: Vec<(usize, Option<i64>)>,
    /// The times of the new results.
    new_times: HashSet<i64>,
    /// The first row that has each time, and whether another has it too.
    rows_at: HashMap<i64, (Option<usize>, bool)>,
    /// How many parts have each time.
    parts_at: HashMap<i64, usize>,
    /// The times of the recorded values that the file lacks.
    lost_times: HashSet<i64>,
    /// The line and row of each repeated remark about a whole part.
    remarks: Vec<(usize, Option<usize>)>,
    last_value_row: Option<usize>,
    /// The ids of the recorded patches that the file has, and the names of their files.
    twins: HashSet<String>,
    repeated_files: HashSet<String>,
    /// The line of each passing value that has the time of a lost one, with that one's file.
    changed: Vec<(usize, String)>,
    /// The row that is now empty, and the source of the value that it had.
    emptied: Option<(usize, String)>,
    /// How many parts the file has.
    parts: usize,
    repeats_more: bool,
    has_news: bool,
}

/// A part's reading, which is asked for only if it is needed.
struct Reading<'a, H> {
    histories: &'a H,
    part: String,
    value: Option<Value>,
}

impl<H: Histories> Reading<'_, H> {
    fn get(&mut self) -> Result<&Value, H::Error> {
        let value = self.value.take().map_or_else(|| self.histories.reading(&self.part), Ok)?;
        Ok(self.value.insert(value))
    }

    fn fails(&mut self, patch: &Patch) -> Result<bool, H::Error> {
        Ok(patch.is_failure() || patch.kind() == "measure" && patch.fails_the_plan(self.get()?))
    }

    /// With no plan here, nothing shows that a bare value passes.
    fn cannot_judge(&mut self, patch: &Patch) -> Result<bool, H::Error> {
        Ok(patch.is_bare() && self.get()?["revisions"].as_array().is_none_or(Vec::is_empty))
    }

    fn is_open(&mut self, finding: &str) -> Result<bool, H::Error> {
        Ok(self.get()?["open_findings"].as_array().into_iter().flatten().any(|it| it["id"] == *finding))
    }
}

impl Patches {
    /// The patches of each part.
    fn by_part(&self) -> Vec<Vec<Patch>> {
        let (mut parts, mut indexes) = (Vec::<Vec<Patch>>::new(), HashMap::new());
        for (line, text) in (1..).zip(self.json_lines.lines()) {
            let Some(mut patch) = Patch::parse(text).filter(|it| it.is_a_result() || !self.are_events) else {
                continue;
            };
            (patch.line, patch.sampling) = (line, self.hints.samplings.get(line - 1).cloned().flatten());
            let index = *indexes.entry(patch.part.clone()).or_insert(parts.len());
            parts.resize_with(parts.len().max(index + 1), Vec::new);
            parts[index].push(patch);
        }
        parts
    }

    /// Compares a file with the histories of its parts.
    ///
    /// `writer` is the tablet's id. What only another tablet has recorded counts again, unless it was struck.
    pub fn compare<H: Histories>(&self, writer: &str, histories: &H) -> Result<Comparison, H::Error> {
        let parts = self.by_part();
        let mut tally = Tally { parts: parts.len(), ..Tally::default() };
        for own in parts {
            let (part, mut trail) = (own[0].part.clone(), Trail::default());
            histories.trail(&part, &mut |line| trail.see(line))?;
            let (own, rest): (Vec<_>, Vec<_>) = own.into_iter().partition(|it| self.is_converted || it.is_a_result());
            tally.add_rest(&rest, &trail, writer);
            let mut reading = Reading { histories, part, value: None };
            tally.check_fixes(&rest, &trail, &mut reading)?;
            tally.add(self, own, &trail, writer, &mut reading)?;
        }
        let (mut emptied, mut last_row, mut ids) = (None, 0, Vec::new());
        for (part, blanks) in &self.hints.blanks {
            let mut trail = Trail::default();
            histories.trail(part, &mut |line| trail.see(line))?;
            let is_lost = |it: &&Patch| {
                trail.stands(it, writer)
                    && (it.file() == self.name || it.place().is_some() && tally.repeated_files.contains(it.file()))
                    && it.id.as_ref().is_none_or(|id| !tally.twins.contains(id))
            };
            for lost in trail.patches.iter().filter(is_lost) {
                if let Some(&row) = lost.characteristic().and_then(|name| blanks.get(name)) {
                    emptied.get_or_insert_with(|| (row, lost.origin()));
                    last_row = last_row.max(row);
                    ids.extend(lost.id.clone());
                }
            }
        }
        if emptied.is_some() {
            let key = self.key_of_empty_rows(last_row, &ids);
            // With no old row, this is another inspection on the same form.
            if !histories.is_marked(&key)? && !tally.found.old.is_empty() {
                tally.emptied = emptied;
            }
            tally.found.empty_rows_key = Some(key);
        }
        // If anything else has changed, a repeated footer may be that of another report.
        let key = (!tally.remarks.is_empty()).then(|| self.sheet_key(|line| !tally.found.old.contains(&line)));
        if !key.flatten().map_or(Ok(false), |key| histories.is_marked(&key))? {
            tally.remarks.clear();
        }
        tally.check_times(self, histories)?;
        Ok(tally.finish(self))
    }

    /// Those of `lines` that fail, by themselves or by their part's plan.
    ///
    /// A value and its extremes count as one, since they are withdrawn together only if they were saved together.
    /// That is not so if one of them is [`early`](Comparison::early): once saved, it could never answer its rework.
    pub fn failures<H: Histories>(
        &self,
        lines: &BTreeSet<usize>,
        early: &[(usize, bool)],
        histories: &H,
    ) -> Result<BTreeSet<usize>, H::Error> {
        let (mut failures, early) = (BTreeSet::new(), HashSet::<_>::from_iter(early.iter().map(|it| it.0)));
        for own in self.by_part() {
            let mut reading = Reading { histories, part: own[0].part.clone(), value: None };
            let mut results = HashMap::<_, Vec<(usize, bool)>>::new();
            for (patch, leader) in own.iter().zip(pairing::leaders(&own)).filter(|it| lines.contains(&it.0.line)) {
                let first = Some(own[leader].line).filter(|line| lines.contains(line)).unwrap_or(patch.line);
                results.entry(first).or_default().push((patch.line, reading.fails(patch)?));
            }
            for result in results.values() {
                let is_whole = result.iter().any(|it| it.1) && !result.iter().any(|it| early.contains(&it.0));
                failures.extend(result.iter().filter(|it| is_whole || it.1).map(|it| it.0));
            }
        }
        Ok(failures)
    }

    /// Only some of the JSON Lines. The others are left empty, so that each keeps its number.
    pub fn only(&self, found: &Comparison, is_kept: impl Fn(usize) -> bool) -> String {
        let mut out = String::new();
        for (line, text) in (1..).zip(self.json_lines.split_inclusive('\n')) {
            match found.samples.get(&line) {
                _ if !is_kept(line) => out.push('\n'),
                None => out += text,
                Some(sample) => {
                    let mut patch: Value = serde_json::from_str(text).expect("it was read as a patch");
                    patch["sample"] = sample.clone().into();
                    out += &format!("{patch}\n");
                }
            }
        }
        out
    }
}

/// Each characteristic and name of repeats in which an old row has left its place. A row's place there tells nothing.
type Moved<'a> = HashSet<(Option<&'a str>, Option<&'a str>)>;

fn moved<'a>(own: &'a [Patch], twins: &[Option<&Patch>]) -> Moved<'a> {
    let moved = own.iter().zip(twins).filter_map(|(patch, twin)| {
        let (series, (name, number)) = (patch.series()?, twin.as_ref()?.repeat());
        (name == series && number != patch.repeat().1).then(|| (patch.characteristic(), series))
    });
    moved.collect()
}

/// A flag has a characteristic too, but takes no sample.
fn sample_of(patch: &Patch) -> Option<(Option<&str>, Option<&str>)> {
    (patch.kind() == "measure").then(|| (patch.characteristic(), patch.sample()))
}

/// Gives each old repeat the number that it was recorded with. A new one among rows that have moved gets one that
/// no sample has had. Returns the numbers that change.
fn numbers(own: &[Patch], twins: &[Option<&Patch>], moved: &Moved, trail: &Trail) -> Vec<Option<usize>> {
    let mut highest = HashMap::<_, usize>::new();
    let news = own.iter().zip(twins).filter(|(_, twin)| twin.is_none()).map(|(patch, _)| patch);
    for patch in news.chain(&trail.patches) {
        let (name, number) = patch.repeat();
        highest.entry((patch.characteristic(), name)).and_modify(|it| *it = number.max(*it)).or_insert(number);
    }
    let taken: HashSet<_> = twins.iter().flatten().copied().filter_map(sample_of).collect();
    let used: HashSet<_> = trail.patches.iter().filter_map(sample_of).collect();
    let is_taken = |patch: &Patch| {
        let has_moved = patch.series().is_some_and(|name| moved.contains(&(patch.characteristic(), name)));
        if has_moved { &used } else { &taken }.contains(&(patch.characteristic(), patch.sample()))
    };
    let number = |(patch, twin): (&'_ Patch, &Option<&Patch>), highest: &mut usize| match twin {
        Some(twin) => (twin.repeat().0 == patch.series()?).then(|| twin.repeat().1),
        None => is_taken(patch).then(|| {
            *highest = highest.saturating_add(1);
            *highest
        }),
    };
    let mut numbers = Vec::new();
    for (patch, twin) in own.iter().zip(twins) {
        let highest = patch.series().map(|name| highest.entry((patch.characteristic(), name)).or_insert(1));
        numbers.push(highest.and_then(|highest| number((patch, twin), highest)));
    }
    numbers
}

/// The recorded names of the files that gave a value which is not `kept`. If a name was used again for newer values
/// of the same samples, and only those are kept, the older ones are no loss.
fn other_files<'a>(held: &[&'a Patch], is_kept: impl Fn(&Patch) -> bool) -> HashSet<&'a str> {
    let files = pairing::grouped(held.iter().copied().filter(|it| it.kind() == "measure"), Patch::file);
    let is_other = |values: &[&Patch]| {
        let (older, newer) = values.split_at(values.iter().take_while(|it| !is_kept(it)).count());
        let [older, renewed] =
            [older, newer].map(|them| Vec::from_iter(them.iter().map(|it| (it.characteristic(), it.sample()))));
        let is_renewed = older.is_empty()
            || renewed.first().is_some_and(|first| older.contains(first))
                && HashSet::<_>::from_iter(&older).is_subset(&renewed.iter().collect());
        !is_renewed || !newer.iter().all(|it| is_kept(it))
    };
    files.into_iter().filter(|(_, values)| is_other(values)).map(|(file, _)| file).collect()
}

/// What a value keeps if only its number is changed: its characteristic, its sample, and its time as the file has it.
fn slot(patch: &Patch) -> ([Option<&str>; 3], Option<i64>) {
    ([patch.characteristic(), patch.sample(), patch.time()], patch.instant.filter(|_| patch.time().is_none()))
}

/// A passing value with no twin may still be a struck one that the file does not otherwise have.
fn pair_with_struck<'a, H: Histories>(
    file: &Patches,
    own: &[Patch],
    twins: &mut [Option<&'a Patch>],
    taken: &mut HashSet<usize>,
    trail: &'a Trail,
    reading: &mut Reading<H>,
) -> Result<(), H::Error> {
    let free = trail.patches.iter().filter(|it| it.kind() == "measure" && !taken.contains(&it.line));
    let mut struck = pairing::grouped(free.filter(|it| trail.is_struck(it)), |it| it.gist()[0]);
    for (patch, twin) in own.iter().zip(twins) {
        if twin.is_none()
            && patch.kind() == "measure"
            && patch.addition().is_none()
            && let Some(alike) = struck.get_mut(&patch.gist()[0])
            && let Some(at) =
                alike.iter().position(|held| trail.may_revive(patch, held, file.is_converted && !file.is_a_table))
            && !reading.fails(patch)?
        {
            taken.insert(twin.insert(alike.swap_remove(at)).line);
        }
    }
    Ok(())
}

impl Tally {
    /// Counts the notes, tags, counts and corrections of JSON Lines.
    fn add_rest(&mut self, own: &[Patch], trail: &Trail, writer: &str) {
        let held = Vec::from_iter(trail.patches.iter().filter(|it| !it.is_a_result() && it.is_by(writer)));
        for (patch, twin) in own.iter().zip(pairing::equals(own, &held)) {
            if twin.is_some() {
                self.found.old.insert(patch.line);
                self.found.earlier.get_or_insert_with(|| patch.origin());
                self.found.unproven.extend((patch.instant.is_none() || patch.may_be_a_day()).then_some(patch.line));
            } else {
                self.found.missing.push((patch.line, patch.origin()));
                self.found.unheld.insert(patch.line);
            }
        }
    }

    /// Judges each value that JSON Lines correct, as it would be after them.
    fn check_fixes<H: Histories>(
        &mut self,
        own: &[Patch],
        trail: &Trail,
        reading: &mut Reading<H>,
    ) -> Result<(), H::Error> {
        let fixes = own.iter().filter(|it| it.kind() == "correct");
        let (old, news): (Vec<_>, Vec<_>) = fixes.partition(|it| self.found.old.contains(&it.line));
        self.found.old_fixes.extend(old.iter().map(|it| it.line));
        let news = pairing::grouped(news, |it| it.target.as_deref());
        for target in trail.patches.iter().filter(|it| it.kind() == "measure") {
            if let Some(fixes) = news.get(&target.id.as_deref())
                && let Some(value) = target.corrected(trail.corrections(target).chain(fixes.iter().copied()))
                && reading.fails(&value)?
            {
                self.found.failing_fixes.extend(fixes.iter().map(|it| it.line));
            }
        }
        Ok(())
    }

    fn add<H: Histories>(
        &mut self,
        file: &Patches,
        read: Vec<Patch>,
        trail: &Trail,
        writer: &str,
        reading: &mut Reading<H>,
    ) -> Result<(), H::Error> {
        for (patch, instant) in read.iter().filter_map(|it| Some((it, it.instant?))) {
            let (first, has_another) = self.rows_at.entry(instant).or_insert((patch.row(), false));
            *has_another |= *first != patch.row();
        }
        for instant in HashSet::<_>::from_iter(read.iter().filter_map(|it| it.instant)) {
            *self.parts_at.entry(instant).or_default() += 1;
        }
        let rows = read.iter().filter(|it| it.kind() == "measure").map(Patch::row);
        self.last_value_row = rows.fold(self.last_value_row, Option::max);
        // Of events, only a struck one at the same instant is known again.
        let is_known = |it: &&Patch| {
            (it.place().is_some() || !file.is_converted)
                && (it.is_by(writer) && !file.are_events || trail.is_struck(it))
        };
        let held = Vec::from_iter(trail.patches.iter().filter(is_known));
        let Pairing { mut twins, mut taken, .. } = Pairing::new(&read, &held, trail, !file.is_converted);
        // A value that fails by new limits has no twin, but the file has kept it.
        let single =
            pairing::grouped(read.iter().zip(&twins).filter(|(_, twin)| twin.is_none()).map(|it| it.0), Patch::gist);
        let is_judged_anew =
            |held: &Patch| single.get(&held.gist()).is_some_and(|them| them[0].is_failure() && !held.is_failure());
        let others = other_files(&held, |it| taken.contains(&it.line) || is_judged_anew(it));
        let values = || read.iter().zip(&twins).filter(|(it, _)| it.kind() == "measure");
        let is_all_new = values().next().is_some() && values().all(|(_, twin)| twin.is_none());
        // Flags and notes go with the values beside them.
        let is_of_other_values = |it: &Patch| is_all_new && others.contains(it.file());
        for (patch, twin) in read.iter().zip(&mut twins) {
            *twin = twin
                .filter(|it| !file.are_events && !is_of_other_values(it) || patch.timing(it) == Timing::Same)
                .filter(|it| file.is_converted || trail.is_struck(it) || patch.details() == it.details());
            // A failure is never the twin of a pass, even if only the plan fails its new unit.
            if let Some(old) = twin.filter(|it| patch.unit() != it.unit() && patch.gist() == it.gist())
                && reading.fails(patch)?
                && !reading.fails(old)?
            {
                *twin = None;
            }
        }
        if !file.are_events {
            pair_with_struck(file, &read, &mut twins, &mut taken, trail, reading)?;
        }
        self.check_long_remarks(&read, &mut twins, &held);
        self.others.extend(others.into_iter().map(str::to_owned));
        self.twins.extend(twins.iter().flatten().filter_map(|it| it.id.clone()));
        self.lost_times.extend(held.iter().filter(|it| !taken.contains(&it.line)).filter_map(|it| it.instant));
        self.repeated_files.extend(twins.iter().flatten().map(|it| it.file().to_owned()));

        let moved = moved(&read, &twins);
        let (leaders, numbers, mut own) =
            (pairing::leaders(&read), numbers(&read, &twins, &moved, trail), read.clone());
        for (index, patch) in own.iter_mut().enumerate() {
            numbers[leaders[index]].into_iter().for_each(|number| patch.renumber(number));
            if patch.sample() != read[index].sample() {
                self.found.samples.insert(patch.line, patch.sample().map(str::to_owned));
            }
        }
        let free = pairing::grouped(trail.patches.iter().filter(|it| !taken.contains(&it.line)), Patch::content);
        let last_free = trail.patches.iter().filter(|it| it.kind() == "measure" && !taken.contains(&it.line));
        let last_free = HashMap::<_, _>::from_iter(last_free.map(|it| (it.characteristic(), it.line)));
        let old_rows = own.iter().zip(&twins).filter(|(it, twin)| it.kind() == "measure" && twin.is_some());
        let old_rows = HashSet::<_>::from_iter(old_rows.map(|(it, _)| &it.source));
        for (index, (patch, &twin)) in own.iter().zip(&twins).enumerate() {
            self.found.old.extend(twin.map(|_| patch.line));
            // A note bears on no status, and earlier releases made none of a remark.
            if patch.kind() == "note" {
                continue;
            }
            if twin.is_none() && file.hints.reworded.contains_key(&patch.line) && old_rows.contains(&patch.source) {
                self.found.unproven.insert(patch.line);
                self.found.old.insert(patch.line);
                continue;
            }
            let is_recorded = self.check_record(patch, twin, free.get(&patch.content()).map_or(&[], Vec::as_slice));
            match (twin, twins[leaders[index]]) {
                (Some(twin), _) => {
                    let is_superseded = last_free.get(&patch.characteristic()).is_some_and(|&last| last > twin.line);
                    self.judge(patch, twin, is_superseded, trail, reading)?;
                }
                // A further gauge or an extreme of an old value is no new measurement.
                (None, Some(leader)) if !reading.fails(patch)? => {
                    self.found.old.insert(patch.line);
                    self.doubt(patch.line, leader, "but not as it is read now");
                }
                (None, _) => {
                    self.has_news = true;
                    self.new_times.extend(patch.instant);
                    self.found.unsaved.extend((file.is_converted || !is_recorded).then_some(patch.line));
                }
            }
        }
        let lost = trail.patches.iter().filter(|it| !taken.contains(&it.line) && trail.stands(it, writer));
        let mut lost = pairing::grouped(lost.filter(|it| it.place().is_some()), slot);
        lost.values_mut().for_each(|them| them.dedup_by_key(|it| it.file()));
        for (patch, _) in own.iter().zip(&twins).filter(|(it, twin)| twin.is_none() && it.place().is_some()) {
            for rival in lost.get(&slot(patch)).into_iter().flatten().filter(|it| patch.timing(it) == Timing::Same) {
                if !reading.fails(patch)? {
                    self.changed.push((patch.line, rival.file().to_owned()));
                }
            }
        }
        self.check_voids(&own, &twins, &moved, trail, reading)?;
        self.check_reworks(file, &own, &twins, &moved, trail, reading)
    }

    /// A flag has only the start of a long remark. The note beside it shows whether the rest has changed.
    fn check_long_remarks(&mut self, own: &[Patch], twins: &mut [Option<&Patch>], held: &[&Patch]) {
        let new_notes = own.iter().zip(&*twins).filter(|(it, twin)| it.kind() == "note" && twin.is_none());
        let new_notes = pairing::grouped(new_notes.map(|it| it.0), Patch::row);
        let old_notes = pairing::grouped(held.iter().copied().filter(|it| it.kind() == "note"), Patch::row);
        for (flag, twin) in own.iter().zip(twins).filter(|(it, _)| it.kind() == "flag") {
            let Some(old) = *twin else { continue };
            let [new, recorded] = [new_notes.get(&flag.row()), old_notes.get(&old.row())].map(|notes| {
                Vec::from_iter(notes.into_iter().flatten().filter(|it| flag.is_cut_from(it)).map(|it| it.gist()))
            });
            if new.iter().all(|it| recorded.contains(it)) {
                continue;
            }
            if recorded.is_empty() {
                self.doubt(flag.line, old, "but only with the start of its remark");
            } else {
                *twin = None;
            }
        }
    }

    /// Notes how the record differs from the file, in case the file is known by its key. Returns true if it does not.
    fn check_record(&mut self, patch: &Patch, twin: Option<&Patch>, others: &[&Patch]) -> bool {
        let source = || patch.origin();
        match twin.iter().chain(others).find(|it| patch.is_covered_by(it)) {
            Some(held) if patch.instant.is_none_or(|own| Some(own) == held.instant) => return true,
            Some(_) => self.found.redated = self.found.redated.take().or_else(|| Some(source())),
            None => {
                self.found.missing.push((patch.line, source()));
                self.found.unheld.extend(twin.is_none().then_some(patch.line));
            }
        }
        false
    }

    /// Notes any reason to doubt that `patch` is `twin`.
    fn judge<H: Histories>(
        &mut self,
        patch: &Patch,
        twin: &Patch,
        is_superseded: bool,
        trail: &Trail,
        reading: &mut Reading<H>,
    ) -> Result<(), H::Error> {
        let (line, timing, source) = (patch.line, patch.timing(twin), twin.source.clone().unwrap_or(twin.part.clone()));
        self.found.earlier.get_or_insert_with(|| source.clone());
        let (is_struck, is_disposed) = (trail.is_struck(twin), trail.is_disposed(twin));
        let is_failure = reading.fails(patch)?;
        // Under its old name, a file of such values is taken for the same sheet.
        let is_bare = !is_failure && patch.file() != twin.file() && reading.cannot_judge(patch)?;
        self.found.awaiting.extend((is_failure && !is_struck && !is_disposed).then_some(line));
        let is_a_remark = patch.has_code(UNREAD_REMARK) && patch.characteristic().is_none();
        self.remarks.extend(is_a_remark.then(|| (line, patch.row())));
        let timed = || (line, patch.characteristic().map(str::to_owned), patch.instant);
        self.timed_passes.extend((timing == Timing::Same && !is_failure).then(timed));
        let mut is_settled = false;
        if is_struck && (timing != Timing::Same || !patch.is_covered_by(twin)) {
            self.doubt(line, twin, "and was withdrawn, corrected or voided");
        } else if timing == Timing::Unsure || !patch.is_covered_by(twin) {
            self.doubt(line, twin, "but not as it is read now");
        } else if timing == Timing::Same {
            self.timed_failures.extend(is_failure.then(timed));
            self.bare.extend(is_bare.then_some((line, patch.instant)));
        } else if is_disposed && !patch.has_code(UNREAD_REMARK) {
            self.doubt(line, twin, "and has had its disposition");
            self.settled.push((line, is_superseded));
            is_settled = true;
        } else {
            self.found.unproven.extend(is_failure.then_some(line));
            self.bare.extend(is_bare.then_some((line, None)));
            self.untimed.push((line, twin.file().to_owned(), source));
        }
        self.repeats_more |= !is_settled;
        Ok(())
    }

    fn doubt(&mut self, line: usize, twin: &Patch, why: &str) {
        let from = twin.source.as_ref().map(|source| format!("from {source}, ")).unwrap_or_default();
        self.doubts.push((line, format!("this result is already recorded, {from}{why}"), OLD_OR_AGAIN));
    }

    /// A value with no date answers each rework that its tablet has seen, so one from an old file would close a rework
    /// that nobody has measured. The tablet itself judges a value that has a date.
    fn check_reworks<H: Histories>(
        &mut self,
        file: &Patches,
        own: &[Patch],
        twins: &[Option<&Patch>],
        moved: &Moved,
        trail: &Trail,
        reading: &mut Reading<H>,
    ) -> Result<(), H::Error> {
        for (id, finding) in trail.reworks() {
            if !reading.is_open(id)? {
                continue;
            }
            let is_listed = twins.iter().flatten().any(|it| it.line == finding.line);
            let has_moved = moved.contains(&(finding.characteristic(), finding.repeat().0));
            let is_unplaced = finding.kind() == "measure" && (is_listed || has_moved);
            for (patch, twin) in own.iter().zip(twins).filter(|(it, _)| it.characteristic() == finding.characteristic())
            {
                if patch.kind() != "measure" || reading.fails(patch)? {
                    continue;
                }
                let is_stated = patch.is_after_rework() && !file.hints.undated.contains(&patch.line);
                let is_early = patch.would_answer(finding) && patch.instant.is_none() && !is_stated;
                match twin {
                    Some(twin) if patch.would_answer(finding) && patch.timing(twin) != Timing::Same => {
                        self.doubt(patch.line, twin, "and may answer a rework");
                    }
                    None if is_early => {
                        self.found.early.push((patch.line, trail.patches.iter().any(|it| patch.repeats(it))))
                    }
                    None if is_unplaced && patch.series() == Some(finding.repeat().0) => {
                        let of = finding.sample().map(|it| format!(" of sample {}", quoted(it))).unwrap_or_default();
                        let cause = format!("this value may be the answer to the rework{of}, or a further sample");
                        self.doubts.push((patch.line, cause, FURTHER_OR_AGAIN));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Only a value of the same sample replaces a voided one, and a row that is added below that one gets another.
    fn check_voids<H: Histories>(
        &mut self,
        own: &[Patch],
        twins: &[Option<&Patch>],
        moved: &Moved,
        trail: &Trail,
        reading: &mut Reading<H>,
    ) -> Result<(), H::Error> {
        let listed = HashSet::<_>::from_iter(twins.iter().flatten().map(|it| it.line));
        let is_unplaced =
            |it: &&Patch| listed.contains(&it.line) || moved.contains(&(it.characteristic(), it.repeat().0));
        let mut unreplaced = HashMap::new();
        for void in trail.unreplaced().into_iter().filter(is_unplaced) {
            unreplaced.entry((void.characteristic(), void.repeat().0)).or_insert(void);
        }
        for (patch, _) in own.iter().zip(twins).filter(|(it, twin)| twin.is_none() && !trail.would_be_void(it)) {
            if let Some(void) = patch.series().and_then(|name| unreplaced.get(&(patch.characteristic(), name)))
                && reading.get()?["voided"].get(void.characteristic().unwrap_or_default()).is_some()
                && !reading.fails(patch)?
            {
                let of = void.sample().map(|it| format!(" of sample {}", quoted(it))).unwrap_or_default();
                let cause = format!("this value may replace the voided one{of}, or be a further sample");
                self.doubts.push((patch.line, cause, FURTHER_OR_AGAIN));
            }
        }
        Ok(())
    }

    /// A failure's time may be the start of a job, which its retest shares. Only old passes with other times of their
    /// own show that it is not, since a retest can stand beside any new row and any other retest.
    fn check_times<H: Histories>(&mut self, file: &Patches, histories: &H) -> Result<(), H::Error> {
        if !file.is_converted {
            return Ok(());
        }
        let timed = || self.timed_passes.iter().chain(&self.timed_failures);
        // Most bare values pass, so any rows' own times will do for them, and so will the growth of one part's sheet.
        let has_own_times = BTreeSet::from_iter(timed().map(|it| it.2)).len() > 1
            && timed().all(|it| !file.hints.inherited_times.contains(&it.0));
        // But a time that several parts and a new row have may be a job's start, unless the file has all of a loaded text.
        let is_shared = |at: i64| self.new_times.contains(&at) && self.parts_at.get(&at).is_some_and(|&it| it > 1);
        let old = &self.found.old;
        let is_whole = || histories.is_marked(&file.text_key_without(|line| !old.contains(&line)));
        let has_grown = self.bare.iter().any(|it| it.1.is_some_and(is_shared)) && is_whole()?;
        let is_own = |at: i64| has_own_times && (has_grown || !is_shared(at));
        let bare = self.bare.iter().filter(|it| !(it.1.is_some_and(is_own) || self.parts == 1 && self.has_news));
        self.found.unproven.extend(bare.map(|it| it.0));
        // A log of failures has no pass, but it may still have all of a loaded text.
        if has_own_times && self.has_news && !self.timed_failures.is_empty() && is_whole()? {
            return Ok(());
        }
        // `None` stands for all characteristics.
        let mut times = HashMap::<_, BTreeSet<i64>>::new();
        for (_, name, at) in self.timed_passes.iter().filter(|it| !file.hints.inherited_times.contains(&it.0)) {
            times.entry(name).or_default().extend(at);
            times.entry(&None).or_default().extend(at);
        }
        for (line, name, at) in &self.timed_failures {
            let has_another = |name| times.get(name).is_some_and(|them| them.iter().any(|it| Some(*it) != *at));
            // In a table, a row that alone has had its time needs no other of its own characteristic.
            let is_alone = |at| !self.lost_times.contains(&at) && self.rows_at.get(&at).is_some_and(|it| !it.1);
            let is_own = match file.is_a_table {
                true => has_another(name) || has_another(&None) && at.is_some_and(is_alone),
                // A machine's file may hold several jobs.
                false => has_another(name) && at.is_some_and(|at| self.parts_at.get(&at) == Some(&1)),
            };
            self.found.unproven.extend((!is_own).then_some(line));
        }
        Ok(())
    }

    fn finish(mut self, file: &Patches) -> Comparison {
        // A file that lacks some of an earlier one may have been edited, or be of a second inspection.
        for (line, _, source) in self.untimed.into_iter().filter(|(_, name, _)| self.others.contains(name)) {
            let cause = format!("this result is already recorded, from {source}, beside values that this file lacks");
            self.doubts.push((line, cause, OLD_OR_AGAIN));
        }
        // A file that repeats nothing else reports its failures anew, unless it may be a log that has grown since.
        if !self.repeats_more && self.settled.iter().all(|&(_, is_superseded)| is_superseded || !self.has_news) {
            let settled = HashSet::<_>::from_iter(self.settled.iter().map(|&(line, _)| line));
            self.found.old.retain(|line| !settled.contains(line));
            self.doubts.retain(|(line, ..)| !settled.contains(line));
            self.found.unsaved.extend(settled);
            self.found.earlier = None;
        }
        // A sheet's standing footer moves down as its table grows.
        for (line, _) in self.remarks.iter().filter(|(_, row)| self.has_news && *row > self.last_value_row) {
            self.found.unproven.remove(line);
        }
        let doubt = self.doubts.into_iter().min_by_key(|(line, _, fix)| (*fix != FURTHER_OR_AGAIN, *line));
        let doubt = doubt.map(|(line, cause, fix)| (file.locate(format!("line {line}: {cause}")), fix));
        let changed = self.changed.iter().filter(|it| it.1 == file.name || self.repeated_files.contains(&it.1));
        let changed = changed.map(|it| it.0).min();
        let changed =
            changed.map(|line| file.locate(format!("line {line}: this row had another value at the same time")));
        let emptied =
            self.emptied.map(|(row, source)| format!("{}:{row} is empty, but had a value, from {source}", file.name));
        self.found.doubt = Comparison::both(changed.or(emptied).map(|cause| (cause, WRONG_OR_STANDS)), doubt);
        self.found.missing.sort();
        self.found
    }
}
