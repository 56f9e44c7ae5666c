//! Turns calls into runs and journal records, without yet changing what anyone can read.

use super::budget::Gone;
use super::desk::Desk;
use super::keys::{Key, Memo, SHORT_CALL_PATCHES, Span, key_reused};
use super::record::{Call, Recorded};
use super::report::Report;
use super::unsealed::{OpenRun, Record, Unsealed, UnsealedLane};
use crate::Tablet;
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Entry, Time};
use twinlaw_history::{Basis, Domain, EffectId, EntryId, Header, KeyId, Nonce, Position, limits};
use twinlaw_laws::{
    Concern, Draft, Heard, Occasion, RECALLS, State, Verdict, check_sound, is_an_originals_mark, meet_recalls,
    place_in_call, seen_for,
};
use twinlaw_replica::read::extended;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Snapshot;

/// A call with more values than this does not wait for others to share its seal.
const WAITING_VALUES_MAX: usize = 64;

/// The most parts that one call writes to. Each takes about 1.5 KiB of memory until it is sealed.
const CALL_PARTS_MAX: usize = 200_000;

const IDS_ARE_GONE: &str = "this call was saved before, and plants have its patches. Their ids are not given, since this tablet has let go of \
                            some of its parts to stay within its disk budget";

const DID_NOT_PASS: &str = "this value did not pass when it was saved";

/// The calls of one write.
pub(super) struct Stage<'a> {
    replica: &'a Tablet,
    snapshot: Snapshot,
    gone: Gone,
    /// The fleet's, as the latest call found them.
    recalls: State,
    saved: &'a Unsealed,
    change: Unsealed,
    records: Vec<Record>,
}

/// One call's share of a write. It is dropped if any of its patches is refused.
#[derive(Default)]
struct Share {
    change: Unsealed,
    records: Vec<Record>,
    ids: Vec<EntryId>,
    spans: Vec<Span>,
    report: Report,
}

impl Share {
    /// Notes where the patch at `index` in the call is. It `goes_on` if the one that was added last is just before it in its run.
    fn add(&mut self, index: usize, last: Position, goes_on: bool) {
        self.ids[index] = last.id;
        match self.spans.last_mut().filter(|_| goes_on && self.ids.len() > SHORT_CALL_PATCHES) {
            Some(span) => *span = Span { last, count: span.count + 1 },
            None => self.spans.push(Span { last, count: 1 }),
        }
    }
}

/// The drafts of each part, with their places in the call.
type ByPart<'a> = BTreeMap<&'a str, Vec<(usize, &'a Draft)>>;

fn by_part(drafts: &[Draft]) -> ByPart<'_> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    drafts.iter().enumerate().for_each(|(index, draft)| parts.entry(&*draft.part).or_default().push((index, draft)));
    parts
}

impl<'a> Stage<'a> {
    pub fn new(replica: &'a Tablet, saved: &'a Unsealed) -> Self {
        let snapshot = replica.store().snapshot();
        Stage {
            replica,
            gone: replica.gone(&snapshot),
            recalls: State::default(),
            snapshot,
            saved,
            change: Unsealed::default(),
            records: Vec::new(),
        }
    }

