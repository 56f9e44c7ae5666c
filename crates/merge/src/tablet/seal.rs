//! Moves the journal's content into the store, as the next packs of the tablet's chain.

use super::unsealed::Unsealed;
use super::{Journal, TabletState};
use crate::Tablet;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Item, PLAIN_SCHEMA, Run, Tip, Witness, WriterId, seal_suffix, unsealed_suffix};
use twinlaw_laws::is_an_originals_mark;
use twinlaw_replica::{Code, Result, Sealed};
use twinlaw_store::Snapshot;

/// The memo that holds the [weight](super::unsealed::Unsealed::weight_bytes) of the shift that is open. Idempotency keys'
/// memos have longer names.
const OPEN_WEIGHT: &[u8] = b"open weight";
/// Beside fewer bytes of rows, a file's note shares its frame with other notes anyway, and a reader of its lane needs only that frame.
const ROWS_APART_BYTES: usize = 8 << 10;

/// Why a journal is sealed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// It is at its size limit, or large and idle. The shift goes on, unless it has grown too heavy.
    Limit,
    Exchange,
}

impl Tablet {
    /// Seals all that is unsealed, and `witnesses`, so that the chain ends in a seal that any node can admit.
    /// It returns `None` if there was nothing to do.
    pub fn seal(&self, witnesses: Vec<Witness>) -> Result<Option<Sealed>> {
        let tablet = self.state();
        let mut journal = tablet.journal.lock();
        if witnesses.is_empty() && !has_work(&journal, self.identity.id(), &self.store().snapshot())? {
            tablet.needs_seal.store(false, Ordering::Release);
            return Ok(None);
        }
        self.seal_journal(tablet, &mut journal, &witnesses, Occasion::Exchange).map(Some)
    }

    /// Seals a shift even if it has nothing, so that the one before is no longer the last.
    pub(super) fn seal_bare_shift(&self) -> Result<()> {
        let tablet = self.state();
        self.seal_journal(tablet, &mut tablet.journal.lock(), &[], Occasion::Exchange).map(drop)
    }

    /// Whether something is saved here that cannot be offered until [`Tablet::seal`] is called. It never waits.
    pub fn needs_seal(&self) -> bool {
        self.state().needs_seal.load(Ordering::Acquire)
    }

    /// Whether any of that is not a value which is known to pass. It never waits.
    pub fn is_seal_pressing(&self) -> bool {
        !self.state().has_only_passes.load(Ordering::Acquire)
    }

    /// Call this before a peer sees lanes as of `snapshot`. If it built on a shift that was still open, the rest of
    /// that shift could build on the peer's, and each would wait for the other at every plant.
    pub fn end_open_shift(&self, snapshot: &Snapshot) -> Result<()> {
        let is_open = open_seal(self.identity.id(), snapshot)?.is_some();
        if is_open { self.seal(Vec::new()).map(drop) } else { Ok(()) }
    }

    pub(crate) fn may_seal_at_rest(&self) -> bool {
        self.state().is_unrested.load(Ordering::Acquire)
    }

    /// Seals a large journal that has not been written to since the last call. The shift stays open, and the next
    /// reconnect has only the rest of it to seal.
    pub(crate) fn seal_at_rest(&self) {
        let tablet = self.state();
        let journal = &mut *tablet.journal.lock();
        if std::mem::replace(&mut journal.rested_writes, journal.writes) != journal.writes {
            return;
        }
        tablet.is_unrested.store(false, Ordering::Release);
        if journal.is_worth_sealing_early(self.options.journal_bytes)
            && !tablet.connected.load(Ordering::Relaxed)
            && let Err(error) = self.seal_journal(tablet, journal, &[], Occasion::Limit)
        {
            tracing::warn!(%error, "an idle journal could not be sealed");
        }
    }

    pub(super) fn seal_journal(
        &self,
        tablet: &TabletState,
        journal: &mut Journal,
        witnesses: &[Witness],
        occasion: Occasion,
    ) -> Result<Sealed> {
        let mut sealed = self.commit_journal(journal, witnesses, occasion, false);
        if sealed.as_ref().is_err_and(|error| error.kind() == Code::DiskFull) {
            match occasion {
                // The seal that ends the shift must still find room.
                Occasion::Limit => journal.reserve.fit(0),
                Occasion::Exchange => journal.reserve.release(),
            }
            // Another program may take that room first, and a journal of release 0.1.0 has none. So a seal that delivers
            // something is made in memory, and the journal keeps its records until the log has it.
            let in_memory = occasion == Occasion::Exchange
                && has_work(journal, self.identity.id(), &self.store().snapshot()).unwrap_or(true);
            in_memory.then(|| journal.note_offered());
            sealed = self.commit_journal(journal, witnesses, occasion, in_memory);
        }
        if let Ok((Sealed { tip, .. }, is_open)) = sealed {
            journal.forget(tip);
            self.save_seals(journal);
            tablet.is_unrested.store(false, Ordering::Release);
            tablet.needs_seal.store(is_open, Ordering::Release);
        }
        journal.fit_reserve();
        sealed.map(|(sealed, _)| sealed)
    }

    /// Writes to the log any seal that is only in memory. Once it has them all, the journal's file can do without its records.
    fn save_seals(&self, journal: &mut Journal) {
        match self.store().has_unsaved().then(|| self.store().save()) {
            Some(Err(error)) => tracing::debug!(%error, "a seal is only in memory"),
            _ => journal.drop_sealed(),
        }
    }

