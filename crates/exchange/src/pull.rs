//! The queue of offered suffixes, and the choice of which to fetch next and from whom.
//!
//! Each plant draws its own order and asks the least busy holder, so in a storm the plants fetch different suffixes
//! first and then serve each other, and the one that a tablet reached does not upload a copy for every plant.

use crate::download::Purpose;
use crate::intake::Source;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, Offer, OfferKind, TransferId, Want};
use crate::{Exchange, LinkId, Problem};
use std::collections::BTreeMap;
use twinlaw_history::{Role, Tip, WriterId};

/// Pulls under way at once, counted until they are admitted, for each kind of [`Haste`].
const CAUSES_MAX: usize = 64;
const AWAITED_MAX: usize = 16;
const HANDED_MAX: usize = 48;
const SMALL_MAX: usize = 32;
const ANNOUNCED_MAX: usize = 12;
/// Hand-overs from one tablet at once.
const PER_TABLET_MAX: usize = 16;
/// A hand-over does not say how large it is. One that still waits for its sender after this long gives up its place to
/// the next, and goes on as one of at most this many.
const SLOW_MS: u64 = 1_000;
const SLOW_MAX: usize = 256;
/// Large suffixes of each kind that one plant is asked for at once.
const PER_LINK_MAX: usize = 4;
/// Suffixes that orders wait for are fetched in the order of asking, so that the plants finish each at about the same
/// time, but shuffled by this much, so that they do not all ask its first holder.
const SHUFFLE_MS: u64 = 2_000;
/// Offers in the queue. Later ones are dropped, and found again by comparison.
const QUEUE_MAX: usize = 100_000;
/// The latest of the suffixes held unadmitted that a locator names.
const UNADMITTED_MAX: usize = 8;
const SMALL_BYTES: u64 = 64 << 10;

/// Each kind has slots of its own, so that no kind starves another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    /// A tick, or what a tick waits for.
    Cause,
    /// What an order waits for.
    Awaited,
    Handed,
    Small,
    Announced,
}

impl Haste {
    /// For suffixes that have come. A tablet's goes before what orders wait for, since no plant has saved it yet.
    pub fn place_in_line(self) -> (bool, Haste) {
        (!matches!(self, Haste::Cause | Haste::Handed), self)
    }

    /// Whether such pulls are spread over the holders.
    fn is_shared_out(self) -> bool {
        matches!(self, Haste::Awaited | Haste::Announced)
    }
}

#[derive(Debug)]
struct Wanted {
    holders: Vec<LinkId>,
    /// Holders that fell silent.
    doubted: Vec<LinkId>,
    haste: Haste,
    rank: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Pulls {
    wanted: BTreeMap<ChainTip, Wanted>,
    /// The transfer that is fetching each writer's chain.
    pub claims: BTreeMap<WriterId, TransferId>,
    /// With the time that each began.
    active: BTreeMap<TransferId, (LinkId, Haste, u64)>,
    pub due: bool,
}

impl Pulls {
    pub fn len(&self) -> usize {
        self.wanted.len()
    }

    pub fn want(&mut self, link: LinkId, offer: Offer, now_ms: u64, rng: &mut fastrand::Rng) {
        let haste = match offer.kind {
            OfferKind::Hurry if offer.bytes <= SMALL_BYTES => Haste::Cause,
            OfferKind::Hurry => Haste::Awaited,
            OfferKind::Hand => Haste::Handed,
            _ if (1..=SMALL_BYTES).contains(&offer.bytes) => Haste::Small,
            _ => Haste::Announced,
        };
        if self.wanted.len() >= QUEUE_MAX && haste != Haste::Handed {
            return;
        }
        let rank = if haste == Haste::Awaited { now_ms + rng.u64(..SHUFFLE_MS) } else { rng.u64(..) };
        let new = || Wanted { holders: Vec::new(), doubted: Vec::new(), haste, rank };
        let wanted = self.wanted.entry((offer.writer, offer.tip)).or_insert_with(new);
        if haste < wanted.haste {
            (wanted.haste, wanted.rank) = (haste, rank);
        }
        if !wanted.holders.contains(&link) {
            wanted.holders.push(link);
        }
        self.due = true;
    }

    fn of(&self, writer: WriterId) -> impl Iterator<Item = (Tip, &Wanted)> {
        self.wanted.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).map(|((_, tip), wanted)| (*tip, wanted))
    }

