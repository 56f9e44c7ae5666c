//! Takes an export's suffix apart, and checks each pack and the roots' chains.

use crate::{Fault, Place, limits};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Plan;
use twinlaw_history::{
    Domain, Enrolment, EntryId, FleetId, Invalid, Item, Pack, PhotoId, PlanId, Proof, Refusal, Role, Run, Seal,
    SealNumber, Tip, Trusted, WriterId, take_pack,
};

/// All that a suffix holds apart from its runs.
#[derive(Debug, Default)]
pub(crate) struct Contents {
    pub writers: BTreeMap<WriterId, Enrolment>,
    pub plans: BTreeMap<PlanId, Arc<Plan>>,
    pub photos: BTreeMap<PhotoId, Bytes>,
    /// Each revoked writer's revocations. Each must trust a run.
    pub revoked: BTreeMap<WriterId, Vec<Revocation>>,
    /// The highest seal number of each root.
    pub roots: BTreeMap<WriterId, u64>,
}

/// What one decree trusts, as far as a file can show.
#[derive(Debug)]
pub(crate) struct Revocation {
    seals: BTreeSet<Tip>,
    runs: BTreeSet<EntryId>,
}

/// Why a revoked writer's run is not known to be trusted. The greater is the worse.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Doubt {
    /// It has no proof of its own, so the file cannot show when it was sealed.
    Unproven,
    /// It was sealed after the last trusted seal.
    Later,
}

impl Revocation {
    fn new(trusted: Trusted) -> Revocation {
        Revocation { seals: trusted.seals().collect(), runs: trusted.loose_runs.into_iter().collect() }
    }

    /// `seal` is that of the run's own proof.
    pub fn doubt(&self, run: &Run, seal: Option<Tip>) -> Option<Doubt> {
        match seal {
            _ if self.runs.contains(&run.last().id) => None,
            Some(seal) if self.trusts(seal) => None,
            None if !self.seals.is_empty() => Some(Doubt::Unproven),
            _ => Some(Doubt::Later),
        }
    }

    fn trusts(&self, seal: Tip) -> bool {
        self.seals.last().is_some_and(|last| seal.number < last.number) || self.seals.contains(&seal)
    }
}

/// A run whose proof and parents are still to be checked.
pub(crate) struct Carried {
    pub run: Arc<Run>,
    pub proof: Option<Box<Proof>>,
    pack: usize,
    item: u32,
}

impl Carried {
    pub fn place(&self) -> Place {
        Place::Run { pack: self.pack, item: self.item, part: self.run.part().to_owned(), last: self.run.last() }
    }
}

impl Contents {
    pub fn read(suffix: Bytes, fleet: FleetId) -> Result<(Contents, Vec<Carried>), Fault> {
        let packs = parse_packs(suffix, fleet)?;
        check_chains(&packs)?;
        let (mut contents, mut runs) = (Contents::default(), Vec::new());
        // An unsealed pack needs nothing from the others. Its fault waits its turn, so the first one is reported.
        let unsealed =
            packs.par_iter().enumerate().map(|(index, pack)| pack.seal().is_none().then(|| open(index, pack, None)));
        let unsealed: Vec<_> = unsealed.collect();
        runs.reserve(unsealed.iter().flatten().flatten().map(|(carried, _)| carried.len()).sum());
        for ((index, pack), opened) in packs.iter().enumerate().zip(unsealed) {
            let opened = opened.unwrap_or_else(|| open(index, pack, contents.sealer_of(pack)?.as_ref()));
            let (carried, others) = opened.map_err(refused(index))?;
            runs.extend(carried);
            others.into_iter().for_each(|item| contents.keep(item));
            if let Some(seal) = pack.seal() {
                let highest = contents.roots.entry(seal.writer).or_default();
                *highest = seal.number.0.max(*highest);
            }
        }
        Ok((contents, runs))
    }

    pub fn writer(&self, writer: WriterId, place: impl FnOnce() -> Place) -> Result<&Enrolment, Fault> {
        self.writers.get(&writer).ok_or_else(|| Fault::NoEnrolment { place: place(), writer })
    }

    pub fn trusts(&self, seal: &Seal) -> bool {
        self.revoked.get(&seal.writer).into_iter().flatten().all(|decree| decree.trusts(seal.tip()))
    }

    /// `seal` is that of the run's own proof.
    pub fn trusts_run(&self, run: &Run, seal: Option<Tip>) -> bool {
        self.revoked.get(&run.writer()).into_iter().flatten().all(|decree| decree.doubt(run, seal).is_none())
    }

