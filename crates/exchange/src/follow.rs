//! A tablet's side of its work list: stating it, fetching what is missing, and remembering each peer's token.

use crate::download::Purpose;
use crate::message::{Change, End, Message, Stated, Token, Want};
use crate::token::{self, Saved};
use crate::{Class, Commit, Exchange, Host, LinkId, Problem, WorkList};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Position, Role, WriterId};
use twinlaw_store::Verified;

/// Peers whose tokens are remembered.
pub(crate) const PEERS_MAX: usize = 8;
/// A connected tablet asks for changes at most this often, and after a failure this often.
const REFRESH_MS: u64 = 200;
const RETRY_MS: u64 = 2_000;
/// A token is saved again once the log has grown by this much, which bounds what a restart adds to the next request.
const SAVE_BYTES: u64 = 16 << 10;
/// Positions in one message of a statement, counting each lane as 32 more, for its name.
const PAGE_POSITIONS: usize = 100_000;

type Locators = BTreeMap<String, Vec<Position>>;

#[derive(Debug, Default)]
struct Memory {
    /// The peer's last token, and the list that it was for.
    token: Option<(Token, Arc<WorkList>)>,
    /// Followed lanes that have got entries from elsewhere since they were last stated.
    moved: BTreeSet<String>,
    /// What an early fetch stated of those, for the next to state again. New locators would load all that it fetched.
    stated: Locators,
    fetch: Option<Fetch>,
    saved: Option<Saved>,
    used_ms: u64,
}

#[derive(Debug)]
struct Fetch {
    list: Arc<WorkList>,
    moved: BTreeSet<String>,
    once: BTreeSet<String>,
    /// The peer may not have this tablet's packs yet, and must not send their runs back once it has.
    is_early: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Follower {
    peers: BTreeMap<WriterId, Memory>,
    /// The saved tokens are being read. Peers are not greeted until then.
    pub loading: bool,
    /// Standing links on which to ask again, and when.
    due_ms: BTreeMap<LinkId, u64>,
    asked_ms: BTreeMap<LinkId, u64>,
    /// By writer, the parts of carried suffixes whose lanes have yet to be fetched.
    unread: BTreeMap<WriterId, BTreeSet<String>>,
    /// Those of them to ask for on each link.
    once: BTreeMap<LinkId, BTreeSet<String>>,
}

pub(crate) fn parts(list: &WorkList) -> &BTreeSet<String> {
    static NONE: BTreeSet<String> = BTreeSet::new();
    match list {
        WorkList::Parts(parts) => parts,
        WorkList::All => &NONE,
    }
}

fn state(host: &dyn Host, lanes: Vec<(String, Change)>, mut stated: Locators) -> Result<Vec<Vec<Stated>>, String> {
    let (mut pages, mut room) = (Vec::<Vec<Stated>>::new(), 0_usize);
    for (part, change) in lanes {
        let held = match (change, stated.remove(&part)) {
            (Change::Dropped, _) => Vec::new(),
            (Change::Moved, Some(held)) => held,
            _ => host.locator(&part)?,
        };
        if room == 0 {
            pages.push(Vec::new());
            room = PAGE_POSITIONS;
        }
        room = room.saturating_sub(held.len() + 32);
        pages.last_mut().expect("a page was just added").push(Stated { part, change, held });
    }
    Ok(pages)
}

impl Exchange {
    pub(crate) fn mark_followed(&mut self, commit: &Commit) {
        // While a fetch is under way, an unsealed suffix is most likely its own. If not, it only costs bytes.
        let fetched = commit.suffix.seals().is_empty();
        for memory in self.follower.peers.values_mut().filter(|memory| !(fetched && memory.fetch.is_some())) {
            memory.moved.extend(commit.suffix.parts().filter(|part| self.list.follows(part)).map(str::to_owned));
        }
    }

    /// Fetches the lanes of a carried suffix too, so that the tablet can read them and holds their causes.
    pub(crate) fn follow_carried(&mut self, suffix: &Verified, link: Option<LinkId>) {
        let Some(writer) = suffix.seals().last().map(|seal| seal.writer) else { return };
        if link.is_some() || !self.view.holds_entries(suffix).unwrap_or(false) {
            self.follower.unread.entry(writer).or_default().extend(suffix.parts().map(str::to_owned));
        }
        link.into_iter().for_each(|id| self.follow_once(id, writer));
    }

    /// The peer has handed over this writer's chain, so it should have the lanes too.
    pub(crate) fn follow_once(&mut self, id: LinkId, writer: WriterId) {
        if let Some(parts) = self.follower.unread.get(&writer) {
            self.follower.once.entry(id).or_default().extend(parts.iter().cloned());
            self.on_changed(id);
        }
    }

