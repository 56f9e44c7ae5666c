//! Whose turn it is to leap. A leap is a restart, and after a split a whole side may need one.
//!
//! Each plant names one of those that must leap, and a ready plant leaps once all in its reach name it. So each has heard of
//! a leap before it begins, and names no other plant until that one is ready again.

use super::turns::{Facts, STALE_TURNS};
use super::words::Words;
use std::collections::BTreeMap;
use twinlaw_history::WriterId;

/// A plant that has gone away to leap is awaited for this many turns.
const AWAY_TURNS: u64 = 4;

#[derive(Default)]
pub(super) struct Leaps {
    /// The other plants that must leap, and when each was last in reach.
    seen_ms: BTreeMap<WriterId, u64>,
    /// Since when this plant has had to leap, and has named the same plant.
    stuck_ms: u64,
}

impl Leaps {
    /// Names a plant in this one's word, and says whether this one may leap. If it `may_have_begun`, it keeps its turn.
    pub fn name(&mut self, facts: &Facts<'_>, words: &mut Words, may_have_begun: bool) -> bool {
        let (me, now_ms) = (facts.me.0, facts.now_ms);
        let heard = facts.in_reach.iter().filter_map(|(plant, _)| Some((plant.0, words.others.get(plant)?)));
        // In this order, a clone that need not leap does not unsay the word of one that must.
        heard.clone().for_each(|(plant, _)| _ = self.seen_ms.remove(&plant));
        self.seen_ms.extend(heard.clone().filter(|(_, word)| word.must_leap).map(|(plant, _)| (plant, now_ms)));
        self.seen_ms.retain(|_, seen_ms| now_ms < *seen_ms + AWAY_TURNS * facts.turn_ms);
        let waiting = self.seen_ms.iter().map(|(plant, seen_ms)| (*seen_ms == now_ms, *plant));
        let first = waiting.chain(words.own.must_leap.then_some((true, me))).min().map(|(_, plant)| plant);
        let leaper = if may_have_begun { Some(me) } else { first };
        if std::mem::replace(&mut words.own.leaper, leaper) != leaper || !words.own.must_leap {
            self.stuck_ms = now_ms;
        }
        let is_named = heard.map(|(_, word)| word.leaper).chain([leaper]).all(|named| named == Some(me));
        // A plant that never takes its turn must not stop the others for good.
        words.own.must_leap && (is_named || now_ms >= self.stuck_ms + STALE_TURNS * facts.turn_ms)
    }
}
