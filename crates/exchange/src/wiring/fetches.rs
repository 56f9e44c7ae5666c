//! Starts the downloads that the fetch asks for, and answers for the tips that they were to bring.

use crate::fetch::{Haste, Next, Pressure, Streamed};
use crate::message::{ChainTip, Span, TransferId};
use crate::transfer::Purpose;
use crate::{Exchange, LinkId, Problem};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_history::{Hash, Role, Tip, WriterId};
use twinlaw_store::Spool;

impl Exchange {
    pub(super) fn is_lagging(&self) -> bool {
        self.fetch.is_lagging(&self.node)
    }

    /// Leaves so much time after each MiB of shifts that is pulled from other plants.
    pub fn space_shifts(&mut self, ms_per_mib: u64) {
        self.fetch.spacing.ms_per_mib = ms_per_mib;
    }

    /// Whether a flood or a backlog needs all the time that this plant can spare.
    pub fn is_pressed(&self) -> bool {
        self.is_flooded() || self.is_lagging()
    }

    pub(super) fn is_flooded(&self) -> bool {
        self.fetch.is_flooded(&self.node, self.spread.holders())
    }

    pub(super) fn sweep_lag(&mut self) {
        let is_swamped = self.node.role == Role::Plant && self.held.in_memory() as u64 > self.node.tuning().lag_ticks;
        if self.fetch.sweep_lag(&self.node, is_swamped) || is_swamped {
            // Without a tick that it is to keep, this plant could not answer for that writer's later ones either.
            self.held.drop_waiting(|waiting| waiting.origin.tablet.is_none() && (is_swamped || !waiting.origin.keep));
            self.act_on_held();
        }
    }

    pub(super) fn want(&mut self, link: LinkId, tip: ChainTip, haste: Haste) {
        self.fetch.want(&self.node, self.spread.holders(), link, tip, haste, None);
    }

    pub(super) fn start_pulls(&mut self) {
        let pressure = Pressure { holders: self.spread.holders(), intake: &self.intake, rests: &self.rests };
        self.fetch.start_pulls(&mut self.node, pressure, |node, id, writer, tips, haste| {
            let (link, is_own) = (&node.links[&id], writer == node.me);
            let shelve = link.peer.role() == Role::Tablet || !node.is_whole() || is_own;
            // All else that comes from a plant is taken to be in its log.
            let shelf = haste == Haste::Handed && (is_own || !link.mesh);
            let floor = tips.iter().filter_map(|tip| self.owed.floor(id, (writer, *tip))).min().flatten();
            let chains = vec![(writer, self.held.unadmitted(node, writer, shelve, floor))];
            self.downloads.open_chains(node, id, chains, shelf, Purpose::Chain { writer, tips, shelve })
        });
    }

    /// Takes a suffix that came unasked as if it had been pulled over `link`.
    pub(super) fn take_unasked(
        &mut self,
        link: LinkId,
        (writer, tip): ChainTip,
        suffix: Bytes,
        haste: Haste,
    ) -> TransferId {
        let purpose = Purpose::Chain { writer, tips: vec![tip], shelve: self.node.tablet_at(link).is_some() };
        let transfer = self.downloaded(link, purpose, Spool::from(Vec::from(suffix)));
        self.fetch.claim(&self.node, link, writer, transfer, haste);
        transfer
    }

    /// A pull has ended, and all that it brought has been dealt with. `tips` are those that the peer had offered.
    pub(super) fn on_pulled(&mut self, link: LinkId, writer: WriterId, tips: Vec<Tip>, problem: Option<Problem>) {
        if problem.is_none() {
            self.held.note_unfilled(&self.node, link, writer, &tips);
            tips.iter().for_each(|tip| self.owed.clear_floor(link, (writer, *tip)));
        }
        self.settle_owed(writer);
        if matches!(problem, Some(Problem::Unreachable(_))) {
            return;
        }
        for tip in tips {
            let waits = self.held.missing(writer, tip).map(Problem::missing);
            if self.held.outcome_of(&self.node, &self.safe, writer, tip).is_some()
                || self.held.gapless(&self.node, writer, false).contains(tip)
            {
                self.fetch.wants.forget(writer, |wanted| wanted == tip);
            }
            self.fetch.wants.forget_holder((writer, tip), link);
            let unsent = || Problem::deferred("the peer did not send what it offered");
            self.fail_unless_archived(link, (writer, tip), problem.clone().or(waits).unwrap_or_else(unsent));
        }
        // A tip that waits here is no longer wanted, but others that handed it over have yet to be asked about its gap. If it
        // waits only in memory, nothing else would ever answer a tablet.
        for (tip, other) in Vec::from_iter(self.owed.handed(writer)) {
            let waits = self.held.missing(writer, tip).is_some()
                && (self.node.tablet_at(other).is_some()
                    || self.held.outcome_of(&self.node, &self.safe, writer, tip).is_some());
            if waits || self.has_gap(other, (writer, tip)) {
                self.want(other, (writer, tip), Haste::Handed);
            }
        }
    }

