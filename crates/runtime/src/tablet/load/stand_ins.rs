//! The flags that stop a refused file's failing parts until the file is loaded.
//!
//! Each *stand-in* is for one failing result. Its row mark is a hash of the file up to that result's line, so the same file
//! gives the same flag at any tablet, also after it has grown. A load withdraws the stand-ins that it answers, and the laws
//! then take them for no findings.

use super::file::{File, Share};
use super::held::{Held, Standing, Unmarked};
use super::marks;
use super::memory::Memory;
use super::rivals::wider_names;
use super::row::measure;
use crate::tablet::record::Call;
use crate::tablet::stage::Stage;
use crate::{Error, Replica, Result};
use foldhash::{HashMap, HashSet};
use serde_json::json;
use sha2::{Digest, Sha256};
use std::cell::{LazyCell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_files::{Glimpse, Skimmed, Source, listed};
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Body, Decimal, Flag, Patch, Time, Verdict};
use twinlaw_laws::{Bearing, Draft, STAND_IN, State, parse_patches};

/// A result's characteristic, and its value with no zeros at the end.
type Gist<'a> = (Option<&'a str>, Option<Decimal>);

fn gist_of_patch<'a>(patch: &Patch<'a>) -> Gist<'a> {
    match &patch.body {
        Body::Measure(it) => (Some(it.characteristic), it.value.map(Decimal::without_zeros)),
        Body::Flag(it) => (it.characteristic, None),
        _ => (None, None),
    }
}

fn gist_of(result: &Glimpse) -> Gist<'_> {
    (result.characteristic.as_deref(), result.value.as_ref().and_then(|it| it.parse().ok()).map(Decimal::without_zeros))
}

/// A stand-in's text. A later load goes by it.
fn describe(gist: Gist<'_>) -> String {
    match gist {
        (Some(characteristic), Some(value)) => {
            format!("{characteristic} fails with {value} in a file that was refused")
        }
        (Some(characteristic), None) => format!("{characteristic} fails in a file that was refused"),
        (None, _) => "the part fails in a file that was refused".to_owned(),
    }
}

fn draft(patch: &serde_json::Value) -> Option<Draft> {
    parse_patches(patch.to_string().as_bytes()).ok()?.pop()
}

fn fails_its_plan((characteristic, value): Gist<'_>, state: &State) -> bool {
    let patch = |it: Decimal| json!({"kind": "measure", "part": "P", "characteristic": characteristic, "value": it.to_string()});
    value.and_then(|it| draft(&patch(it))?.bearing(state).ok()) == Some(Bearing::Fails)
}

fn stand_in<'h, 'a>(held: &'h Held<'a>) -> Option<&'h Flag<'a>> {
    let Body::Flag(flag) = &held.row.head.1.body else { return None };
    (flag.code == STAND_IN && held.row.head.1.row_mark != 0).then_some(flag)
}

/// The failing patches, and the values that share a line with one, as a value does with its comment.
fn on_failing_lines<'a>(patches: Vec<(Patch<'a>, bool)>) -> impl Iterator<Item = Patch<'a>> {
    let lines = HashSet::from_iter(patches.iter().filter_map(|(it, fails)| it.source.filter(|_| *fails)));
    let is_beside_one = move |it: &Patch<'_>| measure(it).is_some() && it.source.is_some_and(|it| lines.contains(it));
    patches.into_iter().filter(move |(it, fails)| *fails || is_beside_one(it)).map(|(it, _)| it)
}

/// A file's text, and the hash of all of it up to the end of each line.
pub(super) struct Text<'a>(&'a str, OnceCell<Vec<[u8; 32]>>);

impl<'a> Text<'a> {
    pub fn new(text: &'a str) -> Self {
        Text(text, OnceCell::new())
    }

    fn mark(&self, line: usize, description: &str) -> Option<u64> {
        let hashes = self.1.get_or_init(|| {
            let mut hash = Sha256::new();
            let next = |line: &str| {
                // The file may have been refused for its encoding.
                line.split(|c: char| !c.is_ascii()).chain(["\n"]).for_each(|it| hash.update(it));
                hash.clone().finalize().into()
            };
            self.0.lines().map(next).collect()
        });
        Some(marks::of_a_stand_in(hashes.get(line.checked_sub(1)?)?, description))
    }

