//! The flags that stop a refused file's failing parts until the file is loaded.
//!
//! Each *stand-in* is for one failing result. Its row mark is a hash of the file up to that result's line, so the same file
//! gives the same flag at any tablet, also after it has grown. A load withdraws the stand-ins that it answers, and the laws
//! then take them for no findings.
//!
//! A tablet may lack a part's plan, or its latest one. So each other value gets a stand-in that the laws judge by its value.

mod regained;

use super::Mode;
use super::file::{File, Share};
use super::gists::{Failures, Gist, Occasion, minute_of};
use super::held::{Held, Standing, Unmarked};
use super::marks;
use super::memory::Memory;
use super::row::measure;
use crate::Tablet;
use crate::tablet::record::Call;
use crate::tablet::stage::Stage;
use foldhash::{HashMap, HashSet};
use serde_json::json;
use sha2::{Digest, Sha256};
use std::cell::{LazyCell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_files::{Glimpse, Skimmed, Source, UNCLEAR_STATUS, listed};
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Body, Decimal, Flag, Patch, Tie, Time, Verdict};
use twinlaw_laws::{Bearing, Draft, STAND_IN, State, VALUE_STAND_IN, parse_patches};
use twinlaw_replica::{Error, Result};

const IF_OUTSIDE: &str = " was not judged. If it is outside the plan, ";
const NUMBER: &str = ", as equal failure number ";
const AGAIN: &str = ", given anew at ";
const FORGOT: &str = ", by a tablet that lacked its loads until ";
const READ_AS: &str = "read as ";
const NOWHERE: Source<'_> = Source { file: "", line: 0, time: None };
const TIME_BYTES_MAX: usize = 256;

fn draft(patch: &serde_json::Value) -> Option<Draft> {
    parse_patches(patch.to_string().as_bytes()).ok()?.pop()
}

fn fails_its_plan(Gist { characteristic, value, .. }: Gist<'_>, state: &State) -> bool {
    let patch = |it: Decimal| json!({"kind": "measure", "part": "P", "characteristic": characteristic, "value": it.to_string()});
    value.and_then(|it| draft(&patch(it))?.bearing(state).ok()) == Some(Bearing::Fails)
}

/// Which results get stand-ins.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Failure,
    /// The other values, which a plan that this tablet lacks may fail.
    Unjudged,
}

/// What a recorded stand-in says.
struct StandIn<'a> {
    kind: Kind,
    text: &'a str,
    description: &'a str,
    number: usize,
    /// The user said that its file is a new inspection.
    is_again: bool,
    /// Its tablet did not have its earlier loads back.
    is_forgetful: bool,
    source: Source<'a>,
    mark: u64,
}

impl<'a> StandIn<'a> {
    fn of(held: &Held<'a>) -> Option<Self> {
        let Patch { body: Body::Flag(Flag { code, text, .. }), source, row_mark: mark @ 1.., .. } = held.row.head.1
        else {
            return None;
        };
        let (kind, said) = match code {
            STAND_IN => (Kind::Failure, text),
            VALUE_STAND_IN => (Kind::Unjudged, text.split_once(IF_OUTSIDE)?.1),
            _ => return None,
        };
        let (said, is_again) = said.rsplit_once(AGAIN).map_or((said, false), |it| (it.0, true));
        let (said, is_forgetful) = said.rsplit_once(FORGOT).map_or((said, false), |it| (it.0, true));
        let numbered = said.rsplit_once(NUMBER).and_then(|it| Some((it.0, it.1.parse().ok()?)));
        let (description, number) = numbered.unwrap_or((said, 1));
        let source = source.and_then(Source::parse).unwrap_or(NOWHERE);
        Some(StandIn { kind, text, description, number, is_again, is_forgetful, source, mark })
    }

    /// Those on which a load of `file` may save its failure. Where the time was not settled, that file may have been given one since.
    fn occasions(&self, file: &str) -> Vec<Occasion> {
        match self.source.time.and_then(|time| time.rsplit_once(READ_AS)) {
            Some((text, minute)) => {
                vec![Occasion::Written(text.trim_end_matches(", ").into()), Occasion::Minute(minute.into())]
            }
            None if self.source.file == file => vec![Occasion::Any],
            None => Occasion::all(self.source.time, None),
        }
    }
}

