//! A tablet's side of its work list: stating it, fetching what is missing, and remembering each peer's token.
//!
//! | module | job |
//! | --- | --- |
//! | this one | what each peer knows of the list, and when to ask it again |
//! | `statement` | what the tablet holds in the lanes that it asks for |
//! | `receiving` | taking answers in |
//! | `token` | keeping tokens across a restart |
//! | `carried` | the lanes that it wants once, for suffixes that it carries |
//! | `former` | the lanes that have left the list |
//! | `past` | the lanes that it wants once, after a wipe or a restore |
//! | `driving` | the questions and jobs of a fetch on one link |

mod carried;
mod driving;
mod former;
mod past;
mod receiving;
mod statement;
#[cfg(test)]
mod tests;
mod token;

pub(crate) use former::{Fate, Named};
pub(crate) use past::LoadedParts;
pub use past::Past;
pub use token::{moved_tokens, was_last_list};

use crate::watch::message::{Change, Ending, Page, Token};
use crate::{LinkId, Problem, WorkList};
use receiving::Downloads;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use token::Saved;
use twinlaw_history::{Hash, Position, WriterId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Peers whose tokens are remembered.
const PEERS_MAX: usize = 8;
/// A token is saved again once the log has grown by this much, which bounds what a restart adds to the next request.
const SAVE_BYTES: u64 = 16 << 10;
/// The longest wait before a tablet whose answers keep failing is asked again.
const RETRY_MS_MAX: u64 = 30_000;

type Locators = BTreeMap<String, Vec<Position>>;

#[derive(Default)]
struct Memory {
    /// The peer's last token, and the list that it was for.
    token: Option<(Token, Arc<WorkList>)>,
    /// Followed lanes that have got entries from elsewhere since they were last stated.
    moved: BTreeSet<String>,
    /// What an early fetch stated of those, for the next to state again. New locators would load all that it fetched.
    stated: Locators,
    /// Some of those entries came without their packs, so nothing but a statement will tell the peer of them.
    has_fetched_news: bool,
    fetch: Option<Fetch>,
    saved: Option<Saved>,
    /// For the sums in its statements, until one is answered.
    salt: Option<u64>,
    /// What has come of its fingerprints under that salt.
    differed: statement::Differed,
    used_ms: u64,
}

impl Memory {
    fn note_moved(&mut self, parts: impl Iterator<Item = String>, is_unsealed: bool) {
        for part in parts {
            self.has_fetched_news |= is_unsealed;
            self.stated.remove(&part);
            self.moved.insert(part);
        }
    }
}

struct Fetch {
    link: LinkId,
    list: Arc<WorkList>,
    moved: BTreeSet<String>,
    /// The carried suffixes whose lanes it asks for.
    carried: Vec<carried::Name>,
    /// The peer may not have this tablet's packs yet, and must not send their runs back once it has.
    is_early: bool,
    /// The unsealed suffixes that have been admitted meanwhile, with their lanes. One of them may be its own answer.
    answers: Vec<(Hash, Vec<String>)>,
    /// The plant has said that it is behind in some lanes, so it may refuse a list that has grown.
    is_behind: bool,
    /// It has said that it cannot fetch some lanes from the archive.
    is_stalled: bool,
    /// It is about to refuse, and has named the only parts that could show half of something, or that it cannot fetch.
    halved: Option<Vec<String>>,
    /// It has refused, and this fetch leaves out those of the parts that have joined. It runs alone: an answer for the whole
    /// list must be judged by all that this one brings.
    refusal: Option<Refusal>,
}

#[derive(Clone)]
struct Refusal {
    problem: Problem,
    /// The whole list.
    of: Arc<WorkList>,
    /// It was for the archive's sake, so the other parts that have joined could still show half of something.
    is_stalled: bool,
}

/// What to ask a peer for.
struct Request {
    since: Option<Token>,
    saved: Option<u64>,
    /// They ascend by part.
    lanes: Vec<(String, Change)>,
    stated: Locators,
    /// Stands for all the lanes that the answer is to bring up to date, whether or not they are stated.
    digest: u64,
}

/// What a fetch leaves to be done on its link.
#[derive(Debug, PartialEq, Eq)]
enum Sequel {
    Nothing,
    /// The tablet's own packs were still going up. Stating their lanes again now leaves the next exchange nothing to say.
    Restate,
    /// The peer has not answered, but should if it is asked again at once.
    AskAgain,
    Failed(Problem),
}

/// What other parts must hear of. The caller takes these after a sweep, an advance or a job.
pub(crate) enum Event {
    /// A fetch of the list has ended.
    Fetched(LinkId, Option<Problem>),
    /// A whole-history tablet has answered for the lanes of these carried suffixes, but only from its log.
    Carries(LinkId, Vec<Hash>),
    Close(LinkId, &'static str),
}

#[derive(Default)]
pub(crate) struct Follower {
    events: Vec<Event>,
    peers: BTreeMap<WriterId, Memory>,
    /// The saved tokens are being read.
    is_loading: bool,
    /// Standing links on which to ask again, and when.
    due_ms: BTreeMap<LinkId, u64>,
    asked_ms: BTreeMap<LinkId, u64>,
    /// Links on which the last fetch failed.
    failed: BTreeSet<LinkId>,
    /// The last wait on each link to a tablet whose answers have failed with nothing new between them.
    retry_ms: BTreeMap<LinkId, u64>,
    unread: carried::Unread,
    past: past::Stages,
    /// See [`Follower::closed_list`].
    closed: Option<Arc<WorkList>>,
    /// The last list that was asked for, with its digest.
    digested: Option<(Arc<WorkList>, u64)>,
    downloads: Downloads,
    former: former::Checks,
}

fn parts(list: &WorkList) -> &BTreeSet<String> {
    static NONE: BTreeSet<String> = BTreeSet::new();
    match list {
        WorkList::Parts(parts) => parts,
        WorkList::All => &NONE,
    }
}

fn digest(start: u64, parts: &BTreeSet<String>) -> u64 {
    parts.iter().fold(start, |digest, part| xxh3_64_with_seed(part.as_bytes(), digest))
}

impl Follower {
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub fn has_failed_on(&self, link: LinkId) -> bool {
        self.failed.contains(&link)
    }

    /// Peers are not greeted until it has its saved tokens.
    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    /// The list in whose lanes this tablet has all of each tick and shift that it has any of. An answer from a
    /// whole-history node makes that so, and every later answer for the same list leaves it so.
    pub fn closed_list(&self) -> Option<&WorkList> {
        self.closed.as_deref()
    }

    /// It counts only while no other list has been asked for since.
    fn note_closed(&mut self, list: &Arc<WorkList>) {
        if self.is_last_asked(list) {
            self.closed = Some(list.clone());
        }
    }

    fn is_last_asked(&self, list: &Arc<WorkList>) -> bool {
        self.digested.as_ref().is_none_or(|(asked, _)| Arc::ptr_eq(asked, list))
    }

    fn fetches(&self) -> impl Iterator<Item = &Fetch> {
        self.peers.values().filter_map(|memory| memory.fetch.as_ref())
    }

    fn fetch_on(&mut self, link: LinkId) -> Option<&mut Fetch> {
        self.peers.values_mut().filter_map(|memory| memory.fetch.as_mut()).find(|fetch| fetch.link == link)
    }

    fn list_fetched_on(&self, link: LinkId) -> Option<&Arc<WorkList>> {
        self.fetches().find(|fetch| fetch.link == link).map(|fetch| &fetch.list)
    }

    /// Forgets all about peers, for a tablet whose list has changed its kind. Jobs that are under way still end.
    pub fn reset(&mut self) {
        let Follower { downloads, mut former, .. } = std::mem::take(self);
        former.note_change();
        *self = Follower { downloads, former, ..Follower::default() };
    }

    /// Whether no fetch is under way, and no tokens are being loaded.
    pub fn is_idle(&self) -> bool {
        !self.is_loading && self.fetches().next().is_none()
    }

    fn restore(&mut self, list: &Arc<WorkList>, loaded: Vec<(Saved, Vec<String>)>) {
        self.is_loading = false;
        for (saved, moved) in loaded {
            let moved = moved.into_iter().filter(|part| list.follows(part)).collect();
            let token = Some((saved.token, list.clone()));
            if saved.is_closed {
                self.note_closed(list);
            }
            self.peers.entry(saved.peer).or_insert(Memory { token, moved, saved: Some(saved), ..Memory::default() });
        }
    }

    /// Notes the followed lanes that a commit has moved. Only a suffix that is `unsealed` can be a peer's answer.
    fn mark<'a, I: Iterator<Item = &'a str>>(&mut self, unsealed: Option<Hash>, parts: impl Fn() -> I) {
        for memory in self.peers.values_mut() {
            match memory.fetch.as_mut().zip(unsealed) {
                Some((fetch, suffix)) => fetch.answers.push((suffix, parts().map(str::to_owned).collect())),
                None => memory.note_moved(parts().map(str::to_owned), unsealed.is_some()),
            }
        }
    }

    /// Asks again on a link, but no sooner than `gap_ms` after the last time.
    fn ask_again(&mut self, link: LinkId, gap_ms: u64) {
        self.due_ms.entry(link).or_insert(self.asked_ms.get(&link).map_or(0, |asked_ms| asked_ms + gap_ms));
    }

    fn ask_at(&mut self, link: LinkId, due_ms: u64) {
        self.due_ms.insert(link, due_ms);
    }

    /// The wait after another failure with a tablet. Each try brings the whole answer again, and most often only a sync
    /// with a plant can change how it ends.
    fn back_off(&mut self, link: LinkId, first_ms: u64) -> u64 {
        *self.retry_ms.entry(link).and_modify(|ms| *ms = RETRY_MS_MAX.min(2 * *ms)).or_insert(first_ms)
    }

    /// Something has changed, so the next try is no later than after a first failure.
    fn end_back_off(&mut self, link: LinkId, first_ms: u64) {
        if self.retry_ms.remove(&link).is_some() {
            let latest_ms = self.asked_ms.get(&link).map_or(0, |asked_ms| asked_ms + first_ms);
            self.due_ms.entry(link).and_modify(|due_ms| *due_ms = latest_ms.min(*due_ms));
        }
    }

    fn is_due(&self, link: LinkId, now_ms: u64) -> bool {
        self.due_ms.get(&link).is_some_and(|due_ms| now_ms >= *due_ms)
    }

    /// Forgets links that have ended, and returns those on which it is to ask again.
    fn sweep(&mut self, is_open: impl Fn(LinkId) -> bool) -> Vec<LinkId> {
        self.due_ms.retain(|link, _| is_open(*link));
        self.asked_ms.retain(|link, _| is_open(*link));
        self.failed.retain(|link| is_open(*link));
        self.retry_ms.retain(|link, _| is_open(*link));
        self.unread.keep_links(&is_open);
        self.due_ms.keys().copied().collect()
    }

    /// Whether a peer that is not being asked just now has yet to hear of lanes that came from elsewhere.
    fn has_news_for(&self, peer: WriterId) -> bool {
        self.peers.get(&peer).is_some_and(|memory| memory.fetch.is_none() && memory.has_fetched_news)
    }

    /// Whether the peer has yet to be told this list, and it has more than the lane of recalls.
    pub fn is_new_to(&self, peer: WriterId, list: &Arc<WorkList>) -> bool {
        let known = self.peers.get(&peer).and_then(|memory| memory.token.as_ref());
        known.is_none_or(|(_, known)| !Arc::ptr_eq(known, list))
            && parts(list).iter().any(|part| part != twinlaw_laws::RECALLS)
    }

    fn memory_for(&mut self, peer: WriterId) -> &mut Memory {
        if self.peers.len() >= PEERS_MAX && !self.peers.contains_key(&peer) {
            let idle = self.peers.iter().filter(|(_, memory)| memory.fetch.is_none());
            let oldest = idle.min_by_key(|(_, memory)| memory.used_ms).map(|(oldest, _)| *oldest);
            oldest.and_then(|oldest| self.peers.remove(&oldest));
        }
        self.peers.entry(peer).or_default()
    }

    /// None while another link to the same peer is at it, since the token that it brings will be needed, and while a
    /// fetch that follows a [refusal](Fetch::refusal) is.
    fn begin(
        &mut self,
        link: LinkId,
        peer: WriterId,
        list: &Arc<WorkList>,
        is_early: bool,
        now_ms: u64,
    ) -> Option<Request> {
        self.begin_after(None, link, peer, list, is_early, now_ms)
    }

    fn begin_after(
        &mut self,
        refusal: Option<Refusal>,
        link: LinkId,
        peer: WriterId,
        list: &Arc<WorkList>,
        is_early: bool,
        now_ms: u64,
    ) -> Option<Request> {
        if self.memory_for(peer).fetch.is_some() || self.fetches().any(|fetch| fetch.refusal.is_some()) {
            self.due_ms.entry(link).or_insert(0);
            return None;
        }
        self.due_ms.remove(&link);
        self.asked_ms.insert(link, now_ms);
        self.digested.take_if(|(digested, _)| !Arc::ptr_eq(digested, list));
        let listed = self.digested.get_or_insert_with(|| (list.clone(), digest(0, parts(list)))).1;
        self.closed.take_if(|closed| !Arc::ptr_eq(closed, list));
        // A carried suffix may write to a part that has joined.
        let (carried, mut once) = if refusal.is_none() { self.unread.take(link) } else { Default::default() };
        once.extend(refusal.is_none().then(|| self.past.take(link)).into_iter().flatten());
        let memory = self.memory_for(peer);
        let fetch = Fetch {
            link,
            list: list.clone(),
            moved: std::mem::take(&mut memory.moved),
            carried,
            is_early,
            answers: Vec::new(),
            is_behind: false,
            is_stalled: false,
            halved: None,
            refusal,
        };
        let (since, before) =
            memory.token.as_ref().map_or((None, parts(&WorkList::All)), |(token, list)| (Some(*token), parts(list)));
        let (now, mut lanes) = (parts(list), BTreeMap::new());
        lanes.extend(fetch.moved.iter().filter(|part| now.contains(*part)).map(|part| (part, Change::Moved)));
        if !std::ptr::eq(now, before) {
            lanes.extend(before.difference(now).map(|part| (part, Change::Dropped)));
            lanes.extend(now.difference(before).map(|part| (part, Change::Added)));
        }
        // A lane that has just left the list is stated twice: it is dropped, and then wanted once.
        let wanted = once.iter().filter(|part| !now.contains(*part)).map(|part| (part, Change::Once));
        let mut lanes = Vec::from_iter(lanes.into_iter().chain(wanted).map(|(part, change)| (part.clone(), change)));
        lanes.sort_by(|(a, _), (b, _)| a.cmp(b));
        let (saved, stated) = (memory.saved.map(|saved| saved.token.position), std::mem::take(&mut memory.stated));
        let request = Request { since, saved, lanes, stated, digest: digest(listed, &once) };
        (memory.fetch, memory.used_ms, memory.has_fetched_news) = (Some(fetch), now_ms, false);
        Some(request)
    }

    /// Remembers the locators that an early fetch is about to send.
    fn on_stated(&mut self, peer: WriterId, pages: &[Page]) {
        let Some(Memory { fetch: Some(fetch), stated, moved, .. }) = self.peers.get_mut(&peer) else { return };
        let located = pages.iter().flat_map(|page| &page.0).filter(|lane| lane.change != Change::Summed);
        let is_current = |part: &String| fetch.is_early && fetch.moved.contains(part) && !moved.contains(part);
        let again = located.filter(|lane| is_current(&lane.part));
        stated.extend(again.map(|lane| (lane.part.clone(), lane.held.clone())));
    }

    /// None if the fetch was begun before a [`Follower::reset`].
    fn end(&mut self, link: LinkId, peer: WriterId, ending: Ending, answer: Option<Hash>) -> Option<Sequel> {
        let memory = self.peers.get_mut(&peer)?;
        let Fetch { list, moved, carried, is_early, answers, refusal, .. } =
            memory.fetch.take_if(|fetch| fetch.link == link)?;
        let others = answers.into_iter().filter(|(suffix, _)| Some(*suffix) != answer);
        memory.note_moved(others.flat_map(|(_, parts)| parts), true);
        if let Ending::Level(token) = ending {
            self.failed.remove(&link);
            self.closed.take_if(|closed| answer.is_some() && !Arc::ptr_eq(closed, &list));
            let sequel = if is_early && !moved.is_empty() { Sequel::Restate } else { Sequel::Nothing };
            (memory.token, memory.salt) = (Some((token, list)), None);
            memory.differed.clear();
            memory.moved.extend(moved.into_iter().filter(|_| is_early));
            self.failed.extend(refusal.is_some().then_some(link));
            return Some(refusal.map_or(sequel, |refusal| Sequel::Failed(refusal.problem)));
        }
        // A peer that did apply a change of list will not honour the old token, so after a break it is safe to keep.
        memory.token.take_if(|_| !matches!(ending, Ending::Failed(Problem::Unreachable(_))));
        memory.moved.extend(moved);
        memory.stated.clear();
        self.unread.put_back(link, carried);
        self.failed.extend(matches!(ending, Ending::Failed(_)).then_some(link));
        Some(if let Ending::Failed(problem) = ending { Sequel::Failed(problem) } else { Sequel::AskAgain })
    }

    /// The peer's token, if it is time to save it. All that it stands for is in the log before `position`.
    ///
    /// A start states only the lanes that moved after that, so no token is saved while the peer has yet to hear of any.
    fn token_to_save(&mut self, peer: WriterId, position: u64) -> Option<(Saved, Arc<WorkList>)> {
        let memory = self.peers.get_mut(&peer).filter(|memory| !memory.has_fetched_news)?;
        let Memory { token: Some((token, list)), saved, .. } = memory else { return None };
        let is_closed = self.closed.as_ref().is_some_and(|closed| Arc::ptr_eq(closed, list));
        let will_do = |old: Saved| {
            (old.token.watch, old.is_closed) == (token.watch, is_closed) && position < old.position + SAVE_BYTES
        };
        let is_due = !parts(list).is_empty() && !saved.is_some_and(will_do);
        is_due.then(|| (*saved.insert(Saved { peer, token: *token, position, is_closed }), list.clone()))
    }
}
