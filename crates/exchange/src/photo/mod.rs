//! Fetching what lies behind the history: photos that entries cite, and good copies of damaged packs.
//!
//! Every plant logs every photo, unless its fleet is finalised and it has an archive. Such a plant [keeps photos apart](keeps_apart).
//!
//! | module | job |
//! | --- | --- |
//! | `answers`, `copies`, `elsewhere` | what a tablet is told of its photos |
//! | `unsent` | what a tablet tells a plant of them ahead of time |
//! | `apart` | what a plant that keeps photos apart fetches, and when |
//! | `arrivals` | saving what it has fetched |
//! | `holders` | which plants hold the photos that are in no archive yet |
//! | `second` | a copy of each at another site |
//! | `archiving` | putting each in the archives, and letting go |
//! | `archived` | looking in the archives for a photo that no peer has |

mod answers;
mod apart;
mod archived;
mod archiving;
mod arrivals;
mod copies;
mod elsewhere;
mod holders;
mod mend;
mod second;
#[cfg(test)]
mod tests;
mod unsent;

pub(crate) use apart::keeps_apart;
pub(crate) use arrivals::{Form, unpack};
pub(crate) use holders::{AreApart, Holders, Holding};
pub(crate) use unsent::Unsent;

use crate::fetch::{gives_way, is_slow};
use crate::held::Held;
use crate::intake::Origin;
use crate::link::Link;
use crate::message::{ChainTip, Outcome, TransferId};
use crate::safe::Safe;
use crate::transfer::message::Want;
use crate::transfer::{Cargo, Purpose, Rests};
use crate::{Host, LinkId, Node, Problem, Reply};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use twinlaw_history::{PhotoId, Role, WriterId};
use twinlaw_store::{self as store, Verified};

const BATCH_PHOTOS: usize = 4_096;
/// Fetches from other plants at once. Photos must leave room for the history itself.
const MESH_BATCH_PHOTOS: usize = 256;
/// One look for missing photos goes through so many wanted ones, most of which other plants hold while archives are stalled.
const SCANNED_PHOTOS_MAX: usize = 4_096;
const MESH_FETCHES_MAX: usize = 2;
/// Photos that users wait for are fetched so many at a time, which leaves the peer room for the tablet's other wants.
const SHOWN_FETCHES_MAX: usize = 4;
/// How often some plant is asked for whatever is still missing or damaged.
const ASK_MS: u64 = 500;
/// Photos may be gone for good. So each question in a row that brings none puts the next off by this much more for each
/// photo in it, up to `FRUITLESS_MAX` times.
const REST_PER_PHOTO_MS: u64 = 4;
const FRUITLESS_MAX: u64 = 50;
/// A question about fewer photos counts as one about this many, or it would never be put off.
const FEW_PHOTOS: usize = 100;
/// How often a connected tablet is asked for its own. They may be gone for good.
const ASK_WRITER_MS: u64 = 30_000;

/// Photos to download. [`Photos::on_began`] must be told of its transfer.
pub(crate) struct Fetch {
    link: LinkId,
    /// In ascending order.
    ids: Vec<PhotoId>,
    form: Form,
    /// The peer holds them apart, and wants a second copy here.
    is_copy: bool,
    /// Whose photos these are, if they were chosen by that. Only a plant asks for several writers' at once.
    writers: Vec<WriterId>,
    /// For a user's photo, with whether the peer was catching up when it was asked.
    reply: Option<(Reply<()>, bool)>,
}

impl Fetch {
    fn new(link: LinkId, mut ids: Vec<PhotoId>) -> Fetch {
        ids.sort_unstable();
        ids.dedup();
        Fetch { link, ids, form: Form::Packed, is_copy: false, writers: Vec::new(), reply: None }
    }

    pub fn want(&self) -> (LinkId, Want, Purpose) {
        let want = if self.form == Form::Bare { Want::BarePhotos } else { Want::Photos };
        (self.link, want(self.ids.clone()), Purpose::Photos)
    }
}

