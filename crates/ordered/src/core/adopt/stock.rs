//! What could be adopted: the runs, plans and photos of some suffixes that the log lacks.

use crate::Plant;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{
    Domain, Enrolment, EntryId, Height, Item, Pack, PhotoId, PlanId, Position, Proof, Run, WriterId, unsealed_suffix,
};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Missing, Snapshot, Source, Spool, Verified};

/// Runs are held in memory while they are adopted. This is what every node takes in one tick, and so in one shift.
const ADOPTED_BYTES_MAX: usize = twinlaw_store::limits::SUFFIX_RAW_BYTES as usize;

/// One lane's runs, each with its proof if it has one. By first height, which is a causal order.
pub(super) type Lane = BTreeMap<(Height, Position), (Run, Option<Box<Proof>>)>;

pub(super) fn key(run: &Run) -> (Height, Position) {
    (run.first_height(), run.last())
}

/// The items of an adoption.
#[derive(Default)]
pub(super) struct Goods {
    pub items: Vec<Item>,
    /// The last ids of the runs that are no pieces, since their suffix is adopted whole and follows no gap.
    pub intact: BTreeSet<EntryId>,
}

pub(super) struct Stock<'a> {
    replica: &'a Plant,
    pub snapshot: Snapshot,
    pub lanes: BTreeMap<String, Lane>,
    pub plans: BTreeMap<PlanId, Item>,
    pub intact: BTreeSet<EntryId>,
    enrolments: BTreeMap<WriterId, Enrolment>,
    photos: Vec<Item>,
    size_bytes: usize,
}

impl<'a> Stock<'a> {
    pub fn new(replica: &'a Plant) -> Self {
        let (lanes, plans, intact, enrolments, photos) = Default::default();
        Stock { replica, snapshot: replica.store().snapshot(), lanes, plans, intact, enrolments, photos, size_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.values().all(Lane::is_empty)
    }

    /// Returns the runs of the suffix that the log lacks.
    pub fn add_shelved(&mut self, suffix: &Verified) -> Result<Vec<Run>> {
        // The shelf's copy has checksums, and the one that was staged may have lain there for days without.
        let shelved = self.replica.store().shelf().load(suffix.id())?;
        self.add(shelved.as_ref().unwrap_or(suffix.spool()))
    }

    pub fn add(&mut self, suffix: &Spool) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for bytes in suffix.packs() {
            let pack = Pack::parse(bytes?, self.snapshot.fleet())?;
            for (index, span) in pack.head().spans().iter().enumerate() {
                let frame = pack.frame(index)?;
                for index in span.node.leaves.clone() {
                    let proof = || pack.head().proof(&frame, index).map(Box::new);
                    runs.extend(self.add_item(frame.item(index)?, proof)?);
                }
            }
        }
        Ok(runs)
    }

    fn add_item(&mut self, item: Item, proof: impl FnOnce() -> Option<Box<Proof>>) -> Result<Option<Run>> {
        match item {
            Item::Enrolment(enrolment) => _ = self.enrolments.insert(enrolment.id(), enrolment),
            Item::Plan(ref plan) => {
                let id = PlanId(Domain::Plan.hash(plan));
                if !self.snapshot.holds(&Missing::Plan(id)).known()? {
                    self.grow(plan.len())?;
                    self.plans.insert(id, item);
                }
            }
            Item::Photo(ref photo) if !self.snapshot.holds_photo(PhotoId(Domain::Photo.hash(photo))).known()? => {
                self.grow(photo.len())?;
                self.photos.push(item);
            }
            Item::Run(run) | Item::Foreign { run, .. } if self.snapshot.find(run.part(), run.last())?.is_none() => {
                self.grow(run.bytes().len())?;
                let lane = self.lanes.entry(run.part().to_owned()).or_default();
                let (_, known) = lane.entry(key(&run)).or_insert_with(|| (run.clone(), None));
                *known = known.take().or_else(proof);
                return Ok(Some(run));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Notes as intact the suffixes that it has all the given runs of, and that follow no gap. Each chain's must be in
    /// order. Returns for each whether it has all its runs.
    pub fn find_intact<'s>(&mut self, suffixes: impl Iterator<Item = (&'s Verified, Vec<Run>)>) -> Result<Vec<bool>> {
        let (mut intact_seals, mut are_whole) = (BTreeSet::new(), Vec::new());
        for (suffix, runs) in suffixes {
            let is_whole =
                runs.iter().all(|run| self.lanes.get(run.part()).is_some_and(|it| it.contains_key(&key(run))));
            are_whole.push(is_whole);
            let Some(first) = suffix.seals().first().filter(|_| is_whole) else { continue };
            let follows_gap = match first.previous.filter(|tip| !intact_seals.contains(&(first.writer, *tip))) {
                Some(tip) => !self.snapshot.holds_seal(first.writer, tip).known()?,
                None => false,
            };
            if !follows_gap {
                intact_seals.extend(suffix.seals().iter().map(|seal| (seal.writer, seal.tip)));
                self.intact.extend(runs.iter().filter(|run| run.writer() == first.writer).map(|run| run.last().id));
            }
        }
        Ok(are_whole)
    }

    /// The runs of the suffix that the log lacks. They are not added.
    pub fn unlogged_runs(&self, suffix: &Verified) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for bytes in suffix.history_packs() {
            for run in Pack::parse(bytes?, self.snapshot.fleet())?.items()?.into_iter().filter_map(Item::into_run) {
                runs.extend(self.snapshot.find(run.part(), run.last())?.is_none().then_some(run));
            }
        }
        Ok(runs)
    }

    fn grow(&mut self, size_bytes: usize) -> Result<()> {
        self.size_bytes += size_bytes;
        match self.size_bytes > ADOPTED_BYTES_MAX {
            true => Err(Error::new(Code::TooLarge, "an adoption is limited to 1 GiB: adopt fewer parts at a time")),
            false => Ok(()),
        }
    }

    /// The checked items of an adoption of all this: enrolments, plans, and then the runs. Photos are admitted at once.
    pub fn into_goods(self) -> Result<Goods> {
        let Stock { replica, snapshot, lanes, plans, intact, enrolments, photos, .. } = self;
        let runs: Vec<_> = lanes.into_values().flat_map(Lane::into_values).collect();
        // An adoption must be checkable wherever it goes, so it brings its writers' enrolments.
        let writers: BTreeSet<WriterId> = runs.iter().map(|(run, _)| run.writer()).collect();
        let enrolments = writers.iter().filter_map(|id| snapshot.enrolment(*id).or(enrolments.get(id)));
        let items: Vec<_> = (enrolments.cloned().map(Item::Enrolment))
            .chain(plans.into_values())
            .chain(runs.into_iter().map(|(run, proof)| Item::Foreign { run, proof }))
            .collect();
        let check = |items: &[Item]| -> Result<Verified> {
            let mut spool = replica.store().spool();
            let items = items.iter().cloned().map(Ok::<_, Error>);
            unsealed_suffix(snapshot.fleet(), items, |pack| Ok(spool.append_pack(pack.bytes())?))?;
            Ok(replica.store().verify(spool, Source::Peer)?)
        };
        check(&items)?;
        if !photos.is_empty() {
            replica.admit(&[check(&photos)?.into()])?;
        }
        Ok(Goods { items, intact })
    }
}
