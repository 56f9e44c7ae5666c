//! Sharing a busy plant's tablets over its site.
//!
//! A plant at which many syncs are waiting answers a tablet's hello with the address of a site mate that has fewer. The
//! tablet makes its whole sync there, and comes back if that fails. A referral costs the tablet a second handshake, so a
//! plant that keeps up makes none.

use crate::LinkId;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::WriterId;

/// A busy plant has less time for tablets, so each of its syncs counts this many times.
const BUSY_WEIGHT: u64 = 12;
/// And it serves one at a time: it refers a sync that makes this many.
const BUSY_QUEUE: u64 = 2;
/// For this long, a tablet that was referred may not show in its new plant's report.
const UNDER_WAY_MS: u64 = 250;
/// After a referral has failed, the tablet takes no other from that plant for this long.
const DISTRUST_MS: u64 = 3_600_000;

#[derive(Default)]
struct Mate {
    /// The syncs that it last said were waiting for it.
    queue: u64,
    referred_ms: VecDeque<u64>,
}

/// A plant's side.
pub(crate) struct Loads {
    /// It refers no tablet while fewer syncs than this wait for it.
    queue_min: u64,
    mates: BTreeMap<LinkId, Mate>,
    reported: u64,
}

fn weighed(queue: u64, is_busy: bool) -> u64 {
    queue.saturating_add(1).saturating_mul(if is_busy { BUSY_WEIGHT } else { 1 })
}

impl Loads {
    pub fn new(queue_min: u64) -> Loads {
        Loads { queue_min, mates: BTreeMap::new(), reported: 0 }
    }

    pub fn on_report(&mut self, link: LinkId, queue: u64) {
        self.mates.entry(link).or_default().queue = queue;
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.mates.remove(&link);
    }

    /// What to tell the mates, if it has changed. A short queue counts as none, so a quiet site says nothing.
    pub fn report(&mut self, queue: u64) -> Option<u64> {
        let queue = if queue < self.queue_min / 2 { 0 } else { queue };
        (std::mem::replace(&mut self.reported, queue) != queue).then_some(queue)
    }

    /// The mate to send the next tablet to, if any would serve it sooner. Each comes with whether it is busy with orders.
    pub fn choose(
        &mut self,
        queue: u64,
        is_busy: bool,
        mates: impl Iterator<Item = (LinkId, bool)>,
        now_ms: u64,
    ) -> Option<LinkId> {
        let weigh = |(link, is_busy)| {
            let mate = self.mates.entry(link).or_default();
            while mate.referred_ms.pop_front_if(|at_ms| now_ms >= *at_ms + UNDER_WAY_MS).is_some() {}
            (weighed(mate.queue.saturating_add(mate.referred_ms.len() as u64), is_busy), link)
        };
        let (theirs, link) = mates.map(weigh).min()?;
        let queue_min = if is_busy { self.queue_min.min(BUSY_QUEUE) } else { self.queue_min };
        let is_better = queue >= queue_min && theirs.saturating_add(self.queue_min / 2) < weighed(queue, is_busy);
        is_better.then(|| self.mates.entry(link).or_default().referred_ms.push_back(now_ms)).map(|()| link)
    }
}

/// A sync that has been referred.
pub(crate) struct Detour {
    /// The plant that referred it, and where it was reached.
    pub home: (WriterId, String),
    pub mate: WriterId,
    /// When to give up on the mate, unless it has answered.
    pub deadline_ms: u64,
}

/// A tablet's side.
#[derive(Default)]
pub(crate) struct Detours {
    /// By the link to the mate.
    open: BTreeMap<LinkId, Detour>,
    /// The plants whose referrals have failed, and when.
    failed_ms: BTreeMap<WriterId, u64>,
}

impl Detours {
    /// A sync is referred once at most.
    pub fn may_be_referred(&self, link: LinkId, plant: WriterId, now_ms: u64) -> bool {
        !self.open.contains_key(&link) && self.failed_ms.get(&plant).is_none_or(|at_ms| now_ms >= at_ms + DISTRUST_MS)
    }

    pub fn begin(&mut self, link: LinkId, detour: Detour) {
        self.open.insert(link, detour);
    }

    /// Whether this is the link of a referral, and someone other than the mate has answered.
    pub fn is_wrong_peer(&self, link: LinkId, peer: WriterId) -> bool {
        self.open.get(&link).is_some_and(|detour| detour.mate != peer)
    }

    pub fn overdue(&self, now_ms: u64) -> Vec<LinkId> {
        self.open.iter().filter(|(_, detour)| now_ms >= detour.deadline_ms).map(|(link, _)| *link).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The address to go back to, if this is the link of a referral that `has_failed`.
    pub fn end(&mut self, link: LinkId, has_failed: bool, now_ms: u64) -> Option<String> {
        let (plant, address) = self.open.remove(&link).filter(|_| has_failed)?.home;
        self.failed_ms.retain(|_, at_ms| now_ms < *at_ms + DISTRUST_MS);
        self.failed_ms.insert(plant, now_ms);
        Some(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where 600 tablets go that come in one second, when none is served meanwhile. The plant itself is first.
    fn shared_out(is_busy: bool, mut queues: [u64; 4]) -> [u64; 4] {
        let mut loads = Loads::new(8);
        for tablet in 0..600 {
            if tablet % 30 == 0 {
                (1..4).for_each(|mate| loads.on_report(LinkId(mate), queues[mate as usize]));
            }
            let mate = loads.choose(queues[0], is_busy, (1..4).map(|mate| (LinkId(mate), false)), tablet * 1_000 / 600);
            queues[mate.map_or(0, |link| link.0 as usize)] += 1;
        }
        queues
    }

    #[test]
    fn a_flood_is_shared_by_how_much_each_plant_has_to_do() {
        let [own, first, second, swamped] = shared_out(false, [0, 0, 60, 900]);
        assert!(first.abs_diff(second) < 30 && own.abs_diff(first) < 80 && swamped == 900, "{own} {first} {second}");
        let [own, first, ..] = shared_out(true, [0; 4]);
        assert!(own * 2 < first, "{own} {first}");
    }

    #[test]
    fn a_plant_that_keeps_up_refers_nobody_and_says_nothing() {
        let mut loads = Loads::new(8);
        assert_eq!(loads.choose(7, false, [(LinkId(1), false)].into_iter(), 0), None);
        let busy = [1, 2].map(|queue| loads.choose(queue, true, [(LinkId(1), false)].into_iter(), 0));
        assert_eq!(busy, [None, Some(LinkId(1))]);
        assert_eq!([1, 3, 20, 20, 2, 0].map(|queue| loads.report(queue)), [None, None, Some(20), None, Some(0), None]);
    }
}