#[derive(Default)]
pub(crate) struct Photos {
    fetches: BTreeMap<TransferId, Fetch>,
    /// The photos that users wait for, and that wait for their turn.
    shown: VecDeque<(PhotoId, Reply<()>)>,
    /// The writers whose photos each peer is likely to have, and is yet to be asked for, from which id on.
    due: BTreeMap<LinkId, BTreeMap<WriterId, PhotoId>>,
    /// The tips that each peer will hear about again, once it has been asked for their photos. One that was only
    /// on the shelf has its outcome.
    withheld: BTreeMap<LinkId, BTreeMap<ChainTip, Option<Outcome>>>,
    copies: copies::Copies,
    elsewhere: elsewhere::Elsewhere,
    /// When other plants asked for a copy of the photos of packs that are not here yet.
    questions: BTreeMap<(ChainTip, LinkId), u64>,
    questions_sent: usize,
    asked_ms: u64,
    fruitless: u64,
    rest_until_ms: u64,
    /// The links on which the photos' writer was asked lately, and when.
    writers_asked_ms: BTreeMap<LinkId, u64>,
    is_looking_in_archive: bool,
    /// When to look for missing photos in the archives. It is never while a job does.
    archives_due_ms: u64,
    pub holders: Holders,
    pub arrivals: arrivals::Arrivals,
    second_copies: second::SecondCopies,
    /// The photos of which each plant wants a second copy here, and that are not being fetched yet.
    copies_due: BTreeMap<LinkId, BTreeSet<PhotoId>>,
    archiving: archiving::Archiving,
    pub mender: mend::Mender,
    pub unsent: Unsent,
}

impl Photos {
    pub fn is_fetching_on(&self, link: LinkId) -> bool {
        self.fetches.values().any(|fetch| fetch.link == link)
    }

    /// The form and the ids of what a transfer was asked for, if it is for photos.
    pub fn asked(&self, transfer: TransferId) -> Option<(Form, &[PhotoId])> {
        self.fetches.get(&transfer).map(|fetch| (fetch.form, &fetch.ids[..]))
    }

    /// Whose photos a transfer brings, if it was asked for one writer's.
    pub fn writer_of(&self, transfer: TransferId) -> Option<WriterId> {
        self.fetches.get(&transfer)?.writers.first().copied()
    }

    pub fn expect(&mut self, link: LinkId, writer: WriterId) {
        self.due.entry(link).or_default().insert(writer, PhotoId::default());
    }

    /// One photo from a linked peer, for a tablet that wants to show it. With no peer, that is [`Problem::Unreachable`].
    /// Any later failure is a deferral, since the peer may have the photo.
    pub fn one(&mut self, node: &Node, id: PhotoId, reply: Reply<()>) -> Option<Fetch> {
        if likeliest_holder(node).is_none() {
            reply(Err(Problem::Unreachable("no peer is connected".to_owned())));
            return None;
        }
        self.shown.push_back((id, reply));
        self.next_shown(node)
    }

    fn next_shown(&mut self, node: &Node) -> Option<Fetch> {
        let Some(link) = likeliest_holder(node) else {
            self.shown.drain(..).for_each(|(_, reply)| reply(Err(Problem::deferred("the link to the peer ended"))));
            return None;
        };
        let has_room = self.fetches.values().filter(|fetch| fetch.reply.is_some()).count() < SHOWN_FETCHES_MAX;
        let (id, reply) = self.shown.pop_front_if(|_| has_room)?;
        Some(Fetch { reply: Some((reply, is_catching_up(&node.links()[&link]))), ..Fetch::new(link, vec![id]) })
    }

    pub fn on_began(&mut self, transfer: TransferId, fetch: Fetch) {
        self.fetches.insert(transfer, fetch);
    }

    /// The next photos that this peer is likely to have. Once there are none, it gets the answers that were withheld.
    pub fn next_due(
        &mut self,
        node: &mut Node,
        link: LinkId,
        rests: &Rests,
        safe: &Safe,
        held: &Held,
    ) -> Option<Fetch> {
        // A plant takes every photo. A tablet takes those that it may be the only one to deliver.
        let takes_from = |peer: Role| node.role() == Role::Plant || peer == Role::Tablet;
        let takes = node.link(link).is_some_and(|link| link.greeted && takes_from(link.peer.role()));
        if !takes || rests.is_resting(node, Cargo::Photos, link) || self.is_fetching_on(link) {
            return None;
        }
        // A carrier must know whose photos it gets. And one that the peer cannot read must hold up no other writer's.
        let joins_writers = node.role() == Role::Plant && node.links()[&link].opening.problem.is_none();
        let mut fetch = Fetch { form: Form::for_writers(node, link), ..Fetch::new(link, Vec::new()) };
        while let Some((writer, from)) = self.due.get_mut(&link).and_then(BTreeMap::pop_first) {
            let snapshot = node.snapshot();
            // A tablet that has none of a chain in its log cites that writer's photos there only in fetched lanes.
            let is_due = |id: &PhotoId| *id >= from && self.is_due_from(node, link, *id);
            let logged = snapshot.wanted_photos_of(writer).filter(is_due);
            let logged =
                logged.take(if node.is_whole() || !snapshot.tips(writer).is_empty() { BATCH_PHOTOS + 1 } else { 0 });
            let is_wanted = |id: &PhotoId| is_due(id) && !snapshot.holds_photo(*id).is_yes();
            let mut wanted =
                BTreeSet::from_iter(logged.chain(held.shelf().absent_photos(writer).filter(is_wanted))).into_iter();
            fetch.writers.extend((wanted.len() > 0).then_some(writer));
            fetch.ids.extend(wanted.by_ref().take(BATCH_PHOTOS - fetch.ids.len()));
            self.due.entry(link).or_default().extend(wanted.next().map(|next| (writer, next)));
            if fetch.ids.len() >= if joins_writers { BATCH_PHOTOS } else { 1 } {
                break;
            }
        }
        if !fetch.ids.is_empty() {
            fetch.ids.sort_unstable();
            fetch.ids.dedup();
            return Some(fetch);
        }
        self.answer_withheld(node, link, safe);
        None
    }

