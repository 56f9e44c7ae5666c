//! Turns calls into runs and journal records, without yet changing what anyone can read.

use super::keys::{Key, Memo, Span};
use super::record::{Call, Recorded};
use super::unsealed::{Record, Unsealed, UnsealedLane};
use crate::read::extended;
use crate::replica::View;
use crate::{Code, Error, Replica, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Entry, Time};
use twinlaw_history::{Basis, EffectId, EntryId, Header, limits};
use twinlaw_laws::{Draft, Warning, seen_for};
use twinlaw_store::Snapshot;

/// The most different warnings that one answer lists.
const WARNINGS_MAX: usize = 100;

/// The most runs that one call writes to. That keeps its key's memo, and a journal that it fills, within what the
/// store can take in one commit.
const CALL_RUNS_MAX: usize = 1_000_000;

/// The calls of one write.
pub(super) struct Stage<'a> {
    replica: &'a Replica,
    snapshot: Snapshot,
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
    /// Each with the first line that gave it.
    warnings: BTreeMap<Warning, usize>,
}

/// The drafts of each part, with their places in the call.
fn by_part(drafts: &[Draft]) -> BTreeMap<&str, Vec<(usize, &Draft)>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    drafts.iter().enumerate().for_each(|(index, draft)| parts.entry(&*draft.part).or_default().push((index, draft)));
    parts
}

impl<'a> Stage<'a> {
    pub fn new(replica: &'a Replica, saved: &'a Unsealed) -> Self {
        Stage { replica, snapshot: replica.store().snapshot(), saved, change: Unsealed::default(), records: Vec::new() }
    }

    pub fn finish(self) -> (Unsealed, Vec<Record>) {
        (self.change, self.records)
    }

    fn lane(&self, part: &str) -> Option<&UnsealedLane> {
        self.change.lanes.get(part).or_else(|| self.saved.lanes.get(part))
    }

    pub fn add(&mut self, mut call: Call) -> Result<Recorded> {
        if let Some(memo) = call.key.map(|key| self.memo(key)).transpose()?.flatten() {
            return self.repeat(&call.drafts, memo);
        }
        let mut share = Share { ids: vec![EntryId::default(); call.drafts.len()], ..Share::default() };
        for (part, drafts) in by_part(&call.drafts) {
            self.replica.with_lane(part, &self.snapshot, |cached| {
                self.write_lane(&mut share, &mut cached.all, part, &drafts, call.now)
            })?;
            if share.spans.len() > CALL_RUNS_MAX {
                let detail = format!("one call writes at most {CALL_RUNS_MAX} runs, and each part takes at least one");
                return Err(Error::new(Code::TooLarge, detail));
            }
        }
        for (id, bytes) in call.drafts.iter_mut().filter_map(|draft| draft.photo.take()) {
            let bytes = Bytes::from(bytes);
            let is_new =
                !self.saved.photos.contains_key(&id) && share.change.photos.insert(id, bytes.clone()).is_none();
            share.records.extend(is_new.then_some(Record::Photo { id, bytes }));
        }
        if let Some(key) = call.key {
            let memo = Bytes::from(Memo { content: key.content, spans: share.spans }.to_cbor());
            share.change.keys.insert(key.id, memo.clone());
            share.records.push(Record::Key { key: key.id, memo });
        }
        self.change.absorb(share.change);
        self.records.append(&mut share.records);
        Ok(Recorded { ids: share.ids, warnings: listed(share.warnings), repeated: false })
    }

