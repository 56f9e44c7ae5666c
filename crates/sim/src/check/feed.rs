//! A follower of a plant's feed ends with the basis of each part that the plant has, and with no other part. Its cursor is
//! refused only if the plant may have lost what the cursor showed.

use super::{Checker, demand};
use crate::{NodeId, World};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_runtime::{Code, Result};

/// A program that follows the feed. It may stay away for any time.
#[derive(Clone)]
pub(crate) struct Follower {
    pub plant: NodeId,
    cursor: Option<(String, Giver)>,
    /// The last basis that it has heard of each part.
    bases: BTreeMap<String, String>,
}

/// The plant that gave a cursor, as it was then.
#[derive(Clone, Copy)]
struct Giver {
    plant: NodeId,
    losses: u32,
    wipes: u32,
    life: u64,
    is_finalised: bool,
}

impl Follower {
    pub fn of(plant: NodeId) -> Follower {
        Follower { plant, cursor: None, bases: BTreeMap::new() }
    }
}

impl Checker {
    fn giver(&self, world: &World, plant: NodeId) -> Giver {
        let is_finalised = world.replica(plant).store().snapshot().is_finalised();
        let super::Machine { losses, wipes, .. } = self.machines[&plant];
        Giver { plant, losses, wipes, life: world.life(plant), is_finalised }
    }

    fn bases_at(&self, world: &World, plant: NodeId) -> Result<BTreeMap<String, String>> {
        let parts = BTreeSet::from_iter(self.machines[&plant].holdings.runs().map(|run| &run.part));
        let basis = |part: &String| Ok((part.clone(), world.fetching(plant, |it| it.part_status(part))?.basis));
        parts.into_iter().map(basis).collect()
    }

    /// A follower that reads each part, and goes on from the feed's end.
    pub fn follower_from_now(&mut self, world: &World, plant: NodeId) -> Option<Follower> {
        let page = world.fetching(plant, |it| it.changes(Some("now"), 1));
        let begun = page.and_then(|page| Ok((page.cursor, self.bases_at(world, plant)?)));
        let (cursor, bases) = begun.inspect_err(|error| self.check_read_error(world, plant, error)).ok()?;
        Some(Follower { plant, cursor: Some((cursor, self.giver(world, plant))), bases })
    }

    /// Says whether more pages are there, unless the plant cannot answer. A disk that `has_been_unsound` may have lost the plant's note of its lives.
    pub fn turn_page(
        &mut self,
        world: &World,
        follower: &mut Follower,
        limit: usize,
        has_been_unsound: bool,
    ) -> Option<bool> {
        let (plant, now) = (follower.plant, self.giver(world, follower.plant));
        let (cursor, then) = follower.cursor.clone().unzip();
        let page = match (world.fetching(plant, |it| it.changes(cursor.as_deref(), limit)), then) {
            (Ok(page), _) => page,
            (Err(error), Some(then)) if error.kind() == Code::StaleCursor => {
                let may_lack_a_note = then.life != now.life && (has_been_unsound || !then.is_finalised);
                let has_cause = then.plant != plant || then.losses != now.losses || may_lack_a_note;
                demand!("feed", has_cause, "{plant} refuses its sound cursor {cursor:?}");
                self.tally.add("feed: refusals", 1);
                *follower = Follower::of(plant);
                return Some(true);
            }
            (Err(error), _) => {
                self.check_read_error(world, plant, &error);
                return None;
            }
        };
        // Two logs can begin with the same bytes, which a plant can tell only above its floor.
        let log_end = cursor.as_ref().and_then(|it| u64::from_str_radix(it.split('-').nth(1)?, 16).ok());
        let floor = world.replica(plant).store().snapshot().floor_position().0;
        let is_foreign = |then: Giver| match then.plant == plant {
            true => then.wipes != now.wipes && now.wipes == now.losses,
            false => self.machines[&then.plant].writer != self.machines[&plant].writer,
        };
        let is_wrong = then.is_some_and(is_foreign) && log_end.is_some_and(|end| (1..floor).contains(&end));
        demand!("feed", !is_wrong, "{plant} accepts the cursor {cursor:?} of another disk");
        // Only a cursor amid a pass through the eras has over one such field.
        self.tally.add("feed: pages from an archive", (page.cursor.matches('_').count() > 1).into());
        self.tally.add("feed: cursors of an earlier life", then.is_some_and(|it| it.life != now.life).into());
        follower.bases.extend(page.changes.into_iter().map(|change| (change.part, change.basis)));
        follower.cursor = Some((page.cursor, now));
        if !page.more {
            let held =
                self.bases_at(world, plant).inspect_err(|error| self.check_read_error(world, plant, error)).ok()?;
            let wrong = held.keys().chain(follower.bases.keys()).find(|it| held.get(*it) != follower.bases.get(*it));
            let both = wrong.map(|part| (part, follower.bases.get(part), held.get(part)));
            demand!("feed", both.is_none(), "after {cursor:?}, a follower and {plant} differ: {both:?}");
            self.tally.add("feed: followers that were level", 1);
        }
        Some(page.more)
    }
}
