//! Loading a file: one transaction that compares its rows with what the tablet holds, and saves the new ones.
//!
//! It holds the journal's lock from the first look to the write, so no other call comes between them. A row is left out or
//! saved only on a fact, or on the user's word. Where there is neither, the file is refused and none of its rows is saved.

mod compare;
mod file;
mod forgotten;
mod gists;
mod held;
mod keyed;
mod logs;
mod marks;
mod memory;
mod original;
mod raw;
mod refusal;
mod rivals;
mod row;
mod stand_ins;
mod subjects;
mod taken_back;
mod twins;

use super::keys::{Key, Memo};
use super::record::{Call, Recorded, parse_call};
use super::stage::Stage;
use super::unsealed::Unsealed;
use crate::Tablet;
use compare::{Comparison, Findings, Nonces};
use file::File;
use held::{Unmarked, nonce_of};
use keyed::{Manner, Saved};
use logs::Overlaps;
use memory::{Known, Log, Memory, Print};
use original::Noted;
use refusal::Doubt;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_files::{Clock, Outline, Skimmed};
use twinlaw_history::entry::Time;
use twinlaw_history::{EffectId, EntryId, Nonce, Run};
use twinlaw_laws::{
    Draft, LoadOption, Loading, LocalName, REPLACED, RowTime, mark_as_keyed, mark_as_loaded, parse_patches,
};
use twinlaw_replica::read::extended;
use twinlaw_replica::{Code, Error, Result};

pub use forgotten::bears_on_loads;
pub(crate) use logs::is_of_a_file;
pub use original::OriginalFile;
pub use raw::RawFile;
pub(crate) use subjects::Subjects;

const LOADED: &str = "the file has been loaded";
const UNCHANGED: &str = "a corrected file was loaded, and changed no value";
const LEFT_OUT: &str = "a file was loaded, whose rows for this part another tablet has recorded";
const NOTHING_TO_REPLACE: &str =
    "this tablet holds no value from an earlier file for these parts and characteristics, so none was withdrawn";

/// What the user says of rows that may be recorded already.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Nothing, so such a row refuses its file.
    #[default]
    Plain,
    /// Those that equal recorded rows are old, and the rest are new.
    OnlyNew,
    /// All were measured again.
    Again,
    /// The file corrects the one that was loaded before.
    Replace,
}

/// How a file is to be loaded.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub mode: Mode,
    /// When the file was last written, in nanoseconds since 1970. With none, it counts as written since any earlier load.
    pub written_at_ns: Option<i64>,
    /// It is no file but a script's events, which are new each time.
    pub are_events: bool,
    /// A second load with this key and the same file saves nothing, even with [`Mode::Again`].
    #[serde(skip)]
    pub key: Option<String>,
    /// The file's bytes are saved as an attachment.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep: bool,
    /// [`Load::of_file`] gives this. With none, the load leaves no note of its file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original: Option<OriginalFile>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Loaded {
    /// Its ids are those of the patches that were saved. It is `repeated` if nothing was saved or withdrawn.
    #[serde(flatten)]
    pub recorded: Recorded,
    /// How many of the file's patches were recorded already.
    pub left_out: usize,
    /// The measurements that [`Mode::Replace`] took back.
    pub withdrawn: Vec<EntryId>,
    /// This load saved the file's bytes, even if it is `repeated`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
}

impl Tablet {
    /// Durably saves all that is new in a converted file, or refuses it and only [stops its failing parts](Tablet::stop_parts).
    pub fn load(&self, outline: &Outline, json_lines: &str, load: &Load, now_ms: i64) -> Result<Loaded> {
        self.save_file(outline, json_lines, load, now_ms).map_err(|error| match error.kind() {
            Code::BadInput | Code::MayBeRecorded | Code::TooLarge | Code::Deferred | Code::KeyReused
                if !load.are_events =>
            {
                self.refuse(&error, &Skimmed::of_patches(outline, json_lines), load.mode, now_ms)
            }
            _ => error,
        })
    }

