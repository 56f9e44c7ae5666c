//! The keys of this plant's orders, against those of dropped ones.
//!
//! An order does not wait for the archive to have its key checked: a hold never does, and no order does just after a start. So each
//! of the plant's ticks is looked at once more, and a note says how far that has come.

use crate::Plant;
use twinlaw_archive::{Archive, KeyReach, gather};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Action;
use twinlaw_history::{Item, Pack, Run, Tip, cbor_struct};
use twinlaw_laws::order_of;
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot};

const NOTE: &str = "keys-checked";
/// One round looks at about this much of the plant's ticks.
const STEP_BYTES: usize = 4 << 20;
/// The note is saved after this much, so a start looks at no more again.
const UNSAVED_BYTES_MAX: usize = 4 << 20;
const REUSED_MAX: usize = 100;

#[derive(Default)]
struct Checked {
    /// The last of this plant's seals that have been looked at.
    tips: Vec<Tip>,
    reused: Vec<String>,
}
cbor_struct!(Checked { tips, reused });

pub(super) struct KeyCheck {
    checked: Checked,
    unsaved_bytes: usize,
}

/// The key of an order, if a dropped one had it for other content.
fn reused_key(held: &Snapshot, run: &Run) -> twinlaw_store::Result<Option<String>> {
    let Some(((order, _), key)) = order_of(run).zip(run.summary().key) else { return Ok(None) };
    // Any other order has been judged on all of its lanes.
    let is_hold = order.steps.iter().all(|step| matches!(step.action, Action::Hold { .. }));
    let dropped = held.dropped_orders(key, is_hold.then(|| run.part().to_owned()).into_iter())?;
    let differs =
        |old: &Run| order_of(old).is_some_and(|(it, _)| it.order_id(old.part()) != order.order_id(run.part()));
    Ok(dropped.iter().any(differs).then(|| order.key.clone()))
}

impl KeyCheck {
    pub fn new(replica: &Plant) -> KeyCheck {
        let noted = replica.note(NOTE).and_then(|bytes| Checked::from_cbor(&bytes).ok());
        KeyCheck { checked: noted.unwrap_or_default(), unsaved_bytes: 0 }
    }

    /// The keys that this plant took though a dropped order had used them for other content, the latest first.
    pub fn reused(&self) -> &[String] {
        &self.checked.reused
    }

    /// Does some of the work. If more is left, it gives the position from which on the log must stay for that.
    pub fn step(&mut self, replica: &Plant, archive: &Archive, reach: KeyReach) -> Result<Option<LogPosition>> {
        let (held, me) = (replica.store().snapshot(), replica.identity().id());
        let Some((floor, era)) = held.floor() else { return Ok(None) };
        if !held.blocks().order_keys.read(archive, era, reach)? {
            return Ok(Some(floor));
        }
        let (log, Checked { tips, reused }) = (held.log_alone(), &mut self.checked);
        tips.retain(|tip| log.holds_seal(me, *tip).is_yes());
        let mut logged = held.missing(&[(me, [tips.clone(), held.dropped_tips(me)].concat())]);
        let (mut seals, mut runs, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < STEP_BYTES
            && let Some(next) = logged.next().transpose()?
        {
            size_bytes += next.bytes.len();
            let pack = Pack::parse(next.bytes, held.fleet())?;
            seals.extend(pack.seal().cloned());
            runs.extend(pack.items()?.into_iter().filter_map(Item::into_run).filter(Run::is_order));
        }
        let found = replica.store().warm(archive, || gather(runs.iter().map(|run| reused_key(&held, run))))?;
        self.unsaved_bytes += size_bytes;
        for key in found.into_iter().flatten() {
            if !reused.contains(&key) {
                tracing::warn!(key, "an order was taken under a key that a dropped order had used for other content");
                reused.insert(0, key);
                reused.truncate(REUSED_MAX);
                self.unsaved_bytes = UNSAVED_BYTES_MAX;
            }
        }
        for seal in seals {
            tips.retain(|tip| Some(*tip) != seal.previous_tip());
            tips.push(seal.tip());
        }
        // With a full disk, the next round tries again.
        if self.unsaved_bytes >= UNSAVED_BYTES_MAX && replica.set_note(NOTE, Some(&self.checked.to_cbor())).is_ok() {
            self.unsaved_bytes = 0;
        }
        Ok(logged.next().transpose()?.map(|next| next.position))
    }
}