/// A stand-in's `source`, as in `a.csv:2 (2026-03-02 09:00, read as 2026-03-02T08:00:00Z)`.
fn source_of(file: &str, Glimpse { line, time, at_ms, .. }: &Glimpse) -> String {
    let text = time.clone().filter(|it| it.len() <= TIME_BYTES_MAX && !it.contains('('));
    let times = Vec::from_iter(text.into_iter().chain(at_ms.map(|it| format!("{READ_AS}{}", minute_of(it)))));
    if times.is_empty() { format!("{file}:{line}") } else { format!("{file}:{line} ({})", times.join(", ")) }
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

    fn mark(&self, source: Source<'_>, description: &str, is_garbled: bool) -> Option<u64> {
        let hashes = self.1[usize::from(is_garbled)].get_or_init(|| {
            let mut hash = Sha256::new();
            let next = |line: &str| {
                line.split(|c: char| is_garbled && !c.is_ascii()).chain(["\n"]).for_each(|it| hash.update(it));
                hash.clone().chain_update([u8::from(is_garbled)]).finalize().into()
            };
            self.0.lines().map(next).collect()
        });
        // XML does not grow, and gives a result's value and time after its status.
        let hash =
            if self.0.trim_start().starts_with('<') { hashes.last() } else { hashes.get(source.line.checked_sub(1)?) };
        // The time may stand on a later line. Its instant depends on the tablet's zone.
        let time = source.time.map_or("", |it| it.rsplit_once(&format!(", {READ_AS}")).map_or(it, |it| it.0));
        Some(marks::of_a_stand_in(hash?, &format!("{description}{time}")))
    }

    /// Whether a stand-in is for a failure in this very text.
    fn has(&self, it: &StandIn<'_>) -> bool {
        [false, true].into_iter().any(|is_garbled| self.mark(it.source, it.text, is_garbled) == Some(it.mark))
    }

    /// The stand-ins of one part that a load of this text answers: they are of this very text, or it saves their failures.
    /// `old` has the part's drafts that are left out.
    pub fn answered(
        &self,
        (file, share, old): (&File<'_>, &Share<'_>, &[usize]),
        mode: Mode,
        held: &[Held<'_>],
        state: &State,
    ) -> Vec<EntryId> {
        let saved = |kind| {
            let old = HashSet::from_iter(old);
            let new = share.patches.iter().filter(|index| !old.contains(index)).map(|index| &file.drafts[*index]);
            let failing =
                new.filter(|it| kind == Kind::Unjudged || it.bearing(state).is_ok_and(|it| it == Bearing::Fails));
            Failures::new(
                failing
                    .filter(|it| is_no_companion(&it.given()))
                    .map(|it| (Gist::of_patch(&it.given()), occasions_of_draft(it))),
            )
        };
        let (failures, values) = (LazyCell::new(|| saved(Kind::Failure)), LazyCell::new(|| saved(Kind::Unjudged)));
        let saved = |kind| if kind == Kind::Failure { &*failures } else { &*values };
        let by_line = LazyCell::new(|| {
            let mut all = HashMap::<_, HashSet<_>>::default();
            for &index in &share.patches {
                all.entry(file.outline.places[index].line).or_default().extend(occasions_of_draft(&file.drafts[index]));
            }
            all
        });
        let is_answered = |held: &&Held<'_>| {
            let Some(it) = StandIn::of(held).filter(|_| held.standing == Standing::Stands) else { return false };
            // With no option, this may be the earlier inspection's file, which had the same text.
            let is_its_file = self.has(&it) && !(it.is_again && mode == Mode::Plain);
            let occasions = it.occasions(&file.outline.name);
            let is_of_its_time =
                |all: &HashSet<_>| occasions.iter().chain([&Occasion::Undated]).any(|it| all.contains(it));
            (is_its_file && by_line.get(&it.source.line).is_none_or(is_of_its_time))
                || occasions.into_iter().any(|when| saved(it.kind).have(it.number, it.description, when))
        };
        held.iter().filter(is_answered).map(|it| it.row.head.0.0).collect()
    }
}