    /// The peers that have offered this tip.
    pub fn holders(&self, tip: ChainTip) -> &[LinkId] {
        self.wanted.get(&tip).map_or(&[], |wanted| &wanted.holders)
    }

    /// The peers that have offered any tip of this chain.
    pub fn offerers(&self, writer: WriterId) -> impl Iterator<Item = LinkId> {
        self.of(writer).flat_map(|(_, wanted)| wanted.holders.iter().copied())
    }

    /// Fetches this chain over `link` only once no other link has it to give.
    pub fn pass_over(&mut self, writer: WriterId, link: LinkId) {
        for (_, wanted) in self.wanted.range_mut((writer, FIRST_TIP)..=(writer, LAST_TIP)) {
            wanted.doubted.push(link);
        }
    }

    pub fn is_coming(&self, writer: WriterId) -> bool {
        self.claims.contains_key(&writer) || self.of(writer).next().is_some()
    }

    pub fn haste_of(&self, transfer: TransferId) -> Option<Haste> {
        self.active.get(&transfer).map(|(_, haste, _)| *haste)
    }

    pub fn is_single(&self, transfer: TransferId) -> bool {
        self.active.contains_key(&transfer)
    }

    pub fn release(&mut self, writers: impl IntoIterator<Item = WriterId>, transfer: TransferId) {
        for writer in writers {
            if self.claims.get(&writer) == Some(&transfer) {
                self.claims.remove(&writer);
            }
        }
        self.active.remove(&transfer);
        self.due = true;
    }

    pub fn forget(&mut self, writer: WriterId, here: impl Fn(Tip) -> bool) {
        for tip in self.of(writer).map(|(tip, _)| tip).filter(|tip| here(*tip)).collect::<Vec<_>>() {
            self.wanted.remove(&(writer, tip));
        }
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.wanted.retain(|_, wanted| {
            wanted.holders.retain(|holder| *holder != link);
            !wanted.holders.is_empty()
        });
    }

    fn forget_holder(&mut self, tip: ChainTip, link: LinkId) {
        let Some(wanted) = self.wanted.get_mut(&tip) else { return };
        wanted.holders.retain(|holder| *holder != link);
        if wanted.holders.is_empty() {
            self.wanted.remove(&tip);
        }
    }
}

impl Exchange {
    pub(crate) fn start_pulls(&mut self) {
        if !std::mem::take(&mut self.pulls.due) {
            return;
        }
        let mut free = [CAUSES_MAX, AWAITED_MAX, HANDED_MAX, SMALL_MAX, ANNOUNCED_MAX];
        let mut load: BTreeMap<(LinkId, Haste), usize> = BTreeMap::new();
        let (mut handing, mut slow) = (BTreeMap::<WriterId, usize>::new(), 0);
        for (transfer, (link, haste, began_ms)) in &self.pulls.active {
            let tablet = self.tablet_at(*link);
            let is_slow = tablet.is_some()
                && self.now.steady_ms >= began_ms + SLOW_MS
                && self.intake.backlog_bytes(Source::Transfer(*transfer)).is_none();
            slow += usize::from(is_slow);
            if !is_slow || slow > SLOW_MAX {
                free[*haste as usize] = free[*haste as usize].saturating_sub(1);
            }
            tablet.into_iter().for_each(|tablet| *handing.entry(tablet).or_default() += 1);
            *load.entry((*link, *haste)).or_default() += usize::from(haste.is_shared_out());
        }
        let open = self.pulls.wanted.iter().filter(|(_, wanted)| free[wanted.haste as usize] > 0);
        let mut queue: Vec<_> = open.map(|(tip, wanted)| (wanted.haste, wanted.rank, *tip)).collect();
        queue.sort_unstable_by_key(|(haste, rank, _)| (*haste, *rank));
        for (haste, _, tip) in queue {
            if free[haste as usize] == 0 || self.is_set_aside(tip.0) {
                continue;
            }
            let claim = self.pulls.claims.get(&tip.0).map(|transfer| self.tablet_sending(*transfer));
            if claim.is_some_and(|sender| sender.is_none_or(|sender| sender == tip.0)) {
                continue;
            }
            let doubted = |id: &LinkId| self.pulls.wanted[&tip].doubted.contains(id);
            let has_choice = || self.pulls.offerers(tip.0).any(|id| !doubted(&id));
            let holders = self.pulls.holders(tip).iter().filter(|id| !(doubted(id) && has_choice())).filter_map(|id| {
                let (link, busy) = (self.links.get(id)?, load.get(&(*id, haste)).copied().unwrap_or(0));
                // What a whole-history tablet hands over may rest on other history that only it has. That comes first.
                let usable = link.is_responsive(self.now.steady_ms)
                    && (link.mesh || !(link.opening.comparing || link.behind.is_pending()))
                    // A tablet that is slow with another's chain must not keep a plant or the writer from sending it.
                    && (claim.is_none() || link.mesh || link.peer.id() == tip.0)
                    && handing.get(&link.peer.id()).is_none_or(|count| *count < PER_TABLET_MAX)
                    && busy < PER_LINK_MAX;
                usable.then_some((busy, link.round_trip_ms, *id))
            });
            if let Some((_, _, link)) = holders.min() {
                free[haste as usize] -= 1;
                *load.entry((link, haste)).or_default() += usize::from(haste.is_shared_out());
                self.tablet_at(link).into_iter().for_each(|tablet| *handing.entry(tablet).or_default() += 1);
                self.pull(link, tip.0, haste);
            }
        }
    }

