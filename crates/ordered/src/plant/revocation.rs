//! What plants do about entries that a revoked writer sealed after its last trusted seal.
//!
//! They stay in the history and read the same everywhere. Ordinary orders take the trust out of them. Each order is
//! about one run, and its key follows from that run alone. So every plant derives the same orders, and each takes
//! effect once. A release waits for those of the lanes that it reads.

mod remedies;

use super::{Decision, WaitingOrder};
use crate::Plant;
use remedies::{AUTHORITY, TrustedEnds, ends_in, orders_about};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use twinlaw_exchange::Commit;
use twinlaw_history::{Decree, EntryId, Item, Pack, Role, Run, SealNumber, Tip, Trusted, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_replica::replica::possible_twins;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{LoggedPack, Snapshot};

impl WaitingOrder {
    /// For a client's order. With the key of one of these orders, it would take that one's place.
    pub(crate) fn check_key(&self) -> Result<()> {
        if twinlaw_laws::is_of_a_revocation(self.order.key()) {
            let detail =
                format!("keys that start with \"{AUTHORITY}/\" are for the orders that plants write themselves");
            return Err(Error::new(Code::BadInput, detail));
        }
        self.check_recalls()
    }
}

impl Plant {
    /// For a client's order. An earlier release may have decided one that is refused now, and its retry gets that receipt.
    pub(crate) fn check_order(&self, order: &WaitingOrder) -> Result<()> {
        let Err(refusal) = order.check_key() else { return Ok(()) };
        match Decision::stored(&self.store().snapshot(), &order.order) {
            Ok(Some(_)) => Ok(()),
            Err(error) if error.kind() != Code::KeyReused => Err(error),
            _ => Err(refusal),
        }
    }
}

/// The orders that revocations call for, and that have no receipt here yet.
#[derive(Default)]
pub struct RevocationOrders {
    pub orders: Vec<WaitingOrder>,
    /// Something could not be read, so there may be more.
    pub trouble: Option<Error>,
    /// A trusted seal has not come, so there may be more once it has.
    awaits_a_seal: bool,
}

impl RevocationOrders {
    fn add(&mut self, found: Result<Vec<WaitingOrder>>) {
        match found {
            Ok(mut orders) => self.orders.append(&mut orders),
            Err(error) => self.trouble = self.trouble.take().filter(|it| it.unfetched().is_some()).or(Some(error)),
        }
    }
}

/// Whether a plant knows that no revocation calls for an order. Both are positions in the log.
#[derive(Default)]
pub(crate) struct Revoking {
    /// The end of the last commit with a decree, an adoption or a revoked writer's seal.
    news: AtomicU64,
    /// Just past the end of the last history in which a search found nothing to do. It is 0 until then.
    searched: AtomicU64,
}

impl Revoking {
    /// Whether a suffix may make a revocation call for more orders.
    pub fn is_news(suffix: &twinlaw_store::Verified, after: &Snapshot) -> bool {
        let mut seals = suffix.seals().iter();
        suffix.has_adoptions() || seals.any(|seal| seal.role == Role::Root || after.is_revoked(seal.writer))
    }

    /// The store's writer is held, so no tick has the commit without this.
    pub fn on_commit(&self, commit: &Commit, after: &Snapshot) {
        if Revoking::is_news(&commit.suffix, after) {
            self.news.store(after.position().0, Ordering::Release);
        }
    }

    pub fn is_done(&self) -> bool {
        self.searched.load(Ordering::Acquire) > self.news.load(Ordering::Acquire)
    }
}

impl Plant {
    /// The orders that void each revoked writer's measurements beyond what a decree trusts, and hold the parts to which
    /// it did what no order can take back.
    pub fn revocation_orders(&self, decrees: &[Decree]) -> RevocationOrders {
        search(&self.store().snapshot(), decrees, None)
    }

    /// The same for the decrees that it holds.
    pub fn search_for_revoked_entries(&self) -> RevocationOrders {
        let snapshot = self.store().snapshot();
        let found = search(&snapshot, snapshot.decrees(), None);
        if found.orders.is_empty() && found.trouble.is_none() && !found.awaits_a_seal {
            self.revoking().searched.fetch_max(snapshot.position().0 + 1, Ordering::AcqRel);
        }
        found
    }
}

impl Plant {
    /// Whether a revocation may call for an order that has no receipt here.
    pub(super) fn may_be_revoking(&self, snapshot: &Snapshot) -> bool {
        !self.revoking().is_done() && snapshot.revoked().next().is_some()
    }

    /// The orders that revocations call for in these lanes and in that of the recalls. It reads them whole. It fails if that cannot
    /// be told yet.
    pub(crate) fn revocation_orders_in<'a>(
        &self,
        snapshot: &Snapshot,
        parts: impl Iterator<Item = &'a str>,
    ) -> Result<Vec<WaitingOrder>> {
        if !self.may_be_revoking(snapshot) {
            return Ok(Vec::new());
        }
        let found = search(snapshot, snapshot.decrees(), Some(&parts.chain([RECALLS]).collect()));
        found.trouble.map_or(Ok(found.orders), Err)
    }
}