fn occasions_of_draft(draft: &Draft) -> Vec<Occasion> {
    let minute = draft.given_date().map(|at| Occasion::Minute(minute_of(at.unix_ms())));
    Occasion::all(time_text(&draft.given()), draft.given_date())
        .into_iter()
        .chain(minute)
        .chain([Occasion::Any])
        .collect()
}

fn is_no_companion(patch: &Patch<'_>) -> bool {
    measure(patch).is_none_or(|it| !matches!(it.tie, Some(Tie::Gauge { .. })))
}

fn time_text<'a>(patch: &Patch<'a>) -> Option<&'a str> {
    Source::parse(patch.source?)?.time
}

/// Only a row mark shows that a recorded time with no text is the file's own, and not that of its load.
fn occasions(patch: &Patch<'_>) -> Vec<Occasion> {
    let mut all = Occasion::all(time_text(patch), Some(patch.at));
    all.extend((time_text(patch).is_none() && patch.row_mark == 0).then_some(Occasion::Undated));
    all
}

/// The value that a reader's flag quotes, as it does one that its file calls invalid.
fn flagged_value<'a>(patch: &Patch<'a>) -> Option<Gist<'a>> {
    let Body::Flag(Flag { code: UNCLEAR_STATUS, text, characteristic, .. }) = patch.body else { return None };
    Some(Gist::of_a_value(characteristic, text.split('"').nth(1)?.replace(',', ".").parse().ok()?))
}

/// What a recorded patch says, if it can account for a result of this kind.
fn on_record<'a>(patch: &Patch<'a>, kind: Kind, state: &State) -> Option<Gist<'a>> {
    let gist = Gist::of_patch(patch);
    let can = match &patch.body {
        Body::Measure(it) => {
            kind == Kind::Unjudged
                || it.verdict == Some(Verdict::Fail)
                || it.value.is_some_and(|value| value.is_outside((it.lower, it.upper)))
                || fails_its_plan(gist, state)
        }
        body => matches!(body, Body::Flag(_)),
    };
    (can && is_no_companion(patch)).then_some(gist)
}

/// Of one part's results, those of this kind that it does not have from an earlier load.
fn new_failures<'r>(
    results: &[&'r Glimpse],
    (kind, mode): (Kind, Mode),
    held: &[Held<'_>],
    state: &State,
) -> Vec<&'r Glimpse> {
    let mut failures = results.to_vec();
    failures.retain(|it| match kind {
        Kind::Failure => it.fails || fails_its_plan(Gist::of(it), state),
        Kind::Unjudged => {
            let is_a_value = it.characteristic.is_some() && Gist::of(it).value.is_some();
            is_a_value && !it.fails && !fails_its_plan(Gist::of(it), state)
        }
    });
    if failures.is_empty() || mode == Mode::Again {
        return failures;
    }
    let fails = |patch: &&Patch<'_>| on_record(patch, kind, state).is_some();
    let is_brought_back = |it: &Held<'_>| mode == Mode::Replace && it.standing == Standing::Replaced;
    let rows = || held.iter().filter(|it| StandIn::of(it).is_none() && !is_brought_back(it));
    let patches = || rows().flat_map(|it| it.row.patches()).map(|it| &it.1).filter(|it| is_no_companion(it));
    let dated = |patch| (Gist::of_patch(patch), occasions(patch));
    let values =
        patches().map(dated).flat_map(|(it, all)| all.into_iter().map(move |when| (it.characteristic, it.value, when)));
    let values = HashSet::from_iter(values);
    let has_no_new_value = results.iter().all(|result| {
        let Gist { characteristic, value, .. } = Gist::of(result);
        value.is_none() || Occasion::of(result).into_iter().any(|when| values.contains(&(characteristic, value, when)))
    });
    let mut recorded = Failures::new(patches().filter(fails).map(dated).map(|(gist, mut occasions)| {
        occasions.retain(|it| *it != Occasion::Undated || has_no_new_value || gist.value.is_some());
        (gist, occasions)
    }));
    // The first releases dated some values by their loads.
    let earlier = || rows().filter(|it| it.is_of_an_earlier_reader()).map(|it| &it.row.head.1);
    let last_ms = earlier().map(|it| it.at.unix_ms()).max();
    let mut earlier = Failures::new(earlier().filter(|it| measure(it).is_some()).filter(fails).map(dated));
    let mut flagged = Failures::new(patches().filter_map(|it| Some((flagged_value(it)?, occasions(it)))));
    failures.retain(|it| {
        let is_flagged = it.is_marked && flagged.take(Gist::of(it), &Occasion::of(it));
        let own = Occasion::of(it);
        let or_undated = Vec::from_iter(
            own.iter().cloned().chain(it.at_ms.filter(|at| Some(*at) <= last_ms).map(|_| Occasion::Undated)),
        );
        let was_read_earlier = Gist::of(it).as_read_earlier().any(|gist| {
            // One verdict may be all that was kept of several values.
            let is_a_verdict = kind == Kind::Unjudged && gist.value.is_none();
            (is_a_verdict && or_undated.iter().any(|when| earlier.have(1, &gist.describe(), when.clone())))
                || earlier.take(gist, &or_undated)
        });
        !recorded.take(Gist::of(it), &own) && !was_read_earlier && !is_flagged
    });
    failures
}

