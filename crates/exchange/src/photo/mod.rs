//! Fetching what lies behind the history: photos that entries cite, and good copies of damaged packs.

mod answers;
mod copies;

use crate::intake::Origin;
use crate::message::{ChainTip, TransferId, Want};
use crate::transfer::Cargo;
use crate::transfer::Purpose;
use crate::{Exchange, Host, LinkId, Problem, Reply};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{PhotoId, Role, WriterId};
use twinlaw_store::{self as store, Verified};

const BATCH_PHOTOS: usize = 4_096;
/// Fetches from other plants at once. Photos must leave room for the history itself.
const MESH_BATCH_PHOTOS: usize = 256;
const MESH_FETCHES_MAX: usize = 2;
/// How often some plant is asked for whatever is still missing or damaged.
const ASK_MS: u64 = 500;
/// Photos may be gone for good. So each question in a row that brings none puts the next off by a millisecond more for
/// each photo in it, up to this many.
const FRUITLESS_MAX: u64 = 50;
/// A question about fewer photos counts as one about this many, or it would never be put off.
const FEW_PHOTOS: usize = 100;
/// How often a connected tablet is asked for its own. They may be gone for good.
const ASK_WRITER_MS: u64 = 30_000;

struct Fetch {
    link: LinkId,
    ids: Vec<PhotoId>,
    /// Whose photos these are, to ask for more of them next.
    writer: Option<WriterId>,
    reply: Option<Reply<()>>,
}

#[derive(Default)]
pub(crate) struct Photos {
    fetches: BTreeMap<TransferId, Fetch>,
    /// The writers whose photos each peer is likely to have, and is yet to be asked for, from which id on.
    due: BTreeMap<LinkId, BTreeMap<WriterId, PhotoId>>,
    /// The tips that each peer will hear about again, once it has been asked for their photos.
    withheld: BTreeMap<LinkId, BTreeSet<ChainTip>>,
    copies: copies::Copies,
    /// When other plants asked for a copy of the photos of packs that are not here yet.
    questions: BTreeMap<(ChainTip, LinkId), u64>,
    questions_sent: usize,
    asked_ms: u64,
    fruitless: u64,
    rest_until_ms: u64,
    /// The links on which the photos' writer was asked lately, and when.
    writers_asked_ms: BTreeMap<LinkId, u64>,
    pub mending: bool,
}

impl Photos {
    pub fn is_fetching_on(&self, link: LinkId) -> bool {
        self.fetches.values().any(|fetch| fetch.link == link)
    }

    pub fn expect(&mut self, link: LinkId, writer: WriterId) {
        self.due.entry(link).or_default().insert(writer, PhotoId::default());
    }
}

/// Admits the photos that came in a deferred suffix. They have no causes, and the suffix may leave the shelf unread
/// once its sealed packs have come by another way.
pub(crate) fn admit_attached(host: &dyn Host, suffix: &Verified) -> Result<(), store::Error> {
    let mut photos = host.store().spool();
    suffix.photo_packs().try_for_each(|pack| photos.append_pack(&pack?))?;
    if !photos.is_empty() {
        let photos = Arc::new(host.store().verify(photos, store::Source::Peer)?);
        host.admit(&[photos]).map_err(|deferral| std::io::Error::other(deferral.reason))?;
    }
    Ok(())
}

impl Exchange {
    /// Fetches one photo from a linked peer, for a tablet that wants to show it.
    pub fn fetch_photo(&mut self, id: PhotoId, reply: Reply<()>) {
        let linked = self.node.links.iter().filter(|(_, link)| link.greeted && !link.once);
        match linked.min_by_key(|(_, link)| link.peer.role()).map(|(link, _)| *link) {
            Some(link) => self.fetch_photos(Fetch { link, ids: vec![id], writer: None, reply: Some(reply) }),
            None => reply(Err(Problem::Unreachable("no peer is connected".to_owned()))),
        }
    }

    fn fetch_photos(&mut self, fetch: Fetch) {
        let transfer =
            self.downloads.open(&mut self.node, fetch.link, Want::Photos(fetch.ids.clone()), Purpose::Photos);
        self.photos.fetches.insert(transfer, fetch);
    }

    /// A plant takes every photo. A whole-history tablet takes those that it may be the only one to deliver.
    fn takes_photos_from(&self, link: LinkId) -> bool {
        !self.rests.is_resting(&self.node, Cargo::Photos, link)
            && self.node.links.get(&link).is_some_and(|link| {
                link.greeted
                    && (self.node.role == Role::Plant || (self.node.is_whole() && link.peer.role() == Role::Tablet))
            })
    }

    pub(crate) fn on_photos_cited(&mut self, suffix: &Verified, origin: Origin) {
        if let Some(link) = origin.link.filter(|_| origin.handed) {
            suffix.seals().iter().for_each(|seal| self.photos.expect(link, seal.writer));
            self.node.stir(link);
        }
    }

    fn unclaimed(&self, wanted: Vec<PhotoId>) -> Vec<PhotoId> {
        let claimed: BTreeSet<_> = self.photos.fetches.values().flat_map(|fetch| &fetch.ids).collect();
        wanted.into_iter().filter(|id| !claimed.contains(id)).collect()
    }

