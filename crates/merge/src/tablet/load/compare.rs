//! Decides, part by part, which of a file's rows are old, which are new, and which may be either.

use super::Mode;
use super::file::{File, FileRow, Share};
use super::held::{Held, Standing};
use super::marks::Marks;
use super::memory::{Known, Log, Start};
use super::refusal::{Doubt, Doubts};
use super::rivals::{Restated, Rivals};
use super::row::{measure, series};
use super::subjects::{Counts, Subjects, subject};
use super::taken_back::TakenBack;
use super::twins::Twins;
use crate::tablet::budget::Loads;
use foldhash::{HashMap, HashSet};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_files::{Clock, Source, UNCLEAR_STATUS, UNREADABLE_VALUE};
use twinlaw_history::entry::Body;
use twinlaw_history::{EntryId, Nonce, WriterId};
use twinlaw_laws::{Bearing, Lack, State, Zone};
use twinlaw_replica::Result;

/// The nonces that a load of one file may have. They show that it was loaded, also after a restore has taken its memos.
pub(super) struct Nonces {
    /// If each row has a time of day. Loads by any tablet are then copies.
    pub shared: Nonce,
    /// If each row with none is harmless.
    pub own: Nonce,
    /// Otherwise a later test may write the same text, so the time of writing counts too.
    pub written: Option<Nonce>,
}

pub(super) struct Comparison<'a> {
    pub file: File<'a>,
    pub mode: Mode,
    pub known: &'a Known,
    pub nonces: &'a Nonces,
    pub writer: WriterId,
    /// Every plant then holds a part that rests on a struck value, so no tablet need refuse one.
    pub is_finalised: bool,
}

/// What the parts' histories say of a file.
#[derive(Default)]
pub(super) struct Findings {
    /// The indexes of the drafts that are left out.
    pub old: Vec<usize>,
    /// The parts of which it leaves out a row that would count twice if it were saved.
    pub spared: BTreeSet<String>,
    /// The drafts whose samples change.
    pub samples: Vec<(usize, String)>,
    /// The drafts that get a row mark.
    pub marks: Vec<(usize, u64, Zone)>,
    /// The drafts with no date that would answer a rework.
    pub early: Vec<usize>,
    pub doubts: Doubts,
    /// Some row has no time of day. It is also not known to be harmless.
    pub has_untimed: bool,
    pub has_untimed_harm: bool,
    /// Some tablet's load of this very file is held.
    pub is_held: bool,
    /// The log of the loaded text that the file starts with, if it has rows of that.
    pub grown: Option<Log>,
    /// The logs of the values that it repeats.
    pub repeated: HashSet<Option<Log>>,
    /// The logs that have a standing value for one of its parts' characteristics, each with where one is from.
    pub fitting: BTreeMap<Option<Log>, String>,
    /// The standing values of its parts that it lacks, by log: each one's part, and what must be withdrawn.
    pub lacking: HashMap<Option<Log>, Vec<(String, Vec<EntryId>)>>,
    /// By part, the flags that stood in for its failures while it was refused.
    pub stand_ins: Vec<(String, Vec<EntryId>)>,
}

fn is_in(start: Option<Start>, line: usize) -> bool {
    start.is_some_and(|start| line <= start.last_line)
}