impl Tablet {
    /// Durably flags each part that fails in a refused file, unless its name may be a list of serials. Returns the sentences that the
    /// refusal is to end with.
    pub fn stop_parts(&self, file: &Skimmed, mode: Mode, now_ms: i64) -> Result<Vec<String>> {
        // The failures are few, and are saved even if there is no room for the others.
        let failures = self.save_stand_ins(file, (Kind::Failure, mode), now_ms)?;
        let unjudged = self.save_stand_ins(file, (Kind::Unjudged, mode), now_ms).unwrap_or_else(|error| {
            vec![format!("No part is stopped for a value whose plan this tablet lacks: {error}")]
        });
        Ok([unjudged, failures].concat())
    }

    fn save_stand_ins(&self, file: &Skimmed, (kind, mode): (Kind, Mode), now_ms: i64) -> Result<Vec<String>> {
        let (tablet, now) = (self.state(), Time::saturating_from_unix_ms(now_ms));
        let mut by_part = BTreeMap::<_, Vec<_>>::new();
        file.results.iter().for_each(|it| by_part.entry(it.part.as_deref()).or_default().push(it));
        let in_doubt = HashSet::from_iter(file.parts_in_doubt.iter().map(String::as_str));
        let is_a_part = |part| Result::<_>::Ok(!in_doubt.contains(part) || self.knows_or_follows(part)?);
        let known = by_part.keys().flatten().map(|&part| Ok((part, is_a_part(part)?)));
        let known = known.collect::<Result<HashMap<_, _>>>()?;

        let forgot_until = self.forgot_until();
        // An earlier life may have replaced any row that this one holds.
        let mode = if mode == Mode::Replace && forgot_until.is_some() { Mode::Again } else { mode };
        let journal = tablet.journal.lock();
        let mut stage = Stage::new(self, &journal.unsealed);
        let snapshot = stage.snapshot().clone();
        let memory = Memory { unsealed: &journal.unsealed, snapshot: &snapshot };
        let loaded =
            memory.look_up(&file.text, &[], None)?.text.filter(|_| matches!(mode, Mode::Plain | Mode::OnlyNew));
        let is_new = |result: &Glimpse| loaded.is_none_or(|start| result.line > start.last_line);
        let text = Text::new(&file.text);
        let is_garbled = file.text.contains(char::REPLACEMENT_CHARACTER);
        // An earlier inspection may have had the same text, and its flag a disposition.
        let occasion = if mode == Mode::Again { Some((AGAIN, now)) } else { forgot_until.map(|at| (FORGOT, at)) };
        let again = occasion.map(|(words, at)| format!("{words}{}", twinlaw_laws::time_text(at))).unwrap_or_default();
        let (mut flags, mut stopped, mut free) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (part, results) in by_part {
            let Some(part) = part.filter(|part| known[part]) else {
                free.extend(results.iter().filter(|it| it.fails && is_new(it)).map(|it| it.line));
                continue;
            };
            let is_gone = self.gone(&snapshot).loads(part)?.is_some();
            self.with_held(part, Unmarked::OfEarlierReleases, memory, |held, state| {
                let stand_ins = || held.iter().filter_map(|held| Some((StandIn::of(held)?, held)));
                let mut marks = HashSet::from_iter(stand_ins().map(|(it, _)| it.mark));
                let is_open =
                    |it: &Held<'_>| it.standing == Standing::Stands && !state.is_disposed_of(&it.row.head.0.0);
                let open = stand_ins().filter(|(it, held)| is_open(held) && text.has(it));
                let open = HashSet::from_iter(
                    open.map(|(it, _)| (it.kind, it.source.line, it.source.time, it.description, it.number)),
                );
                // The same text may have been loaded for another part.
                let has_its_start = is_gone || held.iter().any(|it| it.log == loaded.map(|start| start.loaded.log));
                let (failures, mut counts) = (new_failures(&results, (kind, mode), held, state), HashMap::default());
                for it in failures.into_iter().filter(|it| is_new(it) || !has_its_start) {
                    let (said, occasions) = (Gist::of(it).describe(), Occasion::of(it));
                    let number = *counts.entry((said.clone(), occasions)).and_modify(|count| *count += 1).or_insert(1);
                    let source = source_of(&file.name, it);
                    let place = Source::parse(&source).filter(|place| place.line == it.line).unwrap_or(NOWHERE);
                    // A failure that only a plan shows may have been flagged before that plan came.
                    let is_open_as = |kind| open.contains(&(kind, it.line, place.time, &*said, number));
                    if is_open_as(Kind::Failure) || (!it.fails && is_open_as(Kind::Unjudged)) {
                        stopped.insert(part);
                        continue;
                    }
                    let said = numbered(&said, number) + &again;
                    let value = Gist::of(it).value.filter(|_| !it.fails);
                    let (code, said) = match value.map(|value| format!("{value}{IF_OUTSIDE}{said}")) {
                        Some(unjudged) if kind == Kind::Unjudged => (VALUE_STAND_IN, unjudged),
                        Some(unjudged)
                            if text.mark(place, &unjudged, is_garbled).is_some_and(|it| marks.contains(&it)) =>
                        {
                            continue;
                        }
                        _ => (STAND_IN, said),
                    };
                    let flag = json!({"kind": "flag", "part": part, "code": code, "text": said,
                        "characteristic": it.characteristic, "source": source});
                    let Some((mut flag, mark)) = draft(&flag).zip(text.mark(place, &said, is_garbled)) else {
                        free.insert(it.line);
                        continue;
                    };
                    if marks.insert(mark) {
                        flag.set_row_mark(mark);
                        flags.push(flag);
                        stopped.insert(part);
                    }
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
        if kind == Kind::Unjudged {
            let said = "Until the file is loaded, a flag for each other value stops any of these parts whose latest plan fails it";
            return Ok(Vec::from_iter(stopped.map(|parts| format!("{said}: {parts}"))));
        }
        let free = listed(free.iter().map(|line| format!("{}:{line}", file.name)));
        let sentences = [
            stopped
                .map(|parts| format!("Only flags are saved, which stop these parts until the file is loaded: {parts}")),
            free.map(|rows| {
                format!("Hold the parts of these rows, which this tablet cannot name and has not stopped: {rows}")
            }),
        ];
        Ok(sentences.into_iter().flatten().collect())
    }

    /// Stops the failing parts of a file, and says so in its refusal.
    pub(super) fn refuse(&self, refusal: &Error, file: &Skimmed, mode: Mode, now_ms: i64) -> Error {
        let said =
            self.stop_parts(file, mode, now_ms).unwrap_or_else(|error| vec![format!("No part is stopped: {error}")]);
        Error::new(refusal.kind(), [vec![refusal.detail().to_owned()], said].concat().join(". "))
    }
}
