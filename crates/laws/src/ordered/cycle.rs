//! Whether an install would put a part inside itself.

use super::steps::World;
use crate::deep::walk;
use crate::{Laws, State};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;

/// Laws 1 read every part above the assembly, so a chain of installs cost the square of its length. Laws 2 search down
/// from the part and up from the assembly in turns, and stop when either side runs out. Most parts have no components,
/// and then no other lane is read.
pub(super) fn would_make_cycle<W: World>(world: &mut W, part: &str, assembly: &str) -> Result<bool, W::Error> {
    let above = world.placement(assembly)?;
    if above.laws() == Laws::One {
        let visit = |name: &str| Ok(((), world.placement(name)?.installed_in().map(str::to_owned).collect()));
        return Ok(walk([assembly.to_owned()], visit)?.contains_key(part));
    }
    if part == assembly {
        return Ok(true);
    }
    let mut sides =
        [Search::new(part, world.structure(part)?, component_after), Search::new(assembly, above, assembly_after)];
    loop {
        let [Some(below), Some(above)] = sides.each_mut().map(Search::next) else { return Ok(false) };
        if below == assembly || above == part {
            return Ok(true);
        }
        sides[0].queue.push_back((world.structure(&below)?, None));
        sides[1].queue.push_back((world.placement(&above)?, None));
    }
}

/// Breadth first, and lazy, since one part may have a hundred thousand components.
struct Search {
    /// Each with the last of its neighbours that was taken.
    queue: VecDeque<(State, Option<String>)>,
    met: BTreeSet<String>,
    neighbour_after: fn(&State, Option<&str>) -> Option<String>,
}

impl Search {
    fn new(start: &str, state: State, neighbour_after: fn(&State, Option<&str>) -> Option<String>) -> Search {
        Search { queue: [(state, None)].into(), met: [start.to_owned()].into(), neighbour_after }
    }

    /// The next part that it has not met.
    fn next(&mut self) -> Option<String> {
        loop {
            let (state, last) = self.queue.front_mut()?;
            *last = (self.neighbour_after)(state, last.as_deref());
            match last {
                Some(part) if self.met.insert(part.clone()) => return Some(part.clone()),
                Some(_) => {}
                None => drop(self.queue.pop_front()),
            }
        }
    }
}

fn component_after(state: &State, last: Option<&str>) -> Option<String> {
    let start = last.map_or(Bound::Unbounded, Bound::Excluded);
    state.decisions.components.range::<str, _>((start, Bound::Unbounded)).next().cloned()
}

fn assembly_after(state: &State, last: Option<&str>) -> Option<String> {
    state.installed_in().find(|assembly| Some(*assembly) > last).map(str::to_owned)
}