/// In some lanes, or in all.
fn search(snapshot: &Snapshot, decrees: &[Decree], parts: Option<&BTreeSet<&str>>) -> RevocationOrders {
    let (mut found, ends) = (RevocationOrders::default(), OnceCell::new());
    let mut writers = BTreeSet::new();
    let in_lanes = parts.map(|parts| {
        let revoked = BTreeSet::from_iter(decrees.iter().filter_map(Decree::revoked));
        let mut runs = Vec::new();
        for part in parts {
            for place in snapshot.lane(part, Default::default())? {
                let run =
                    snapshot.load_proven(part, &[place])?.pop().filter(|(run, _)| revoked.contains(&run.writer()));
                writers.extend(run.as_ref().map(|(run, _)| run.writer()));
                if let Some((run, Some(proof))) = run
                    && snapshot.holds_seal(run.writer(), proof.seal.tip()).known()?
                {
                    runs.push((run, proof.seal.tip()));
                }
            }
        }
        Ok(runs)
    });
    let in_lanes = match in_lanes.transpose() {
        Ok(in_lanes) => in_lanes,
        Err(error) => return RevocationOrders { trouble: Some(error), ..Default::default() },
    };
    let latest: BTreeMap<_, _> = decrees.iter().filter_map(Decree::revocation).collect();
    // What another writer was trusted with may be only in the archive.
    let is_concerned = |writer: &WriterId| parts.is_none() || writers.contains(writer);
    for (writer, trusted) in decrees.iter().filter_map(Decree::revocation).filter(|(it, _)| is_concerned(it)) {
        let trust = match Trust::new(snapshot, writer, &trusted) {
            Ok(trust) => trust,
            Err(error) => {
                found.add(Err(error));
                continue;
            }
        };
        // A later revocation trusts less, and so ends the wait for a seal that is lost.
        let awaits_a_seal = trust.awaited.is_some() && latest[&writer] == trusted;
        found.awaits_a_seal |= awaits_a_seal;
        let adopted = snapshot.adopted(writer).unwrap_or_else(|error| {
            found.add(Err(error.into()));
            Vec::new()
        });
        // A restored writer may have sealed the same entries before, and those stay trusted.
        let has_branches = snapshot.tips(writer).len() > 1 || !adopted.is_empty();
        let ends = || ends.get_or_init(|| trusted_ends(snapshot, decrees)).as_ref().map_err(Error::clone);
        let orders = |run: &Run, seal: Option<Tip>| {
            if let Some(seal) = seal.filter(|_| awaits_a_seal && parts.is_some()) {
                trust.require_known(run, seal)?;
            }
            trust.orders(run, seal, has_branches, ends)
        };
        if let Some(runs) = &in_lanes {
            runs.iter()
                .filter(|(run, _)| run.writer() == writer)
                .for_each(|(run, tip)| found.add(orders(run, Some(*tip))));
        } else {
            for pack in snapshot.missing_past_errors(&[(writer, trust.admitted.clone())]) {
                match pack.map_err(Error::from).and_then(|pack| trust.runs_of(pack)) {
                    Ok((tip, runs)) => runs.iter().for_each(|run| found.add(orders(run, Some(tip)))),
                    Err(error) => found.add(Err(error)),
                }
            }
        }
        // An adopted run with no proof was sealed no later than the next one in its lane that has one.
        let mut sealed_by = BTreeMap::new();
        for (run, proof) in adopted.into_iter().rev().filter(|(run, _)| parts.is_none_or(|it| it.contains(run.part())))
        {
            sealed_by.extend(proof.map(|proof| (run.part().to_owned(), proof.seal.tip())));
            found.add(orders(&run, sealed_by.get(run.part()).copied()));
        }
    }
    found
}

fn trusted_ends(snapshot: &Snapshot, decrees: &[Decree]) -> Result<TrustedEnds> {
    let revocations = decrees.iter().filter_map(Decree::revocation);
    let trusts = revocations.map(|(writer, trusted)| Trust::new(snapshot, writer, &trusted));
    let (trusts, mut ends) = (trusts.collect::<Result<Vec<_>>>()?, TrustedEnds::default());
    for (run, proof) in snapshot.load_proven(RECALLS, &snapshot.lane(RECALLS, Default::default())?)? {
        let mut is_trusted = true;
        for trust in trusts.iter().filter(|trust| trust.writer == run.writer()) {
            is_trusted &= trust.covers(&run, proof.as_ref().map(|proof| proof.seal.tip()))?;
        }
        if is_trusted {
            ends.add(&run);
        }
    }
    Ok(ends)
}