    pub fn finish(self) -> (Unsealed, Vec<Record>) {
        (self.change, self.records)
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn add_memo(&mut self, key: KeyId, memo: &Memo) {
        let memo = Bytes::from(memo.to_cbor());
        self.change.keys.insert(key, memo.clone());
        self.records.push(Record::Key { key, memo });
    }

    fn lane(&self, part: &str) -> Option<&UnsealedLane> {
        self.change.lanes.get(part).or_else(|| self.saved.lanes.get(part))
    }

    /// Tells the drafts of the fleet's recalls, and of when this tablet heard of their lanes' orders.
    fn brief_drafts(&mut self, Call { drafts, now, .. }: &mut Call) -> Result<()> {
        let (replica, now) = (self.replica, *now);
        // If the recalls cannot be read, no value says that it follows an end, and it is saved all the same.
        let (recalls, heard) = replica.heard(RECALLS, &self.snapshot, now).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the recalls");
            (Default::default(), Heard::all_at(now))
        });
        meet_recalls(drafts, &recalls, &heard, now);
        self.recalls = recalls;
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for Draft { part, heard, .. } in drafts.iter_mut().filter(|draft| draft.is_dated()) {
            lanes.entry(&*part).or_default().push(heard);
        }
        for (part, drafts) in lanes.into_iter().take(CALL_PARTS_MAX) {
            let (_, heard) = replica.heard(part, &self.snapshot, now)?;
            drafts.into_iter().for_each(|of_draft| *of_draft = Some(heard.clone()));
        }
        Ok(())
    }

    pub fn add(&mut self, mut call: Call) -> Result<Recorded> {
        self.brief_drafts(&mut call)?;
        if let Some(key) = call.key
            && let Some(memo) = self.memo(key)?
        {
            let recorded = match memo.spans.is_empty() {
                _ if !memo.verdicts.is_empty() && self.is_any_gone(&call.drafts)? => {
                    self.repeat_by_memo(&call.drafts, memo)?
                }
                true => self.repeat_by_mark(&call.drafts, key.mark())?,
                false => self.repeat(&call.drafts, memo)?,
            };
            return self.keep_lost_photos(&mut call.drafts).map(|()| recorded);
        }
        if (call.key.is_some() || call.load.is_some()) && !call.is_a_question {
            call.marks.extend(self.replica.birth(call.now).mark());
        }
        let (parts, mark) = (by_part(&call.drafts), call.key.map(|key| key.mark()));
        if parts.len() > CALL_PARTS_MAX {
            let detail =
                format!("one call writes to at most {CALL_PARTS_MAX} parts, not {}: send them in several", parts.len());
            return Err(Error::new(Code::TooLarge, detail));
        }
        let (ids, report) = (vec![EntryId::default(); call.drafts.len()], Report::new(call.drafts.len()));
        let mut share = Share { ids, report, ..Share::default() };
        let (nonce, mut is_repeat) =
            (mark.or(call.load).unwrap_or(self.replica.nonce), mark.is_some() && !parts.is_empty());
        let mut found = BTreeMap::new();
        for (part, drafts) in parts {
            // A lane that lacks the call may have lost it for good. If not, the laws count both copies once.
            if mark.is_some() && self.replica.with_brief(part, &self.snapshot, |brief| Ok(brief.has_own_run(&nonce)))? {
                self.find_saved(&mut share, part, &drafts, nonce)?;
                found.insert(part, drafts);
                continue;
            }
            is_repeat = false;
            if call.is_a_question {
                continue;
            }
            self.require_what_they_change(part, &drafts)?;
            self.replica.with_desk((part, self.lane(part)), &self.snapshot, &drafts, |desk| {
                self.write_lane(&mut share, desk, part, &drafts, (nonce, call.now), &call.marks)
            })?;
        }
        if call.is_a_question && !is_repeat {
            return Ok(Recorded { repeated: !found.is_empty(), ..Recorded::default() });
        }
        self.warn_of_saved(found, &share.ids, &mut share.report)?;
        if is_repeat {
            let recorded = share.report.finish(share.ids, true);
            return self.keep_lost_photos(&mut call.drafts).map(|()| recorded);
        }
        self.write_photos(&mut share, &mut call.drafts);
        self.change.absorb(share.change);
        self.records.append(&mut share.records);
        let recorded = share.report.finish(share.ids, false);
        if let Some(key) = call.key {
            let verdicts =
                if recorded.ids.len() <= SHORT_CALL_PATCHES { recorded.verdicts.clone() } else { Vec::new() };
            self.add_memo(key.id, &Memo { content: key.content, spans: share.spans, verdicts });
        }
        Ok(recorded)
    }

    /// Answers a call whose drafts were saved before, under these ids.
    pub fn answer_again(&mut self, mut call: Call, ids: Vec<EntryId>) -> Result<Recorded> {
        self.brief_drafts(&mut call)?;
        let mut report = Report::new(ids.len());
        self.warn_of_saved(by_part(&call.drafts), &ids, &mut report)?;
        self.keep_lost_photos(&mut call.drafts).map(|()| report.finish(ids, true))
    }

    fn is_any_gone(&self, drafts: &[Draft]) -> Result<bool> {
        drafts.iter().try_fold(false, |is_any, draft| Ok(is_any || self.gone.loads(&draft.part)?.is_some()))
    }

    fn write_photos(&self, share: &mut Share, drafts: &mut [Draft]) {
        for (id, bytes) in drafts.iter_mut().filter_map(|draft| draft.photo.take()) {
            let bytes = Bytes::from(bytes);
            let is_new =
                !self.saved.photos.contains_key(&id) && share.change.photos.insert(id, bytes.clone()).is_none();
            share.records.extend(is_new.then_some(Record::Photo { id, bytes }));
        }
    }

    /// A repeated call's patches may have outlived its photos, through a restore or damage.
    pub fn keep_lost_photos(&mut self, drafts: &mut [Draft]) -> Result<()> {
        for draft in drafts.iter_mut() {
            let Some((id, _)) = &draft.photo else { continue };
            if self.change.photos.contains_key(id) || self.snapshot.holds_photo(*id).known()? {
                draft.photo = None;
            }
        }
        let mut share = Share::default();
        self.write_photos(&mut share, drafts);
        self.change.absorb(share.change);
        self.records.append(&mut share.records);
        Ok(())
    }

    fn write_lane(
        &self,
        share: &mut Share,
        mut desk: Desk<'_>,
        part: &str,
        drafts: &[(usize, &Draft)],
        (nonce, now): (Nonce, Time),
        marks: &[EffectId],
    ) -> Result<()> {
        let mut lane = self.lane(part).cloned().unwrap_or_default();
        let mut warnings = Vec::with_capacity(drafts.len());
        let round = desk.round(&lane).max(self.gone.least_round(part)?);
        // The laws take a life's nonce to name one chain in a lane.
        let is_of_life = nonce == self.replica.nonce && round.0 > 0;
        let of_round =
            || *Domain::Key.hash(&[nonce, round.0.to_be_bytes()].concat()).first_chunk().expect("8 of 32 bytes");
        let nonce = if is_of_life { of_round() } else { nonce };
        let (life, marks) =
            ((self.replica.identity.id(), nonce), Vec::from_iter(marks.iter().copied().chain(round.mark())));
        for (place, (index, draft)) in drafts.iter().enumerate() {
            self.check_stamp(draft, now)?;
            warnings.push(draft.check(desk.state())?);
            let open = lane.open.as_ref().filter(|open| open.stored_last == desk.stored_last);
            let goes_on = |open: &OpenRun| {
                open.nonce == nonce
                    && open.schema == draft.schema()
                    && marks.iter().all(|mark| open.seen.binary_search(mark).is_ok())
                    && draft.is_next(&open.seen, open.count())
                    && draft.fits(desk.state(), &open.seen)
            };
            if open.is_none_or(|open| !goes_on(open) || open.is_full()) {
                let is_current = open.is_some();
                share.records.extend(lane.take_record(part));
                lane.close()?;
                let parents = if is_current { lane.last.into_iter().collect() } else { parents(&desk, &lane) };
                let mut seen = seen_for(desk.state(), drafts[place..].iter().map(|(_, draft)| *draft));
                seen.extend(&marks);
                seen.sort_unstable();
                seen.dedup();
                lane.begin(
                    (draft.schema(), life.0),
                    Header { part: part.to_owned(), nonce, parents, seen },
                    desk.stored_last,
                );
            }
            let (begins_run, patch) = (lane.is_at_start(), draft.patch(desk.state(), now));
            let last = lane.push(&Entry::Patch(patch.clone()));
            desk.push(&life, &lane.open.as_ref().expect("a run has begun").seen, last, patch, begins_run);
            share.add(*index, last, place > 0 && !begins_run);
        }
        share.report.add((part, desk.state()), &self.recalls, &share.ids, drafts.iter().zip(warnings));
        // A fix reads the state. Only a new value that passes gives nobody a reason to act.
        let can_wait = drafts.iter().all(|(index, draft)| share.report.passes(*index) && !draft.reads_state());
        // A file's notes go when its rows do.
        let is_pressing = !can_wait || share.ids.len() > WAITING_VALUES_MAX;
        share.change.is_pressing |= is_pressing && !marks.iter().any(is_an_originals_mark);
        share.records.extend(lane.take_record(part));
        share.change.lanes.insert(part.to_owned(), lane);
        Ok(())
    }

    /// The laws would never count a bad stamp, but its signer must hear that at once.
    fn check_stamp(&self, draft: &Draft, at: Time) -> Result<()> {
        let Some(stamp) = draft.stamp() else { return Ok(()) };
        if !self.snapshot.is_finalised() {
            return Err(Error::stamps_need_finalising());
        }
        let (fleet, part) = (self.snapshot.fleet(), &*draft.part);
        let checked = self.recalls.check_new_stamp(&stamp.says, Occasion { fleet, part, at });
        checked.and_then(|()| check_sound(&stamp, fleet, part)).map_err(|why| {
            Error::new(Code::BadInput, format!("line {}: the stamp for part {part:?} is refused: {why}", draft.line))
        })
    }

    fn memo(&self, key: Key) -> Result<Option<Memo>> {
        let unsealed = if self.change.keys.contains_key(&key.id) { &self.change } else { self.saved };
        key.memo(unsealed, &self.snapshot)
    }

    /// Finds the ids that these drafts got the first time.
    fn repeat(&self, drafts: &[Draft], memo: Memo) -> Result<Recorded> {
        let (mut ids, mut spans) = (vec![EntryId::default(); drafts.len()], memo.spans.iter());
        for (part, drafts) in by_part(drafts) {
            self.replica.with_passing_lane(part, &self.snapshot, |cached| {
                let (lane, mut found) = (extended(cached.all.lane(), self.lane(part))?, Vec::new());
                while found.len() < drafts.len() {
                    let span = spans.next().and_then(|span| span.ids(&lane));
                    found.extend(span.ok_or_else(|| taken_by_damage(part))?);
                }
                drafts.iter().zip(found).for_each(|((index, _), id)| ids[*index] = id);
                Ok(())
            })?;
        }
        let mut report = Report::new(drafts.len());
        self.warn_of_saved(by_part(drafts), &ids, &mut report)?;
        Ok(report.finish(ids, true))
    }

    /// The same for a short call whose lanes were let go of. A concern names a plan's limits only if that is still held.
    fn repeat_by_memo(&self, drafts: &[Draft], Memo { spans, verdicts, .. }: Memo) -> Result<Recorded> {
        let mut ids = vec![EntryId::default(); drafts.len()];
        by_part(drafts).into_values().flatten().zip(spans).for_each(|((index, _), span)| ids[index] = span.last.id);
        let (mut concerns, mut warnings) = (Vec::new(), Vec::new());
        for (index, (draft, verdict)) in (0..).zip(drafts.iter().zip(&verdicts)) {
            let Some(verdict) = verdict.filter(|it| !matches!(it, Verdict::Pass | Verdict::Reference)) else {
                continue;
            };
            let concern = self.replica.with_brief(&draft.part, &self.snapshot, |brief| {
                Ok(draft.concern(&brief.state, index, verdict, None))
            })?;
            concerns
                .extend(concern.map(|it| Concern { detail: format!("part {:?}: {DID_NOT_PASS}", draft.part), ..it }));
            warnings.push(format!("line {}: {DID_NOT_PASS}", draft.line));
        }
        Ok(Recorded { ids, verdicts, concerns, warnings, repeated: true })
    }

    /// The same for a longer one. The ids can be told only if all of those are back.
    fn repeat_by_mark(&self, drafts: &[Draft], mark: Nonce) -> Result<Recorded> {
        let mut share = Share { ids: vec![EntryId::default(); drafts.len()], ..Share::default() };
        for (part, drafts) in by_part(drafts) {
            match self.find_saved(&mut share, part, &drafts, mark) {
                // The memo has shown that the call is the same, so its runs are not all here.
                Err(error) if error.kind() == Code::KeyReused => {
                    return Ok(Recorded {
                        warnings: vec![IDS_ARE_GONE.to_owned()],
                        repeated: true,
                        ..Recorded::default()
                    });
                }
                found => found?,
            }
        }
        self.repeat(drafts, Memo { spans: share.spans, ..Memo::default() })
    }

    /// A correction or an untag goes by the patches before it, and would do less than it says without them.
    fn require_what_they_change(&self, part: &str, drafts: &[(usize, &Draft)]) -> Result<()> {
        let mut changing = drafts.iter().filter(|(_, draft)| draft.reads_state()).peekable();
        if changing.peek().is_none() || self.gone.loads(part)?.is_none() {
            return Ok(());
        }
        let held = self.replica.with_passing_lane(part, &self.snapshot, |cached| {
            let lane = extended(cached.all.lane(), self.lane(part))?;
            Ok(foldhash::HashSet::from_iter(lane.runs().iter().flat_map(|it| it.run.entries()).map(|(at, _)| at.id)))
        })?;
        match changing.all(|(_, draft)| matches!(draft.given().body, Body::Correct(it) if held.contains(&it.target))) {
            true => Ok(()),
            false => self.gone.refuse(part, "correct or untag what was recorded on it"),
        }
    }

    /// The client of a repeat may never have seen the first answer's warnings.
    fn warn_of_saved(&self, parts: ByPart<'_>, ids: &[EntryId], report: &mut Report) -> Result<()> {
        for (part, drafts) in parts {
            self.replica.with_passing_lane(part, &self.snapshot, |cached| {
                let state = cached.all.state(self.replica, self.lane(part))?;
                let warnings = drafts.iter().map(|(index, draft)| draft.check_saved(state, &ids[*index]));
                report.add((part, state), &self.recalls, ids, drafts.iter().zip(warnings));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Finds what a life of this tablet saved in one lane of the call with this [mark](Key::mark), whose memo is lost.
    fn find_saved(&self, share: &mut Share, part: &str, drafts: &[(usize, &Draft)], mark: Nonce) -> Result<()> {
        let me = self.replica.identity.id();
        self.replica.with_passing_lane(part, &self.snapshot, |cached| {
            let runs = cached.all.lane().runs().iter().map(|held| &held.run);
            let marked = runs.filter(|run| run.writer() == me && run.header().nonce == mark);
            // Two lives that both took the call have each left a copy, and those may share runs.
            let (mut saved, mut next) = (vec![None; drafts.len()], 0);
            for (number, run) in marked.enumerate() {
                next = place_in_call(run).map_or(next % drafts.len(), |place| place as usize);
                for (last, entry) in run.entries() {
                    drafts.get(next).filter(|(_, draft)| gave(draft, &entry)).ok_or_else(key_reused)?;
                    saved[next].get_or_insert((last, number));
                    next += 1;
                }
            }
            let saved = saved.into_iter().collect::<Option<Vec<_>>>().ok_or_else(key_reused)?;
            let mut previous = None;
            for ((index, _), (last, number)) in drafts.iter().zip(saved) {
                share.add(*index, last, previous.replace(number) == Some(number));
            }
            Ok(())
        })
    }
}

/// They may still arrive, from the shelf or from a plant, so saving them again here could count them twice.
fn taken_by_damage(part: &str) -> Error {
    let detail = format!(
        "this tablet saved these patches, and damage has taken some from its log or changed their ids. Follow part \
         {part:?}, sync, and repeat the call. If it still gets this answer, record under a new key only \
         the patches that the plant does not show"
    );
    Error::new(Code::BasisNotHeld, detail)
}

/// Whether a tablet could have saved the draft as this entry.
fn gave(draft: &Draft, entry: &Entry<'_>) -> bool {
    matches!(entry, Entry::Patch(saved) if draft.gave(saved))
}

/// A tablet cannot join. Past the limit it builds on its own last patch and the highest other heads.
fn parents(desk: &Desk<'_>, lane: &UnsealedLane) -> Basis {
    desk.heads(lane).into_iter().rev().take(limits::RUN_PARENTS - 1).chain(lane.last).collect()
}
