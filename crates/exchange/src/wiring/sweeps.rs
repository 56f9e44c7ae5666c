//! When the parts look at their timeouts.
//!
//! A node that has work looks many times a second. One that has long had only heartbeats, and waits for nothing, *rests*:
//! it sleeps until the first of the few deadlines that can begin new work. Anything else that happens ends the rest.

use crate::Exchange;
use crate::link::Link;
use twinlaw_history::Role;

/// The longest that a resting node sleeps.
const REST_MS_MAX: u64 = 1_000;
/// A longer gap between calls means that this process was paused, and its peers were not silent.
const PAUSE_MS: u64 = 1_000;

impl Exchange {
    /// Whether nothing but heartbeats has happened for a while, and every link was well at the last look.
    pub fn is_resting(&self) -> bool {
        self.may_rest && self.swept_ms >= self.node.active_ms + self.node.tuning().rest_after_ms
    }

    pub(super) fn is_pause(&self, gap_ms: u64) -> bool {
        // A plant never sleeps that long, since it wakes to compare its history.
        gap_ms > PAUSE_MS + if self.node.role == Role::Tablet && self.is_resting() { REST_MS_MAX } else { 0 }
    }

    pub(super) fn next_sweep_ms(&self) -> u64 {
        let (node, tuning) = (&self.node, self.node.tuning());
        if !self.is_resting() {
            return self.swept_ms
                + if self.held.has_just_deferred(node) { tuning.busy_sweep_ms } else { tuning.sweep_ms };
        }
        let deadlines = [
            self.fetch.probe_due_ms(node),
            self.dialler.due_ms(self.swept_ms),
            self.fallback.due_ms(node, self.swept_ms),
        ];
        deadlines.into_iter().flatten().fold(self.swept_ms + REST_MS_MAX, u64::min).max(self.swept_ms + tuning.sweep_ms)
    }

    pub(super) fn sweep_if_due(&mut self) {
        let now_ms = self.node.now_ms();
        if now_ms < self.next_sweep_ms() {
            return;
        }
        self.swept_ms = now_ms;
        self.sweep_links();
        self.dialler.sweep(&mut self.node);
        self.sweep_fallback();
        self.sweep_lag();
        self.sweep_held();
        self.sweep_streams();
        self.lone.sweep(&mut self.node, self.spread.holders(), self.arrears.as_deref());
        self.watches.sweep(&mut self.node);
        self.follower.sweep_links(&mut self.node);
        self.act_on_follower();
        self.sweep_gates();
        self.sweep_referrals();
        self.sweep_downloads();
        self.carrier.sweep(&mut self.node, || self.held.shelf().offers());
        self.sweep_photos();
        self.sweep_arrears();
        self.cold.sweep(&mut self.node);
        self.may_rest = now_ms >= self.node.active_ms + self.node.tuning().rest_after_ms && self.waits_for_nothing();
    }

    fn waits_for_nothing(&self) -> bool {
        let is_settled = |link: &Link| link.is_settled(self.node.now_ms());
        self.node.host.is_ready()
            && self.detours.is_idle()
            && self.syncs.is_idle()
            && self.held.is_idle()
            && self.cold.is_idle()
            && self.spread.holders().len() == 0
            && self.node.links.values().all(is_settled)
    }
}
