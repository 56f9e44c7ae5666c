//! When a suffix stops spreading: once every plant has it, or those that lack it are given up on.

use super::Spreading;
use crate::{Exchange, Notice, Output};

/// A plant that lacks a suffix which an order waits for is out of reach once it has announced nothing for this long,
/// or once it has been for this long both slow and among the last tenth of the plants to get it. In a storm every plant
/// has a long queue, and building on what one lacks would only put all later ticks behind that queue.
const STALLED_MS: u64 = 5_000;
const LAGGING_MS: u64 = 10_000;
/// A plant is slow if it takes longer than this over each large suffix.
const SLOW_SUFFIX_MS: u64 = 200;
/// Giving up on a plant that was only stalled keeps all ticks from it until it has every suffix that it lacked. So it is
/// waited for about as long as importing them would take it: this much more for each that is spreading, up to a limit.
const PATIENCE_MS_PER_SUFFIX: u64 = 20;
const PATIENCE_MS_MAX: u64 = 60_000;
/// After this long, a suffix is settled whoever lacks it.
const SPREAD_MS: u64 = 300_000;

/// How quickly another plant admits large suffixes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Pace {
    announced_ms: u64,
    /// Each announcement moves it on, up to the present. It falls behind while the plant is slow.
    earned_ms: u64,
}

impl Pace {
    pub fn on_announcement(&mut self, now_ms: u64) {
        self.announced_ms = now_ms;
        self.earned_ms = now_ms.min(self.earned_ms.max(now_ms.saturating_sub(2 * LAGGING_MS)) + SLOW_SUFFIX_MS);
    }
}

impl Exchange {
    pub(crate) fn sweep_spread(&mut self) {
        let now_ms = self.now.steady_ms;
        let mesh = self.spread.mesh.iter().filter_map(|id| Some((*id, self.links.get(id)?)));
        let in_reach = mesh.filter(|(_, link)| link.peer_ready && link.is_responsive(now_ms));
        let in_reach: Vec<_> = in_reach.map(|(id, link)| (id, link.pace)).collect();
        let (had, since_ms) = self.spread.reach;
        let patience_ms = (self.spread.len() as u64 * PATIENCE_MS_PER_SUFFIX).min(PATIENCE_MS_MAX);
        let (stalled_ms, lagging_ms) = (STALLED_MS + patience_ms, LAGGING_MS + patience_ms);
        if in_reach.len() < had && now_ms < since_ms + patience_ms {
            return;
        }
        self.spread.reach = (in_reach.len(), now_ms);
        let (stalled, tenth) = (
            in_reach.iter().filter(|(_, pace)| now_ms >= pace.announced_ms + stalled_ms).count(),
            in_reach.len().div_ceil(10),
        );
        let settled = self.spread.spreading.extract_if(.., |_, spreading| {
            if now_ms >= spreading.since_ms + SPREAD_MS {
                return true;
            }
            // This spares a storm's thousands the closer look.
            if spreading.holders.len() + stalled + tenth < in_reach.len() {
                return false;
            }
            let mut lacking = in_reach.iter().filter(|(link, _)| !spreading.holders.contains(link));
            let Some(hurried_ms) = spreading.hurried_ms else { return lacking.next().is_none() };
            let moving = lacking.filter(|(_, pace)| now_ms < hurried_ms.max(pace.announced_ms) + stalled_ms);
            let (moving, earned_ms) = moving.fold((0, 0), |(count, ms), (_, pace)| (count + 1, pace.earned_ms.max(ms)));
            let nearly_ms = (moving <= tenth).then(|| *spreading.nearly_ms.get_or_insert(now_ms));
            moving == 0 || nearly_ms.is_some_and(|nearly_ms| now_ms >= nearly_ms.max(earned_ms) + lagging_ms)
        });
        for (tip, Spreading { range, parts, .. }) in settled {
            self.spread.places.remove(&(range.start, tip));
            self.out.push_back(Output::Notice(Notice::Settled { start: Some(range.start), parts }));
        }
    }
}
