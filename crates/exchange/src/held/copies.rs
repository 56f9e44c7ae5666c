//! Getting what is stuck at one plant onto the shelf of every other.
//!
//! So it outlives that plant's disk, a failure or a hold in it stops that part's release everywhere, and its writer
//! can be asked for the missing packs at whichever plant it next meets.

use super::loose::shelve_loose;
use super::room::{is_compound, key_of, name_of};
use super::survey::is_loose;
use super::talk::Talk;
use crate::intake::{self, Fate, Origin};
use crate::message::{ChainTip, Want};
use crate::transfer::Purpose;
use crate::transfer::Recipe;
use crate::transfer::source;
use crate::{Class, Exchange, Host, LinkId, Problem};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, Item, PackBuilder, Role, cbor_struct};
use twinlaw_store::{Error, Source, Spool, Verified};

/// The suffixes in one list or one fetch, and the bytes after which a fetch takes no more.
const BATCH_SUFFIXES: usize = 256;
const BATCH_BYTES: u64 = 16 << 20;
/// Twice what a plant takes from tablets, since the two sides of a split may each have taken that much.
const HELD_BYTES_MAX: u64 = 2 << 30;
/// More than a shelf takes.
const NAMES_MAX: usize = 200_000;

/// A stuck suffix, as other plants are told of it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Listed {
    pub name: Hash,
    /// Its last seal, if it is one shift or tick.
    pub end: Option<ChainTip>,
    pub size_bytes: u64,
}
cbor_struct!(Listed { name, end, size_bytes });

impl Listed {
    pub(super) fn of(suffix: &Verified) -> Listed {
        Listed {
            name: name_of(suffix),
            end: key_of(suffix).filter(|_| !is_compound(suffix)),
            size_bytes: suffix.size_bytes(),
        }
    }
}

#[derive(Default)]
pub(super) struct Copies {
    /// What is stuck here, numbered as it came, and the last number that each link has been told of.
    stuck: BTreeMap<u64, Listed>,
    told: BTreeMap<LinkId, u64>,
    numbered: u64,
    /// What other plants have listed, and on which links.
    wanted: BTreeMap<Hash, (Listed, BTreeSet<LinkId>)>,
    /// What has been fetched already. It may have left the shelf again, since the log had it.
    seen: BTreeSet<Hash>,
    /// The links whose first list has ended, and those of them from which all of it has been fetched.
    listed: BTreeSet<LinkId>,
    copied: BTreeSet<LinkId>,
    fetch: Option<(LinkId, Vec<Hash>)>,
    rest_ms: u64,
}

impl Copies {
    pub fn set_stuck(&mut self, stuck: impl Iterator<Item = Listed>) {
        let known: BTreeMap<_, _> = self.stuck.iter().map(|(number, listed)| (listed.name, *number)).collect();
        self.stuck.clear();
        for listed in stuck {
            self.numbered += 1;
            self.stuck.insert(known.get(&listed.name).copied().unwrap_or(self.numbered), listed);
            self.note_seen(listed.name);
        }
    }

    fn note_seen(&mut self, name: Hash) {
        if self.seen.len() >= NAMES_MAX {
            self.seen.clear();
        }
        self.seen.insert(name);
        self.wanted.remove(&name);
    }

    pub fn has_seen(&self, name: Hash) -> bool {
        self.seen.contains(&name)
    }

    /// This plant has lost its copy, so it takes another when one is next listed.
    pub fn forget_seen(&mut self, suffix: &Verified) {
        self.seen.remove(&name_of(suffix));
    }

    fn untold(&self, link: LinkId) -> impl Iterator<Item = (&u64, &Listed)> {
        self.stuck.range(self.told.get(&link).map_or(0, |told| told + 1)..)
    }

    /// The next list to send on this link.
    fn next_list(&mut self, link: LinkId) -> Option<Vec<Listed>> {
        let (numbers, list): (Vec<u64>, _) = self.untold(link).take(BATCH_SUFFIXES).map(|(a, b)| (*a, *b)).unzip();
        self.told.insert(link, *numbers.last()?);
        Some(list)
    }

    /// An empty list ends what the peer had when the link opened.
    pub fn on_listed(&mut self, link: LinkId, list: Vec<Listed>) {
        if list.is_empty() {
            self.listed.insert(link);
            self.note_copied();
        }
        for listed in list.into_iter().filter(|listed| !self.seen.contains(&listed.name)) {
            if self.wanted.len() < NAMES_MAX {
                self.wanted.entry(listed.name).or_insert((listed, BTreeSet::new())).1.insert(link);
            }
        }
    }

