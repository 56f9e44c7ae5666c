//! The fields on the lines of the plans that a new era's runs cite. Its terms need them.

use crate::{Archive, Blocks, Eras, Manifest, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Fields, Plan};
use twinlaw_history::{Domain, Item, Pack, PlanId};

const CACHE_BYTES: usize = 16 << 20;
/// So many plans are fetched together.
const BATCH_PLANS: usize = 64;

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

    /// Adds those of these plans that `manifest` or an earlier era has. After an error it has added some.
    pub fn fetch(&mut self, archive: &Archive, manifest: &Manifest, plans: &[PlanId]) -> Result<()> {
        let blocks = Arc::new(Blocks::new(manifest.fleet(), 0, CACHE_BYTES));
        let eras = Eras::new(manifest.clone(), blocks.clone());
        let read = |plan: &PlanId| eras.plan(*plan)?.map(|at| Ok((at.item, eras.pack(at.pack)?))).transpose();
        for batch in plans.chunks(BATCH_PLANS) {
            let packs: Result<_> = blocks.warm(archive, || crate::gather(batch.iter().map(read)));
            for (index, pack) in packs?.into_iter().flatten() {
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
