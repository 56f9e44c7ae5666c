//! What a host does with each of its tablets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};

use super::clock::{Clock, elapsed_us};
use super::{Share, destruction};
use crate::records::{PatchFields, Record, Synced, Tally};
use crate::workload::patches::Patch;
use crate::workload::{Node, Part};

/// A request is cut once it has this many bytes.
const BATCH_BYTES: usize = 2 << 20;

/// Patches for one request.
#[derive(Default)]
struct Batch {
    lines: Vec<u8>,
    patches: Vec<(Part, Patch)>,
}

impl Batch {
    fn add(&mut self, part: Part, mut patch: Patch) {
        serde_json::to_writer(&mut self.lines, &patch).expect("a patch is JSON");
        self.lines.push(b'\n');
        patch.attachment.iter_mut().for_each(|photo| photo.base64 = String::new());
        self.patches.push((part, patch));
    }

    /// Records the batch, and adds what was acknowledged to `slices`.
    async fn record(self, share: &Share, node: Node, key: &str, slices: &mut BTreeMap<u32, Tally>) -> Result<()> {
        let ids = share.api(node).record(key, self.lines).await?;
        ensure!(ids.len() == self.patches.len(), "{node} gave {} ids for {} patches", ids.len(), self.patches.len());
        for (id, (part, patch)) in ids.iter().zip(&self.patches) {
            let Patch { kind, by, at_ms, characteristic, value, unit, gauge, text, attachment, .. } = patch;
            let photo = attachment.as_ref().map(|photo| photo.id.to_string());
            let (characteristic, value) = (characteristic.as_deref(), value.as_deref());
            let optional = [Some(by.as_str()), characteristic, value, *unit, *gauge, text.as_deref(), photo.as_deref()];
            let fields = PatchFields { part: &patch.part, id, kind, at_ms: *at_ms, optional };
            *slices.entry(part.slice(share.plan.slice_count())).or_default() += Tally::patch(&fields);
        }
        Ok(())
    }
}

/// Brings a tablet to where it stands just before the first shift change.
pub async fn prepare(share: &Arc<Share>, tablet: u32) -> Result<()> {
    let api = share.api(Node::Tablet(tablet));
    if share.plan.shape.tricklers().contains(&tablet) {
        return api.follow(&[Part::Bench(tablet)]).await;
    }
    if tablet < share.plan.shape.tablets && recorded_shifts(share, tablet).is_empty() {
        let turn = share.cores.acquire().await?;
        api.follow(&share.workload.worklist(0, tablet)).await?;
        share.expect_call(api.node);
        api.sync(&share.plant_address(share.workload.home(tablet))).await?;
        drop(turn);
        record_shift(share, tablet, 0).await?;
    }
    Ok(())
}

pub async fn play(share: &Arc<Share>, clock: Clock, tablet: u32) -> Result<()> {
    let shape = &share.plan.shape;
    let recorded = recorded_shifts(share, tablet);
    let synced: BTreeSet<u32> = share.journal.collect(|record| match record {
        Record::Synced(sync) if sync.tablet == tablet => Some(sync.shift),
        _ => None,
    });
    for shift in 0..shape.shifts {
        if tablet < shape.tablets {
            if !recorded.contains(&shift) {
                record_shift(share, tablet, shift).await?;
            }
            if !synced.contains(&shift) {
                reconnect(share, clock, tablet, shift).await?;
                destruction::sync_again(share, clock, tablet).await?;
            }
        } else if shape.tricklers().contains(&tablet) && !recorded.contains(&shift) {
            trickle(share, clock, tablet, shift).await?;
        }
        clock.until(share.workload.shift_end_us(shift)).await;
    }
    Ok(())
}

pub fn final_address(share: &Share, tablet: u32) -> String {
    share.plant_address(share.workload.final_home(tablet))
}

fn recorded_shifts(share: &Share, tablet: u32) -> BTreeSet<u32> {
    share.journal.collect(|record| match record {
        Record::Acknowledged { node, shift, .. } if *node == Node::Tablet(tablet) => Some(*shift),
        _ => None,
    })
}

/// Records a shift offline and swaps the work list, so that the reconnect finds it swapped.
async fn record_shift(share: &Arc<Share>, tablet: u32, shift: u32) -> Result<()> {
    let _turn = share.cores.acquire().await?;
    let make = move |share: &Share| {
        let mut batches = Vec::<Batch>::new();
        for (part, patch) in share.workload.shift_patches(shift, tablet) {
            if batches.last().is_none_or(|batch| batch.lines.len() >= BATCH_BYTES) {
                batches.push(Batch::default());
            }
            batches.last_mut().expect("one was just added").add(part, patch);
        }
        Ok(batches)
    };
    let (node, mut slices) = (Node::Tablet(tablet), BTreeMap::new());
    for (number, batch) in share.blocking(make).await?.into_iter().enumerate() {
        batch.record(share, node, &format!("shift-{shift}-{number}"), &mut slices).await?;
    }
    share.api(node).follow(&share.workload.worklist(shift + 1, tablet)).await?;
    share.journal.add(Record::Acknowledged { node, shift, slices });
    Ok(())
}

async fn reconnect(share: &Share, clock: Clock, tablet: u32, shift: u32) -> Result<()> {
    let api = share.api(Node::Tablet(tablet));
    let swapped_in = share.workload.worklist(shift + 1, tablet).first().copied();
    let due_us = share.workload.reconnect_due_us(shift, tablet);
    clock.until(due_us).await;
    share.expect_call(api.node);

    let home = share.workload.home(tablet);
    let plants = [home, share.plan.stand_in(home, tablet)].map(|plant| share.plant_address(plant));
    let field = if share.has_new_ports { "peer" } else { "first" };
    let (exchange, answer) = api.sync_any(|failed| serde_json::json!({field: plants[failed as usize % 2]})).await?;
    let sent_us = clock.now_us() - elapsed_us(answer.sent_at);
    if let Some(part) = swapped_in
        && api.reading(part, "").await?.is_none()
        && share.workload.has_earlier_history(part)
    {
        share.wrong(format!("{} cannot read {part}, which is on its work list, after a sync", api.node));
    }
    share.journal.add(Record::Synced(Synced {
        tablet,
        shift,
        saved_us: sent_us + (exchange.saved_ms * 1e3) as i64 - due_us,
        readable_us: clock.now_us() - due_us,
        received: exchange.received,
        bytes_received: exchange.bytes_received,
        retries: answer.retries,
    }));
    Ok(())
}

async fn trickle(share: &Share, clock: Clock, tablet: u32, shift: u32) -> Result<()> {
    let (node, mut slices) = (Node::Tablet(tablet), BTreeMap::new());
    for (due_us, part, patch) in share.workload.trickle(shift, tablet) {
        let mut batch = Batch::default();
        batch.add(part, patch);
        clock.until(due_us).await;
        batch.record(share, node, &format!("trickle-{due_us}"), &mut slices).await?;
    }
    share.journal.add(Record::Acknowledged { node, shift, slices });
    Ok(())
}
