//! The fields on the lines of the plans that a new era's runs cite. Its terms need them.

use crate::{Archive, Blocks, Eras, ItemAt, Manifest, Result, gather};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Fields, Plan};
use twinlaw_history::{Domain, Item, Pack, PlanId};

const CACHE_BYTES: usize = 16 << 20;
/// So many plans are looked up together, and then so many are fetched together. Each batch takes several round trips.
const SOUGHT_PLANS: usize = 4_096;
const BATCH_PLANS: usize = 256;
/// One wrong answer from a place does not show that a plan is lost.
const TRIES: u32 = 4;

#[derive(Default)]
pub(crate) struct PlansFields(BTreeMap<PlanId, Arc<[Fields]>>);

impl PlansFields {
    pub fn add(&mut self, plan: &[u8]) {
        let fields = Plan::from_cbor(plan).map(|plan| plan.line_fields().clone());
        self.0.extend(fields.map(|fields| (PlanId(Domain::Plan.hash(plan)), fields)));
    }

    pub fn get(&self, plan: PlanId) -> Option<Arc<[Fields]>> {
        self.0.get(&plan).cloned()
    }

    /// Those of `cited` that it lacks, ascending.
    pub fn lacking(&self, cited: &BTreeSet<PlanId>) -> Vec<PlanId> {
        cited.iter().copied().filter(|plan| !self.0.contains_key(plan)).collect()
    }

    pub fn append(&mut self, mut more: PlansFields) {
        self.0.append(&mut more.0);
    }

    /// Those of these plans that `manifest` or an earlier era has. With an error it gives only some.
    pub fn seek(archive: &Archive, manifest: &Manifest, plans: &[PlanId]) -> (PlansFields, Result<()>) {
        let mut found = PlansFields::default();
        let mut fetch = || found.fetch(archive, manifest, plans);
        let outcome = (1..TRIES).fold(fetch(), |fetched, _| fetched.or_else(|_| fetch()));
        (found, outcome)
    }

    fn fetch(&mut self, archive: &Archive, manifest: &Manifest, plans: &[PlanId]) -> Result<()> {
        let blocks = Arc::new(Blocks::new(manifest.fleet(), 0, CACHE_BYTES));
        let eras = Eras::new(manifest.clone(), blocks.clone());
        let mut found = Vec::new();
        for some in plans.chunks(SOUGHT_PLANS) {
            found.extend(
                blocks.warm(archive, || gather(some.iter().map(|plan| eras.plan(*plan))))?.into_iter().flatten(),
            );
        }
        // Neighbours share their blocks.
        found.sort_unstable();
        for batch in found.chunks(BATCH_PLANS) {
            let packs = blocks.warm(archive, || gather(batch.iter().map(|at| eras.pack(at.pack))))?;
            for (&ItemAt { item: index, .. }, pack) in batch.iter().zip(packs) {
                let pack = Pack::parse(pack, manifest.fleet())?;
                if let Some(frame) = pack.head().frame_of(index)
                    && let Item::Plan(plan) = pack.frame(frame)?.item(index)?
                {
                    self.add(&plan);
                }
            }
        }
        Ok(())
    }
}