    pub(crate) fn on_list_changed(&mut self) {
        self.link_ids(|_| true).into_iter().for_each(|id| self.on_changed(id));
    }

    pub(crate) fn on_changed(&mut self, id: LinkId) {
        let due_ms = self.follower.asked_ms.get(&id).map_or(0, |asked_ms| asked_ms + REFRESH_MS);
        self.follower.due_ms.entry(id).or_insert(due_ms);
        self.owed.stir(id);
    }

    pub(crate) fn sweep_follows(&mut self) {
        let Follower { due_ms, asked_ms, once, .. } = &mut self.follower;
        due_ms.retain(|id, _| self.links.contains_key(id));
        asked_ms.retain(|id, _| self.links.contains_key(id));
        once.retain(|id, _| self.links.contains_key(id));
        due_ms.keys().for_each(|id| self.owed.stir(*id));
    }

    pub(crate) fn follow_if_due(&mut self, id: LinkId) {
        let now_ms = self.now.steady_ms;
        let Some(link) = self.links.get(&id).filter(|link| link.spoke && !self.is_whole()) else { return };
        let opening = &link.opening;
        let due = match self.follower.due_ms.get(&id) {
            Some(due_ms) if opening.followed => !link.once && now_ms >= *due_ms,
            _ => !opening.followed,
        };
        // Packs go first. The peer then knows this tablet's heads, and this tablet has the pack of each run it gets.
        let nothing_to_hand =
            link.peer.role() == Role::Plant && self.view.tips(self.me).last() == self.carrier.saved().as_ref();
        let packs_done = link.greeted && opening.owed == 0 && (opening.followed || opening.unanswered.is_empty());
        // But a new list is much to fetch, and comes down from a plant while they go up.
        let known = self.follower.peers.get(&link.peer.id()).and_then(|memory| memory.token.as_ref());
        let is_new = known.is_none_or(|(_, list)| !Arc::ptr_eq(list, &self.list)) && !parts(&self.list).is_empty();
        let is_early = !(nothing_to_hand || packs_done);
        if due && (!is_early || (is_new && link.peer.role() == Role::Plant && !opening.followed)) {
            self.fetch_lanes(id, link.peer.id(), is_early);
        }
    }

    pub(crate) fn load_tokens(&mut self) {
        let list = self.list.clone();
        if parts(&list).is_empty() {
            return;
        }
        self.follower.loading = true;
        self.job(
            Class::Bulk,
            move |host| (token::load(host, &list), list),
            |exchange, (loaded, list)| {
                exchange.follower.loading = false;
                for (saved, moved) in loaded {
                    let moved = moved.into_iter().filter(|part| list.follows(part)).collect();
                    let token = Some((saved.token, list.clone()));
                    let memory = Memory { token, moved, saved: Some(saved), ..Memory::default() };
                    exchange.follower.peers.entry(saved.peer).or_insert(memory);
                }
                exchange.stir_silent_links();
            },
        );
    }

    /// All that the peer's token stands for has been committed.
    fn save_if_due(&mut self, peer: WriterId) {
        let Some(Memory { token: Some((token, list)), saved, .. }) = self.follower.peers.get_mut(&peer) else { return };
        let new = Saved { peer, token: *token, position: self.view.position().0 };
        let will_do = |old: Saved| old.token.watch == token.watch && new.position < old.position + SAVE_BYTES;
        if parts(list).is_empty() || saved.is_some_and(will_do) {
            return;
        }
        let list = list.clone();
        *saved = Some(new);
        let save = move |host: &dyn Host| token::save(host, &list, new);
        self.job(Class::Bulk, save, |_, saved| {
            if let Err(error) = saved {
                tracing::warn!(%error, "could not save a work list's token");
            }
        });
    }

