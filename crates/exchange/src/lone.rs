//! The suffixes in this plant's log that no other plant is known to have, and which of its ticks build on them.
//!
//! A keeper may shelve a tick that it cannot admit. That copy is of use only if the tick's causes outlive this plant's
//! disk too. Nearly always they came from another plant, or got to one before the tick did, so nothing waits for this.

use crate::arrears::Arrears;
use crate::level::FIRST_TIP;
use crate::message::{ChainTip, Message, hand};
use crate::spread::holders::Holders;
use crate::{Commit, LinkId, Node, Tuning};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::{Role, SealNumber, Tip, WriterId};
use twinlaw_store::{SealFacts, Verified};

/// The most that the nearest plant is asked about at once.
const ASKED_MAX: usize = 256;
const UNNEEDED: SealNumber = SealNumber(u64::MAX);
/// The contents of a larger suffix are not kept in memory.
const REMEMBERED_BYTES_MAX: u64 = 16 << 10;

struct Suffix {
    contents: Option<Arc<Verified>>,
    /// This plant's first tick that builds on it.
    needed_from: SealNumber,
    /// It stands for an earlier commit too. Only the last counts as spreading, so ticks may build on the first.
    is_repeated: bool,
    since_ms: u64,
}

#[derive(Default)]
pub(crate) struct Lone {
    suffixes: BTreeMap<ChainTip, Suffix>,
    /// Some plant has admitted all that the log had at this start.
    has_shared_start: bool,
    /// When a plant last left, which may have been the only other with some suffix and may have lost its disk.
    doubted_ms: Option<u64>,
    asked_ms: u64,
}

impl Lone {
    /// Whether all that this plant's chain builds on, through `tip`, is known to be in other plants' logs too.
    pub fn has_shared_causes(&self, tip: Tip) -> bool {
        let is_needed = |suffix: &Suffix| suffix.needed_from <= tip.number;
        self.has_shared_start && self.doubted_ms.is_none() && !self.suffixes.values().any(is_needed)
    }

    pub fn on_plant_left(&mut self, now_ms: u64) {
        self.doubted_ms = Some(now_ms);
    }

    /// A commit is seen before its origin is, so each counts as lone until [`Lone::note_shared`] says otherwise.
    /// A tick of this plant that `is_fetched` is from an earlier life, and any later one may follow it.
    pub fn on_commit(
        &mut self,
        node: &Node,
        Commit { suffix, .. }: &Commit,
        holders: &Holders,
        is_fetched: impl Fn(Tip) -> bool,
    ) {
        if node.role() != Role::Plant || suffix.parts().next().is_none() {
            return;
        }
        let is_new_tick =
            |seal: &&SealFacts| seal.writer == node.me() && node.host().is_ready() && !is_fetched(seal.tip);
        let (own, lone) = (suffix.seals().first().filter(is_new_tick), &mut self.suffixes);
        let Tuning { lone_remembered, lone_separate, .. } = *node.tuning();
        let is_remembered = lone.len() < lone_remembered as usize && suffix.size_bytes() <= REMEMBERED_BYTES_MAX;
        for seal in suffix.seals().iter().filter(|seal| own.is_none() || seal.writer != node.me()) {
            let earlier = seal.previous.filter(|_| lone.len() >= lone_separate as usize);
            let earlier = earlier.and_then(|previous| lone.remove(&(seal.writer, previous)));
            let contents = (is_remembered && earlier.is_none()).then(|| suffix.clone());
            let is_repeated = earlier.is_some();
            let needed_from =
                if seal.writer == node.me() { SealNumber(0) } else { earlier.map_or(UNNEEDED, |it| it.needed_from) };
            if !seal.more || is_repeated || needed_from != UNNEEDED || lone.len() >= lone_separate as usize {
                // A file may repeat a suffix that is here already.
                let new = Suffix { contents, needed_from, is_repeated, since_ms: node.now_ms() };
                let known = lone.entry((seal.writer, seal.tip)).and_modify(|it| it.is_repeated = true).or_insert(new);
                known.needed_from = known.needed_from.min(needed_from);
            }
        }
        let Some(own) = own.filter(|_| !lone.is_empty()) else { return };
        // An adoption is not made on the settled lanes.
        let avoids_spreading = !suffix.has_adoptions();
        for ((writer, tip), earlier) in lone.iter_mut().filter(|(_, it)| it.needed_from > own.tip.number) {
            let is_avoided = avoids_spreading && !earlier.is_repeated && holders.is_spreading((*writer, *tip));
            if !is_avoided && earlier.contents.as_ref().is_none_or(|contents| suffix.may_build_on(contents)) {
                earlier.needed_from = own.tip.number;
            }
        }
    }

    /// The plant on this link has this chain in its log through `tip`, and so all of its causes.
    pub fn note_shared(&mut self, node: &Node, link: LinkId, writer: WriterId, tip: Tip) {
        if node.link(link).is_some_and(|link| link.peer.id() != node.me()) {
            let is_covered = |lone: Tip| lone == tip || node.view().descends(writer, tip, lone).is_yes();
            let chain = (writer, FIRST_TIP)..=(writer, tip);
            self.suffixes.extract_if(chain, |(_, lone), _| is_covered(*lone)).for_each(drop);
        }
    }

    /// A plant that fetches a small suffix in a stream does not say so, and an answer can be lost with its link.
    pub fn sweep(&mut self, node: &mut Node, holders: &Holders, arrears: Option<&Arrears>) {
        let now_ms = node.now_ms();
        self.doubted_ms.take_if(|ms| arrears.is_some_and(|it| it.is_confirmed_through(*ms, node.me())));
        self.has_shared_start = self.has_shared_start || node.plants().any(|link| link.opening.is_peer_level());
        if self.suffixes.is_empty() || now_ms < self.asked_ms + node.tuning().lone_ask_ms {
            return;
        }
        self.asked_ms = now_ms;
        let is_unanswered = |((writer, tip), it): &(&ChainTip, &Suffix)| {
            now_ms >= it.since_ms + node.tuning().lone_ask_ms && !holders.is_spreading((*writer, *tip))
        };
        let unanswered = self.suffixes.iter().rev().filter(is_unanswered).take(ASKED_MAX);
        let offers: Vec<_> = unanswered.map(|((writer, tip), _)| hand(*writer, *tip)).collect();
        if let Some(link) = node.nearest_plants().first().filter(|_| !offers.is_empty()) {
            node.send(*link, &Message::Offers(offers));
        }
    }
}