    pub(crate) fn fetch_photos_if_due(&mut self, link: LinkId) {
        while self.takes_photos_from(link) && !self.photos.is_fetching_on(link) {
            let Some((writer, from)) = self.photos.due.get_mut(&link).and_then(BTreeMap::pop_first) else {
                return self.answer_withheld(link);
            };
            let snapshot = self.node.host.store().snapshot();
            let mut wanted = snapshot.wanted_photos_of(writer).skip_while(|id| *id < from);
            let ids: Vec<_> = wanted.by_ref().take(BATCH_PHOTOS).collect();
            self.photos.due.entry(link).or_default().extend(wanted.next().map(|next| (writer, next)));
            if !ids.is_empty() {
                self.fetch_photos(Fetch { link, ids, writer: Some(writer), reply: None });
            }
        }
    }

    pub(crate) fn on_photos_fetched(&mut self, link: LinkId, transfer: TransferId, problem: Option<Problem>) {
        let fetch = self.photos.fetches.remove(&transfer).expect("each photo transfer has its fetch");
        let snapshot = self.node.host.store().snapshot();
        let fruitful = fetch.ids.iter().any(|id| snapshot.holds_photo(*id).unwrap_or(false));
        match (fetch.reply, problem, fetch.writer) {
            (Some(reply), problem, _) => reply(problem.map_or(Ok(()), Err)),
            (None, Some(problem), Some(_)) => {
                self.photos.withheld.remove(&link);
                self.node.note_problem(link, &problem);
            }
            (None, None, None) if fruitful => {
                (self.photos.fruitless, self.photos.rest_until_ms) = (0, 0);
                self.ask_for_any_photos(link);
            }
            (None, None, None) => {
                self.photos.fruitless = FRUITLESS_MAX.min(self.photos.fruitless + 1);
                self.photos.rest_until_ms =
                    self.node.now.steady_ms + self.photos.fruitless * fetch.ids.len().max(FEW_PHOTOS) as u64;
            }
            _ => {}
        }
    }

    pub(crate) fn ask_for_any_photos(&mut self, link: LinkId) {
        let from = PhotoId(std::array::from_fn(|_| self.node.rng.u8(..)));
        let snapshot = self.node.host.store().snapshot();
        let wrapped = snapshot.wanted_photos(PhotoId::default()).take_while(|id| *id < from);
        let ids = self.unclaimed(snapshot.wanted_photos(from).chain(wrapped).take(MESH_BATCH_PHOTOS).collect());
        let fetching = self.photos.fetches.values().filter(|fetch| fetch.writer.is_none()).count();
        if !ids.is_empty() && fetching < MESH_FETCHES_MAX && self.node.links.contains_key(&link) {
            self.fetch_photos(Fetch { link, ids, writer: None, reply: None });
        }
    }

    /// A connected tablet's history may have come by way of a plant that then lost the photos with its disk.
    fn ask_a_writer_for_photos(&mut self) {
        if self.node.role != Role::Plant || self.node.view.wanted_photos(PhotoId::default()).next().is_none() {
            return;
        }
        let now_ms = self.node.now.steady_ms;
        self.photos.writers_asked_ms.retain(|_, asked_ms| now_ms < *asked_ms + ASK_WRITER_MS);
        let has_wanted = |writer| self.node.view.wanted_photos_of(writer).next().is_some();
        let writers =
            self.node.link_ids(|link| link.greeted && !link.once && !link.peer_whole && has_wanted(link.peer.id()));
        let is_due =
            |link: &LinkId| !self.photos.writers_asked_ms.contains_key(link) && !self.photos.is_fetching_on(*link);
        if let Some(link) = writers.into_iter().find(is_due) {
            self.photos.writers_asked_ms.insert(link, now_ms);
            self.photos.expect(link, self.node.links[&link].peer.id());
            self.node.stir(link);
        }
    }

    pub(crate) fn sweep_photos(&mut self) {
        let now_ms = self.node.now.steady_ms;
        if now_ms < self.photos.asked_ms + ASK_MS {
            return;
        }
        self.photos.asked_ms = now_ms;
        self.photos.due.retain(|link, writers| self.node.links.contains_key(link) && !writers.is_empty());
        self.photos.withheld.retain(|link, _| self.node.links.contains_key(link));
        self.take_up_questions();
        self.ask_a_writer_for_photos();
        let holders = self.node.link_ids(|link| link.greeted && link.peer_whole && link.is_responsive(now_ms));
        let Some(link) = self.node.rng.choice(holders) else { return };
        if self.node.role == Role::Plant
            && now_ms >= self.photos.rest_until_ms
            && !self.rests.is_resting(&self.node, Cargo::Photos, link)
        {
            self.ask_for_any_photos(link);
        }
        let damaged: Vec<_> = self.node.host.store().damage().into_iter().filter_map(|damage| damage.pack).collect();
        if let Some((writer, tip)) = self.node.rng.choice(damaged).filter(|_| !self.photos.mending) {
            self.photos.mending = true;
            self.downloads.open(&mut self.node, link, Want::Pack { writer, tip }, Purpose::Mend);
        }
    }
}
