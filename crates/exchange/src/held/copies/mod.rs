//! Getting what is stuck at one plant onto the shelf of every other.
//!
//! So it outlives that plant's disk, a failure or a hold in it stops that part's release everywhere, and its writer
//! can be asked for the missing packs at whichever plant it next meets.

mod fetching;
mod wanted;

use super::room::{key_of, name_of};
use crate::LinkId;
use crate::message::ChainTip;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Hash, WriterId, cbor_struct};
use twinlaw_store::Verified;
use wanted::Wanted;

/// The suffixes in one list or one fetch, and the bytes after which a fetch takes no more.
const BATCH_SUFFIXES: usize = 256;
const BATCH_BYTES: u64 = 16 << 20;
/// As many as a shelf takes.
const NAMES_MAX: usize = twinlaw_store::limits::SHELF_SUFFIXES as usize;

/// A stuck suffix, as other plants are told of it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Listed {
    pub name: Hash,
    /// Its last seal, unless it is loose lanes.
    pub end: Option<ChainTip>,
    pub size_bytes: u64,
}
cbor_struct!(Listed { name, end, size_bytes });

impl Listed {
    pub(super) fn of(suffix: &Verified) -> Listed {
        Listed { name: name_of(suffix), end: key_of(suffix), size_bytes: suffix.size_bytes() }
    }

    fn writer(&self) -> Option<WriterId> {
        self.end.map(|(writer, _)| writer)
    }
}

#[derive(Default)]
pub(super) struct Copies {
    /// What is stuck here, numbered as it came, and the last number that each link has been told of.
    stuck: BTreeMap<u64, Listed>,
    told: BTreeMap<LinkId, u64>,
    numbered: u64,
    wanted: Wanted,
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

    /// The names on this plant's list.
    pub fn names(&self) -> BTreeSet<Hash> {
        self.stuck.values().map(|listed| listed.name).collect()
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
    /// An error ends the link, whose next opening lists them all again.
    pub fn on_listed(&mut self, link: LinkId, list: Vec<Listed>) -> Result<(), &'static str> {
        if list.is_empty() {
            self.listed.insert(link);
            self.note_copied();
        }
        for listed in list.into_iter().filter(|listed| !self.seen.contains(&listed.name)) {
            if self.wanted.len() >= NAMES_MAX && !self.wanted.has(&listed.name) {
                return Err("more is stuck at the other plants than a shelf takes");
            }
            self.wanted.add(listed, link);
        }
        Ok(())
    }

    fn note_copied(&mut self) {
        let (behind, copied): (BTreeSet<_>, _) = self.listed.iter().partition(|link| self.is_behind_on(**link));
        self.listed = behind;
        self.copied.extend(copied);
    }

    pub fn has_copied(&self, link: LinkId) -> bool {
        self.copied.contains(&link)
    }

    /// Whether another plant may have something stuck that this one lacks.
    pub fn is_behind(&self) -> bool {
        self.wanted.len() > 0
    }

    /// Whether the plant on this link has listed something that this one has yet to copy.
    pub fn is_behind_on(&self, link: LinkId) -> bool {
        self.wanted.has_any_on(link)
    }

    /// The same for one writer's suffixes.
    pub fn lacks_any_by(&self, writer: WriterId, link: LinkId) -> bool {
        self.wanted.has_any_by(writer, link)
    }

    pub fn is_fetching_on(&self, link: LinkId) -> bool {
        self.fetch.as_ref().is_some_and(|(on, _)| *on == link)
    }

    pub fn keep_links(&mut self, is_up: impl Fn(&LinkId) -> bool) {
        self.told.retain(|link, _| is_up(link));
        self.listed.retain(&is_up);
        self.copied.retain(&is_up);
        self.wanted.keep_links(is_up);
    }

    /// Begins a fetch from the holder that `choose` picks. What `is_here` is wanted no longer.
    fn begin_fetch(
        &mut self,
        is_here: impl Fn(ChainTip) -> bool,
        mut choose: impl FnMut(&BTreeSet<LinkId>) -> Option<LinkId>,
    ) -> Option<(LinkId, Vec<Hash>)> {
        let (mut from, mut names, mut here, mut size_bytes) = (None, Vec::new(), Vec::new(), 0);
        for (listed, holders) in self.wanted.all().take(BATCH_SUFFIXES) {
            if listed.end.is_some_and(&is_here) {
                here.push(listed.name);
                continue;
            }
            from = from.or_else(|| choose(holders));
            if size_bytes < BATCH_BYTES && from.is_some_and(|link| holders.contains(&link)) {
                size_bytes = listed.size_bytes.saturating_add(size_bytes);
                names.push(listed.name);
            }
        }
        here.iter().for_each(|name| self.wanted.remove(name));
        self.fetch = Some((from?, names));
        self.fetch.clone()
    }

    /// With `again_ms` the fetch has failed. Otherwise what it did not bring has left its holder's shelf, and is returned.
    fn end_fetch(&mut self, brought: Vec<Hash>, again_ms: Option<u64>) -> Vec<(LinkId, Listed)> {
        brought.into_iter().for_each(|name| self.note_seen(name));
        let Some((link, names)) = self.fetch.take() else { return Vec::new() };
        self.rest_ms = again_ms.unwrap_or(0);
        let asked = names.iter().filter(|_| again_ms.is_none());
        asked.filter_map(|name| Some((link, self.wanted.remove_holder(name, link)?))).collect()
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
        [1, 2].into_iter().for_each(|link| copies.on_listed(LinkId(link), vec![listed(7), listed(8)]).unwrap());
        fetch(&mut copies);
        copies.end_fetch(vec![listed(7).name], Some(100));
        for link in [1, 2] {
            assert_eq!(fetch(&mut copies), (LinkId(link), vec![listed(8).name]));
            copies.end_fetch(Vec::new(), None);
        }
        copies.on_listed(LinkId(3), vec![listed(7)]).unwrap();
        assert!(!copies.is_behind());
    }
}