    fn note_copied(&mut self) {
        let is_copied = |link: &LinkId| !self.wanted.values().any(|(_, holders)| holders.contains(link));
        self.copied.extend(self.listed.extract_if(.., is_copied));
    }

    pub fn has_copied(&self, link: LinkId) -> bool {
        self.copied.contains(&link)
    }

    /// Whether another plant may have something stuck that this one lacks.
    pub fn is_behind(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn is_fetching_on(&self, link: LinkId) -> bool {
        self.fetch.as_ref().is_some_and(|(on, _)| *on == link)
    }

    pub fn keep_links(&mut self, is_up: impl Fn(&LinkId) -> bool) {
        self.told.retain(|link, _| is_up(link));
        self.listed.retain(&is_up);
        self.copied.retain(&is_up);
        self.wanted.retain(|_, (_, holders)| {
            holders.retain(&is_up);
            !holders.is_empty()
        });
    }

    /// Begins a fetch from the holder that `choose` picks. What `is_here` is wanted no longer.
    fn begin_fetch(
        &mut self,
        is_here: impl Fn(ChainTip) -> bool,
        mut choose: impl FnMut(&BTreeSet<LinkId>) -> Option<LinkId>,
    ) -> Option<(LinkId, Vec<Hash>)> {
        let (mut from, mut names, mut here, mut size_bytes) = (None, Vec::new(), Vec::new(), 0);
        for (name, (listed, holders)) in self.wanted.iter().take(BATCH_SUFFIXES) {
            if listed.end.is_some_and(&is_here) {
                here.push(*name);
                continue;
            }
            from = from.or_else(|| choose(holders));
            if size_bytes < BATCH_BYTES && from.is_some_and(|link| holders.contains(&link)) {
                size_bytes = listed.size_bytes.saturating_add(size_bytes);
                names.push(*name);
            }
        }
        here.iter().for_each(|name| _ = self.wanted.remove(name));
        self.fetch = Some((from?, names));
        self.fetch.clone()
    }

    /// With `again_ms` the fetch has failed. Otherwise its holder does not have what it did not bring.
    fn end_fetch(&mut self, brought: Vec<Hash>, again_ms: Option<u64>) {
        brought.into_iter().for_each(|name| self.note_seen(name));
        let Some((link, names)) = self.fetch.take() else { return };
        self.rest_ms = again_ms.unwrap_or(0);
        for name in names.iter().filter(|_| again_ms.is_none()) {
            if self.wanted.get_mut(name).is_some_and(|(_, holders)| holders.remove(&link) && holders.is_empty()) {
                self.wanted.remove(name);
            }
        }
    }
}

/// The suffix as it is sent. Its writer's enrolment may be known only here, so that goes with it.
fn with_enrolment(host: &dyn Host, suffix: &Verified) -> Result<Arc<Spool>, Error> {
    // The shelf's copy has checksums, and the one that was staged may have lain there for days without.
    let packs = host.store().shelf().load(suffix.id())?.map_or_else(|| suffix.spool().clone(), Arc::new);
    let (log, last) = (host.store().snapshot(), suffix.seals().last());
    // Any other suffix is named by its bytes.
    let last = last.filter(|seal| name_of(suffix) == Hash(seal.tip.id.0) && suffix.enrolment(seal.writer).is_none());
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
        match (held, taken.fates.pop_if(|fate| matches!(fate, Fate::Failed(Problem::Deferred(_))))) {
            (Ok(suffix), None) => taken.names.push(name_of(&suffix)),
            (Err(error @ (Error::Refused(_) | Error::Missing(_))), _) => {
                tracing::warn!(%error, "another plant's stuck suffix cannot be held here");
            }
            _ => taken.has_failed = true,
        }
    }
    taken
}

impl Exchange {
    /// Tells each plant of what has become stuck, once this one has all the history which that plant had.
    pub(super) fn list_stuck(&mut self) {
        for id in self.node.link_ids(|link| link.mesh && link.opening.level_sent) {
            while let Some(list) = self.held.copies.next_list(id) {
                self.tell(id, Talk::Stuck(list));
            }
        }
    }

    pub(super) fn has_listed_all(&self, link: LinkId) -> bool {
        self.held.copies.untold(link).next().is_none()
    }

    /// A plant that is starting must not release a part before it has what others hold against that. So it is told of
    /// all that may be stuck, without waiting to see whether it is.
    pub(crate) fn list_for_start(&mut self, id: LinkId) {
        if self.node.links.get(&id).is_some_and(|link| !link.peer_ready) {
            let list = Vec::from_iter(self.held_since(u64::MAX).map(|suffix| Listed::of(suffix)));
            list.chunks(BATCH_SUFFIXES).for_each(|list| self.tell(id, Talk::Stuck(list.to_vec())));
        }
        self.tell(id, Talk::Stuck(Vec::new()));
    }