    fn sealer_of(&self, pack: &Pack) -> Result<Option<Enrolment>, Refusal> {
        let Some(seal) = pack.seal() else { return Ok(None) };
        // Chains have no gaps, so the writer's first pack has brought its enrolment.
        let sealer = pack.own_enrolment()?.unwrap_or_else(|| self.writers[&seal.writer].clone());
        match sealer.role() {
            Role::Root => Ok(Some(sealer)),
            role => Err(Invalid::Role { role, what: "a sealed pack of an export" }.into()),
        }
    }

    fn keep(&mut self, item: Item) {
        match item {
            Item::Enrolment(enrolment) => _ = self.writers.insert(enrolment.id(), enrolment),
            Item::Plan(bytes) => {
                let plan = Plan::from_cbor(&bytes).expect("a plan is checked with its frame");
                self.plans.insert(plan.id(), Arc::new(plan));
            }
            Item::Photo(bytes) => _ = self.photos.insert(PhotoId(Domain::Photo.hash(&bytes)), bytes),
            Item::Decree(decree) => {
                // No replay depends on a schema's being switched on.
                if let Some((writer, trusted)) = decree.revocation() {
                    self.revoked.entry(writer).or_default().push(Revocation::new(trusted));
                }
            }
            // No other item may stand in these packs.
            _ => {}
        }
    }
}

/// Verifies a pack, and gives its foreign runs and its other items.
fn open(index: usize, pack: &Pack, sealer: Option<&Enrolment>) -> Result<(Vec<Carried>, Vec<Item>), Refusal> {
    let (mut runs, mut others) = (Vec::new(), Vec::new());
    pack.verify::<Refusal>(sealer, |item, found| {
        match found {
            Item::Foreign { run, proof } => runs.push(Carried { run: Arc::new(run), proof, pack: index, item }),
            other => others.push(other),
        }
        Ok(())
    })?;
    Ok((runs, others))
}

fn refused(pack: usize) -> impl Fn(Refusal) -> Fault {
    move |refusal| Place::Pack { pack, item: refusal.item }.invalid(refusal.reason)
}

/// Refuses a suffix that is past an export's limits.
pub fn check_size(suffix: Bytes, fleet: FleetId) -> Result<(), Fault> {
    parse_packs(suffix, fleet).map(drop)
}

/// Reads only heads, so a file past a limit is refused before anything is decompressed.
fn parse_packs(mut suffix: Bytes, fleet: FleetId) -> Result<Vec<Pack>, Fault> {
    let (mut packs, mut raw_bytes, mut items) = (Vec::new(), 0, 0);
    while !suffix.is_empty() {
        let pack = take_pack(&mut suffix).map_err(Refusal::from).and_then(|bytes| Pack::parse(bytes, fleet));
        let pack = pack.and_then(|pack| pack.check_may_travel().map(|()| pack)).map_err(refused(packs.len()))?;
        for span in pack.head().spans() {
            raw_bytes += span.raw_len as u64;
            items += span.node.leaves.len() as u64;
        }
        Fault::unless_within("the size of the items in bytes", raw_bytes, limits::RAW_BYTES)?;
        Fault::unless_within("the number of items", items, limits::ITEMS)?;
        Fault::unless_within("the number of packs", packs.len() as u64 + 1, limits::PACKS)?;
        packs.push(pack);
    }
    Ok(packs)
}

fn check_chains(packs: &[Pack]) -> Result<(), Fault> {
    let broken = |pack, reason| Err(Place::Pack { pack, item: None }.invalid(Invalid::Broken(reason)));
    // For each seal so far, its pack if that still waits for more to follow.
    let mut seals = BTreeMap::<(WriterId, Tip), Option<usize>>::new();
    for (index, pack) in packs.iter().enumerate() {
        let Some(seal @ Seal { writer, .. }) = pack.seal() else { continue };
        match seal.previous_tip().and_then(|previous| seals.get_mut(&(*writer, previous))) {
            Some(waiting) => *waiting = None,
            None if seal.number == SealNumber(1) => {}
            None => return broken(index, "its previous seal is not earlier in the file"),
        }
        seals.insert((*writer, seal.tip()), seal.more.then_some(index));
    }
    seals.into_values().flatten().min().map_or(Ok(()), |pack| broken(pack, "it says that more follows, and none does"))
}
