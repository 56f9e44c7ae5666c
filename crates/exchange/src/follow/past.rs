//! Getting back the lanes on which a wiped or restored tablet had loaded files. It needs them to tell a file's old rows from its new ones.
//!
//! The tablet names the seals of its own chain that it has dealt with. A plant reads the next packs of that chain, and names their
//! parts. The tablet fetches those lanes once, notes how far it has come, and asks again. It also asks in each later exchange, since
//! a carrier or another plant may bring more.

use super::Follower;
use crate::message::Message;
use crate::{Class, Deferral, Host, LinkId, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Item, Pack, Role, Tip, WriterId, cbor_enum, cbor_struct};
use twinlaw_store::Verified;

/// A page ends with the pack by which it has this many parts, or this many bytes have been read for it.
const PAGE_PARTS: usize = 1_024;
const PAGE_READ_BYTES: usize = 4 << 20;
/// One sync asks for no further page after this long. The next goes on from there.
const SYNC_MS_MAX: u64 = 20_000;
/// How long a sync waits for a plant that is unsure, and how often it asks meanwhile.
const UNSURE_SYNC_MS_MAX: u64 = 2_000;
const SYNC_AGAIN_MS: u64 = 200;
/// How often a standing link asks such a plant.
const AGAIN_MS: u64 = 5_000;

/// What a tablet knows of the work that its folder has lost.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Past {
    /// When the tablet found that it may have lost work. None once it has that back.
    pub lost_ms: Option<i64>,
    /// It has fetched the lanes of these seals and their ancestors.
    through: Vec<Tip>,
    /// It had no sign of a loss, and a plant knew of none.
    is_whole: bool,
}
cbor_struct!(Past { lost_ms, through, is_whole });

impl Past {
    pub const NOTE: &str = "past";

    pub fn lost_at(now_ms: i64) -> Past {
        Past { lost_ms: Some(now_ms), ..Past::default() }
    }

    /// Another link may have ended the doubt meanwhile. Returns whether its end has left the tablet with something to deliver.
    fn save(self, host: &dyn Host, wall_ms: i64) -> Result<bool, Deferral> {
        let noted_ms = host.past().and_then(|past| past.lost_ms);
        let lost_ms = self.lost_ms.and(noted_ms);
        let has_more = noted_ms.is_some() && lost_ms.is_none() && host.on_past_regained(wall_ms)?;
        host.set_note(Past::NOTE, &Past { lost_ms, ..self }.to_cbor()).map(|()| has_more)
    }
}

/// What a plant has of a tablet's chain beyond a page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rest {
    Nothing,
    More,
    /// It may lack some of the chain, or cannot read it.
    Unknown,
}
cbor_enum!(Rest, "the rest of a chain" { 0 => Nothing, 1 => More, 2 => Unknown });

/// A plant's answer.
#[derive(Debug, Clone)]
pub(crate) struct LoadedParts {
    parts: BTreeSet<String>,
    /// The seals to name next time. None if it has read no pack.
    through: Option<Vec<Tip>>,
    rest: Rest,
}
cbor_struct!(LoadedParts { parts, through, rest });

impl LoadedParts {
    /// `is_sure` says that the plant knows of no history of this tablet outside its log.
    pub fn read(host: &dyn Host, tablet: WriterId, known: &[Tip], is_sure: bool) -> LoadedParts {
        let mut page = LoadedParts { parts: BTreeSet::new(), through: None, rest: Rest::Unknown };
        match page.fill(host, tablet, known) {
            Ok(Rest::Nothing) if !is_sure => {}
            Ok(rest) => page.rest = rest,
            Err(error) => tracing::debug!(%error, "cannot read all of a tablet's chain"),
        }
        page
    }

    /// The runs of an adopted shift are in the plants' chains, and not in the tablet's. So the last page names their parts.
    pub fn with_adopted(mut self, known: &[Tip], tips: &[Tip], shifts: &[Arc<Verified>]) -> LoadedParts {
        if self.rest == Rest::Nothing && !shifts.is_empty() {
            self.parts.extend(shifts.iter().flat_map(|shift| shift.parts()).map(str::to_owned));
            self.through.get_or_insert_with(|| known.to_vec()).extend(tips);
        }
        self
    }

    fn fill(&mut self, host: &dyn Host, tablet: WriterId, known: &[Tip]) -> twinlaw_store::Result<Rest> {
        let (log, mut read_bytes) = (host.store().snapshot(), 0);
        for logged in log.missing(&[(tablet, known.to_vec())]) {
            if self.parts.len() >= PAGE_PARTS || read_bytes >= PAGE_READ_BYTES {
                return Ok(Rest::More);
            }
            let logged = logged?;
            read_bytes += logged.bytes.len();
            let pack = Pack::parse(logged.bytes, log.fleet())?;
            let items = pack.items()?;
            let runs = items.iter().filter_map(Item::run).filter(|run| host.bears_on_loads(run));
            self.parts.extend(runs.map(|run| run.part().to_owned()));
            let through = self.through.get_or_insert_with(|| known.to_vec());
            through.retain(|tip| Some(*tip) != pack.head().seal().and_then(|seal| seal.previous_tip()));
            through.extend(pack.tip());
        }
        self.through = self.through.take().map(|_| log.tips(tablet));
        Ok(Rest::Nothing)
    }
}

/// How far a tablet has come on one link.
enum Stage {
    /// It waits for an answer, or for its note to be saved.
    Busy,
    /// The exchange has yet to come to this page.
    Told(LoadedParts),
    Named(LoadedParts),
    Fetching(LoadedParts),
    Fetched(LoadedParts),
    Failed,
    Resting {
        until_ms: u64,
    },
    Done,
}