    /// Returns the fetch that is to follow it.
    pub fn on_fetched(&mut self, node: &mut Node, transfer: TransferId, problem: Option<Problem>) -> Option<Fetch> {
        let Fetch { link, ids, is_copy, writers, reply, .. } =
            self.fetches.remove(&transfer).expect("each photo transfer has its fetch");
        if is_copy {
            return self.on_copies_fetched(node, link, ids);
        }
        let snapshot = node.snapshot();
        let is_wanted = |id: &PhotoId| snapshot.wants_photo(*id);
        if self.fruitless > 0 || node.tablet_at(link).is_some() {
            let missing = Vec::from_iter(ids.iter().copied().filter(|id| is_wanted(id) && self.is_missing(node, *id)));
            self.look_in_archive(node, missing.into_iter());
        }
        match (reply, problem, writers.first()) {
            (Some((reply, was_catching_up)), problem, _) => {
                let may_get_it = was_catching_up && !node.host().store().snapshot().holds_photo(ids[0]).is_yes();
                let unready = may_get_it.then(|| Problem::deferred("the plant that was asked is catching up"));
                reply(problem.map(Problem::deferred).or(unready).map_or(Ok(()), Err));
                return self.next_shown(node);
            }
            (None, Some(problem), Some(_)) => {
                self.withheld.remove(&link);
                node.note_problem(link, &problem);
                writers.iter().filter(|_| writers.len() > 1).for_each(|writer| self.expect(link, *writer));
            }
            (None, None, None) if ids.iter().any(|id| !is_wanted(id) && snapshot.holds_photo(*id).is_yes()) => {
                (self.fruitless, self.rest_until_ms) = (0, 0);
                return self.any(node, link);
            }
            (None, None, None) => {
                self.fruitless = FRUITLESS_MAX.min(self.fruitless + 1);
                self.rest_until_ms =
                    node.now_ms() + self.fruitless * REST_PER_PHOTO_MS * ids.len().max(FEW_PHOTOS) as u64;
            }
            _ => {}
        }
        None
    }

    /// A batch of the photos that are missing, from a random one on.
    fn some_missing(&self, node: &mut Node) -> Vec<PhotoId> {
        let (from, snapshot) = (PhotoId(std::array::from_fn(|_| node.rng().u8(..))), node.snapshot());
        let wrapped = snapshot.wanted_photos(PhotoId::default()).take_while(|id| *id < from);
        let wanted = snapshot.wanted_photos(from).chain(wrapped).take(SCANNED_PHOTOS_MAX);
        wanted.filter(|id| self.is_missing(node, *id)).take(MESH_BATCH_PHOTOS).collect()
    }

    /// Some of the photos that are missing, whoever wrote them.
    pub fn any(&self, node: &mut Node, link: LinkId) -> Option<Fetch> {
        let mut ids = self.some_missing(node);
        // What comes over a slow link holds up no other link.
        let counts = |fetch: &&Fetch| !gives_way(node, fetch.link, link);
        let fetches = self.fetches.values().filter(counts);
        let claimed: BTreeSet<_> = fetches.clone().flat_map(|fetch| &fetch.ids).collect();
        ids.retain(|id| !claimed.contains(id));
        let fetching = fetches.filter(|fetch| fetch.writers.is_empty()).count();
        let is_due = !ids.is_empty() && fetching < MESH_FETCHES_MAX && node.link(link).is_some();
        is_due.then(|| Fetch::new(link, ids))
    }