    /// Each patch is folded into the cached state as it is written, since the next may depend on it. If they are not
    /// saved after all, [`View::state`] finds that out.
    fn write_lane(
        &self,
        share: &mut Share,
        view: &mut View,
        part: &str,
        drafts: &[(usize, &Draft)],
        now: Time,
    ) -> Result<()> {
        let mut lane = self.lane(part).cloned().unwrap_or_default();
        view.state(self.replica, self.lane(part))?;
        let life = (self.replica.identity.id(), self.replica.nonce);
        let stored_runs = view.lane().runs().len();
        for (place, (index, draft)) in drafts.iter().enumerate() {
            if let Some(warning) = draft.check(view.current())? {
                share.warnings.entry(warning).or_insert(draft.line);
            }
            let open = lane.open.as_ref();
            if open.is_none_or(|open| {
                open.stored_runs != stored_runs || !draft.fits(view.current(), &open.seen) || open.is_full()
            }) {
                share.records.extend(lane.take_record(part));
                let seen = seen_for(view.current(), drafts[place..].iter().map(|(_, draft)| *draft));
                self.begin_run(&mut lane, view, part, seen)?;
            }
            let (begins_run, patch) = (lane.is_at_start(), draft.patch(view.current(), now));
            let last = lane.push(&Entry::Patch(patch.clone()));
            view.push(&life, &lane.open.as_ref().expect("a run has begun").seen, last, patch, begins_run);
            share.ids[*index] = last.id;
            match share.spans.last_mut().filter(|_| place > 0 && !begins_run) {
                Some(span) => *span = Span { last, count: span.count + 1 },
                None => share.spans.push(Span { last, count: 1 }),
            }
        }
        share.records.extend(lane.take_record(part));
        share.change.lanes.insert(part.to_owned(), lane);
        Ok(())
    }

    fn begin_run(&self, lane: &mut UnsealedLane, view: &View, part: &str, seen: Vec<EffectId>) -> Result<()> {
        let stored_runs = view.lane().runs().len();
        let parents: Basis = if lane.open.as_ref().is_some_and(|open| open.stored_runs == stored_runs) {
            lane.last.into_iter().collect()
        } else {
            // A tablet cannot join. Past the limit it builds on its own last patch and the highest other heads.
            let heads = extended(view.lane(), Some(lane))?.heads();
            let own = lane.last.filter(|_| heads.positions().len() >= limits::RUN_PARENTS);
            heads.positions().iter().rev().take(limits::RUN_PARENTS - 1).copied().chain(own).collect()
        };
        lane.close()?;
        let header = Header { part: part.to_owned(), nonce: self.replica.nonce, parents, seen };
        lane.begin(self.replica.identity.id(), header, stored_runs);
        Ok(())
    }

    fn memo(&self, key: Key) -> Result<Option<Memo>> {
        let bytes = match self.change.keys.get(&key.id).or_else(|| self.saved.keys.get(&key.id)) {
            None => self.snapshot.memo(&key.id.0)?,
            unsealed => unsealed.cloned(),
        };
        let memo = bytes.map(|bytes| Memo::from_cbor(&bytes)).transpose();
        match memo.map_err(|cause| Error::unreadable("an idempotency key's memo", cause))? {
            Some(memo) if memo.content != key.content => {
                Err(Error::new(Code::KeyReused, "this idempotency key was already used for other patches"))
            }
            memo => Ok(memo),
        }
    }

    /// Finds the ids that these drafts got the first time.
    fn repeat(&self, drafts: &[Draft], memo: Memo) -> Result<Recorded> {
        let (mut ids, mut spans) = (vec![EntryId::default(); drafts.len()], memo.spans.iter());
        for (part, drafts) in by_part(drafts) {
            self.replica.with_passing_lane(part, &self.snapshot, |cached| {
                let (lane, mut found) = (extended(cached.all.lane(), self.lane(part))?, Vec::new());
                while found.len() < drafts.len() {
                    let span = spans.next().and_then(|span| span.ids(&lane));
                    found.extend(span.ok_or_else(|| Error::unreadable("a key's patches", "they are not held"))?);
                }
                drafts.iter().zip(found).for_each(|((index, _), id)| ids[*index] = id);
                Ok(())
            })?;
        }
        Ok(Recorded { ids, warnings: Vec::new(), repeated: true })
    }
}

fn listed(warnings: BTreeMap<Warning, usize>) -> Vec<String> {
    let mut warnings = Vec::from_iter(warnings);
    // Values that fail come first, so that other warnings do not push them off the list.
    warnings.sort_by_key(|(warning, line)| (!matches!(warning, Warning::Fails { .. }), *line));
    let rest = warnings.len().saturating_sub(WARNINGS_MAX);
    let first = warnings.iter().take(WARNINGS_MAX).map(|(warning, line)| format!("line {line}: {warning}"));
    first.chain((rest > 0).then(|| format!("and {rest} more warnings"))).collect()
}