impl<'a> Comparison<'a> {
    /// With the part comes what it had of this tablet's loads, if the tablet has let go of it.
    pub fn add_part<'h>(
        &self,
        found: &mut Findings,
        (part, gone): (&str, Option<(Loads, Subjects)>),
        share: &Share<'a>,
        held: &[Held<'h>],
        state: &State,
    ) -> Result<()>
    where
        'a: 'h,
    {
        let rows: Vec<FileRow<'h>> = self.file.rows(share);
        let mut twins = Twins::new(&rows, held, self.file.outline.text.is_none());
        let skipped = self.skip_loaded(found, &rows, &mut twins, gone.is_some());
        let mut restated = Counts::new();
        for (_, row) in rows.iter().enumerate().filter(|(index, _)| skipped[*index] && twins.of(*index).is_none()) {
            row.row.patches().for_each(|(_, patch)| *restated.entry(subject(patch)).or_default() += 1);
        }
        let needs_what_went = |row: &FileRow<'_>| {
            let needs = |(loads, went): &(_, Subjects)| {
                self.may_count_twice(row, *loads) && went.has_others(&row.row.head.1, &restated)
            };
            gone.as_ref().is_some_and(needs)
        };
        // A log that grows after it was corrected goes on from the correction.
        let log = self.known.rows.map(|start| start.loaded.log);
        let is_superseded = |held: &Held<'_>| held.standing == Standing::Replaced && log.is_some() && held.log == log;
        let mut rivals = Rivals::new(twins.single().filter(|held| !is_superseded(held)));
        let bearings = rows.iter().map(|row| self.bearing(row, state)).collect::<Result<Vec<_>>>()?;
        // A row that fails may be a correction of the withdrawn one.
        let is_no_failure = |index: usize| bearings[index] != Bearing::Fails;
        let is_a_flag = twins.is_a_readers_flag();
        let invalid = self.invalid_values(&rows);
        match self.mode {
            Mode::Again => {}
            Mode::Replace => {
                twins.pair_as_corrected(|_| true, |it| it.standing == Standing::Stands && !is_a_flag(it));
                twins.pair_as_corrected(|_| true, |it| it.standing == Standing::Withdrawn);
                twins.pair_but_for_time(|_| true, |it| it.standing == Standing::Withdrawn);
                twins.pair_with_withdrawn(is_no_failure);
                let characteristics = rows.iter().filter_map(|it| it.row.characteristic());
                let empty = share.empty_rows.iter().map(|it| &*it.characteristic);
                let mut lacked = Rivals::new(twins.single());
                let struck = invalid.iter().filter(|(index, it)| lacked.struck_by(&rows[**index], it).is_some());
                let struck = Vec::from_iter(struck.map(|(_, characteristic)| *characteristic));
                let mut logs = self.logs_repeated(&rows, &twins, held);
                for characteristic in HashSet::from_iter(characteristics.chain(empty).chain(struck)) {
                    for held in rivals.of(characteristic).iter().filter(|it| it.standing == Standing::Stands) {
                        found.fitting.entry(held.log).or_insert_with(|| held.origin());
                        logs.insert(held.log);
                    }
                }
                twins.pair_flags(&logs, true);
            }
            Mode::Plain | Mode::OnlyNew => {
                twins.pair(|_| true, |it| !is_a_flag(it));
                twins.pair_but_for_time(|_| true, |it| !is_a_flag(it));
                twins.pair_with_withdrawn(is_no_failure);
                twins.pair_flags(&self.logs_repeated(&rows, &twins, held), false);
            }
        }
        let mut taken_back =
            TakenBack::new(twins.single().filter(|_| self.mode == Mode::Replace && !self.is_finalised));
        let unpaired = Restated::new(twins.single().filter(|it| self.mode == Mode::OnlyNew && !is_superseded(it)));
        let mut lacked = Rivals::new(twins.single().filter(|held| !is_superseded(held)));
        let samples = renumber(&rows, &twins, held);
        let unplaced = self.file.outline.numbering.as_ref().map(|heading| (heading, unplaced(&rows, held, state)));
        let mut marks = Marks::new(&share.patches, held, self.file.outline.text.is_none(), self.mode == Mode::Again);
        for (index, row) in rows.iter().enumerate() {
            let has_passed = gone.is_some()
                && skipped[index]
                && row.clock == Clock::None
                && is_in(self.known.rows.filter(|it| it.loaded.was_harmless), row.line);
            let bearing =
                if has_passed && bearings[index] == Bearing::Unknown { Bearing::Harmless } else { bearings[index] };
            found.has_untimed |= row.clock == Clock::None;
            found.has_untimed_harm |= row.clock == Clock::None && bearing != Bearing::Harmless;
            let twin = twins.of(index);
            let doubt = match skipped[index] {
                false if twin.is_none() && needs_what_went(row) => Some(Doubt::LetGo),
                false if twin.is_none() && self.mode == Mode::OnlyNew => {
                    let log = self.known.text.filter(|start| row.line <= start.last_line).map(|it| it.loaded.log);
                    unpaired.by(row, log, bearing == Bearing::Fails).map(|held| Doubt::Restates(held.origin()))
                }
                false if twin.is_none() && self.mode == Mode::Replace && bearing != Bearing::Fails => {
                    taken_back.revived_by(row).map(|held| Doubt::Revives(held.origin()))
                }
                _ if self.mode != Mode::Plain => None,
                true if twin.is_some_and(|it| it.standing == Standing::Replaced) => Some(Doubt::Replaced),
                true if bearing == Bearing::Harmless || self.is_surely_old(row, twin) => None,
                true => Some(Doubt::WrittenSince),
                false => match rivals.clash(row) {
                    Some((clash, held)) => Some(Doubt::Clash(clash, held.origin())),
                    None => self.read_in_part(row, &mut rivals).map(Doubt::Restates),
                },
            };
            let doubt = doubt.or_else(|| {
                let is_new = !skipped[index] && twin.is_none() && matches!(self.mode, Mode::Plain | Mode::OnlyNew);
                is_new.then(|| self.takes_a_values_place(row, invalid.get(&index).copied(), &mut lacked))?
            });
            let is_old = skipped[index] || (twin.is_some() && self.mode != Mode::Plain);
            let doubt = doubt.or_else(|| {
                let (heading, unplaced) = unplaced.as_ref().filter(|_| !is_old && !samples.contains_key(&index))?;
                unplaced.contains(&index).then(|| Doubt::Unplaced((*heading).clone()))
            });
            found.doubts.count(
                row.line,
                twin.is_some() || is_old,
                bearing == Bearing::Fails && (!is_old || doubt.is_some()),
            );
            doubt.into_iter().for_each(|doubt| found.doubts.add(row.line, part, row.row.characteristic(), doubt));
            found.repeated.extend(twin.filter(|it| it.row.characteristic().is_some()).map(|it| it.log));
            if !is_old {
                found.marks.extend(marks.give(row));
            } else if twin.is_some_and(|it| it.run().writer() != self.writer && !self.would_be_a_copy(row, it)) {
                found.spared.insert(part.to_owned());
            }
            for (draft, patch) in row.row.patches() {
                let own = measure(patch).and_then(|it| it.sample);
                let sample = samples.get(&index).map(|sample| match row.row.addition(own) {
                    Some(addition) => format!("{sample}/{addition}"),
                    None => sample.clone(),
                });
                if is_old {
                    found.old.push(*draft);
                } else if self.file.drafts[*draft].may_answer_a_rework(sample.as_deref().or(own), state) {
                    found.early.push(*draft);
                    if matches!(self.mode, Mode::Plain | Mode::OnlyNew) {
                        found.doubts.add(row.line, part, row.row.characteristic(), Doubt::Early);
                    }
                }
                found.samples.extend(sample.filter(|_| !is_old).map(|sample| (*draft, sample)));
            }
        }
        if self.mode == Mode::Plain {
            self.check_empty_rows(found, share, &mut rivals);
        }
        let nonces = [Some(self.nonces.shared), Some(self.nonces.own), self.nonces.written];
        found.is_held |= held.iter().any(|it| nonces.contains(&Some(it.run().header().nonce)));
        // A voided sample must be measured again, and a withdrawn one need not be.
        let stands = |it: &Held<'_>| it.standing == Standing::Stands && !(it.is_voided && self.mode == Mode::Replace);
        for held in twins.single().filter(|it| stands(it) && it.row.characteristic().is_some()) {
            found.lacking.entry(held.log).or_default().push((part.to_owned(), held.targets()));
        }
        Ok(())
    }

    /// The logs that the file may be a version of, for one part: those whose text or values it repeats. A log with no value
    /// for the part can show neither, so it is one too, unless the file is a correction.
    fn logs_repeated(&self, rows: &[FileRow<'_>], twins: &Twins<'_, '_>, held: &[Held<'_>]) -> HashSet<Option<Log>> {
        let is_a_value = |it: &&Held<'_>| it.row.characteristic().is_some();
        let repeated = (0..rows.len()).filter_map(|index| twins.of(index)).filter(is_a_value).map(|it| it.log);
        let mut logs = HashSet::from_iter(repeated.chain(self.known.text.map(|start| Some(start.loaded.log))));
        if self.mode != Mode::Replace {
            let with_values = HashSet::from_iter(held.iter().filter(is_a_value).map(|it| it.log));
            logs.extend(held.iter().map(|it| it.log).filter(|log| !with_values.contains(log)));
        }
        logs
    }

    /// Where the value is from that a row's own line gave, when the file was loaded before all of that row was written.
    fn read_in_part<'h>(&self, row: &FileRow<'h>, rivals: &mut Rivals<'_, 'h>) -> Option<String> {
        let log = self.known.text.filter(|start| row.line <= start.last_line)?.loaded.log;
        let line = |source: Option<&str>| source.and_then(Source::parse).map(|it| it.line);
        let own = line(row.row.head.1.source)?;
        let mut recorded = rivals.of(row.row.characteristic()?).iter();
        recorded.find(|it| it.log == Some(log) && line(it.row.head.1.source) == Some(own)).map(|it| it.origin())
    }

    /// By their rows, the characteristics of the flags that a reader raised instead of a value.
    fn invalid_values<'h>(&self, rows: &[FileRow<'h>]) -> HashMap<usize, &'h str> {
        let measured = LazyCell::new(|| HashSet::from_iter(rows.iter().map(|it| (it.line, it.row.characteristic()))));
        let invalid = |(index, row): (usize, &FileRow<'h>)| {
            let Body::Flag(flag) = &row.row.head.1.body else { return None };
            let is_a_readers =
                self.file.outline.text.is_some() && matches!(flag.code, UNCLEAR_STATUS | UNREADABLE_VALUE);
            (is_a_readers && !measured.contains(&(row.line, flag.characteristic)))
                .then_some((index, flag.characteristic?))
        };
        rows.iter().enumerate().filter_map(invalid).collect()
    }

    /// Whether a new row may be a recorded value that was cut short, or that has since become `invalid`.
    fn takes_a_values_place<'h>(
        &self,
        row: &FileRow<'h>,
        invalid: Option<&'h str>,
        rivals: &mut Rivals<'_, 'h>,
    ) -> Option<Doubt> {
        match invalid {
            Some(_) if self.mode == Mode::OnlyNew && row.clock == Clock::None => None,
            Some(characteristic) => rivals.struck_by(row, characteristic).map(|held| Doubt::Struck(held.origin())),
            None => rivals.cut_from(row).map(|held| Doubt::Restates(held.origin())),
        }
    }

    /// The worst of its patches'.
    fn bearing(&self, row: &FileRow<'_>, state: &State) -> Result<Bearing> {
        let mut bearings = row.row.patches().map(|(index, _)| self.file.drafts[*index].bearing(state));
        Ok(bearings.try_fold(Bearing::Harmless, |worst, it| it.map(|it| worst.max(it)))?)
    }

    /// Finds the rows that this tablet has loaded from the start of this text, and pairs them. The memos outlive
    /// damage to the patches, so a row with no twin is among them only if the tablet has let go of its part.
    fn skip_loaded<'h>(
        &self,
        found: &mut Findings,
        rows: &[FileRow<'h>],
        twins: &mut Twins<'_, 'h>,
        is_gone: bool,
    ) -> Vec<bool> {
        if !matches!(self.mode, Mode::Plain | Mode::OnlyNew) {
            return vec![false; rows.len()];
        }
        let Known { text, rows: read_alike, .. } = *self.known;
        for start in [read_alike, text].into_iter().flatten() {
            twins.pair(|row| row.line <= start.last_line, |held| held.log == Some(start.loaded.log));
        }
        // An option may have left them out for the rows of another log.
        twins.pair(|row| is_in(read_alike, row.line), |_| true);
        twins.pair_as_corrected(|row| is_in(read_alike, row.line), |_| true);
        twins.pair_but_for_time(|index| is_in(read_alike, rows[index].line), |_| true);
        twins.pair_with_withdrawn(|index| is_in(read_alike, rows[index].line));
        let nonces = [Some(self.nonces.shared), Some(self.nonces.own), self.nonces.written];
        twins.pair(
            |_| true,
            |held| held.run().writer() == self.writer && nonces.contains(&Some(held.run().header().nonce)),
        );
        let is_loaded = |index: usize| twins.of(index).is_some() || (is_gone && is_in(read_alike, rows[index].line));
        let skipped = Vec::from_iter((0..rows.len()).map(is_loaded));
        for (index, row) in (0..).zip(rows).filter(|(index, _)| skipped[*index]) {
            let of_memos = read_alike.filter(|_| is_in(read_alike, row.line)).map(|start| start.loaded.log);
            found.grown = found.grown.or(of_memos).or(twins.of(index).and_then(|it| it.log));
        }
        skipped
    }

    /// Whether saving a row could repeat one that the tablet has let go of, in a way that the laws would not notice.
    fn may_count_twice(&self, row: &FileRow<'_>, loads: Loads) -> bool {
        let is_marked = row.clock == Clock::Own && loads != Loads::Unmarked && !is_in(self.known.text, row.line);
        !is_marked && (self.mode == Mode::OnlyNew || (self.mode == Mode::Plain && loads != Loads::None))
    }

    /// Whether row marks would make the laws count a row and its twin once.
    fn would_be_a_copy(&self, row: &FileRow<'_>, twin: &Held<'_>) -> bool {
        let has_own_source = self.file.outline.text.is_none();
        row.clock == Clock::Own
            && twin.row.head.1.row_mark != 0
            && (row.date, &row.content) == (Some(twin.at()), &twin.content)
            && row.row.details(has_own_source) == twin.row.details(has_own_source)
    }

    /// Whether no later test can have written a skipped row again.
    fn is_surely_old(&self, row: &FileRow<'_>, twin: Option<&Held<'_>>) -> bool {
        let is_of = |nonce: Option<Nonce>| twin.is_some_and(|it| Some(it.run().header().nonce) == nonce);
        match row.clock {
            Clock::Own => true,
            Clock::Inherited if self.known.is_whole || is_of(Some(self.nonces.shared)) => true,
            _ => self.known.is_unwritten || is_of(self.nonces.written),
        }
    }

    fn check_empty_rows<'h>(&self, found: &mut Findings, share: &Share<'a>, rivals: &mut Rivals<'_, 'h>)
    where
        'a: 'h,
    {
        let mut checked = HashSet::default();
        for row in &share.empty_rows {
            let start = self.known.rows.filter(|start| row.line <= start.last_line);
            if !checked.insert((&row.characteristic, start.is_some())) {
                continue;
            }
            // A row that was empty when it was loaded is old, unless a later load of its log has filled it.
            let is_lost = |held: &&&Held<'_>| {
                start.is_none_or(|Start { loaded, .. }| {
                    held.log == Some(loaded.log)
                        && held.loaded_at > Some(loaded.at)
                        && held.standing == Standing::Stands
                })
            };
            if let Some(held) = rivals.of(&row.characteristic).iter().find(is_lost) {
                found.doubts.add(row.line, &row.part, Some(&row.characteristic), Doubt::Empty(held.origin()));
            }
        }
    }
}

