//! Programs that follow a plant's feed. Each turn leaves the follower's earlier state behind too, as one that stays away.

use super::Run;
use super::shape::{Action, among};
use crate::check::demand;
use crate::check::feed::Follower;

pub(super) const FOLLOW: Action = ("work: follow a feed", Run::follow_a_feed);

const FOLLOWERS_MAX: usize = 12;
/// Far more than any seed has packs and parts.
const PAGES_MAX: usize = 10_000;

impl Run {
    fn follow_a_feed(&mut self) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        // A program may also be pointed at another plant.
        let is_any = self.one_in(8);
        let known = Vec::from_iter(self.work.followers.iter().filter(|it| is_any || it.plant == plant));
        let mut follower = match (self.rng.choice(known).cloned(), self.rng.u8(..8)) {
            (Some(follower), 2..) => follower,
            (_, draw) if draw % 2 == 0 => Follower::of(plant),
            _ => self.world.directly(plant, |world| Ok(self.check.follower_from_now(world, plant))).ok()??,
        };
        follower.plant = plant;
        let pages = among(&mut self.rng, &[1, 2, PAGES_MAX, PAGES_MAX]);
        self.turn_pages(&mut follower, pages);
        if self.work.followers.len() == FOLLOWERS_MAX {
            self.work.followers.swap_remove(self.rng.usize(..FOLLOWERS_MAX));
        }
        self.work.followers.push(follower);
        Some(())
    }

    /// Says whether the follower came to the feed's end.
    fn turn_pages(&mut self, follower: &mut Follower, pages: usize) -> bool {
        let (plant, limit) = (follower.plant, among(&mut self.rng, &[1, 3, 1_000]));
        let has_been_unsound = self.faults.ever_failing.contains(&plant) || self.faults.flipped.contains(&plant);
        let turned = self.world.directly(plant, |world| {
            let mut turns = (0..pages).map(|_| self.check.turn_page(world, follower, limit, has_been_unsound));
            Ok(turns.find(|has_more| *has_more != Some(true)))
        });
        self.look_at(plant);
        matches!(turned, Ok(Some(Some(false))))
    }

    pub(super) fn let_followers_catch_up(&mut self) {
        for mut follower in std::mem::take(&mut self.work.followers) {
            let plant = follower.plant;
            let has_ended = self.has_left(plant) || self.turn_pages(&mut follower, PAGES_MAX);
            demand!("feed", has_ended, "the feed of {plant} never comes to its end");
        }
    }
}
