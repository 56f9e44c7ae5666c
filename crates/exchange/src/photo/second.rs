//! Having a plant at another site copy each photo that this plant holds apart, and again if that plant is lost.

use super::holders::{Holders, WORD_PHOTOS_MAX};
use crate::message::Message;
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::PhotoId;

/// No further photo is asked for while plants have yet to copy this much.
const ASKED_BYTES_MAX: u64 = 64 << 20;
/// A plant's patience grows by a millisecond for so many bytes that it has yet to copy.
const SLOW_BYTES_PER_MS: u64 = 1 << 10;
/// How often the patience with a photo doubles.
const DOUBLINGS_MAX: u32 = 5;
/// Plants that are no further than the nearest by this much share the copies.
const ALIKE_MS: u64 = 80;

/// A photo that may not be at two sites.
#[derive(Default)]
struct Exposed {
    due_ms: u64,
    tries: u32,
    /// The plant that was asked last, with the photo's size.
    asked: Option<(LinkId, u64)>,
}

#[derive(Default)]
pub(super) struct SecondCopies {
    exposed: BTreeMap<PhotoId, Exposed>,
}

impl SecondCopies {
    /// Has these photos looked at from `due_ms` on.
    pub fn expose(&mut self, photos: impl IntoIterator<Item = PhotoId>, due_ms: u64) {
        for id in photos {
            self.exposed.entry(id).or_insert(Exposed { due_ms, ..Exposed::default() });
        }
    }

    pub fn on_archived(&mut self, id: PhotoId) {
        self.exposed.remove(&id);
    }

    /// Asks for the copies that are due.
    pub fn advance(&mut self, node: &mut Node, holders: &Holders) {
        let (files, now_ms) = (node.view().photo_files().clone(), node.now_ms());
        // Thousands may wait while both the archives and the other sites are out of reach, and those are only passed over.
        let is_resting = |exposed: &Exposed| exposed.asked.is_none() && now_ms < exposed.due_ms;
        self.exposed
            .retain(|id, exposed| is_resting(exposed) || (files.has(*id) && !holders.is_at_two_sites(node, *id)));
        if self.exposed.is_empty() {
            return;
        }
        let (plants, mut load) = (node.nearest_plants(), BTreeMap::<LinkId, Load>::new());
        for (id, exposed) in &mut self.exposed {
            let Some((link, size_bytes)) = exposed.asked else { continue };
            if !plants.contains(&link) || holders.of(node, *id).any(|holder| holder == link) {
                (exposed.asked, exposed.due_ms) = (None, now_ms);
            } else if now_ms < exposed.due_ms {
                load.entry(link).or_default().add(size_bytes);
            }
        }
        let (mut asks, mut asked_bytes) = (BTreeMap::<_, Vec<_>>::new(), load.values().map(|it| it.size_bytes).sum());
        for (id, exposed) in self.exposed.iter_mut().filter(|(_, exposed)| exposed.due_ms <= now_ms) {
            if ASKED_BYTES_MAX <= asked_bytes {
                break;
            }
            let failed = exposed.asked.map(|(link, _)| link);
            let Some(link) = choose(node, holders, (&plants, &load), *id, failed) else {
                (exposed.asked, exposed.due_ms) = (None, now_ms + node.tuning().photo_copy_ms);
                continue;
            };
            let (size_bytes, load) = (files.size_of(*id).unwrap_or(0), load.entry(link).or_default());
            load.add(size_bytes);
            asked_bytes += size_bytes;
            let patience_ms = node.tuning().photo_copy_ms << exposed.tries.min(DOUBLINGS_MAX);
            let due_ms = now_ms + patience_ms + load.size_bytes / SLOW_BYTES_PER_MS;
            *exposed = Exposed { due_ms, tries: exposed.tries + 1, asked: Some((link, size_bytes)) };
            asks.entry(link).or_default().push(*id);
        }
        for (link, photos) in asks {
            photos.chunks(WORD_PHOTOS_MAX).for_each(|photos| node.send(link, &Message::KeepPhotos(photos.to_vec())));
        }
    }
}

/// What a plant has been asked for, and has yet to copy.
#[derive(Default)]
struct Load {
    photos: usize,
    size_bytes: u64,
}

impl Load {
    fn add(&mut self, size_bytes: u64) {
        (self.photos, self.size_bytes) = (self.photos + 1, self.size_bytes + size_bytes);
    }
}

/// Among the nearer plants at other sites, the one that holds the fewest photos. While no other site is in reach, a mate keeps
/// the photo from a lost disk. `plants` are those in reach, nearest first.
fn choose(
    node: &mut Node,
    holders: &Holders,
    (plants, load): (&[LinkId], &BTreeMap<LinkId, Load>),
    id: PhotoId,
    failed: Option<LinkId>,
) -> Option<LinkId> {
    let held = Vec::from_iter(holders.of(node, id));
    let mut able = Vec::from_iter(plants.iter().copied().filter(|link| !held.contains(link)));
    let is_elsewhere = |link: &LinkId| holders.may_be_other_site(node.links()[link].peer.id());
    if !held.is_empty() || able.iter().any(is_elsewhere) {
        able.retain(is_elsewhere);
    }
    let distance_ms = |node: &Node, link| node.links()[&link].pulse.least_round_trip_ms().unwrap_or(0);
    let nearest_ms = able.iter().map(|link| distance_ms(node, *link)).min()?;
    node.rng().shuffle(&mut able);
    able.into_iter().min_by_key(|link| {
        let is_far = distance_ms(node, *link) > nearest_ms + ALIKE_MS;
        let photos = holders.count(*link) + load.get(link).map_or(0, |load| load.photos);
        // A plant with a full disk holds the fewest, so after a failure the lot decides.
        failed.map_or((!holders.has_archive(*link), is_far, photos), |failed| (failed == *link, false, 0))
    })
}