    fn with_held(
        &self,
        part: &str,
        unmarked: Unmarked,
        memory: Memory<'_>,
        work: impl FnOnce(&[held::Held<'_>], &twinlaw_laws::State) -> Result<()>,
    ) -> Result<()> {
        let Unsealed { lanes, .. } = memory.unsealed;
        self.with_passing_lane(part, memory.snapshot, |cached| {
            cached.all.state(self, lanes.get(part))?;
            let lane = extended(cached.all.lane(), lanes.get(part))?;
            work(&held::rows(&lane, cached.all.current(), self.identity.id(), unmarked, &memory)?, cached.all.current())
        })
    }

    fn save_file(&self, outline: &Outline, json_lines: &str, load: &Load, now_ms: i64) -> Result<Loaded> {
        let tablet = self.state();
        let located = |error: Error| Error::new(error.kind(), outline.locate(error.detail().to_owned()));
        load.check_keeping(&outline.name)?;
        let drafts = parse_call(json_lines.as_bytes()).map_err(located)?;
        if drafts.len() != outline.places.len() {
            return Err(Error::new(Code::BadInput, "the outline needs one place for each patch"));
        }
        let now = Time::saturating_from_unix_ms(now_ms);
        // The snapshot must have all that was fetched before the doubt ended, so it is taken after this.
        let forgot_until = self.forgot_until();
        let journal = tablet.journal.lock();
        let mut stage = Stage::new(self, &journal.unsealed);
        let snapshot = stage.snapshot().clone();
        let memory = Memory { unsealed: &journal.unsealed, snapshot: &snapshot };
        let text = &stand_ins::Text::new(outline.text.as_deref().unwrap_or(json_lines));
        let transaction = Transaction { replica: self, memory, outline, text, load, now, forgot_until };
        let (mut loaded, noted) = transaction.run(&mut stage, json_lines, drafts).map_err(located)?;
        let staged = stage.finish();
        self.commit_staged(tablet, journal, staged)?;
        tablet.ages.lock().on_saved((loaded.recorded.ids.len() + loaded.withdrawn.len() + noted.notes) as u64, now_ms);
        loaded.kept = noted.is_kept;
        loaded.recorded.warnings = loaded.recorded.warnings.into_iter().map(|it| outline.locate(it)).collect();
        Ok(loaded)
    }
}

struct Transaction<'a> {
    replica: &'a Tablet,
    memory: Memory<'a>,
    outline: &'a Outline,
    text: &'a stand_ins::Text<'a>,
    load: &'a Load,
    now: Time,
    forgot_until: Option<Time>,
}

impl Transaction<'_> {
    fn run(&self, stage: &mut Stage<'_>, json_lines: &str, mut drafts: Vec<Draft>) -> Result<(Loaded, Noted)> {
        let Transaction { outline, load, now, .. } = *self;
        let file = File { outline, drafts: &drafts };
        let text = outline.text.as_deref().unwrap_or(json_lines);
        let known = self.memory.look_up(text, &file.as_read(), load.written_at_ns)?;
        let content = known.print.name("call", &[load.mode as u8]);
        let key = load.key.as_ref().map(|key| Key::new(key, &content.0)).transpose()?;
        let memo = key.map(|key| key.memo(self.memory.unsealed, self.memory.snapshot)).transpose()?.flatten();
        // The memo of a file has no spans, and nor has one that an earlier release kept for events.
        if load.are_events && memo.as_ref().is_none_or(|memo| !memo.spans.is_empty()) {
            return Ok((self.save_events(stage, drafts, key, memo.is_some())?, Noted::default()));
        }
        if let Some(key) = &key {
            let saved = self.find_saved(&file, key)?;
            if memo.is_none() {
                stage.add_memo(key.id, &Memo { content: key.content, ..Memo::default() });
            }
            if memo.is_some() || !saved.is_empty() {
                return self.repeat(stage, drafts, (key, memo.is_some()), &known, &saved);
            }
            self.check_unmarked_keys(&file)?;
        }
        let nonces = self.nonces(&known);
        let found = self.compare(file, &known, &nonces)?;
        let file = File { outline, drafts: &drafts };
        self.forgot_until.map_or(Ok(()), |until| forgotten::check(&file, load.mode, &found, until))?;
        found.doubts.check(outline)?;
        let replaced = self.replaced_log(&found)?;
        let (nonce, is_shared) = self.choose_nonce(&drafts, key, &found, &known, &nonces)?;
        let local_mark = self.local_mark(&file, &known, is_shared);
        let loaded = memory::Loaded {
            log: replaced.or(self.forgotten_log(&file, &known)?).or(continued_log(&found)).unwrap_or(nonce),
            at: now,
            was_harmless: !found.has_untimed_harm,
        };

        let lacking = replaced.and_then(|log| found.lacking.get(&Some(log))).map_or(&[][..], Vec::as_slice);
        let manner = Manner {
            is_whole: found.old.is_empty(),
            has_row_marks: !self.repeats_a_load_as_new(&found, &known),
            is_in_vain: load.mode == Mode::Replace && replaced.is_none(),
        };
        let mark = key.map(|key| keyed::mark(&key, manner));
        let of_this_file = |drafts, nonce: Option<Nonce>| {
            let of_log = (nonce != Some(loaded.log)).then(|| logs::log_mark(loaded.log));
            Call::of_drafts(drafts, nonce, now).marked(of_log).marked(Some(logs::text_mark(known.print.text_id())))
        };
        stage.add(of_this_file(self.withdrawals(lacking, REPLACED)?, None).marked(mark))?;
        self.mark(&mut drafts, (nonce, is_shared), manner, &found);
        let (new, mut old) = self.settle(drafts, &found)?;
        let untouched = self.untouched_parts(&found, &new, lacking)?;
        let changed = parts_of(new.iter().map(|it| &*it.part).chain(lacking.iter().map(|it| &*it.0)));
        let mut recorded = stage.add(of_this_file(new, Some(nonce)).marked(mark).marked(local_mark))?;
        let noted = self.note_original(stage, (&changed, Some(nonce)), old.iter().map(|it| &*it.part))?;
        stage.add(of_this_file(notes(untouched, LEFT_OUT)?, None))?;
        // A replacement that changes nothing now could withdraw a later one when it is repeated.
        let changes_nothing = load.mode == Mode::Replace && recorded.ids.is_empty() && lacking.is_empty();
        if let Some(first) = old.first().filter(|_| changes_nothing && mark.is_some()) {
            stage.add(Call::of_drafts(notes([&*first.part], UNCHANGED)?, None, now).marked(mark))?;
        }
        // These come after the failures, so that damage to the journal's end cannot leave a part with neither.
        stage.add(Call::of_drafts(self.withdrawals(&found.stand_ins, LOADED)?, None, now))?;
        stage.keep_lost_photos(&mut old)?;
        for name in known.names.iter().copied().chain((!recorded.ids.is_empty()).then(|| Memory::name_of_load(&nonce)))
        {
            if self.memory.get(name)?.is_none() {
                stage.add_memo(name, &loaded.to_memo());
            }
        }
        let is_in_vain = manner.is_in_vain && !recorded.ids.is_empty();
        recorded.warnings.extend(is_in_vain.then(|| NOTHING_TO_REPLACE.to_owned()));
        let withdrawn = lacking.iter().flat_map(|(_, targets)| targets.iter().copied()).collect();
        Ok((Loaded::of(recorded, old.len(), withdrawn), noted))
    }

