//! When the parts look at their timeouts.
//!
//! A node that has work looks many times a second. One that has long had only heartbeats, and waits for nothing, *rests*:
//! it sleeps until the first of the few deadlines that can begin new work. Anything else that happens ends the rest.

use crate::link::Link;
use crate::{Exchange, Now};
use twinlaw_history::Role;

/// The longest that a resting node sleeps, and a tablet that has nothing to try again either.
const REST_MS_MAX: u64 = 1_000;
const IDLE_TABLET_MS_MAX: u64 = 5_000;
/// Until it may rest, such a tablet looks this often once it has been quiet for as long.
const DOZING_MS: u64 = 400;
/// A longer gap between calls means that this process was paused, and its peers were not silent.
const PAUSE_MS: u64 = 1_000;

impl Exchange {
    /// Whether nothing but heartbeats has happened for a while, and every link was well at the last look.
    pub fn is_resting(&self) -> bool {
        self.may_rest && self.swept_ms >= self.node.active_ms + self.node.tuning().rest_after_ms
    }

    /// Whether this process stood still, if it was not called for this long.
    pub fn is_pause(&self, gap_ms: u64) -> bool {
        // A plant never sleeps that long, since it wakes to compare its history.
        gap_ms > PAUSE_MS + if self.node.role == Role::Tablet && self.is_resting() { IDLE_TABLET_MS_MAX } else { 0 }
    }

    /// How long a tablet has been suspended since the last call, if it has. The steady clock stops while a device sleeps.
    pub(super) fn suspended_ms(&self, now: Now) -> Option<u64> {
        let gap_ms = now.steady_ms.saturating_sub(self.node.now.steady_ms);
        let wall_gap_ms = u64::try_from(now.wall_ms - self.node.now.wall_ms).unwrap_or(0);
        let was_suspended = || self.is_pause(gap_ms) || wall_gap_ms > gap_ms + PAUSE_MS;
        (self.node.role == Role::Tablet && was_suspended()).then_some(gap_ms.max(wall_gap_ms))
    }

    pub(super) fn next_sweep_ms(&self) -> u64 {
        if !self.is_idle_tablet() {
            return self.sweep_due_ms(REST_MS_MAX);
        }
        let quiet_ms = self.swept_ms.saturating_sub(self.node.active_ms);
        let is_dozing = !self.is_resting() && quiet_ms > DOZING_MS && self.waits_for_nothing();
        self.sweep_due_ms(IDLE_TABLET_MS_MAX).max(if is_dozing { self.swept_ms + DOZING_MS } else { 0 })
    }

    fn is_idle_tablet(&self) -> bool {
        let has_delivered = || !self.node.host.needs_seal() && self.carrier.problem().is_none();
        let is_well = |link: &Link| link.opening.is_over() && link.opening.problem.is_none() && has_delivered();
        self.node.role == Role::Tablet && self.node.links.values().all(is_well)
    }

    fn sweep_due_ms(&self, rest_ms: u64) -> u64 {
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
        deadlines.into_iter().flatten().fold(self.swept_ms + rest_ms, u64::min).max(self.swept_ms + tuning.sweep_ms)
    }

    pub(super) fn sweep_if_due(&mut self) {
        let now_ms = self.node.now_ms();
        // A tablet that a ping has woken looks now, and need not wake again for that.
        if now_ms < self.sweep_due_ms(REST_MS_MAX) {
            return;
        }
        self.swept_ms = now_ms;
        self.sweep_links();
        self.sweep_stale_links();
        self.dialler.sweep(&mut self.node);
        self.end_abandoned_syncs();
        self.sweep_fallback();
        self.sweep_lag();
        self.sweep_held();
        self.sweep_streams();
        self.lone.sweep(&mut self.node, self.spread.holders(), self.arrears.as_deref());
        // A busy plant leaves most new lists to its mates.
        let sites = self.spread.sites();
        let is_pressed = self.is_pressed()
            || (sites.place().busy && self.loads.is_full() && sites.mates().any(|(_, it)| !it.place.busy));
        self.watches.sweep(&mut self.node, is_pressed);
        self.follower.sweep_links(&mut self.node);
        self.act_on_follower();
        self.sweep_gates();
        self.sweep_fitness();
        self.sweep_referrals();
        self.sweep_downloads();
        self.carrier.set_importing(self.intake.is_busy());
        self.carrier.sweep(&mut self.node, || self.held.shelf().offers());
        self.safe.forget_plants(|plant| self.roster.is_gone(plant));
        self.sweep_photos();
        self.seeking.sweep(&mut self.node);
        self.assuring.sweep(&mut self.node);
        self.sweep_arrears();
        self.cold.sweep(&mut self.node);
        self.contacts.sweep(&mut self.node);
        self.roll_calls.sweep(&mut self.node);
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
