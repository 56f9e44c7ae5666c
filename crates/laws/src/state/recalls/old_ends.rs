//! The ends of recalls that go by dates alone, as those of laws 2 do, and what a lane shows against their dates.
//!
//! A plant with a slow clock dated such an end too early, so values from before it seem to follow it. But a plant that held
//! such a value while the recall was open has built on it. This looks for that, so that a plant can give the recall a better end.

use super::Recall;
use crate::{State, order_of};
use twinlaw_history::entry::{Action, Body, Entry, Patch, RecallEnd, Time, Voided};
use twinlaw_history::{Lane, Within};

/// Times that differ by no more than this show no wrong clock.
const AGREEING_MS_MAX: i64 = 60_000;

fn is_well_after(later: Time, earlier: Time) -> bool {
    later.unix_ms() - earlier.unix_ms() > AGREEING_MS_MAX
}

impl State {
    /// For the state of [`RECALLS`](crate::RECALLS): the recalls whose ends go by dates, of the gauges that `lane` has used.
    /// Each comes with whether a void there names it.
    pub fn old_ends<'a>(&'a self, lane: &'a State) -> Vec<(Recall<'a>, bool)> {
        if !self.decisions.recalls.has_old_ends {
            return Vec::new();
        }
        let recalls = lane.evidence.gauges.iter().flat_map(|gauge| self.recalls_of(gauge));
        let is_named = |it: &Recall<'_>| lane.decisions.voided_gauges.get(it.gauge)?.of_recall(&it.id);
        let old = recalls.filter(|it| it.end.is_some_and(|end| !end.must_be_seen));
        old.map(|it| (it, is_named(&it).is_some())).collect()
    }
}

impl Recall<'_> {
    /// The void that gives it a better end, if `lane` has a value that seems to follow its end and may not. The first
    /// `runs_before_end` of the lane's runs are known to have been written before that end.
    pub fn better_end(&self, lane: &Lane, runs_before_end: usize) -> Option<Action> {
        let end = self.end.filter(|end| !end.must_be_seen)?;
        let whole = |run: usize| Within { run, count: lane.runs()[run].run.count() };
        // Each is a plant's time, with the date of a value that it held by then.
        let mut held = Vec::from_iter(self.latest_under(lane, (0..runs_before_end).map(whole)).map(|it| (end.at, it)));
        let [open, ended] = self.voids_in(lane);
        if let Some(at) = open.iter().map(|(at, _)| *at).max() {
            held.extend(self.latest_under(lane, open.iter().map(|(_, run)| whole(*run))).map(|value| (at, value)));
        }
        // In a lane that never had the recall open, good values may have come long before the old one that this is for.
        if let Some((at, run)) = ended.into_iter().min().filter(|it| !open.is_empty() || !is_well_after(it.0, end.at)) {
            let value = self.latest_under(lane, [whole(run)]).filter(|value| is_well_after(at.max(*value), end.at));
            held.extend(value.map(|value| (at, value)));
        }
        // A clock that is shown to be wrong may be so by any amount.
        let better = held.into_iter().map(|(at, value)| match is_well_after(value, at) {
            true => RecallEnd { must_be_seen: true, ..end },
            false => RecallEnd { at: at.max(Time::saturating_from_unix_ms(value.unix_ms() + 1)), ..end },
        });
        let better = better.map(Some).fold(self.end, super::join);
        (better != self.end).then(|| Recall { end: better, ..*self }.void())
    }

    /// The times and runs of the voids that name it: those that give it no end, and those that do.
    fn voids_in(&self, lane: &Lane) -> [Vec<(Time, usize)>; 2] {
        let (mut open, mut ended) = (Vec::new(), Vec::new());
        for (index, held) in lane.runs().iter().enumerate() {
            let Some((submission, receipt)) = order_of(&held.run) else { continue };
            for step in submission.steps.iter().filter(|_| receipt.rejection.is_none()) {
                if let Action::Void { what: Voided::Recalled { recall, end, .. }, .. } = &step.action
                    && *recall == self.id
                {
                    if end.is_none() { &mut open } else { &mut ended }.push((receipt.at, index));
                }
            }
        }
        [open, ended]
    }

    /// The latest date among the values of its gauge that are under `tops`, and that it does not cover.
    fn latest_under(&self, lane: &Lane, tops: impl IntoIterator<Item = Within>) -> Option<Time> {
        let runs = lane.runs().iter().zip(lane.covered(tops));
        let dates = runs.flat_map(|(held, count)| {
            held.run.decoded().take(count as usize).filter_map(|(entry, _)| match entry {
                Entry::Patch(Patch { at, body: Body::Measure(it), .. }) if it.gauge == Some(self.gauge) => {
                    Some(at).filter(|at| !self.covers(*at, &held.run.header().seen))
                }
                _ => None,
            })
        });
        dates.max()
    }
}
