//! Saving patches. Calls that arrive while the disk is busy share the next fsync.

use super::keys::Key;
use super::seal::Occasion;
use super::stage::Stage;
use super::unsealed::{Record, Unsealed};
use super::{Journal, TabletState};
use crate::Tablet;
use parking_lot::MutexGuard;
use serde::Serialize;
use std::sync::atomic::Ordering;
use twinlaw_history::entry::Time;
use twinlaw_history::{EffectId, EntryId, Nonce};
use twinlaw_laws::{Concern, Draft, Verdict, mark_as_keyed, parse_patches};
use twinlaw_replica::{Code, Error, Result};

/// The most bytes of JSON Lines in one call.
pub const RECORD_BYTES_MAX: usize = 256 << 20;
/// The most patches in one call. Each takes about 300 bytes of memory until the call is answered.
const RECORD_PATCHES_MAX: usize = 1_000_000;
/// A connected tablet leaves sealing to its caller until the journal is this many times its size limit.
const CONNECTED_JOURNAL_FACTOR: u64 = 8;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Recorded {
    /// One for each patch, in the order of the lines.
    pub ids: Vec<EntryId>,
    /// One for each id. A patch that is no value has none.
    pub verdicts: Vec<Option<Verdict>>,
    /// In the order of the lines.
    pub concerns: Vec<Concern>,
    pub warnings: Vec<String>,
    /// The key was known, so nothing new was saved.
    pub repeated: bool,
}

pub(super) struct Call {
    pub drafts: Vec<Draft>,
    pub key: Option<Key>,
    /// The nonce of the file's load that the drafts are marked as.
    pub load: Option<Nonce>,
    /// Each of its runs has these in its `seen`.
    pub marks: Vec<EffectId>,
    pub now: Time,
    /// It only asks whether its key is known.
    pub is_a_question: bool,
    /// Of its JSON Lines.
    size_bytes: usize,
}

impl Call {
    /// For a call that has a write to itself.
    pub fn of_drafts(drafts: Vec<Draft>, load: Option<Nonce>, now: Time) -> Call {
        Call { drafts, key: None, load, marks: Vec::new(), now, is_a_question: false, size_bytes: 0 }
    }

    pub fn marked(mut self, mark: Option<EffectId>) -> Call {
        self.marks.extend(mark);
        self
    }
}

/// Parses JSON Lines that are within the limits of one call.
pub(super) fn parse_call(json_lines: &[u8]) -> Result<Vec<Draft>> {
    if json_lines.len() > RECORD_BYTES_MAX {
        let detail = format!("one call records at most {RECORD_BYTES_MAX} bytes, not {}", json_lines.len());
        return Err(Error::new(Code::TooLarge, detail));
    }
    // They are counted before any is parsed. No patch is shorter than 16 bytes.
    let lines = || json_lines.split(|byte| *byte == b'\n').filter(|line| !line.trim_ascii().is_empty());
    if json_lines.len() > 16 * RECORD_PATCHES_MAX && lines().nth(RECORD_PATCHES_MAX).is_some() {
        let detail = format!("one call records at most {RECORD_PATCHES_MAX} patches: send them in several");
        return Err(Error::new(Code::TooLarge, detail));
    }
    Ok(parse_patches(json_lines)?)
}

/// Cuts calls into writes that are each within the limits of one call, which is what a journal and a seal have room for.
fn writes(calls: Vec<Call>) -> Vec<Vec<Call>> {
    let (mut writes, mut size_bytes, mut patches) = (Vec::<Vec<Call>>::new(), 0, 0);
    for call in calls {
        (size_bytes, patches) = (size_bytes + call.size_bytes, patches + call.drafts.len());
        match writes.last_mut().filter(|_| size_bytes <= RECORD_BYTES_MAX && patches <= RECORD_PATCHES_MAX) {
            Some(write) => write.push(call),
            None => {
                (size_bytes, patches) = (call.size_bytes, call.drafts.len());
                writes.push(vec![call]);
            }
        }
    }
    writes
}

impl Tablet {
    /// Durably saves all of the patches in `json_lines`, or none. A call with the key and body of an earlier one
    /// saves nothing, and gets the same ids.
    pub fn record(&self, json_lines: &[u8], key: Option<&str>, now_ms: i64) -> Result<Recorded> {
        self.take_call(json_lines, key, now_ms, false)
    }