    pub(super) fn fetch_copies(&mut self) {
        self.held.copies.note_copied();
        let (now_ms, copies) = (self.node.now.steady_ms, &self.held.copies);
        // What a lagging plant lacks is mostly in the stream that it is fetching.
        if !copies.is_behind() || copies.fetch.is_some() || now_ms < copies.rest_ms || self.is_lagging() {
            return;
        }
        if self.held.room.size_bytes().max(self.held.loose.size_bytes()) >= HELD_BYTES_MAX {
            tracing::error!("too much is deferred here for this plant to copy what is stuck at the others");
            return self.held.copies.wanted.clear();
        }
        let is_here = |end: ChainTip| {
            self.held.room.get(&end).is_some_and(|it| it.is_shelved())
                || self.node.view.holds_seal(end.0, end.1).unwrap_or(false)
        };
        let is_usable = |id: &LinkId| self.node.links.get(id).is_some_and(|link| link.is_responsive(now_ms));
        let choose =
            |holders: &BTreeSet<_>| self.node.rng.choice(Vec::from_iter(holders.iter().copied().filter(is_usable)));
        if let Some((link, names)) = self.held.copies.begin_fetch(is_here, choose) {
            self.downloads.open(&mut self.node, link, Want::Stuck(names), Purpose::Causes);
        }
    }

    pub(super) fn on_copies_fetched(&mut self, spools: Vec<Spool>, problem: Option<Problem>) {
        self.job(
            Class::Bulk,
            |host| take(host, spools),
            move |exchange, taken| {
                taken.loose.into_iter().for_each(|lanes| exchange.hold_loose(lanes));
                for fate in taken.fates {
                    // It counts against its tablet's share of every shelf, or one tablet could fill them all.
                    let seal = if let Fate::Deferred { suffix, .. } = &fate { suffix.seals().last() } else { None };
                    let tablet = seal.filter(|seal| seal.role == Role::Tablet).map(|seal| seal.writer);
                    exchange.on_fate(fate, Origin { tablet, ..Origin::default() }, None);
                }
                let again_ms = exchange.node.now.steady_ms + exchange.node.config.tuning.inquire_again_ms;
                exchange
                    .held
                    .copies
                    .end_fetch(taken.names, (taken.has_failed || problem.is_some()).then_some(again_ms));
            },
        );
    }

    /// The answer to a want of stuck suffixes: those of them that still are.
    pub(crate) fn stuck_for(&self, names: Vec<Hash>) -> Recipe {
        let (host, names) = (self.node.host.clone(), BTreeSet::from_iter(names));
        let suffixes: Vec<_> = self.held_since(u64::MAX).filter(|it| names.contains(&name_of(it))).cloned().collect();
        Box::new(move || {
            let host = host.clone();
            let send =
                move |suffix: Arc<Verified>| source::fallible(with_enrolment(&*host, &suffix).map(source::spool));
            Box::new(suffixes.clone().into_iter().flat_map(send))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(name: u8) -> Listed {
        Listed { name: Hash([name; 32]), end: None, size_bytes: 1 }
    }

    fn names(list: Option<Vec<Listed>>) -> Vec<u8> {
        list.into_iter().flatten().map(|listed| listed.name.0[0]).collect()
    }

    #[test]
    fn each_link_is_told_of_each_suffix_once() {
        let mut copies = Copies::default();
        copies.set_stuck([2, 3].map(listed).into_iter());
        assert_eq!(names(copies.next_list(LinkId(1))), [2, 3]);
        copies.set_stuck([1, 3].map(listed).into_iter());
        assert_eq!(names(copies.next_list(LinkId(1))), [1]);
        assert!(copies.next_list(LinkId(1)).is_none());
        assert_eq!(names(copies.next_list(LinkId(2))), [3, 1]);
    }

    #[test]
    fn a_suffix_is_wanted_until_it_comes_or_every_holder_has_answered_without_it() {
        let mut copies = Copies::default();
        let fetch = |copies: &mut Copies| copies.begin_fetch(|_| false, |holders| holders.first().copied()).unwrap();
        [1, 2].into_iter().for_each(|link| copies.on_listed(LinkId(link), vec![listed(7), listed(8)]));
        fetch(&mut copies);
        copies.end_fetch(vec![listed(7).name], Some(100));
        for link in [1, 2] {
            assert_eq!(fetch(&mut copies), (LinkId(link), vec![listed(8).name]));
            copies.end_fetch(Vec::new(), None);
        }
        copies.on_listed(LinkId(3), vec![listed(7)]);
        assert!(!copies.is_behind());
    }
}
