//! Which of a suffix's packs are new, and whether the seal before each is held or comes with it.

use super::Missing;
use crate::suffix::{Facts, Link};
use crate::{Error, Result, Snapshot};
use foldhash::HashMap;

pub(super) struct Seals {
    /// For each pack, whether it still has to be considered: it is unsealed or its seal is new, and its member has no gap.
    pub wanted: Vec<bool>,
    /// For each member, the first seal that it lacks and that no other member can bring.
    pub gaps: Vec<Option<Missing>>,
    /// For each pack, the other member that brings the seal before it.
    pub after: Vec<Option<(usize, Missing)>>,
}

/// A chain may go on along a branch that is shorter than a dropped one, and must not need the archive for that.
fn is_held(held: &Snapshot, Link { writer, tip, previous, .. }: Link) -> Result<bool> {
    match held.holds_seal(writer, tip).known() {
        Err(Error::Cold(_)) if held.rules_out_old_successors(writer, previous)? => Ok(false),
        known => known,
    }
}

impl Seals {
    pub fn check(held: &Snapshot, facts: &Facts) -> Result<Seals> {
        let mut first = HashMap::default();
        for (index, seal) in facts.packs.iter().enumerate().rev().filter_map(|(index, pack)| Some((index, pack.seal?)))
        {
            first.insert((seal.writer, seal.tip), index);
        }
        let (mut wanted, mut after) = (vec![true; facts.packs.len()], vec![None; facts.packs.len()]);
        let mut gaps = Vec::new();
        for (member, packs) in facts.members().enumerate() {
            let mut gap = None;
            for (index, seal) in packs.clone().filter_map(|index| Some((index, facts.packs[index].seal?))) {
                let writer = seal.writer;
                wanted[index] = first[&(writer, seal.tip)] == index && !is_held(held, seal)?;
                // A first pack may be one that was let go of, and would then pass for a fork.
                if wanted[index] && seal.previous.is_none() && held.stump_tip(writer, 0).is_some() {
                    gap = Some(Missing::Seal { writer, tip: seal.tip });
                    wanted[packs].fill(false);
                    break;
                }
                let Some(tip) = seal.previous.filter(|_| wanted[index]) else { continue };
                let bringer = first.get(&(writer, tip));
                if bringer.is_some_and(|pack| (packs.start..index).contains(pack))
                    || held.holds_seal(writer, tip).known()?
                {
                    continue;
                }
                let bringer = bringer.map(|pack| facts.packs[*pack].member);
                match bringer.filter(|other| *other != member && !matches!(gaps.get(*other), Some(Some(_)))) {
                    Some(other) => after[index] = Some((other, Missing::Seal { writer, tip })),
                    None => {
                        gap = Some(Missing::Seal { writer, tip });
                        wanted[packs].fill(false);
                        break;
                    }
                }
            }
            gaps.push(gap);
        }
        Ok(Seals { wanted, gaps, after })
    }
}
