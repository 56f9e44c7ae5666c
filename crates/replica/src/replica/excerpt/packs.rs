//! Lanes as unsealed packs, which is how exports, suffix files and the shelf hold them.

use super::loading::{Loaded, Loading};
use super::wanted::Wanted;
use super::{enrolment_of, plan_bytes};
use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_exchange::{Introduced, LaneRequest};
use twinlaw_history::{EntryId, Item, PackBuilder};
use twinlaw_store::{Snapshot, Spool, UNSEALED_FRAME_BYTES};

pub struct Excerpt {
    pub spool: Spool,
    /// It is 0 only if the spool is empty.
    pub entries: u64,
    /// Lanes that were left out, since a proof that they need is not held here.
    pub unproven: Vec<String>,
}

impl Replica {
    /// The runs of these lanes in `snapshot` that the peer may lack, with their enrolments and plans. Each part is
    /// requested once. Lanes that lie together in the log are served fastest in the order of their names.
    pub fn excerpt(&self, snapshot: &Snapshot, requests: &[LaneRequest]) -> Result<Excerpt> {
        self.excerpt_after(snapshot, requests, &BTreeSet::new(), &mut Introduced::default())
    }

    /// As [`Replica::excerpt`], to follow what is `introduced` in one suffix. The runs that end in `proven`, whose proofs
    /// must be held, keep them even if vouched for.
    pub(crate) fn excerpt_after(
        &self,
        snapshot: &Snapshot,
        requests: &[LaneRequest],
        proven: &BTreeSet<EntryId>,
        introduced: &mut Introduced,
    ) -> Result<Excerpt> {
        self.pack_lanes(snapshot, requests, proven, false, introduced)
    }

    /// As [`Replica::excerpt_after`], with every proof that is held. A plant may have to adopt these runs. It can adopt one
    /// with a proof alone, but any other only with its voucher, and so with every shift that lies between the two.
    pub fn causes(
        &self,
        snapshot: &Snapshot,
        requests: &[LaneRequest],
        introduced: &mut Introduced,
    ) -> Result<Excerpt> {
        self.pack_lanes(snapshot, requests, &BTreeSet::new(), true, introduced)
    }

    fn pack_lanes(
        &self,
        snapshot: &Snapshot,
        requests: &[LaneRequest],
        proven: &BTreeSet<EntryId>,
        keeps_all_proofs: bool,
        introduced: &mut Introduced,
    ) -> Result<Excerpt> {
        let excerpt = Excerpt { spool: self.store.spool(), entries: 0, unproven: Vec::new() };
        let mut out = Output { replica: self, snapshot, introduced, pack: PackBuilder::default(), excerpt };
        for request in requests {
            let mut next = Some(request.clone());
            while let Some(request) = next.take() {
                let loading = Loading::new(vec![Wanted::find(self, snapshot, request)?]).keeping(keeps_all_proofs);
                for lane in loading.finish(snapshot, proven)? {
                    match lane {
                        (_, Some(loaded)) => out.lane(loaded)?,
                        (wanted, None) => {
                            next = wanted.whole_lane();
                            out.excerpt.unproven.extend(next.is_none().then_some(wanted.request.part));
                        }
                    }
                }
            }
        }
        out.flush()?;
        Ok(out.excerpt)
    }
}

struct Output<'a> {
    replica: &'a Replica,
    snapshot: &'a Snapshot,
    introduced: &'a mut Introduced,
    pack: PackBuilder,
    excerpt: Excerpt,
}

impl Output<'_> {
    /// Writes a lane's runs, after what the peer must know before it can check them.
    fn lane(&mut self, loaded: Loaded) -> Result<()> {
        for (_, (run, _)) in &loaded {
            if self.introduced.writers.insert(run.writer()) {
                self.push(&Item::Enrolment(enrolment_of(self.snapshot, run.writer())?))?;
            }
            for plan in &run.summary().plans {
                if self.introduced.plans.insert(*plan) {
                    self.push(&Item::Plan(plan_bytes(self.replica, *plan)?))?;
                }
            }
            self.excerpt.entries += u64::from(run.count());
        }
        loaded.into_iter().try_for_each(|(_, (run, proof))| self.push(&Item::Foreign { run, proof }))
    }

    fn push(&mut self, item: &Item) -> Result<()> {
        self.pack.push(item);
        if self.pack.is_full() { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if self.pack.is_empty() {
            return Ok(());
        }
        let pack = std::mem::take(&mut self.pack).unsealed_in_frames(self.snapshot.fleet(), UNSEALED_FRAME_BYTES)?;
        Ok(self.excerpt.spool.append_pack(pack.bytes())?)
    }
}
