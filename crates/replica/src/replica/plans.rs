//! Decoded plans. Many lanes cite the same few.

use super::Replica;
use crate::{Error, Result};
use bytes::Bytes;
use foldhash::HashMap;
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Plan;
use twinlaw_history::{LaneRun, PlanId};
use twinlaw_laws::State;

/// A plan with its bytes takes about this many times their size.
const GROWTH: usize = 9;

pub(super) struct PlanCache {
    plans: HashMap<PlanId, (Arc<Plan>, Bytes)>,
    size_bytes: usize,
    bound_bytes: usize,
}

impl PlanCache {
    pub fn new(bound_bytes: usize) -> Self {
        PlanCache { plans: HashMap::default(), size_bytes: 0, bound_bytes }
    }
}

fn decode(bytes: &[u8]) -> Result<Arc<Plan>> {
    Ok(Arc::new(Plan::from_cbor(bytes).map_err(|cause| Error::unreadable("a plan", cause))?))
}

impl Replica {
    /// For folding. A tick may fold runs, and so need plans, that are not yet durable.
    pub fn plan(&self, id: PlanId) -> Result<Option<Arc<Plan>>> {
        match self.plan_with_bytes(id)? {
            Some((plan, _)) => Ok(Some(plan)),
            None => self.store.ahead().plan(id)?.map(|bytes| decode(&bytes)).transpose(),
        }
    }

    /// Those that have been used lately.
    pub fn cached_plans(&self) -> std::collections::BTreeSet<PlanId> {
        self.plans.lock().plans.keys().copied().collect()
    }

    pub(super) fn plan_with_bytes(&self, id: PlanId) -> Result<Option<(Arc<Plan>, Bytes)>> {
        if let Some(plan) = self.plans.lock().plans.get(&id) {
            return Ok(Some(plan.clone()));
        }
        let Some(bytes) = self.store.snapshot().plan(id)? else { return Ok(None) };
        let plan = decode(&bytes)?;
        let mut cache = self.plans.lock();
        if cache.size_bytes > cache.bound_bytes {
            *cache = PlanCache::new(cache.bound_bytes);
        }
        cache.size_bytes += bytes.len() * GROWTH;
        cache.plans.insert(id, (plan.clone(), bytes.clone()));
        Ok(Some((plan, bytes)))
    }

    /// Folds what a run adds to its lane. The store must hold the plans that it cites.
    pub fn fold(&self, state: &mut State, held: &LaneRun) -> Result<()> {
        let failed = std::cell::Cell::new(None);
        let folded =
            state.fold_next(held, &|id: &PlanId| self.plan(*id).map_err(|error| failed.set(Some(error))).ok()?);
        let missing = |cause| Error::unreadable(&format!("part {:?}", held.run.part()), cause);
        folded.map_err(|cause| failed.take().unwrap_or_else(|| missing(cause)))
    }
}