    /// The log of the longest loaded text that the file starts with, if only this tablet's runs still show that load.
    fn forgotten_log(&self, file: &File<'_>, known: &Known) -> Result<Option<Log>> {
        if self.replica.past().is_none() || !matches!(self.load.mode, Mode::Plain | Mode::OnlyNew) {
            return Ok(None);
        }
        let mut by_text = foldhash::HashMap::default();
        for part in file.shares().into_keys() {
            self.for_own_runs(part, |run| {
                logs::text_of(run).into_iter().for_each(|text| _ = by_text.entry(text).or_insert(logs::log_of(run)));
            })?;
        }
        Ok(known.longer.iter().rev().find_map(|text| by_text.get(text).copied()))
    }

    /// The parts whose rows are left out for another tablet's, and on which this tablet's chain would show no load. Each
    /// needs a note, or a sync after a wipe would not bring its lane back.
    fn untouched_parts<'f>(
        &self,
        found: &'f Findings,
        new: &[Draft],
        lacking: &[(String, Vec<EntryId>)],
    ) -> Result<Vec<&'f str>> {
        let mut parts = BTreeSet::from_iter(found.spared.iter().map(String::as_str));
        new.iter().map(|it| &*it.part).chain(lacking.iter().map(|it| &*it.0)).for_each(|part| _ = parts.remove(part));
        let mut untouched = Vec::new();
        for part in parts {
            let mut has_a_load = false;
            self.for_own_runs(part, |run| has_a_load = has_a_load || bears_on_loads(run))?;
            untouched.extend((!has_a_load).then_some(part));
        }
        Ok(untouched)
    }

    fn for_own_runs(&self, part: &str, visit: impl FnMut(&Run)) -> Result<()> {
        self.replica.with_passing_lane(part, self.memory.snapshot, |cached| {
            let lane = extended(cached.all.lane(), self.memory.unsealed.lanes.get(part))?;
            let runs = lane.runs().iter().map(|it| &*it.run);
            runs.filter(|run| run.writer() == self.replica.identity.id()).for_each(visit);
            Ok(())
        })
    }

    /// With a key, they are saved as any keyed call is.
    fn save_events(
        &self,
        stage: &mut Stage<'_>,
        mut drafts: Vec<Draft>,
        key: Option<Key>,
        is_known: bool,
    ) -> Result<Loaded> {
        let count = drafts.len();
        if !is_known {
            self.check_events(&File { outline: self.outline, drafts: &drafts }, key)?;
        }
        self.settle_times(&mut drafts, &[]);
        key.iter().for_each(|key| mark_as_keyed(&mut drafts, key.mark(), self.replica.generation(), self.now));
        let mut call = Call::of_drafts(drafts, None, self.now);
        call.key = key;
        let recorded = stage.add(call)?;
        Ok(if recorded.repeated { Loaded::of_repeat(recorded, count) } else { Loaded::of(recorded, 0, Vec::new()) })
    }

    /// What the file's parts have of a load with this key.
    fn find_saved(&self, file: &File<'_>, key: &Key) -> Result<BTreeMap<String, Saved>> {
        let (writer, mut saved) = (self.replica.identity.id(), BTreeMap::new());
        for part in file.shares().into_keys() {
            let found = self.replica.with_passing_lane(part, self.memory.snapshot, |cached| {
                keyed::find(&*extended(cached.all.lane(), self.memory.unsealed.lanes.get(part))?, writer, key)
            })?;
            saved.extend(found.map(|found| (part.to_owned(), found)));
        }
        Ok(saved)
    }

    /// An earlier release left no mark of a key. If a restore has taken the memos of its load, nothing says which key that had.
    fn check_unmarked_keys(&self, file: &File<'_>) -> Result<()> {
        let may_repeat = matches!(self.load.mode, Mode::Again | Mode::Replace) && self.replica.generation() > 0;
        for (part, share) in file.shares().iter().filter(|_| may_repeat) {
            self.replica.with_held(part, Unmarked::None, self.memory, |held, _| {
                let own = held.iter().filter(|it| it.run().writer() == self.replica.identity.id());
                let forgotten = own.filter(|it| it.run().schema() == held::STATING_SCHEMA && it.loaded_at.is_none());
                let contents = foldhash::HashSet::from_iter(forgotten.map(|it| &it.content));
                if file.rows(share).iter().all(|row| !contents.contains(&row.content)) {
                    return Ok(());
                }
                let detail = format!(
                    "{}: an earlier release loaded rows of this file for part {part:?}, and a restore has taken that call's \
                     key. The file is refused and nothing changed. If this call is no repeat, send it with no key",
                    self.outline.name
                );
                Err(Error::new(Code::MayBeRecorded, detail))
            })?;
        }
        Ok(())
    }

    /// Answers for a load that some life of this tablet has saved. Its client may never have seen the first answer's warnings.
    ///
    /// Unless the key `is_remembered`, a lane that lacks the load may have lost it for good. It gets its rows again if the
    /// load is known to have saved them all, since the laws then count both copies once.
    fn repeat(
        &self,
        stage: &mut Stage<'_>,
        mut drafts: Vec<Draft>,
        (key, is_remembered): (&Key, bool),
        known: &Known,
        saved: &BTreeMap<String, Saved>,
    ) -> Result<(Loaded, Noted)> {
        let (file, count) = (File { outline: self.outline, drafts: &drafts }, drafts.len());
        let first = saved.values().find_map(|it| Some((it.nonce?, it.manner)));
        let first = first.filter(|(_, manner)| manner.is_whole && !is_remembered);
        let (gone, mut ids) = (self.replica.gone(self.memory.snapshot), vec![None; count]);
        let mut stand_ins = Vec::new();
        for (part, share) in file.shares() {
            let unknown = (first.is_none() && gone.loads(part)?.is_some()).then(EntryId::default);
            for (place, index) in (0..).zip(&share.patches) {
                ids[*index] = saved.get(part).map_or(unknown, |it| it.ids.get(&place).copied());
            }
            // A restored tablet may have refused this very call, while it lacked the load.
            if !is_remembered && saved.contains_key(part) {
                self.replica.with_held(part, Unmarked::None, self.memory, |held, state| {
                    stand_ins.push((
                        part.to_owned(),
                        self.text.answered((&file, &share, &share.patches), self.load.mode, held, state),
                    ));
                    Ok(())
                })?;
            }
        }
        stage.add(Call::of_drafts(self.withdrawals(&stand_ins, LOADED)?, None, self.now))?;
        let mut local_mark = None;
        if let Some((nonce, manner)) = first {
            let (nonces, again) = (self.nonces(known), Load { mode: Mode::Again, ..self.load.clone() });
            local_mark = self.local_mark(&file, known, nonce == nonces.shared);
            let found = Transaction { load: &again, ..*self }.compare(file, known, &nonces)?;
            self.mark(&mut drafts, (nonce, nonce == nonces.shared), manner, &found);
            self.settle_times(&mut drafts, &found.early);
        } else {
            self.settle_times(&mut drafts, &[]);
        }
        let mut is_held = ids.iter().map(Option::is_some);
        let (held, mut others): (Vec<_>, Vec<_>) = drafts.into_iter().partition(|_| is_held.next() == Some(true));
        let mut judged = Vec::from_iter(held.into_iter().zip(ids.into_iter().flatten()));
        let changed = parts_of(others.iter().filter(|_| first.is_some()).map(|it| &*it.part));
        if let Some((nonce, manner)) = first {
            let call = Call::of_drafts(others.clone(), Some(nonce), self.now).marked(Some(keyed::mark(key, manner)));
            judged.extend(others.drain(..).zip(stage.add(call.marked(local_mark))?.ids));
            judged.sort_by_key(|(draft, _)| draft.line);
        }
        let parts = judged.iter().map(|(draft, _)| draft).chain(&others).map(|it| &*it.part);
        let noted = self.note_original(stage, (&changed, first.map(|(nonce, _)| nonce)), parts)?;
        stage.keep_lost_photos(&mut others)?;
        let (drafts, ids) = judged.into_iter().unzip();
        let mut recorded = stage.answer_again(Call::of_drafts(drafts, None, self.now), ids)?;
        recorded.warnings.extend(saved.values().any(|it| it.manner.is_in_vain).then(|| NOTHING_TO_REPLACE.to_owned()));
        Ok((Loaded::of_repeat(recorded, count), noted))
    }

    fn mark(&self, drafts: &mut [Draft], (nonce, is_shared): (Nonce, bool), manner: Manner, found: &Findings) {
        mark_as_loaded(drafts, nonce, is_shared, self.replica.generation(), self.now);
        for &(index, mark, zone) in found.marks.iter().filter(|_| manner.has_row_marks) {
            drafts[index].set_row_mark(mark);
            drafts[index].zone = zone;
        }
        self.state_option_and_times(drafts);
    }

    /// Plants go by these to tell a retest from a struck value that was loaded again.
    fn state_option_and_times(&self, drafts: &mut [Draft]) {
        let option = match self.load.mode {
            Mode::Plain => LoadOption::Plain,
            Mode::OnlyNew => LoadOption::OnlyNew,
            Mode::Again => LoadOption::Again,
            Mode::Replace => LoadOption::Replace,
        };
        for (draft, place) in drafts.iter_mut().zip(&self.outline.places) {
            let time = match place.clock {
                _ if draft.given_date().is_none() => RowTime::Undated,
                Clock::None => RowTime::Day,
                Clock::Inherited => RowTime::Inherited,
                Clock::Own => RowTime::Own,
            };
            draft.loading = Some(Loading { option, time });
        }
    }

    /// Makes a shared load a copy of those that tablets in other zones have made of its sheet. Rows that the user says are new get
    /// no such mark, since they may correct the zone of the very rows that they would be copies of.
    fn local_mark(&self, file: &File<'_>, known: &Known, is_shared: bool) -> Option<EffectId> {
        let may_be_a_copy = is_shared && matches!(self.load.mode, Mode::Plain | Mode::OnlyNew);
        (may_be_a_copy && self.memory.snapshot.is_finalised() && file.has_a_local_time_in_its_head()).then_some(())?;
        let name = Print { rows: file.rows_by_local_time(), ..known.print }.name("local name", &[]);
        LocalName::of_hash(*name.0.first_chunk()?).mark()
    }

    fn nonces(&self, known: &Known) -> Nonces {
        let writer = self.replica.identity.id().0;
        let written = |at_ns: i64| known.print.name("written nonce", &[&writer[..], &at_ns.to_be_bytes()].concat());
        Nonces {
            shared: nonce_of(known.print.name("shared nonce", &[])),
            own: nonce_of(known.print.name("own nonce", &writer)),
            written: self.load.written_at_ns.map(written).map(nonce_of),
        }
    }

    fn repeats_a_load_as_new(&self, found: &Findings, known: &Known) -> bool {
        matches!(self.load.mode, Mode::Again | Mode::Replace) && (known.is_whole || found.is_held)
    }

    /// Loads with one nonce are copies, so rows that the user says are new must not get that of their earlier load.
    fn choose_nonce(
        &self,
        drafts: &[Draft],
        key: Option<Key>,
        found: &Findings,
        known: &Known,
        nonces: &Nonces,
    ) -> Result<(Nonce, bool)> {
        // Another life of this tablet may hold other plans. They count only where nothing else could make two loads copies.
        let is_named = nonces.written.is_some() || key.is_some();
        let may_harm = found.has_untimed_harm || (is_named && self.needs_a_plan(drafts));
        let is_said_to_be_new = matches!(self.load.mode, Mode::Again | Mode::Replace);
        match (found.has_untimed, may_harm, nonces.written.filter(|_| key.is_none())) {
            (false, ..) if !self.repeats_a_load_as_new(found, known) => {
                return Ok((nonces.shared, true));
            }
            _ if is_said_to_be_new => {}
            (_, false, _) => return Ok((nonces.own, false)),
            (_, true, Some(written)) => return Ok((written, false)),
            (_, true, None) => {}
        }
        if let Some(key) = key {
            return Ok((nonce_of(memory::name("keyed nonce", &[&key.id.0, &key.content.0])), false));
        }
        let of_this_call = [self.replica.nonce, self.now.unix_ms().to_be_bytes()].concat();
        let mut nonce = nonce_of(known.print.name("new nonce", &of_this_call));
        while self.memory.load(&nonce)?.is_some() {
            nonce = nonce_of(known.print.name("new nonce", &nonce));
        }
        Ok((nonce, false))
    }

    /// Whether a plan could make a row with no time of day fail.
    fn needs_a_plan(&self, drafts: &[Draft]) -> bool {
        drafts.iter().zip(&self.outline.places).any(|(draft, place)| {
            (draft.given_date().is_none() || place.clock == Clock::None)
                && row::measure(&draft.given()).is_some_and(|it| it.value.is_some())
        })
    }

    fn compare(&self, file: File<'_>, known: &Known, nonces: &Nonces) -> Result<Findings> {
        let (mode, writer, shares) = (self.load.mode, self.replica.identity.id(), file.shares());
        let unmarked = if self.outline.text.is_some() { Unmarked::None } else { Unmarked::OfEarlierReleases };
        let comparison =
            Comparison { file, mode, known, nonces, writer, is_finalised: self.memory.snapshot.is_finalised() };
        let mut found = Findings::default();
        let (gone, mut overlaps) = (self.replica.gone(self.memory.snapshot), Overlaps::default());
        for (part, share) in &shares {
            if mode == Mode::Replace {
                gone.refuse(part, "tell which values this file replaces")?;
            }
            let gone = gone.trace(part)?.map(|it| (it.loads, it.subjects));
            self.replica.with_held(part, unmarked, self.memory, |held, state| {
                if mode == Mode::Replace {
                    overlaps.add_part(held);
                }
                let first_old = found.old.len();
                comparison.add_part(&mut found, (part, gone), share, held, state)?;
                let answered =
                    self.text.answered((&comparison.file, share, &found.old[first_old..]), mode, held, state);
                found.stand_ins.extend((!answered.is_empty()).then(|| ((*part).to_owned(), answered)));
                Ok(())
            })?;
        }
        overlaps.join(&mut found);
        Ok(found)
    }

    /// An old file that is piped in looks like a script's events, so a value that its part has had answers no rework.
    fn check_events(&self, file: &File<'_>, key: Option<Key>) -> Result<()> {
        let mut doubts = refusal::Doubts::default();
        for (part, share) in file.shares().iter().filter(|_| self.load.mode != Mode::Again) {
            if let Some(key) = key
                && self.replica.with_brief(part, self.memory.snapshot, |brief| Ok(brief.has_own_run(&key.mark())))?
            {
                continue;
            }
            self.replica.with_held(part, Unmarked::All, self.memory, |held, state| {
                let contents = foldhash::HashSet::from_iter(held.iter().map(|it| &it.content));
                for row in file.rows(share) {
                    let draft = &file.drafts[row.row.head.0];
                    doubts.count(row.line, false, draft.bearing(state)? == twinlaw_laws::Bearing::Fails);
                    if contents.contains(&row.content) && draft.may_answer_a_rework(row.row.sample(), state) {
                        doubts.add(row.line, part, row.row.characteristic(), Doubt::Early);
                    }
                }
                Ok(())
            })?;
        }
        doubts.check(self.outline)
    }

    fn replaced_log(&self, found: &Findings) -> Result<Option<Log>> {
        let mut fitting = found.fitting.iter();
        let cause = match (fitting.next(), fitting.next()) {
            (None, _) => return Ok(None),
            (Some((Some(log), _)), None) => return Ok(Some(*log)),
            (Some((None, origin)), None) => format!("nothing shows which load {origin} is from"),
            (Some((_, one)), Some((_, other))) => {
                format!("several earlier loads fit, such as those of {one} and {other}")
            }
        };
        let fix = "Withdraw the wrong values by their ids, and then give --only-new";
        Err(found.doubts.refusal(self.outline, &format!("{}: {cause}", self.outline.name), fix))
    }

    fn withdrawals(&self, lacking: &[(String, Vec<EntryId>)], text: &str) -> Result<Vec<Draft>> {
        withdrawals(lacking, text, Some(&self.outline.name))
    }

    /// A value with no `at` would count as measured just now: after any recall of its gauge, and after any rework.
    fn settle_times(&self, drafts: &mut [Draft], early: &[usize]) {
        let is_again = self.load.mode == Mode::Again;
        for draft in drafts.iter_mut() {
            let needs_a_time =
                draft.is_taken_now() && row::measure(&draft.given()).is_some_and(|it| it.gauge.is_some());
            let had_no_time = needs_a_time && draft.set_time_unknown();
            if is_again || (had_no_time && self.load.are_events) {
                draft.set_after_rework();
            }
        }
        // A corrected value is as old as the wrong one.
        early.iter().filter(|_| !is_again).for_each(|index| _ = drafts[*index].set_time_unknown());
    }

    /// Returns the drafts to save, as they are to be saved, and the old ones.
    fn settle(&self, mut drafts: Vec<Draft>, found: &Findings) -> Result<(Vec<Draft>, Vec<Draft>)> {
        found.samples.iter().try_for_each(|(index, sample)| drafts[*index].set_sample(sample))?;
        self.settle_times(&mut drafts, &found.early);
        let mut is_old = vec![false; drafts.len()];
        found.old.iter().for_each(|index| is_old[*index] = true);
        let mut is_old = is_old.into_iter();
        let old = drafts.extract_if(.., |_| is_old.next() == Some(true)).collect();
        Ok((drafts, old))
    }
}