    /// Answers a repeat as [`Tablet::record`] does. It saves no patch, and leaves an unknown key unused.
    pub fn repeat(&self, json_lines: &[u8], key: Option<&str>, now_ms: i64) -> Result<Recorded> {
        self.take_call(json_lines, key, now_ms, true)
    }

    fn take_call(&self, json_lines: &[u8], key: Option<&str>, now_ms: i64, is_a_question: bool) -> Result<Recorded> {
        let tablet = self.state();
        let mut drafts = parse_call(json_lines)?;
        let key = key.map(|key| Key::new(key, json_lines)).transpose()?;
        let now = Time::saturating_from_unix_ms(now_ms);
        key.iter().for_each(|key| mark_as_keyed(&mut drafts, key.mark(), self.generation(), now));
        let call = Call { key, is_a_question, size_bytes: json_lines.len(), ..Call::of_drafts(drafts, None, now) };
        let write = |calls| writes(calls).into_iter().flat_map(|calls| self.write(tablet, calls)).collect();
        let recorded = tablet.calls.submit(call, write)?;
        if !recorded.repeated {
            tablet.ages.lock().on_saved(recorded.ids.len() as u64, now_ms);
        }
        Ok(recorded)
    }

    fn write(&self, tablet: &TabletState, calls: Vec<Call>) -> Vec<Result<Recorded>> {
        let journal = tablet.journal.lock();
        let mut stage = Stage::new(self, &journal.unsealed);
        let answers: Vec<_> = calls.into_iter().map(|call| stage.add(call)).collect();
        let staged = stage.finish();
        let saved = self.commit_staged(tablet, journal, staged);
        answers.into_iter().map(|answer| answer.and_then(|recorded| saved.clone().map(|()| recorded))).collect()
    }

    pub(super) fn commit_staged(
        &self,
        tablet: &TabletState,
        mut journal: MutexGuard<'_, Journal>,
        (change, records): (Unsealed, Vec<Record>),
    ) -> Result<()> {
        let was_pressing = self.needs_seal() && self.is_seal_pressing();
        tablet
            .has_only_passes
            .store(!was_pressing && !change.is_pressing && change.photos.is_empty(), Ordering::Release);
        let saved = journal.append(change, &records);
        if !records.is_empty() {
            let is_full = saved.as_ref().is_err_and(|error| error.kind() == Code::DiskFull);
            *tablet.full_at_bytes.lock() = is_full.then(|| self.disk.free_bytes().unwrap_or(0));
        }
        tablet.needs_seal.fetch_or(!journal.unsealed.is_empty(), Ordering::Release);
        tablet.is_unrested.store(journal.is_worth_sealing_early(self.options.journal_bytes), Ordering::Release);
        self.seal_at_limit(tablet, &mut journal);
        // The next write follows at once, and would otherwise get in ahead of reads that are waiting.
        MutexGuard::unlock_fair(journal);
        saved
    }

    /// Keeps the journal, and with it memory and the time to start, bounded on a tablet that stays offline.
    fn seal_at_limit(&self, tablet: &TabletState, journal: &mut Journal) {
        let factor = if tablet.connected.load(Ordering::Relaxed) { CONNECTED_JOURNAL_FACTOR } else { 1 };
        if journal.size_bytes() < self.options.journal_bytes.saturating_mul(factor) {
            return;
        }
        // The patches are saved either way. The next call tries again.
        if let Err(error) = self.seal_journal(tablet, journal, &[], Occasion::Limit) {
            tracing::warn!(%error, "the journal is past its size limit and cannot be sealed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_share_a_write_only_within_the_limits_of_one_call() {
        let call = |size_bytes| Call { size_bytes, ..Call::of_drafts(Vec::new(), None, Time::default()) };
        let sizes = |calls: &Vec<Call>| Vec::from_iter(calls.iter().map(|call| call.size_bytes));
        let (large, most) = (205_000_000, RECORD_BYTES_MAX);
        let cut = writes([7, large, large, 60, most, 1].map(call).into());
        assert_eq!(Vec::from_iter(cut.iter().map(sizes)), [vec![7, large], vec![large, 60], vec![most], vec![1]]);
    }
}
