//! Listing what is stuck for the other plants, sending it to them, and fetching what they list.

use super::{BATCH_SUFFIXES, Listed};
use crate::fetch::{Fetch, is_slow};
use crate::held::loose::shelve_loose;
use crate::held::room::name_of;
use crate::held::survey::is_loose;
use crate::held::{Event, Held, Talk, tell};
use crate::intake::{self, Fate, Origin};
use crate::message::ChainTip;
use crate::transfer::message::Want;
use crate::transfer::{Recipe, source};
use crate::{Class, Host, LinkId, Node, Problem};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Hash, Item, PackBuilder, Role};
use twinlaw_store::{Error, Source, Spool, Verified};

/// Twice what a plant takes from tablets, since the two sides of a split may each have taken that much.
const HELD_BYTES_MAX: u64 = 2 << 30;

/// The suffix as it is sent. Its writer's enrolment may be known only here, so that goes with it.
fn with_enrolment(host: &dyn Host, suffix: &Verified) -> Result<Arc<Spool>, Error> {
    // The shelf's copy has checksums, and the one that was staged may have lain there for days without.
    let packs = host.store().shelf().load(suffix.id())?.map_or_else(|| suffix.spool().clone(), Arc::new);
    let (log, last) = (host.store().snapshot(), suffix.seals().last());
    let last = last.filter(|seal| suffix.enrolment(seal.writer).is_none());
    let Some(enrolment) = last.and_then(|seal| log.enrolment(seal.writer)) else { return Ok(packs) };
    let (mut spool, mut first) = (host.store().spool(), PackBuilder::default());
    first.push(&Item::Enrolment(enrolment.clone()));
    spool.append_pack(first.unsealed(host.identity().fleet())?.bytes())?;
    packs.packs().try_for_each(|pack| spool.append_pack(&pack?))?;
    Ok(Arc::new(spool))
}

#[derive(Default)]
struct Taken {
    names: Vec<Hash>,
    loose: Vec<Arc<Verified>>,
    fates: Vec<Fate>,
    has_failed: bool,
    has_refused: bool,
}

fn take(host: &dyn Host, spools: Vec<Spool>) -> Taken {
    let mut taken = Taken::default();
    for spool in spools {
        let held = host.store().verify(spool, Source::Peer).map(Arc::new).and_then(|suffix| {
            match is_loose(&suffix) {
                true => taken.loose.extend(shelve_loose(host, vec![suffix.clone()])?),
                false => taken.fates.extend(intake::admit(host, vec![suffix.clone()], true)),
            }
            Ok(suffix)
        });
        match (held, taken.fates.pop_if(|fate| matches!(fate.failure(), Some(Problem::Deferred(_))))) {
            (Ok(suffix), None) => taken.names.push(name_of(&suffix)),
            (Err(error @ (Error::Refused(_) | Error::Missing(_))), _) => {
                tracing::warn!(%error, "another plant's stuck suffix cannot be held here");
                taken.has_refused = true;
            }
            _ => taken.has_failed = true,
        }
    }
    taken
}

impl Held {
    /// Tells each plant of what has become stuck, once this one has all the history which that plant had.
    pub(in crate::held) fn list_stuck(&mut self, node: &mut Node) {
        for id in node.link_ids(|link| link.mesh && link.opening.level_sent) {
            while let Some(list) = self.copies.next_list(id) {
                tell(node, id, Talk::Stuck(list));
            }
        }
    }

    pub(in crate::held) fn has_listed_all(&self, link: LinkId) -> bool {
        self.copies.untold(link).next().is_none()
    }

    /// A plant that is starting must not release a part before it has what others hold against that. So it is told of
    /// all that may be stuck, without waiting to see whether it is. It is told of its own ticks beyond a gap too, since it may
    /// have the ticks of that gap from its disk, another plant or the archive.
    pub fn list_for_start(&mut self, node: &mut Node, fetch: &Fetch, id: LinkId) {
        if let Some(plant) = node.link(id).filter(|link| !link.peer_ready).map(|link| link.peer.id()) {
            let suffixes = self.held_since(node, fetch, u64::MAX).chain(self.kept_beyond_gaps(node, plant));
            let list = Vec::from_iter(suffixes.map(|suffix| Listed::of(suffix)));
            list.chunks(BATCH_SUFFIXES).for_each(|list| tell(node, id, Talk::Stuck(list.to_vec())));
        }
        tell(node, id, Talk::Stuck(Vec::new()));
    }