#[derive(Default)]
pub(super) struct Stages(BTreeMap<LinkId, Stage>);

impl Stages {
    /// The lanes that a fetch which begins on this link is to bring.
    pub fn take(&mut self, link: LinkId) -> BTreeSet<String> {
        let Some(Stage::Named(page)) = self.0.get(&link) else { return BTreeSet::new() };
        let parts = page.parts.clone();
        self.0.insert(link, Stage::Fetching(page.clone()));
        parts
    }

    /// A fetch that has failed is not tried again at once, since the work list would fail with it.
    pub fn on_fetch_ended(&mut self, link: LinkId, sequel: &super::Sequel) {
        let next = match (self.0.get(&link), sequel) {
            (Some(Stage::Named(_) | Stage::Fetching(_)), super::Sequel::Failed(_)) => Stage::Failed,
            (Some(Stage::Fetching(page)), super::Sequel::AskAgain) => Stage::Named(page.clone()),
            (Some(Stage::Fetching(page)), _) => Stage::Fetched(page.clone()),
            _ => return,
        };
        self.0.insert(link, next);
    }

    pub fn sweep(&mut self, node: &mut Node) {
        self.0.retain(|link, _| node.links().contains_key(link));
        for (link, stage) in &self.0 {
            if matches!(stage, Stage::Resting { until_ms } if node.now_ms() >= *until_ms) {
                node.stir(*link);
            }
        }
    }
}

impl Follower {
    /// Takes the next step on a link, if that is to a plant. `saved` is a seal of this life that some plant has. Returns whether the
    /// link's exchange must wait.
    pub fn regain_past(&mut self, node: &mut Node, id: LinkId, saved: Option<Tip>) -> bool {
        let Some(link) = node.link(id).filter(|it| (node.role(), it.peer.role()) == (Role::Tablet, Role::Plant)) else {
            return false;
        };
        let Some(past) = node.host().past().filter(|past| !past.is_whole) else { return false };
        let (now_ms, is_once, open_ms) = (node.now_ms(), link.once, node.now_ms() - link.opened_ms);
        let waits = past.lost_ms.is_some() && open_ms < UNSURE_SYNC_MS_MAX;
        let after = move |rest| match (rest, is_once) {
            (Rest::More, _) if !is_once || open_ms < SYNC_MS_MAX => Stage::Resting { until_ms: 0 },
            (Rest::Unknown, true) if waits => Stage::Resting { until_ms: now_ms + SYNC_AGAIN_MS },
            (Rest::Unknown, false) => Stage::Resting { until_ms: now_ms + AGAIN_MS },
            _ => Stage::Done,
        };
        let next = match self.past.0.remove(&id).unwrap_or(Stage::Resting { until_ms: 0 }) {
            Stage::Resting { until_ms } if now_ms >= until_ms => {
                let known =
                    BTreeSet::from_iter(node.view().tips(node.me()).into_iter().chain(saved).chain(past.through));
                node.send(id, &Message::WhatWasLoaded(known.into_iter().collect()));
                Stage::Busy
            }
            Stage::Told(page) => {
                self.ask_at(id, 0);
                node.opening_mut(id).into_iter().for_each(|opening| opening.followed &= !is_once);
                node.stir(id);
                Stage::Named(page)
            }
            // The exchange has given up on the work list.
            Stage::Named(_) if is_once => Stage::Done,
            Stage::Failed if is_once => Stage::Done,
            Stage::Failed => after(Rest::Unknown),
            Stage::Fetched(LoadedParts { through, rest, .. }) => {
                let is_unasked = node.host().note(Past::NOTE).is_none();
                let new = Past {
                    lost_ms: past.lost_ms.filter(|_| rest != Rest::Nothing),
                    is_whole: is_unasked && through.is_none() && rest == Rest::Nothing,
                    through: through.unwrap_or_else(|| past.through.clone()),
                };
                if new == past {
                    node.stir(id);
                    after(rest)
                } else {
                    let go_on = move |follower: &mut Self, node: &mut Node, saved: Result<bool, Deferral>| {
                        // This exchange has made its offers, so the sync must go round again.
                        if let Some(sync) = node.opening_mut(id).and_then(|it| it.sync.as_mut()) {
                            sync.is_stale |= matches!(saved, Ok(true));
                        }
                        follower.past.0.insert(id, saved.map_or(Stage::Failed, |_| after(rest)));
                        node.stir(id);
                    };
                    let wall_ms = node.wall_ms();
                    node.job(Class::Bulk, move |host| new.save(host, wall_ms), go_on);
                    Stage::Busy
                }
            }
            stage => stage,
        };
        let must_wait = match next {
            Stage::Resting { until_ms } => is_once || until_ms == 0,
            Stage::Done => false,
            _ => true,
        };
        self.past.0.insert(id, next);
        must_wait
    }

    pub fn on_loaded_parts(&mut self, node: &mut Node, id: LinkId, page: LoadedParts) {
        let Some(stage @ Stage::Busy) = self.past.0.get_mut(&id) else { return };
        node.stir(id);
        if page.parts.is_empty() {
            *stage = Stage::Fetched(page);
        } else if node.is_whole() {
            // It gets whole packs, and those have yet to come.
            *stage = Stage::Fetched(LoadedParts { through: None, rest: Rest::Unknown, ..page });
        } else {
            *stage = Stage::Told(page);
        }
    }
}