    /// The stand-ins of one part that a load of this text answers: they are of this very text, or it saves their failures.
    /// `old` has the part's drafts that are left out.
    pub fn answered(
        &self,
        (file, share, old): (&File<'_>, &Share<'_>, &[usize]),
        held: &[Held<'_>],
        state: &State,
    ) -> Vec<EntryId> {
        let saved = LazyCell::new(|| {
            let old = HashSet::from_iter(old);
            let new = share.patches.iter().filter(|index| !old.contains(index)).map(|index| &file.drafts[*index]);
            let judged = new.map(|it| (it.given(), it.bearing(state).is_ok_and(|it| it == Bearing::Fails)));
            let gists = on_failing_lines(judged.collect()).map(|it| gist_of_patch(&it));
            HashSet::from_iter(gists.flat_map(|gist| [gist, (gist.0, None)]).map(describe))
        });
        let is_answered = |held: &&Held<'_>| {
            let (Patch { source, row_mark, .. }, Some(flag)) = (&held.row.head.1, stand_in(held)) else { return false };
            let is_its_own =
                || source.and_then(Source::parse).and_then(|it| self.mark(it.line, flag.text)) == Some(*row_mark);
            held.standing == Standing::Stands && (is_its_own() || saved.contains(flag.text))
        };
        held.iter().filter(is_answered).map(|it| it.row.head.0.0).collect()
    }
}

/// Of one part's results, the failures that it does not have from an earlier load. `has_time` says whether the file has a
/// time that is written so.
fn new_failures<'r>(
    results: &[&'r Glimpse],
    has_time: impl Fn(&str) -> bool,
    held: &[Held<'_>],
    state: &State,
) -> Vec<&'r Glimpse> {
    let mut failures = results.to_vec();
    failures.retain(|it| it.fails || fails_its_plan(gist_of(it), state));
    if failures.is_empty() {
        return failures;
    }
    let fails = |patch: &Patch<'_>| match &patch.body {
        Body::Measure(it) => {
            it.verdict == Some(Verdict::Fail)
                || it.value.is_some_and(|value| value.is_outside((it.lower, it.upper)))
                || fails_its_plan(gist_of_patch(patch), state)
        }
        body => matches!(body, Body::Flag(_)),
    };
    let patches = || held.iter().filter(|it| stand_in(it).is_none()).flat_map(|it| it.row.patches()).map(|it| &it.1);
    let values = HashSet::from_iter(patches().map(gist_of_patch));
    let has_no_new_value = results.iter().all(|it| it.value.is_none() || values.contains(&gist_of(it)));
    let may_be_its_own = |patch: &Patch<'_>| match patch.source.and_then(Source::parse).and_then(|it| it.time) {
        Some(time) => has_time(time),
        None => has_no_new_value || gist_of_patch(patch).1.is_some(),
    };
    let recorded = on_failing_lines(patches().map(|it| (it.clone(), fails(it))).collect());
    let recorded = HashSet::from_iter(recorded.filter(may_be_its_own).map(|it| gist_of_patch(&it)));
    // The first releases gave some results a wider name, and kept only the verdict of others.
    let earlier = held.iter().filter(|it| it.is_of_an_earlier_reader() && it.row.characteristic().is_some());
    let earlier = earlier.filter(|it| fails(&it.row.head.1) && it.row.time_text().is_none_or(&has_time));
    let earlier = HashSet::from_iter(earlier.map(|it| gist_of_patch(&it.row.head.1)));
    failures.retain(|it| {
        let gist @ (characteristic, value) = gist_of(it);
        let mut names = characteristic.into_iter().flat_map(|name| wider_names(name).chain([name]));
        !recorded.contains(&gist)
            && !names.any(|name| [value, None].iter().any(|it| earlier.contains(&(Some(name), *it))))
    });
    failures
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && !":./+-".contains(c)).filter(|word| !word.is_empty())
}

