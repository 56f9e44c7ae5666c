//! The flags that stop a refused file's failing parts until the file is loaded.
//!
//! Each *stand-in* is for one failing result. Its row mark is a hash of the file up to that result's line, so the same file
//! gives the same flag at any tablet, also after it has grown. A load withdraws the stand-ins that it answers, and the laws
//! then take them for no findings.

use super::file::{File, Share};
use super::gists::{Failures, Gist};
use super::held::{Held, Standing, Unmarked};
use super::marks;
use super::memory::Memory;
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
use twinlaw_history::entry::{Body, Decimal, Flag, Patch, Tie, Time, Verdict};
use twinlaw_laws::{Bearing, Draft, STAND_IN, State, parse_patches};

const NUMBER: &str = ", as equal failure number ";

fn draft(patch: &serde_json::Value) -> Option<Draft> {
    parse_patches(patch.to_string().as_bytes()).ok()?.pop()
}

fn fails_its_plan(Gist { characteristic, value, .. }: Gist<'_>, state: &State) -> bool {
    let patch = |it: Decimal| json!({"kind": "measure", "part": "P", "characteristic": characteristic, "value": it.to_string()});
    value.and_then(|it| draft(&patch(it))?.bearing(state).ok()) == Some(Bearing::Fails)
}

fn stand_in<'h, 'a>(held: &'h Held<'a>) -> Option<&'h Flag<'a>> {
    let Body::Flag(flag) = &held.row.head.1.body else { return None };
    (flag.code == STAND_IN && held.row.head.1.row_mark != 0).then_some(flag)
}

/// A failure that its file has for the second time, or later, says so. It then takes as many to answer it.
fn numbered(description: &str, number: usize) -> String {
    if number == 1 { description.to_owned() } else { format!("{description}{NUMBER}{number}") }
}

/// A file's text, and the hash of all of it up to the end of each line. The second hashes are of its ASCII alone, by which
/// a file that was refused for its encoding is known again.
pub(super) struct Text<'a>(&'a str, [OnceCell<Vec<[u8; 32]>>; 2]);

impl<'a> Text<'a> {
    pub fn new(text: &'a str) -> Self {
        Text(text, Default::default())
    }

    fn mark(&self, line: usize, description: &str, is_garbled: bool) -> Option<u64> {
        let hashes = self.1[usize::from(is_garbled)].get_or_init(|| {
            let mut hash = Sha256::new();
            let next = |line: &str| {
                line.split(|c: char| is_garbled && !c.is_ascii()).chain(["\n"]).for_each(|it| hash.update(it));
                hash.clone().chain_update([u8::from(is_garbled)]).finalize().into()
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
            let failing = new.filter(|it| it.bearing(state).is_ok_and(|it| it == Bearing::Fails)).map(Draft::given);
            Failures::new(failing.filter(is_no_companion).map(|it| Gist::of_patch(&it)))
        });
        let is_answered = |held: &&Held<'_>| {
            let (Patch { source, row_mark, .. }, Some(flag)) = (&held.row.head.1, stand_in(held)) else { return false };
            let numbered = flag.text.rsplit_once(NUMBER).and_then(|it| Some((it.0, it.1.parse().ok()?)));
            let (description, number) = numbered.unwrap_or((flag.text, 1));
            let line = source.and_then(Source::parse).map_or(0, |it| it.line);
            let is_its_own = |is_garbled| self.mark(line, flag.text, is_garbled) == Some(*row_mark);
            held.standing == Standing::Stands
                && (is_its_own(false) || is_its_own(true) || saved.have(number, description))
        };
        held.iter().filter(is_answered).map(|it| it.row.head.0.0).collect()
    }
}

fn is_no_companion(patch: &Patch<'_>) -> bool {
    measure(patch).is_none_or(|it| !matches!(it.tie, Some(Tie::Gauge { .. })))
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
    failures.retain(|it| it.fails || fails_its_plan(Gist::of(it), state));
    if failures.is_empty() {
        return failures;
    }
    let fails = |patch: &&Patch<'_>| match &patch.body {
        Body::Measure(it) => {
            it.verdict == Some(Verdict::Fail)
                || it.value.is_some_and(|value| value.is_outside((it.lower, it.upper)))
                || fails_its_plan(Gist::of_patch(patch), state)
        }
        body => matches!(body, Body::Flag(_)),
    };
    let rows = || held.iter().filter(|it| stand_in(it).is_none() && it.row.time_text().is_none_or(&has_time));
    let patches = || rows().flat_map(|it| it.row.patches()).map(|it| &it.1).filter(|it| is_no_companion(it));
    let values = HashSet::from_iter(patches().map(Gist::of_patch).map(|it| (it.characteristic, it.value)));
    let mut gists = results.iter().map(|it| Gist::of(it));
    let has_no_new_value = gists.all(|it| it.value.is_none() || values.contains(&(it.characteristic, it.value)));
    let may_be_its_own = |patch: &&Patch<'_>| {
        let is_dated = patch.source.and_then(Source::parse).is_some_and(|it| it.time.is_some());
        is_dated || has_no_new_value || Gist::of_patch(patch).value.is_some()
    };
    let mut recorded = Failures::new(patches().filter(fails).filter(may_be_its_own).map(Gist::of_patch));
    let earlier = rows().filter(|it| it.is_of_an_earlier_reader() && it.row.characteristic().is_some());
    let mut earlier = Failures::new(earlier.map(|it| &it.row.head.1).filter(fails).map(Gist::of_patch));
    failures.retain(|it| {
        let was_read_earlier = Gist::of(it).as_read_earlier().any(|gist| earlier.take(&gist.describe()));
        !recorded.take(&Gist::of(it).describe()) && !was_read_earlier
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
        let loaded = memory.look_up(&file.text, &[], None)?.text;
        let is_new = |result: &Glimpse| loaded.is_none_or(|start| result.line > start.last_line);
        let (text, all_words) = (Text::new(&file.text), LazyCell::new(|| HashSet::from_iter(words(&file.text))));
        let is_garbled = file.text.contains(char::REPLACEMENT_CHARACTER);
        let has_time = |time: &str| words(time).all(|word| all_words.contains(word));
        let (mut flags, mut stopped, mut free) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (part, results) in by_part {
            let Some(part) = part.filter(|part| known[part]) else {
                free.extend(results.iter().filter(|it| it.fails && is_new(it)).map(|it| it.line));
                continue;
            };
            let is_gone = self.gone(&snapshot).loads(part)?.is_some();
            self.with_held(part, Unmarked::OfEarlierReleases, memory, |held, state| {
                let marks = held.iter().filter_map(|it| stand_in(it).map(|_| (it.row.head.1.row_mark, it.standing)));
                let mut marks = HashMap::from_iter(marks);
                // The same text may have been loaded for another part.
                let has_its_start = is_gone || held.iter().any(|it| it.log == loaded.map(|start| start.loaded.log));
                let (failures, mut counts) = (new_failures(&results, has_time, held, state), HashMap::default());
                for it in failures.into_iter().filter(|it| is_new(it) || !has_its_start) {
                    let said = Gist::of(it).describe();
                    let number = *counts.entry(said.clone()).and_modify(|count| *count += 1).or_insert(1);
                    let (said, source) = (numbered(&said, number), format!("{}:{}", file.name, it.line));
                    let flag = json!({"kind": "flag", "part": part, "code": STAND_IN, "text": said,
                        "characteristic": it.characteristic, "source": source});
                    let Some((mut flag, mark)) = draft(&flag).zip(text.mark(it.line, &said, is_garbled)) else {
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