    fn fetch_lanes(&mut self, id: LinkId, peer: WriterId, is_early: bool) {
        let Follower { peers, due_ms, asked_ms, once, .. } = &mut self.follower;
        if peers.len() >= PEERS_MAX && !peers.contains_key(&peer) {
            let idle =
                peers.iter().filter(|(_, memory)| memory.fetch.is_none()).min_by_key(|(_, memory)| memory.used_ms);
            idle.map(|(oldest, _)| *oldest).and_then(|oldest| peers.remove(&oldest));
        }
        let memory = peers.entry(peer).or_default();
        if memory.fetch.is_some() {
            // Another link to the same peer is at it, and the token that it brings will be needed.
            due_ms.entry(id).or_insert(0);
            return;
        }
        due_ms.remove(&id);
        asked_ms.insert(id, self.now.steady_ms);
        let fetch = Fetch {
            list: self.list.clone(),
            moved: std::mem::take(&mut memory.moved),
            once: once.remove(&id).unwrap_or_default(),
            is_early,
        };
        let (since, before) =
            memory.token.as_ref().map_or((None, parts(&WorkList::All)), |(token, list)| (Some(*token), parts(list)));
        let (now, mut lanes) = (parts(&fetch.list), BTreeMap::new());
        lanes.extend(fetch.moved.iter().filter(|part| now.contains(*part)).map(|part| (part, Change::Moved)));
        lanes.extend(fetch.once.iter().filter(|part| !now.contains(*part)).map(|part| (part, Change::Once)));
        if !std::ptr::eq(now, before) {
            lanes.extend(before.difference(now).map(|part| (part, Change::Dropped)));
            lanes.extend(now.difference(before).map(|part| (part, Change::Added)));
        }
        let lanes: Vec<_> = lanes.into_iter().map(|(part, change)| (part.clone(), change)).collect();
        let stated = std::mem::take(&mut memory.stated);
        let saved = memory.saved.map(|saved| saved.token.position);
        (memory.fetch, memory.used_ms) = (Some(fetch), self.now.steady_ms);
        let ask = move |exchange: &mut Exchange, pages: Result<Vec<Vec<Stated>>, String>| match pages {
            Ok(pages) if exchange.links.contains_key(&id) => {
                if let Some(Memory { fetch: Some(fetch), stated, .. }) = exchange.follower.peers.get_mut(&peer) {
                    let again = pages.iter().flatten().filter(|lane| is_early && fetch.moved.contains(&lane.part));
                    stated.extend(again.map(|lane| (lane.part.clone(), lane.held.clone())));
                }
                pages.into_iter().for_each(|page| exchange.send(id, &Message::Statement(page)));
                exchange.download(id, Want::Lanes { since, saved }, Purpose::Lanes { peer });
            }
            failed => exchange.on_lanes_fetched(id, peer, End::Done, failed.err().map(Problem::deferred)),
        };
        if lanes.is_empty() {
            ask(self, Ok(Vec::new()));
        } else {
            self.job(Class::Bulk, |host| state(host, lanes, stated), ask);
        }
    }

    pub(crate) fn on_lanes_fetched(&mut self, id: LinkId, peer: WriterId, end: End, problem: Option<Problem>) {
        let Some(memory) = self.follower.peers.get_mut(&peer) else { return };
        let Some(fetch) = memory.fetch.take() else { return };
        let mut again = matches!(end, End::Forgotten | End::Lanes { stale: true, .. });
        // Stated again in this exchange, once the packs are up, so that the next one has nothing to say.
        let restates = fetch.is_early && !fetch.moved.is_empty() && problem.is_none();
        if let (End::Lanes { token, .. }, None) = (&end, &problem) {
            memory.token = Some((*token, fetch.list));
            memory.moved.extend(fetch.moved.into_iter().filter(|_| again || fetch.is_early));
            self.follower.unread.retain(|_, parts| {
                parts.retain(|part| !fetch.once.contains(part));
                !parts.is_empty()
            });
            self.save_if_due(peer);
        } else {
            // A peer that did apply a change of list will not honour the old token, so it is safe to keep.
            let unreachable = matches!(problem, None | Some(Problem::Unreachable(_))) && !again;
            memory.token.take_if(|_| !unreachable);
            memory.moved.extend(fetch.moved);
            memory.stated.clear();
            self.follower.once.entry(id).or_default().extend(fetch.once);
            if !again {
                let problem = problem.unwrap_or_else(|| Problem::deferred("the peer did not answer the work list"));
                self.note_problem(id, &problem);
                self.follower.due_ms.insert(id, self.now.steady_ms + RETRY_MS);
            }
        }
        let Some(link) = self.links.get_mut(&id) else { return };
        // A peer that keeps asking for another try must not keep this going for ever.
        link.opening.refetches += u32::from(again && !link.opening.followed);
        again &= link.opening.refetches <= 3;
        link.opening.followed |= !again && !restates;
        if again {
            self.follower.due_ms.insert(id, 0);
        } else if link.opening.refetches > 3 {
            self.note_problem(id, &Problem::deferred("the peer keeps forgetting the work list"));
        }
        self.link_ids(|_| true).into_iter().for_each(|id| self.owed.stir(id));
    }
}
