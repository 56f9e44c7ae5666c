//! What a seed draws before it starts. Each leaves out about half of the kinds of fault, since a mix of all of them
//! seldom lets any one get far.

use super::{Run, Theme, faults, followers, stamps, work};
use crate::{NodeId, Site, Timing, draw_tuning};
use fastrand::Rng;
use twinlaw_exchange::Tuning;
use twinlaw_history::Role;

/// One seed in this many has a large fleet, and one has work in large amounts. Each costs several times as much to run.
const LARGE_ODDS: u8 = 8;
/// The longest delay between two sites, one way.
const SITES_SPAN_MS: u64 = 105;

/// Its name in the tally. It returns `None` if there was no node to do it to.
pub(super) type Action = (&'static str, fn(&mut Run) -> Option<()>);

pub(super) struct Shape {
    pub actions: usize,
    /// The parts in work at any one time. New ones replace them as the run goes on.
    pub parts: usize,
    /// One measurement in this many fails.
    pub failure_odds: u32,
    /// The longest that a fault lasts.
    pub outage_ms: u64,
    /// One answered call in this many is followed at once by the loss of its node's power, or disk.
    pub sudden_odds: Option<u32>,
    pub loses_disks: bool,
    pub has_eras: bool,
    pub has_budgets: bool,
    /// How many more times the work may be more than a batch takes.
    pub overflows: u8,
    pub theme: Option<Theme>,
    gap_ms: u64,
    /// Each action as often as its weight.
    deck: Vec<Action>,
}

pub(super) fn among<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// A quarter have the defaults, and a quarter have none of them.
fn draw_timers(rng: &mut Rng) -> Tuning {
    let kept_percent = among(rng, &[0, 50, 75, 100]);
    draw_tuning(rng, kept_percent)
}

impl Shape {
    pub fn draw(rng: &mut Rng, theme: Option<Theme>) -> Shape {
        let (mut deck, loses_disks) = (Vec::new(), rng.bool());
        for (weight, action) in work::ACTIONS {
            deck.extend(std::iter::repeat_n(*action, weight * among(rng, &[1, 2, 2, 4])));
        }
        let severity = among(rng, &[0, 1, 1, 2, 2, 4, 4, 8]);
        for action in faults::ACTIONS.iter().chain(faults::LOSSES.iter().filter(|_| loses_disks)) {
            deck.extend(std::iter::repeat_n(*action, severity * among(rng, &[0, 0, 1, 3])));
        }
        let themed =
            faults::ACTIONS.iter().chain(faults::LOSSES).filter(|it| theme.is_some_and(|theme| theme.has(it.0)));
        themed.for_each(|action| deck.extend(std::iter::repeat_n(*action, among(rng, &[4, 8, 16]))));
        let has_eras =
            matches!(theme, Some(Theme::Eras | Theme::Photos)) || (theme == Some(Theme::Stamps) && rng.bool());
        for action in super::eras::FAULTS.iter().filter(|_| has_eras) {
            deck.extend(std::iter::repeat_n(*action, among(rng, &[0, 0, 3, 8])));
        }
        for action in super::sick::FAULTS.iter().filter(|_| theme == Some(Theme::Sick)) {
            deck.extend(std::iter::repeat_n(*action, among(rng, &[2, 4, 12])));
        }
        let has_budgets = theme == Some(Theme::Budgets) || (theme == Some(Theme::Photos) && rng.bool());
        for action in super::budgets::WORK.iter().filter(|_| has_budgets) {
            deck.extend(std::iter::repeat_n(*action, deck.len() / among(rng, &[6, 16])));
        }
        if theme == Some(Theme::Photos) {
            deck.extend(std::iter::repeat_n(super::patches::PHOTOGRAPH, deck.len() / 4));
        }
        if theme == Some(Theme::Stamps) {
            let share = deck.len() / 16;
            for (shares, action) in [(2, stamps::STAMP), (1, stamps::WITHDRAW), (3, followers::FOLLOW)] {
                deck.extend(std::iter::repeat_n(action, shares * share));
            }
        }
        if theme == Some(Theme::Beats) {
            deck.extend(std::iter::repeat_n(super::beats::FAULT, deck.len() / 16));
        }
        Shape {
            has_eras,
            has_budgets,
            actions: if rng.u8(..8) == 0 { rng.usize(60..150) } else { rng.usize(15..60) },
            parts: rng.usize(1..6),
            failure_odds: among(rng, &[4, 20, 100]),
            outage_ms: among(rng, &[100, 1_000, 3_000, 10_000, 40_000]),
            sudden_odds: (severity > 0 && rng.u8(..3) == 0).then(|| among(rng, &[5, 20])),
            loses_disks,
            overflows: if rng.u8(..LARGE_ODDS) == 0 { 2 } else { 0 },
            theme,
            gap_ms: among(rng, &[30, 200, 1_000, 2_000]),
            deck,
        }
    }

    /// Actions come in bursts, so that they race.
    pub fn draw_gap_ms(&self, rng: &mut Rng) -> u64 {
        let longest_ms = among(rng, &[3, 30, self.gap_ms]);
        rng.u64(..=longest_ms)
    }

    pub fn draw_action(&self, rng: &mut Rng) -> Action {
        among(rng, &self.deck)
    }
}

impl Run {
    pub(super) fn build_fleet(&mut self) {
        let rng = &mut self.rng;
        self.world.timing = Timing {
            latency_ms: among(rng, &[0, 5, 30, 110]),
            jitter_ms: among(rng, &[1, 5, 40]),
            bytes_per_ms: among(rng, &[200, 2_500, 100_000]),
            job_ms: among(rng, &[1, 5, 20]),
            stall_odds: among(rng, &[10, 100]),
            stall_ms: among(rng, &[20, 100, 600]),
        };
        // Long stalls and slow lines would break most beats.
        if self.shape.theme == Some(Theme::Beats) && rng.u8(..4) > 0 {
            self.world.timing =
                Timing { jitter_ms: 1, bytes_per_ms: 100_000, job_ms: 1, stall_ms: 20, ..self.world.timing };
        }
        tracing::info!("{:?}", self.world.timing);
        let is_large = rng.u8(..LARGE_ODDS) == 0 || matches!(self.shape.theme, Some(Theme::Sites | Theme::Beats));
        let plants = if is_large { rng.usize(6..=12) } else { among(rng, &[1, 2, 2, 3, 3, 3, 4, 5]) };
        let tablets = rng.usize(1..=5);
        self.world.tuning = draw_timers(rng);
        if self.shape.theme == Some(Theme::Beats) {
            self.world.tuning.relay_gather_ms = super::beats::PERIOD_MS;
        }
        tracing::info!("{:?}", self.world.tuning);
        self.plants = (0..plants).map(|index| self.enrol(&format!("plant-{index}"), Role::Plant)).collect();
        self.tablets = (0..tablets).map(|index| self.enrol(&format!("tablet-{index}"), Role::Tablet)).collect();
        self.draw_sites();
        self.draw_archives();
        self.draw_budgets();
        let is_mesh = self.rng.bool();
        for (index, plant) in self.plants.clone().into_iter().enumerate().filter(|_| plants > 1) {
            // In a tree the first plant often has no peer, like that of a fleet that grew from one.
            let peers = match (is_mesh, index) {
                (true, _) => self.plants.clone(),
                (false, 0) => self.plants[1..1 + self.rng.usize(..2)].to_vec(),
                (false, _) => vec![self.plants[self.rng.usize(..index)]],
            };
            self.world.set_peers(plant, &peers);
            if self.one_in(8) {
                self.world.config(plant).keepers = vec![format!("plant-{}", (index + 1) % plants)];
                self.check.on_keepers_named(self.world.identity(plant).id());
            }
        }
        self.tablets.clone().into_iter().for_each(|tablet| self.draw_peers(tablet));
        self.world.nodes().for_each(|node| self.start(node));
        self.tablets.clone().into_iter().for_each(|tablet| self.draw_work_list(tablet, true));
        let is_finalised_mostly = matches!(self.shape.theme, Some(Theme::Photos | Theme::Stamps));
        if self.one_in(3) || (is_finalised_mostly && !self.one_in(4)) {
            self.finalise_from_the_start();
        }
        self.look_at_all();
        self.await_whole_fleet();
        // Most fleets are up before the work begins.
        let warm_up_ms = among(&mut self.rng, &[0, 2_000, 6_000, 6_000]);
        let warm_up_ms = if self.shape.theme == Some(Theme::Beats) { 6_000 } else { warm_up_ms };
        for _ in 0..warm_up_ms / 500 {
            self.run_for(500);
            self.look_at_all();
        }
    }

    /// Most large fleets stand at sites, and some small ones. The distances in the others are drawn pair by pair.
    fn draw_sites(&mut self) {
        let is_large = self.plants.len() > 5;
        self.check.tally.add("seeds with over five plants", is_large.into());
        if (is_large || self.shape.has_budgets) == self.one_in(6) {
            return;
        }
        self.check.tally.add("seeds with sites", 1);
        let (count, span_ms) = (self.rng.usize(1..=4), among(&mut self.rng, &[20, SITES_SPAN_MS, SITES_SPAN_MS]));
        let sites: Vec<_> = (0..count).map(|_| Site(self.rng.u64(..=span_ms))).collect();
        self.world.timing.latency_ms = self.world.timing.latency_ms.max(span_ms);
        // The first site may be far larger than the others, so that it has keepers enough of its own.
        let (are_named, has_large_site) = (self.rng.bool(), self.rng.bool());
        for plant in self.plants.clone() {
            let site = if has_large_site && self.rng.bool() { sites[0] } else { among(&mut self.rng, &sites) };
            self.world.config(plant).site = are_named.then(|| format!("site-{}", site.0));
            self.check.on_placed(plant, site, are_named);
            tracing::info!("{plant} is at {site:?}");
            self.world.place(&[plant], site);
        }
    }

    /// Small limits bring on what real ones do only at size: checkpoints, spills to disk, shifts of several packs.
    fn enrol(&mut self, name: &str, role: Role) -> NodeId {
        let node = self.world.enrol(name, role);
        if self.one_in(8) {
            self.world.config(node).tuning = draw_timers(&mut self.rng);
            tracing::info!("{node} has {:?}", self.world.config(node).tuning);
        }
        let (options, rng) = (self.world.options(node), &mut self.rng);
        options.cache_bytes = among(rng, &[0, 20_000, options.cache_bytes, options.cache_bytes]);
        options.journal_bytes = among(rng, &[200, 3_000, options.journal_bytes]);
        options.shift_bytes = among(rng, &[5_000, options.shift_bytes, options.shift_bytes]);
        let store = &mut options.store;
        store.checkpoint_bytes = among(rng, &[2_000, 20_000, store.checkpoint_bytes]);
        store.first_dictionary_packs = store.first_dictionary_packs.min(store.checkpoint_bytes as usize / 1_000);
        store.file_bytes = store.file_bytes.min(8 * store.checkpoint_bytes);
        store.large_suffix_bytes = among(rng, &[4_000, store.large_suffix_bytes]);
        store.inline_suffix_bytes = store.inline_suffix_bytes.min(2 * store.large_suffix_bytes);
        store.frame_cache_bytes = among(rng, &[0, store.frame_cache_bytes, store.frame_cache_bytes]);
        store.head_cache_bytes = store.head_cache_bytes.min(store.frame_cache_bytes);
        self.check.add(&self.world, node);
        node
    }

    /// For the tablet's next start: offline, or connected to one or two other nodes.
    pub(super) fn draw_peers(&mut self, tablet: NodeId) {
        let plant = self.pick(&self.plants.clone());
        let other = Some(self.any_node()).filter(|other| *other != tablet);
        let peers = among(&mut self.rng, &[[None, None], [None, None], [plant, None], [plant, other], [other, None]]);
        let peers: Vec<_> = peers.into_iter().flatten().collect();
        tracing::info!("{tablet} has peers {peers:?}");
        self.world.set_peers(tablet, &peers);
    }
}