    pub(super) fn on_history_hash(&mut self, link: LinkId, theirs: Hash, opening: bool) {
        if self.fetch.on_history_hash(&mut self.node, link, theirs, opening) {
            self.on_compared(link, opening);
        }
    }

    pub(super) fn on_compare(&mut self, link: LinkId, opening: bool, spans: Vec<Span>) -> Result<(), &'static str> {
        let (shown, is_over) = self.fetch.on_compare(&mut self.node, link, opening, spans)?;
        self.on_shown(link, shown, opening);
        if is_over {
            self.on_compared(link, opening);
        }
        Ok(())
    }

    pub(super) fn on_shown(&mut self, id: LinkId, tips: Vec<ChainTip>, opening: bool) {
        let snapshot = self.node.snapshot();
        for tip in tips.into_iter().filter(|(writer, tip)| !snapshot.holds_seal(*writer, *tip).is_yes()) {
            // A tablet that once had a list may have admitted this pack on top of runs whose own pack it lacks.
            self.held.expect_causes(&self.node, id, tip.0);
            if !self.fetch.is_for_stream(&mut self.node, self.spread.holders(), id, tip, opening) {
                continue;
            }
            if opening && !self.owe(id, tip, false) {
                return;
            }
            self.fetch.on_shown(&mut self.node, id, tip, opening);
        }
    }

    fn on_compared(&mut self, id: LinkId, opening: bool) {
        self.node.links.entry(id).and_modify(|link| link.opening.comparing &= !opening);
        self.start_stream(id);
        self.fetch.wants.stir();
        self.node.stir(id);
    }

    pub(super) fn start_stream(&mut self, id: LinkId) {
        let pressure = Pressure { holders: self.spread.holders(), intake: &self.intake, rests: &self.rests };
        match self.fetch.next_stream(&mut self.node, pressure, id, self.spread.sites().upstream_for(id)) {
            Next::Wait => {}
            Next::Held(tips) => {
                tips.into_iter().for_each(|(writer, _)| self.settle_owed(writer));
                self.start_stream(id);
            }
            Next::Stream { tips, everything, shelve, resends } => {
                let writers: BTreeSet<_> = tips.iter().map(|(writer, _)| *writer).collect();
                let held = |writer| {
                    if resends { Vec::new() } else { self.held.unadmitted(&self.node, writer, shelve, None) }
                };
                let chains = writers.iter().map(|writer| (*writer, held(*writer))).collect();
                let purpose = Purpose::Stream { tips, everything, shelve };
                let transfer = self.downloads.open_chains(&mut self.node, id, chains, false, purpose);
                self.fetch.wants.claim(writers, transfer, id, None);
                // A mate that is catching up itself may answer before the next sweep has seen that this plant lags.
                if self.node.link(id).is_some_and(|link| link.behind.is_catching_up()) {
                    self.sweep_lag();
                }
            }
        }
    }

    pub(super) fn on_streamed(&mut self, id: LinkId, tips: Vec<ChainTip>, everything: bool, problem: Option<Problem>) {
        match self.fetch.on_streamed(&mut self.node, id, &tips, everything, problem.is_some()) {
            Streamed::Whole => self.start_stream(id),
            Streamed::Short => {}
            Streamed::GivenUp(tips) => {
                let unsent = || Problem::deferred("the peer did not send what it showed");
                for (writer, tip) in tips {
                    let waits = self.held.missing(writer, tip).map(Problem::missing);
                    self.fail_unless_archived(id, (writer, tip), problem.clone().or(waits).unwrap_or_else(unsent));
                }
            }
        }
    }

    pub(super) fn sweep_streams(&mut self) {
        self.fetch.wants.stir();
        for id in self.node.link_ids(|link| link.behind.has_tips()) {
            self.start_stream(id);
        }
        for id in self.node.link_ids(|link| !link.behind.is_admitted()) {
            let (me, view) = (self.node.me, &self.node.view);
            // A start looks for its own ticks on the shelf too.
            let kept = Vec::from_iter(self.held.gapless(&self.node, me, true).tips());
            let is_here = |(writer, tip): ChainTip| {
                (writer == me && kept.binary_search(&tip).is_ok()) || view.holds_seal(writer, tip).is_yes()
            };
            self.node.links.get_mut(&id).expect("the link was just listed").behind.forget_admitted(is_here);
            self.node.stir(id);
        }
        self.fetch.probe_if_due(&mut self.node, self.spread.holders());
    }
}