    /// Tries that again. If the tablet stops without it, the next life seals the same patches anew, which may fork its chain.
    pub(crate) fn save_seals_at_rest(&self) {
        if self.store().has_unsaved() {
            let tablet = self.state();
            let journal = &mut *tablet.journal.lock();
            // The reserve takes any room that appears, and these are what it is for.
            journal.reserve.release();
            self.save_seals(journal);
            journal.fit_reserve();
        }
    }

    /// Also says whether the last seal is one that no other node may stop at.
    fn commit_journal(
        &self,
        journal: &Journal,
        witnesses: &[Witness],
        occasion: Occasion,
        in_memory: bool,
    ) -> Result<(Sealed, bool)> {
        let (mut chain, snapshot, unsealed) = (self.state().chain.lock(), self.store().snapshot(), &journal.unsealed);
        let open = open_seal(self.identity.id(), &snapshot)?;
        let open_bytes = if open.is_some() { open_weight_bytes(&snapshot)? } else { 0 };
        // A branch that was left open must be the one that goes on, even if another life's is longer.
        let previous = open.or(*chain).or_else(|| self.best_own_tip(&snapshot));
        let mut items = runs_to_seal(unsealed, snapshot.is_finalised())?;
        let weight_bytes = open_bytes.saturating_add(unsealed.weight_bytes(items.iter().filter_map(Item::run)));
        let more = occasion == Occasion::Limit && weight_bytes < self.options.shift_bytes;
        let cited = items.iter().filter_map(Item::run).flat_map(|run| &run.summary().photos).map(|(id, _)| *id);
        let cited = BTreeSet::from_iter(cited);
        // A photo that no patch here cites travels with a pack that has no runs. See `uncited_photos`.
        let needs_bare_pack = !items.is_empty() && unsealed.photos.keys().any(|id| !cited.contains(id));
        items.extend(witnesses.iter().cloned().map(Item::Witness));
        let mut packs = seal_suffix(&self.identity, previous, items, more || needs_bare_pack)?;
        if needs_bare_pack {
            packs.extend(seal_suffix(&self.identity, packs.last().and_then(|pack| pack.tip()), Vec::new(), more)?);
        }
        let tip = packs.last().and_then(|pack| pack.seal()).expect("a suffix has a sealed pack").tip();
        assert!(previous.is_none_or(|it| it.number < tip.number), "a seal extends the last one");
        let photos = unsealed.photos.values().map(|bytes| Ok(Item::Photo(bytes.clone())));
        unsealed_suffix(self.identity.fleet(), photos, |pack| {
            packs.push(pack);
            Result::<()>::Ok(())
        })?;
        let suffix = self.stage_own(&packs)?;
        drop(packs);

        let mut writer = self.store().writer();
        if in_memory {
            writer.begin_in_memory()?;
        }
        for (key, memo) in &unsealed.keys {
            writer.memo(&key.0, memo)?;
        }
        if more {
            writer.memo(OPEN_WEIGHT, &weight_bytes.to_cbor())?;
        }
        let sealed = self.commit_own(&mut writer, suffix, tip)?;
        *chain = Some(tip);
        Ok((Sealed { photos: unsealed.photos.keys().copied().collect(), ..sealed }, more))
    }
}

/// The stamps that end their lanes come last. They then share frames, and each frame has their credential only once.
/// Just before them, if `are_notes_apart`, come the notes of original files that follow many rows. Those repeat a file's name and hash.
/// Each lane's runs keep their order, and all are in one suffix, which is admitted whole.
fn runs_to_seal(unsealed: &Unsealed, are_notes_apart: bool) -> Result<Vec<Item>> {
    let (mut items, mut notes, mut stamps) = (Vec::new(), Vec::new(), Vec::new());
    let is_a_note = |run: &Run| run.header().seen.iter().any(is_an_originals_mark);
    for lane in unsealed.lanes.values() {
        let runs = lane.runs()?;
        let plain = runs.iter().rposition(|run| run.schema() <= PLAIN_SCHEMA).map_or(0, |last| last + 1);
        let rows = runs[..plain].iter().rposition(|run| !is_a_note(run)).map_or(0, |last| last + 1);
        let rows_bytes = runs[..rows].iter().map(|run| run.bytes().len()).sum::<usize>();
        let in_place = if are_notes_apart && rows_bytes >= ROWS_APART_BYTES { rows } else { plain };
        let mut runs = runs.into_iter().map(|run| Item::Run(Arc::unwrap_or_clone(run)));
        items.extend(runs.by_ref().take(in_place));
        notes.extend(runs.by_ref().take(plain - in_place));
        stamps.extend(runs);
    }
    items.append(&mut notes);
    items.append(&mut stamps);
    Ok(items)
}

pub(super) fn has_work(journal: &Journal, me: WriterId, snapshot: &Snapshot) -> Result<bool> {
    Ok(!journal.unsealed.is_empty() || open_seal(me, snapshot)?.is_some())
}

/// The tip of the tablet's own chain that says that more follows, if one does.
fn open_seal(me: WriterId, snapshot: &Snapshot) -> Result<Option<Tip>> {
    Ok(snapshot.open_tips(me)?.pop())
}

/// Release 0.1.0 kept no weight, so a shift that it left open is ended at the next seal.
fn open_weight_bytes(snapshot: &Snapshot) -> Result<u64> {
    Ok(snapshot.memo(OPEN_WEIGHT)?.and_then(|bytes| u64::from_cbor(&bytes).ok()).unwrap_or(u64::MAX))
}
