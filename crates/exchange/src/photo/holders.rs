//! Which plants hold the photos that are in no archive yet.
//!
//! Each plant that keeps photos apart says which it holds, on each link and whenever it gains some. That word lasts only as long as
//! its link, so a plant that restarts or is lost counts for nothing until it speaks again. A photo is forgotten once it is archived.

use super::keeps_apart;
use crate::message::Message;
use crate::{LinkId, Node};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{PhotoId, WriterId, cbor_struct};

/// The most ids in one message.
pub(super) const WORD_PHOTOS_MAX: usize = 2_048;
/// The most photos of one plant that are remembered. Any further one counts as not held there.
const HELD_PHOTOS_MAX: usize = 1 << 20;

/// Whether two plants are known to stand at different sites.
pub type AreApart = Box<dyn Fn(WriterId, WriterId) -> bool + Send>;

/// What a plant says of the photos on its disk.
#[derive(Debug, Clone)]
pub(crate) struct Holding {
    pub photos: Vec<PhotoId>,
    /// The sender takes back all that it has said before.
    pub is_first: bool,
    /// A plant with no archive names only the photos that it was asked to copy, and only to the asker.
    pub has_archive: bool,
}
cbor_struct!(Holding { photos, is_first, has_archive });

#[derive(Default)]
struct Holder {
    has_archive: bool,
    photos: usize,
}

struct Sites {
    /// The plants that are known to stand apart from this one.
    apart: BTreeSet<WriterId>,
    /// Those of which it is not known where they stand.
    unplaced: BTreeSet<WriterId>,
    are_apart: AreApart,
}

#[derive(Default)]
pub(crate) struct Holders {
    by_photo: BTreeMap<PhotoId, Vec<LinkId>>,
    links: BTreeMap<LinkId, Holder>,
    /// The links that have been told of all that this plant holds.
    told: BTreeSet<LinkId>,
    sites: Option<Sites>,
}

impl Holders {
    pub(super) fn set_sites(&mut self, apart: BTreeSet<WriterId>, unplaced: BTreeSet<WriterId>, are_apart: AreApart) {
        self.sites = Some(Sites { apart, unplaced, are_apart });
    }

    /// Whether the plant has taken back a photo.
    pub(super) fn on_word(&mut self, node: &Node, link: LinkId, word: Holding) -> bool {
        let has_lost_some = word.is_first && self.forget(link);
        let holder = self.links.entry(link).or_default();
        holder.has_archive = word.has_archive;
        for id in word.photos.into_iter().filter(|id| !node.view().is_photo_archived(*id)) {
            if holder.photos < HELD_PHOTOS_MAX && !self.by_photo.get(&id).is_some_and(|links| links.contains(&link)) {
                self.by_photo.entry(id).or_default().push(link);
                holder.photos += 1;
            }
        }
        has_lost_some
    }

    /// Whether the plant on this link held anything.
    fn forget(&mut self, link: LinkId) -> bool {
        let held_some = self.links.remove(&link).is_some_and(|holder| holder.photos > 0);
        if held_some {
            self.by_photo.retain(|_, links| {
                links.retain(|other| *other != link);
                !links.is_empty()
            });
        }
        held_some
    }

    /// Whether a link has ended whose plant held anything.
    pub(super) fn forget_ended_links(&mut self, node: &Node) -> bool {
        self.told.retain(|link| node.link(*link).is_some());
        let ended = Vec::from_iter(self.links.keys().copied().filter(|link| node.link(*link).is_none()));
        ended.into_iter().filter(|link| self.forget(*link)).count() > 0
    }

    pub(super) fn on_archived(&mut self, id: PhotoId) {
        for link in self.by_photo.remove(&id).into_iter().flatten() {
            self.links.entry(link).and_modify(|holder| holder.photos -= 1);
        }
    }

    /// Tells each plant that has heard nothing yet of all that this one holds.
    pub(super) fn tell_new_links(&mut self, node: &mut Node) {
        for link in Vec::from_iter(node.mesh().iter().copied().filter(|link| self.told.insert(*link))) {
            tell(node, link, &node.view().photo_files().ids(), true);
        }
    }

    pub(super) fn tell_of_gains(&self, node: &mut Node, photos: &[PhotoId]) {
        self.told.iter().for_each(|link| tell(node, *link, photos, false));
    }

    /// This plant no longer has all that it has named.
    pub(super) fn take_back(&mut self, node: &mut Node) {
        self.told.clear();
        self.tell_new_links(node);
    }

    /// The links to the plants in reach that hold a photo.
    pub fn of<'a>(&'a self, node: &'a Node, id: PhotoId) -> impl Iterator<Item = LinkId> + use<'a> {
        let is_in_reach = |link: &LinkId| node.link(*link).is_some_and(|link| link.is_responsive(node.now_ms()));
        self.by_photo.get(&id).into_iter().flatten().copied().filter(is_in_reach)
    }

    pub fn is_held_elsewhere(&self, node: &Node, id: PhotoId) -> bool {
        self.of(node, id).next().is_some()
    }

    pub fn has_archive(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|holder| holder.has_archive)
    }

    /// How many photos the plant on this link holds.
    pub(super) fn count(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, |holder| holder.photos)
    }

    /// Whether plants in reach hold a photo at two sites. If all plants are mates, any two will do. While no plant is known to
    /// stand apart, any that is unplaced may be the only other site, so all of those must hold it.
    pub fn is_at_two_sites(&self, node: &Node, id: PhotoId) -> bool {
        let Some(Sites { apart, unplaced, are_apart }) = &self.sites else { return false };
        let is_here = node.view().photo_files().has(id);
        let others = self.of(node, id).map(|link| node.links()[&link].peer.id());
        let plants = BTreeSet::from_iter(others.chain(is_here.then_some(node.me())));
        let has_all_sites = apart.is_empty() && unplaced.is_subset(&plants) && (is_here || unplaced.is_empty());
        (has_all_sites && plants.len() >= 2) || plants.iter().any(|a| plants.iter().any(|b| are_apart(*a, *b)))
    }

    /// Whether a copy at this plant would bring a photo of this one's nearer to two sites.
    pub(super) fn may_be_other_site(&self, plant: WriterId) -> bool {
        let others = self.sites.as_ref().map(|it| if it.apart.is_empty() { &it.unplaced } else { &it.apart });
        others.is_some_and(|others| others.contains(&plant))
    }
}

pub(super) fn tell(node: &mut Node, link: LinkId, photos: &[PhotoId], is_first: bool) {
    let (has_archive, nothing) = (keeps_apart(node), (is_first && photos.is_empty()).then_some(photos));
    for (index, photos) in photos.chunks(WORD_PHOTOS_MAX).chain(nothing).enumerate() {
        let word = Holding { photos: photos.to_vec(), is_first: is_first && index == 0, has_archive };
        node.send(link, &Message::HoldsPhotos(word));
    }
}