    /// The peer on a link, if it is a tablet.
    pub(crate) fn tablet_at(&self, link: LinkId) -> Option<WriterId> {
        self.links.get(&link).map(|link| &link.peer).filter(|peer| peer.role() == Role::Tablet).map(|peer| peer.id())
    }

    pub(crate) fn tablet_sending(&self, transfer: TransferId) -> Option<WriterId> {
        self.tablet_at(self.downloads.get(transfer)?.0)
    }

    fn pull(&mut self, link: LinkId, writer: WriterId, haste: Haste) {
        let offered = self.pulls.of(writer).filter(|(_, wanted)| wanted.holders.contains(&link));
        let tips = offered.map(|(tip, _)| tip).collect();
        let shelve = self.links[&link].peer.role() == Role::Tablet || !self.is_whole() || writer == self.me;
        // All else that comes from a plant is taken to be in its log.
        let shelf = haste == Haste::Handed && (writer == self.me || !self.links[&link].mesh);
        let want = Want::Chains { chains: vec![(writer, self.locator(writer, shelve))], shelf };
        let transfer =
            self.download(link, want, Purpose::Chain { writer, tips, shelve, hurried: haste <= Haste::Awaited });
        self.pulls.claims.insert(writer, transfer);
        self.pulls.active.insert(transfer, (link, haste, self.now.steady_ms));
    }

    /// What this node has of a chain: in its log, and next after that among what it holds unadmitted. With
    /// `durable`, what it holds only in memory is asked for again.
    pub(crate) fn locator(&self, writer: WriterId, durable: bool) -> Vec<Tip> {
        let mut locator = self.host.store().snapshot().locator(writer).unwrap_or_default();
        // The root's chain is admitted and not carried, so a pack after a gap says nothing of those before it.
        let unadmitted = if self.is_whole() || self.roots.contains(&writer) || self.held.has_writer(writer) {
            self.gapless(writer, durable).tips().rev().take(UNADMITTED_MAX).collect()
        } else {
            let shelved = self.held.shelf().tips(Some(writer)).into_iter().map(|(_, tip)| tip);
            self.held.shelf().released(writer).chain(shelved).rev().take(UNADMITTED_MAX).collect::<Vec<_>>()
        };
        locator.extend(unadmitted);
        locator
    }

    /// A pull has ended, and all that it brought has been dealt with. `tips` are those that the peer had offered.
    pub(crate) fn on_pulled(&mut self, link: LinkId, writer: WriterId, tips: Vec<Tip>, problem: Option<Problem>) {
        if problem.is_none() {
            self.note_unfilled(link, writer, &tips);
        }
        self.settle_owed(writer);
        if matches!(problem, Some(Problem::Unreachable(_))) {
            return;
        }
        for tip in tips {
            let waits = self.held.missing(writer, tip).map(Problem::missing);
            if self.outcome_of(writer, tip).is_some() || self.gapless(writer, false).contains(tip) {
                self.pulls.forget(writer, |wanted| wanted == tip);
            }
            self.pulls.forget_holder((writer, tip), link);
            let unsent = || Problem::deferred("the peer did not send what it offered");
            self.fail_owed(link, (writer, tip), &problem.clone().or(waits).unwrap_or_else(unsent));
        }
    }
}