/// The new sample of each new row among repeats whose old rows have moved. Its place there says nothing, so it gets a number
/// that no recorded row has. Otherwise it might answer the rework of another hole.
fn renumber(rows: &[FileRow<'_>], twins: &Twins<'_, '_>, held: &[Held<'_>]) -> HashMap<usize, String> {
    let numbered = || rows.iter().enumerate().filter(|(_, row)| row.number.is_some());
    let moved =
        numbered().filter(|(index, row)| twins.of(*index).is_some_and(|it| it.row.sample() != row.row.sample()));
    let mut highest = HashMap::from_iter(moved.map(|(_, row)| ((row.row.characteristic(), row.series()), 1)));
    for held in held.iter().filter(|_| !highest.is_empty()).collect::<Vec<_>>() {
        let (name, number) = series(held.row.sample());
        highest
            .entry((held.row.characteristic(), name))
            .and_modify(|highest: &mut usize| *highest = number.max(*highest));
    }
    let renumbered = numbered().filter(|(index, _)| twins.of(*index).is_none()).filter_map(|(index, row)| {
        let number = highest.get_mut(&(row.row.characteristic(), row.series()))?;
        *number = number.saturating_add(1);
        Some((index, row.series().map_or_else(|| number.to_string(), |name| format!("{name}/{number}"))))
    });
    renumbered.collect()
}