    pub(in crate::held) fn has_room_for_copies(&self) -> bool {
        self.room.size_bytes().max(self.loose.size_bytes()) < HELD_BYTES_MAX
    }

    pub fn fetch_copies(&mut self, node: &mut Node, fetch: &Fetch) {
        self.copies.note_copied();
        let (now_ms, copies) = (node.now_ms(), &self.copies);
        // What a lagging plant lacks is mostly in the stream that it is fetching.
        if !copies.is_behind() || copies.fetch.is_some() || now_ms < copies.rest_ms || fetch.is_lagging(node) {
            return;
        }
        // Without room, what is wanted stays so. No pack is then taken to be gone, since it may be among that.
        let has_room = self.has_room_for_copies();
        let (view, usable) =
            (node.view().clone(), node.link_ids(|link| has_room && link.mesh && link.is_responsive(now_ms)));
        let is_here = |end: ChainTip| {
            self.room.get(&end).is_some_and(|it| it.is_shelved()) || view.holds_seal(end.0, end.1).is_yes()
        };
        let choose = |holders: &BTreeSet<_>| {
            let (slow, quick): (Vec<_>, Vec<_>) =
                usable.iter().copied().filter(|id| holders.contains(id)).partition(|id| is_slow(node, *id));
            node.rng().choice(if quick.is_empty() { slow } else { quick })
        };
        if let Some((link, names)) = self.copies.begin_fetch(is_here, choose) {
            self.events.push(Event::Want(link, Want::Stuck(names)));
        }
    }

    pub(in crate::held) fn on_copies_fetched(&mut self, node: &mut Node, spools: Vec<Spool>, problem: Option<Problem>) {
        node.job(
            Class::Bulk,
            |host| take(host, spools),
            move |held: &mut Self, node, taken| {
                taken.loose.into_iter().for_each(|lanes| held.hold_loose(node, lanes));
                for fate in taken.fates {
                    // It counts against its tablet's share of every shelf, or one tablet could fill them all.
                    let seal = if let Fate::Deferred { suffix, .. } = &fate { suffix.seals().last() } else { None };
                    let tablet = seal.filter(|seal| seal.role == Role::Tablet).map(|seal| seal.writer);
                    held.events.push(Event::Copied(fate, Origin { tablet, ..Origin::default() }));
                }
                let again_ms = node.now_ms() + node.tuning().inquire_again_ms;
                let left =
                    held.copies.end_fetch(taken.names, (taken.has_failed || problem.is_some()).then_some(again_ms));
                // The tick has gone into that plant's log since its hello, so a start has not heard all that the plant holds.
                let own = left.into_iter().find(|(_, listed)| listed.writer() == Some(node.me()));
                if let Some((link, _)) = own.filter(|_| !taken.has_refused && !node.host().is_ready()) {
                    held.events.push(Event::Reopen(link));
                }
            },
        );
    }

    /// The answer to a want of stuck suffixes: those of them that are still held. One that is no longer stuck, since its
    /// writer is back in reach, must go too. It has been listed, so this plant will deny having any other such pack.
    pub fn stuck_for(&self, node: &Node, fetch: &Fetch, names: Vec<Hash>) -> Recipe {
        let (host, names) = (node.host().clone(), BTreeSet::from_iter(names));
        let stuck = BTreeSet::from_iter(self.held_since(node, fetch, u64::MAX).map(|it| it.id()));
        let waiting = self.room.all().map(|(_, waiting)| waiting);
        let sealed = waiting.filter(|it| (it.is_shelved() && !it.is_adopted()) || stuck.contains(&it.suffix().id()));
        let held = sealed.map(|it| it.suffix()).chain(self.loose.all());
        let suffixes = Vec::from_iter(held.filter(|it| names.contains(&name_of(it))).cloned());
        Box::new(move || {
            let host = host.clone();
            let send =
                move |suffix: Arc<Verified>| source::fallible(with_enrolment(&*host, &suffix).map(source::spool));
            Box::new(suffixes.clone().into_iter().flat_map(send))
        })
    }
}
