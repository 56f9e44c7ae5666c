//! Tells peers whether this plant is fit, and keeps this node from waiting for a plant that is not.

use crate::message::Message;
use crate::{Exchange, LinkId, Problem, Unfit};
use std::collections::BTreeSet;
use twinlaw_history::Role;

/// A plant keeps up if it is known to hold all that this one did so long ago, beyond two tallies.
const KEEPING_UP_MS: u64 = 1_000;
/// While most plants keep up, no shift waits to settle for a plant that is so far behind. A storm leaves none that far.
const TRAILING_MS: u64 = 60_000;
/// How long a stop waits for the others to take over, and how long they take beyond two round trips to choose new keepers.
const HANDOVER_MS_MAX: u64 = 2_000;
const NEW_KEEPERS_MS: u64 = 100;

impl Exchange {
    /// Why this plant leaves its roles to the others, if it does.
    pub fn unfit(&self) -> Option<Unfit> {
        self.fitness.unfit()
    }

    /// Whether this plant has been stalled for so long that its callers should go to another.
    pub fn turns_callers_away(&self) -> bool {
        self.fitness.has_long_stalled(self.node.now_ms()) && self.has_a_fit_peer()
    }

    fn has_a_fit_peer(&self) -> bool {
        self.plants().any(|plant| plant.responsive && plant.ready && plant.unfit.is_none())
    }

    /// Gives this plant's roles to the others for good. Call it until it says that a stop would cost them nothing more.
    pub fn hand_over(&mut self) -> bool {
        let now_ms = self.node.now_ms();
        if self.node.role != Role::Plant || self.is_resting() || !self.has_a_fit_peer() {
            return true;
        }
        let taken_ms = now_ms - self.fitness.begin_stopping(now_ms);
        let round_trip_ms = self.node.plants().filter_map(|link| link.pulse.least_round_trip_ms()).max().unwrap_or(0);
        let has_work = !self.spread.sites().tree().children.is_empty() || self.waiting_syncs() > 0;
        taken_ms >= HANDOVER_MS_MAX || (!has_work && taken_ms >= NEW_KEEPERS_MS + 2 * round_trip_ms)
    }

    pub(super) fn advance_fitness(&mut self) {
        if self.node.role != Role::Plant {
            return;
        }
        self.fitness.look(self.node.host.store().standstill(), self.node.tuning().stall_ms, self.node.now_ms());
        let unfit = self.fitness.unfit();
        if std::mem::replace(&mut self.fitness.told, unfit) != unfit {
            match unfit {
                Some(Unfit::Stalled) => tracing::error!(cause = %Unfit::Stalled, "this plant is unfit"),
                Some(Unfit::Stopping) => tracing::info!("handing over to the other plants"),
                None => tracing::info!("this plant is fit again"),
            }
            self.node.link_ids(|link| link.greeted).into_iter().for_each(|id| self.tell_fitness(id));
            self.tell_of_unsaved_history(self.node.link_ids(|link| link.greeted && !link.mesh));
            self.spread.on_sweep(&self.node);
        }
        if self.canvasses.has_news() {
            self.sweep_fitness();
        }
    }

    /// Why tablets should take their work to another plant. A restart is over before they would have moved.
    pub(super) fn cause_to_leave(&self) -> Option<Unfit> {
        self.unfit().filter(|unfit| *unfit == Unfit::Stalled && self.has_a_fit_peer())
    }

    pub(super) fn tell_fitness(&mut self, id: LinkId) {
        match self.node.link(id) {
            Some(link) if link.mesh => self.node.send(id, &Message::Unfit(self.unfit())),
            Some(link) if link.once && self.cause_to_leave().is_some() => {
                self.node.send(id, &Message::Unfit(self.unfit()))
            }
            _ => {}
        }
    }

    pub(super) fn on_unfit(&mut self, id: LinkId, unfit: Option<Unfit>) {
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        if link.mesh {
            link.unfit = unfit;
            self.spread.on_sweep(&self.node);
        } else if let Some(unfit) = unfit.filter(|_| link.opening.sync.as_ref().is_some_and(|it| !it.spares.is_empty()))
        {
            let problem = Problem::deferred(format!("by {}: {unfit}", link.peer.name()));
            self.node.note_problem(id, &problem);
            self.hang_up(id, "this sync goes to another plant");
        }
    }

    pub(super) fn sweep_fitness(&mut self) {
        if self.turns_callers_away() {
            for id in self.node.link_ids(|link| link.once && link.greeted && link.address.is_none()) {
                self.close(id, &Unfit::Stalled.to_string());
            }
        }
        if self.canvasses.is_empty() && !self.safe.has_overdue(self.node.now_ms()) {
            return;
        }
        let is_calm = self.fetch.wants.len() as u64 <= self.node.tuning().flood_suffixes && self.do_most_keep_up();
        self.safe.ask_further_plants(&mut self.node, is_calm);
        let (holders, site) = (self.spread.holders(), self.spread.sites().place().site);
        for tip in self.canvasses.sweep(&mut self.node, site, |tip| holders.is_spreading(tip), is_calm) {
            self.spread.pass_over_stragglers(tip);
        }
    }

    /// How long each plant in reach has lacked something that this one holds, as far as the tallies show.
    fn lags_ms(&self) -> impl Iterator<Item = (LinkId, u64)> {
        let lag_ms = |id| self.lack_of(self.node.links[&id].peer.id()).map_or(0, |lack| lack.age_ms);
        self.node.nearest_plants().into_iter().map(move |id| (id, lag_ms(id)))
    }

    /// Whether whatever is late is some plant's own trouble, and not the whole fleet's.
    fn do_most_keep_up(&self) -> bool {
        let limit_ms = KEEPING_UP_MS + 2 * self.tally_gap_ms();
        self.lags_ms().map(|(_, lag_ms)| if lag_ms <= limit_ms { 1 } else { -1 }).sum::<i64>() >= 0
    }

    /// The plants that no shift waits for, though they are in reach and have not said that they are unfit.
    pub(super) fn trailing_plants(&self) -> BTreeSet<LinkId> {
        if self.spread.holders().len() == 0 {
            return BTreeSet::new();
        }
        // A plant that has been away is working off its backlog, and is waited for.
        let is_trailing = |(id, lag_ms): &(LinkId, u64)| {
            (*lag_ms).min(self.node.now_ms() - self.node.links[id].greeted_ms) >= TRAILING_MS
        };
        let trailing = BTreeSet::from_iter(self.lags_ms().filter(is_trailing).map(|(id, _)| id));
        if trailing.is_empty() || self.do_most_keep_up() { trailing } else { BTreeSet::new() }
    }
}