impl Replica {
    /// Durably flags each part that fails in a refused file, if this tablet knows or follows that part. Any other name may be
    /// just what the refusal is about. Returns the sentences that the refusal is to end with.
    pub fn stop_parts(&self, file: &Skimmed, now_ms: i64) -> Result<Vec<String>> {
        let (tablet, now) = (self.tablet(super::NOT_AT_A_PLANT)?, Time::saturating_from_unix_ms(now_ms));
        let mut by_part = BTreeMap::<_, Vec<_>>::new();
        file.results.iter().for_each(|it| by_part.entry(it.part.as_deref()).or_default().push(it));
        let known = by_part.keys().flatten().map(|part| Ok((*part, self.knows_or_follows(part)?)));
        let known = known.collect::<Result<HashMap<_, _>>>()?;

        let journal = tablet.journal.lock();
        let mut stage = Stage::new(self, &journal.unsealed);
        let snapshot = stage.snapshot().clone();
        let memory = Memory { unsealed: &journal.unsealed, snapshot: &snapshot };
        let loaded_lines = memory.look_up(&file.text, &[], None)?.text.map_or(0, |start| start.last_line);
        let (text, all_words) = (Text::new(&file.text), LazyCell::new(|| HashSet::from_iter(words(&file.text))));
        let has_time = |time: &str| words(time).all(|word| all_words.contains(word));
        let (mut flags, mut stopped, mut free) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (part, mut results) in by_part {
            results.retain(|it| it.line > loaded_lines);
            let Some(part) = part.filter(|part| known[part] && !results.is_empty()) else {
                free.extend(results.iter().filter(|it| it.fails).map(|it| it.line));
                continue;
            };
            self.with_held(part, Unmarked::OfEarlierReleases, memory, |held, state| {
                let marks = held.iter().filter_map(|it| stand_in(it).map(|_| (it.row.head.1.row_mark, it.standing)));
                let mut marks = HashMap::from_iter(marks);
                for it in new_failures(&results, has_time, held, state) {
                    let (said, source) = (describe(gist_of(it)), format!("{}:{}", file.name, it.line));
                    let flag = json!({"kind": "flag", "part": part, "code": STAND_IN, "text": said,
                        "characteristic": it.characteristic, "source": source});
                    let Some((mut flag, mark)) = draft(&flag).zip(text.mark(it.line, &said)) else {
                        free.insert(it.line);
                        continue;
                    };
                    let standing = marks.entry(mark).or_insert_with(|| {
                        flag.set_row_mark(mark);
                        flags.push(flag);
                        Standing::Stands
                    });
                    stopped.extend((*standing == Standing::Stands).then_some(part));
                }
                Ok(())
            })?;
        }
        if !flags.is_empty() {
            let saved = stage.add(Call::of_drafts(flags, None, now))?.ids.len();
            let staged = stage.finish();
            self.commit_staged(tablet, journal, staged)?;
            tablet.ages.lock().on_saved(saved as u64, now_ms);
        }
        let stopped = listed(stopped.iter().map(|part| format!("{part:?}")));
        let free = listed(free.iter().map(|line| format!("{}:{line}", file.name)));
        let sentences = [
            stopped
                .map(|parts| format!("Only flags are saved, which stop these parts until the file is loaded: {parts}")),
            free.map(|rows| {
                format!("Hold the parts of these rows, which this tablet does not know and has not stopped: {rows}")
            }),
        ];
        Ok(sentences.into_iter().flatten().collect())
    }

    /// Stops the failing parts of a file, and says so in its refusal.
    pub(super) fn refuse(&self, refusal: &Error, file: &Skimmed, now_ms: i64) -> Error {
        let said = self.stop_parts(file, now_ms).unwrap_or_else(|error| vec![format!("No part is stopped: {error}")]);
        Error::new(refusal.kind(), [vec![refusal.detail().to_owned()], said].concat().join(". "))
    }
}
