//! What a plant does about the photos that are kept apart: outside the log, at two sites and in the archives.

use super::holders::{self, Holding, WORD_PHOTOS_MAX};
use super::{Fetch, Form, Photos};
use crate::transfer::{Cargo, Rests};
use crate::{LinkId, Node};
use twinlaw_history::{PhotoId, Role};

/// Downloads of second copies at once, from one plant.
const COPY_FETCHES_MAX: usize = 8;
/// The most photos that one plant has asked for and that wait for those. It asks again for any further one.
const COPIES_DUE_MAX: usize = 4 * WORD_PHOTOS_MAX;

/// Whether new photos go to files of their own and on to the archives. Otherwise a plant logs every photo.
pub(crate) fn keeps_apart(node: &Node) -> bool {
    node.role() == Role::Plant && node.host().archive().is_some() && node.view().is_finalised()
}

impl Photos {
    /// Whether a wanted photo is to be fetched from the peer on this link.
    pub(super) fn is_due_from(&self, node: &Node, link: LinkId, id: PhotoId) -> bool {
        if !keeps_apart(node) {
            return true;
        }
        match node.link(link).is_some_and(|link| link.mesh) {
            // The peer wants a second copy, which it finds by itself for a photo that it holds apart.
            true => self.holders.of(node, id).all(|holder| holder != link) && !self.holders.is_at_two_sites(node, id),
            false => self.is_missing(node, id),
        }
    }

    /// Whether this plant must still find a wanted photo.
    pub(super) fn is_missing(&self, node: &Node, id: PhotoId) -> bool {
        !self.holders.is_held_elsewhere(node, id) || !keeps_apart(node)
    }

    /// How many of those there are among the first `most` wanted photos.
    pub fn missing(&self, node: &Node, most: usize) -> usize {
        node.view().wanted_photos(PhotoId::default()).take(most).filter(|id| self.is_missing(node, *id)).count()
    }

    pub fn on_word(&mut self, node: &Node, link: LinkId, word: Holding) {
        if self.holders.on_word(node, link, word) {
            self.doubt_second_copies(node);
        }
    }

    /// Has each photo looked at again, once a holder that is only restarting has had time to speak.
    pub(super) fn doubt_second_copies(&mut self, node: &Node) {
        let unarchived = node.view().photo_files().ids().into_iter().filter(|id| !node.view().is_photo_archived(*id));
        self.second_copies.expose(unarchived, node.now_ms() + node.tuning().photo_copy_ms);
    }

    pub(super) fn on_archived(&mut self, id: PhotoId) {
        self.holders.on_archived(id);
        self.second_copies.on_archived(id);
        self.archiving.on_archived(id);
    }

    /// Acts on the files that have come or gone. A plant that was started without its archives still has its files copied.
    pub fn advance(&mut self, node: &mut Node) {
        if node.role() != Role::Plant {
            return;
        }
        let (news, has_archive) = (node.view().photo_files().take_news(), node.host().archive().is_some());
        if news.has_lost_one {
            self.holders.take_back(node);
        }
        if !news.gained.is_empty() {
            self.holders.tell_of_gains(node, &news.gained);
            for id in news.gained.iter().copied().filter(|_| has_archive) {
                self.archiving.on_gained(node, id, self.holders.is_held_elsewhere(node, id));
            }
            // At a start the other holders have yet to speak.
            let wait_ms = if node.mesh().is_empty() { node.tuning().photo_copy_ms } else { 0 };
            let unarchived = news.gained.into_iter().filter(|id| !node.view().is_photo_archived(*id));
            self.second_copies.expose(unarchived, node.now_ms() + wait_ms);
            self.second_copies.advance(node, &self.holders);
        }
        self.archiving.advance(node);
    }

    pub(super) fn sweep_apart(&mut self, node: &mut Node) {
        if self.holders.forget_ended_links(node) {
            self.doubt_second_copies(node);
        }
        self.copies_due.retain(|link, _| node.link(*link).is_some());
        if keeps_apart(node) || node.view().photo_files().count() > 0 {
            self.holders.tell_new_links(node);
        }
        self.second_copies.advance(node, &self.holders);
        self.archiving.sweep(node);
    }

    /// A tablet has [named](super::Unsent) the photos of a shift that is still on its way.
    pub fn on_named(&mut self, node: &Node, link: LinkId, mut ids: Vec<PhotoId>, rests: &Rests) -> Option<Fetch> {
        let (tablet, form) = (node.tablet_at(link)?, Form::for_writers(node, link));
        if form != Form::Bare || self.is_fetching_on(link) || rests.is_resting(node, Cargo::Photos, link) {
            return None;
        }
        let log = node.view().log_alone();
        ids.truncate(WORD_PHOTOS_MAX);
        ids.retain(|id| !log.holds_photo(*id).is_yes() && self.is_missing(node, *id));
        (!ids.is_empty()).then(|| Fetch { form, writers: vec![tablet], ..Fetch::new(link, ids) })
    }

    /// Another plant wants a second copy of these photos here.
    pub fn on_keep(&mut self, node: &mut Node, link: LinkId, photos: Vec<PhotoId>, rests: &Rests) -> Option<Fetch> {
        let is_stored = |id: &PhotoId| node.view().stores_photo(*id).is_yes();
        let (stored, mut new): (Vec<_>, Vec<_>) = photos.into_iter().partition(is_stored);
        holders::tell(node, link, &stored, false);
        let is_coming = |id| self.fetches.values().any(|it| it.link == link && it.ids.binary_search(&id).is_ok());
        new.retain(|id| !is_coming(*id) && !rests.is_resting(node, Cargo::Photos, link));
        let due = self.copies_due.entry(link).or_default();
        due.extend(new.into_iter().take(COPIES_DUE_MAX.saturating_sub(due.len())));
        self.next_copies(node, link)
    }

    fn next_copies(&mut self, node: &Node, link: LinkId) -> Option<Fetch> {
        let fetches = self.fetches.values().filter(|fetch| fetch.link == link && fetch.is_copy).count();
        node.link(link).filter(|_| fetches < COPY_FETCHES_MAX)?;
        let due = self.copies_due.remove(&link)?.into_iter();
        let ids = Vec::from_iter(due.filter(|id| !node.view().is_photo_archived(*id)));
        (!ids.is_empty()).then(|| Fetch { form: Form::Bare, is_copy: true, ..Fetch::new(link, ids) })
    }

    /// Returns the fetch that is to follow.
    pub(super) fn on_copies_fetched(&mut self, node: &mut Node, link: LinkId, mut ids: Vec<PhotoId>) -> Option<Fetch> {
        if !keeps_apart(node) {
            ids.retain(|id| node.view().stores_photo(*id).is_yes());
            holders::tell(node, link, &ids, false);
        }
        self.next_copies(node, link)
    }

    pub fn is_tick_due(&self, node: &Node) -> bool {
        self.archiving.is_tick_due(node.now_ms())
    }

    pub fn take_for_tick(&mut self, node: &Node) -> Vec<PhotoId> {
        self.archiving.take_for_tick(node.now_ms())
    }

    pub fn archiving_failure(&self) -> Option<&str> {
        self.archiving.failure()
    }
}