fn withdrawals(by_part: &[(String, Vec<EntryId>)], text: &str, source: Option<&str>) -> Result<Vec<Draft>> {
    let withdrawal = |part, target: &EntryId| {
        let target = target.to_string();
        serde_json::json!({"kind": "correct", "part": part, "target": target, "text": text, "source": source})
    };
    let each = by_part.iter().flat_map(|(part, targets)| targets.iter().map(move |it| withdrawal(part, it)));
    Ok(parse_patches(String::from_iter(each.map(|patch| format!("{patch}\n"))).as_bytes())?)
}

fn parts_of<'p>(parts: impl Iterator<Item = &'p str>) -> BTreeSet<String> {
    foldhash::HashSet::from_iter(parts).into_iter().map(str::to_owned).collect()
}

fn notes<'p>(parts: impl IntoIterator<Item = &'p str>, text: &str) -> Result<Vec<Draft>> {
    let note = |part| format!("{}\n", serde_json::json!({"kind": "note", "part": part, "text": text}));
    Ok(parse_patches(String::from_iter(parts.into_iter().map(note)).as_bytes())?)
}

/// The log that a file goes on with: the one whose text it starts with, or the only one that it repeats, if it has all of that.
fn continued_log(found: &Findings) -> Option<Log> {
    let only = found.repeated.iter().next().filter(|log| found.repeated.len() == 1 && !found.lacking.contains_key(log));
    found.grown.or(only.copied().flatten())
}

impl Loaded {
    /// It has the warnings and concerns of the first answer, and no ids.
    fn of_repeat(recorded: Recorded, patches: usize) -> Loaded {
        Loaded::of(Recorded { ids: Vec::new(), verdicts: Vec::new(), ..recorded }, patches, Vec::new())
    }

    fn of(recorded: Recorded, left_out: usize, withdrawn: Vec<EntryId>) -> Loaded {
        let repeated = recorded.ids.is_empty() && withdrawn.is_empty();
        Loaded { recorded: Recorded { repeated, ..recorded }, left_out, withdrawn, kept: false }
    }
}