    pub fn on_cited(&mut self, node: &mut Node, suffix: &Verified, origin: Origin) {
        if let Some(link) = origin.link.filter(|_| origin.handed) {
            suffix.seals().iter().for_each(|seal| self.expect(link, seal.writer));
            node.stir(link);
        }
    }

    /// The transfers on slow links whose photos have all come by another way.
    pub fn overtaken(&self, node: &Node) -> Vec<TransferId> {
        let is_overtaken = |fetch: &Fetch| {
            fetch.writers.is_empty()
                && is_slow(node, fetch.link)
                && fetch.ids.iter().all(|id| node.view().holds_photo(*id).is_yes())
        };
        self.fetches.iter().filter(|(_, fetch)| is_overtaken(fetch)).map(|(transfer, _)| *transfer).collect()
    }

    /// A connected tablet's history may have come by way of a plant that then lost the photos with its disk.
    fn ask_a_writer_for_photos(&mut self, node: &mut Node) {
        if node.role() != Role::Plant || node.view().wanted_photos(PhotoId::default()).next().is_none() {
            return;
        }
        let now_ms = node.now_ms();
        self.writers_asked_ms.retain(|_, asked_ms| now_ms < *asked_ms + ASK_WRITER_MS);
        let has_wanted = |writer| node.view().wanted_photos_of(writer).any(|id| self.is_missing(node, id));
        let writers =
            node.link_ids(|link| link.greeted && !link.once && !link.peer_whole && has_wanted(link.peer.id()));
        let is_due = |link: &LinkId| !self.writers_asked_ms.contains_key(link) && !self.is_fetching_on(*link);
        if let Some(link) = writers.into_iter().find(is_due) {
            self.writers_asked_ms.insert(link, now_ms);
            self.expect(link, node.links()[&link].peer.id());
            node.stir(link);
        }
    }

    /// Now and then, returns a peer to ask for whatever is still missing or damaged.
    pub fn sweep(&mut self, node: &mut Node) -> Option<LinkId> {
        let now_ms = node.now_ms();
        if now_ms < self.asked_ms + ASK_MS {
            return None;
        }
        self.asked_ms = now_ms;
        self.due.retain(|link, writers| node.link(*link).is_some() && !writers.is_empty());
        self.withheld.retain(|link, _| node.link(*link).is_some());
        // A rest may have ended.
        self.due.keys().chain(self.withheld.keys()).for_each(|link| node.stir(*link));
        self.take_up_questions(node);
        self.sweep_apart(node);
        self.look_among_archived(node);
        self.ask_a_writer_for_photos(node);
        let holders = node.link_ids(|link| link.greeted && link.peer_whole && link.is_responsive(now_ms));
        node.rng().choice(holders)
    }

    /// As [`Photos::any`], unless the last questions were in vain or the disk could not take their answers.
    pub fn any_if_rested(&self, node: &mut Node, link: LinkId, rests: &Rests) -> Option<Fetch> {
        let has_rested = node.now_ms() >= self.rest_until_ms && !rests.is_resting(node, Cargo::Photos, link);
        (node.role() == Role::Plant && has_rested).then(|| self.any(node, link))?
    }
}

fn is_catching_up(link: &Link) -> bool {
    link.peer.role() == Role::Plant && !link.peer_ready
}

fn likeliest_holder(node: &Node) -> Option<LinkId> {
    let linked = node.links().iter().filter(|(_, link)| link.greeted && !link.once);
    linked.min_by_key(|(_, link)| (link.peer.role(), is_catching_up(link))).map(|(id, _)| *id)
}

/// Admits the photos that came in a suffix for the shelf. They have no causes, and the suffix may leave the shelf unread
/// once its sealed packs have come by another way.
///
/// The photos of a suffix that is on the shelf already were admitted before it was put there, and may have gone to the archive since.
/// So they are admitted again only if one is known to be absent, and nothing is fetched to find that out.
pub(crate) fn admit_attached(host: &dyn Host, suffix: &Verified) -> Result<(), store::Error> {
    let log = host.store().snapshot();
    let lacks_one = || suffix.attached_photos().any(|photo| log.holds_photo(photo).is_no());
    if host.store().shelf().contains(suffix.id()) && !twinlaw_archive::noting(lacks_one).0 {
        return Ok(());
    }
    let mut photos = host.store().spool();
    suffix.photo_packs().try_for_each(|pack| photos.append_pack(&pack?))?;
    if !photos.is_empty() {
        let photos = Arc::new(host.store().verify(photos, store::Source::Peer)?);
        host.admit(&[photos]).map_err(std::io::Error::other)?;
    }
    Ok(())
}