/// One revocation, as far as this plant can tell what it trusts.
struct Trust<'a> {
    snapshot: &'a Snapshot,
    writer: WriterId,
    seals: BTreeSet<Tip>,
    runs: BTreeSet<EntryId>,
    /// Those of `seals` that are in the log, so that it is known which come before them.
    admitted: Vec<Tip>,
    /// The highest trusted tip that is still on its way. Lower seals are left alone until it comes.
    awaited: Option<SealNumber>,
    /// The highest trusted seal that may never come. Lower ones may lead up to it, and a void cannot be taken back.
    loose: Option<SealNumber>,
}

impl<'a> Trust<'a> {
    fn new(snapshot: &'a Snapshot, writer: WriterId, trusted: &Trusted) -> Result<Trust<'a>> {
        let mut admitted = Vec::new();
        let mut highest_absent = |seals: &[Tip]| -> Result<_> {
            let mut highest = None;
            for seal in seals {
                match snapshot.holds_seal(writer, *seal).known()? {
                    true => admitted.push(*seal),
                    false => highest = highest.max(Some(seal.number)),
                }
            }
            Ok(highest)
        };
        let (awaited, loose) = (highest_absent(&trusted.tips)?, highest_absent(&trusted.loose_seals)?);
        let (mut seals, runs) = (BTreeSet::from_iter(trusted.seals()), trusted.loose_runs.iter().copied().collect());
        // An adopted run's proof has its seal, which names the seal before it. So those are trusted too, without their packs.
        let adopted = if awaited.is_some() { snapshot.adopted(writer)? } else { Vec::new() };
        let proven = adopted.iter().filter_map(|(_, proof)| proof.as_ref());
        let links = BTreeMap::from_iter(proven.map(|proof| (proof.seal.tip(), proof.seal.previous_tip())));
        for (seal, previous) in links.into_iter().rev() {
            if let Some(previous) = previous.filter(|previous| seals.contains(&seal) && seals.insert(*previous)) {
                admitted.extend(snapshot.holds_seal(writer, previous).known()?.then_some(previous));
            }
        }
        Ok(Trust { snapshot, writer, seals, runs, admitted, awaited, loose })
    }

    fn runs_of(&self, pack: LoggedPack) -> Result<(Tip, Vec<Run>)> {
        let (tip, items) = (pack.tip()?, Pack::parse(pack.bytes, self.snapshot.fleet())?.items()?);
        Ok((tip, items.into_iter().filter(|item| matches!(item, Item::Run(_))).filter_map(Item::into_run).collect()))
    }

    fn covers(&self, run: &Run, seal: Option<Tip>) -> Result<bool> {
        if self.runs.contains(&run.last().id) || seal.is_some_and(|seal| self.seals.contains(&seal)) {
            return Ok(true);
        }
        let Some(seal) = seal else { return Ok(false) };
        for last in self.admitted.iter().filter(|last| last.number > seal.number) {
            if self.snapshot.descends(self.writer, *last, seal).known()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a run may lead up to the trusted seal that is awaited, and may be of another branch.
    fn require_known(&self, run: &Run, seal: Tip) -> Result<()> {
        let Some(awaited) = self.awaited.filter(|awaited| seal.number < *awaited) else { return Ok(()) };
        let (part, writer) = (run.part(), self.writer);
        // Every release reads that lane, and only an end there is ever taken back.
        if part == RECALLS && ends_in(run).is_empty() {
            return Ok(());
        }
        let detail = format!(
            "part {part:?} has entries by the revoked writer {writer}, and this plant lacks the last trusted seal, number \
             {}, which says whether they are trusted. Bring that pack. If it is lost, revoke again with --last-seal",
            awaited.0
        );
        if self.covers(run, Some(seal))? { Ok(()) } else { Err(Error::new(Code::Deferred, detail)) }
    }

    /// How many leading entries of `run` are also in a trusted run.
    fn shared_entries(&self, run: &Run) -> Result<u32> {
        let twins = possible_twins(&self.snapshot.lane(run.part(), Default::default())?, run);
        let mut shared = 0;
        for (twin, proof) in self.snapshot.load_proven(run.part(), &twins)? {
            if twin.writer() == self.writer && self.covers(&twin, proof.map(|proof| proof.seal.tip()))? {
                shared = shared.max(run.shared_entries(&twin));
            }
        }
        Ok(shared)
    }

    /// The orders about a run that was sealed by `seal` or before it, less those that have a receipt.
    fn orders<'e>(
        &self,
        run: &Run,
        seal: Option<Tip>,
        may_have_twins: bool,
        ends: impl Fn() -> Result<&'e TrustedEnds>,
    ) -> Result<Vec<WaitingOrder>> {
        let is_below = |number: Option<SealNumber>| seal.is_some_and(|seal| Some(seal.number) < number);
        if is_below(self.awaited) || self.covers(run, seal)? {
            return Ok(Vec::new());
        }
        let (trusted, mut orders) = (if may_have_twins { self.shared_entries(run)? } else { 0 }, Vec::new());
        for order in orders_about(run, trusted, is_below(self.loose), ends)? {
            if self.snapshot.orders(order.order.key_id(), order.order.parts())?.is_empty() {
                orders.push(order);
            }
        }
        Ok(orders)
    }
}