/// The rows that would make up for a reworked or voided value by their places alone, now or once another gauge is recalled,
/// although the file has fewer repeats than the part. Each may be another of the repeats.
fn unplaced(rows: &[FileRow<'_>], held: &[Held<'_>], state: &State) -> HashSet<usize> {
    let numbered = || rows.iter().enumerate().filter(|(_, row)| row.number.is_some());
    let mut highest = HashMap::<_, usize>::default();
    for (_, row) in numbered() {
        let highest = highest.entry((row.row.characteristic(), row.series())).or_default();
        *highest = row.number.unwrap_or_default().max(*highest);
    }
    let short = held.iter().filter(|it| it.standing != Standing::Replaced).filter_map(|it| {
        let (name, number) = series(it.row.sample());
        let key = (it.row.characteristic(), name);
        (number > *highest.get(&key)?).then_some(key)
    });
    let (short, to_do) = (HashSet::from_iter(short), LazyCell::new(|| state.to_do()));
    let is_wanted = |row: &FileRow<'_>| {
        let mut wanted = to_do.iter().filter(|it| matches!(it.why, Lack::Rework | Lack::Voided));
        wanted
            .any(|it| (Some(&*it.characteristic), it.sample.as_deref()) == (row.row.characteristic(), row.row.sample()))
    };
    let mut gauges = HashMap::<_, HashSet<_>>::default();
    for it in held.iter().filter(|it| !short.is_empty() && it.standing == Standing::Stands) {
        let own = it.row.patches().filter_map(|(_, patch)| measure(patch)?.gauge);
        gauges.entry((it.row.characteristic(), it.row.sample())).or_default().extend(own);
    }
    let outlasts_a_gauge = |row: &FileRow<'_>| {
        let own = HashSet::from_iter(row.row.patches().filter_map(|(_, patch)| measure(patch)?.gauge));
        gauges
            .get(&(row.row.characteristic(), row.row.sample()))
            .is_some_and(|held| held.iter().any(|it| !own.contains(it)))
    };
    let is_unplaced = |row: &FileRow<'_>| {
        short.contains(&(row.row.characteristic(), row.series())) && (is_wanted(row) || outlasts_a_gauge(row))
    };
    numbered().filter(|(_, row)| is_unplaced(row)).map(|(index, _)| index).collect()
}
