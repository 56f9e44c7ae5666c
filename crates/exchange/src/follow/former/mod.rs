//! Finding out whether a plant lacks something in the lanes that a tablet no longer follows.
//!
//! A tablet may hold the last copy of an entry in any lane that it has ever fetched. Stating all those lanes would make a
//! sync cost more with every shift. But each run came with a proof under a seal, and a plant that holds a seal holds its runs
//! and all their causes. So the tablet names seals, and forgets each one that a plant shows to come before another. It
//! states only the lanes under the seals that a plant lacks.
//!
//! | module | job |
//! | --- | --- |
//! | this one | which seals to name to which plant, and what its answer means |
//! | `log` | reading those seals from the tablet's log, and keeping them in a file |
//! | `check` | the check on each link |

mod check;
mod log;

pub(super) use check::Checks;

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Tip, WriterId, cbor_enum, cbor_struct};
use twinlaw_store::Snapshot;

/// The most seals in one question. Any more are taken to be lacking.
const NAMED_MAX: usize = 100_000;
/// How many starts of plants are remembered.
const STARTS_MAX: usize = 64;

/// Seals by writer, the highest first.
pub(crate) type Named = Vec<(WriterId, Vec<Tip>)>;

/// What a plant says of one named seal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Lacking,
    Held,
    /// It is held, and comes before another of the named seals that is held.
    Covered,
    /// The plant has dropped that stretch of the chain, and its archive is down. Only a lost branch of a fork could be lacking.
    Unknown,
}
cbor_enum!(Fate, "what became of a seal" { 0 => Lacking, 1 => Held, 2 => Covered, 3 => Unknown });

/// For each writer with a lacking seal, the first place in the tablet's log that may have a run under it.
type Lacking = BTreeMap<WriterId, u64>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Noted {
    /// No run under this seal, or under one that it stands for, is before this position of the log.
    from: u64,
    round: u64,
}
cbor_struct!(Noted { from, round });

type Seals = BTreeMap<(WriterId, Tip), Noted>;

fn note(seals: &mut Seals, seal: (WriterId, Tip), new: Noted) {
    let noted = seals.entry(seal).or_insert(new);
    *noted = Noted { from: noted.from.min(new.from), round: noted.round.max(new.round) };
}

/// Between them, `followed` and `former` stand for every run that the tablet has fetched.
#[derive(Debug, Default, PartialEq, Eq)]
struct Summary {
    /// The seals of runs in lanes that are still followed. The work list's own statement covers those.
    followed: Seals,
    former: Seals,
    /// Counts the additions to `former`.
    round: u64,
    /// For each start of a plant, the last round that it has dealt with. The latest is last.
    told: Vec<(u64, u64)>,
}

impl Summary {
    fn add_former(&mut self, seals: Seals) {
        self.round += u64::from(!seals.is_empty());
        seals.into_iter().for_each(|(seal, it)| note(&mut self.former, seal, Noted { round: self.round, ..it }));
    }

    /// Some lanes have left the list. It is not known which seals are theirs, so all may be.
    fn on_lanes_dropped(&mut self) {
        let followed = std::mem::take(&mut self.followed);
        self.add_former(followed);
    }

    fn told(&self, start: u64) -> u64 {
        self.told.iter().find(|(told, _)| *told == start).map_or(0, |(_, round)| *round)
    }

    fn on_told(&mut self, start: u64, round: u64) {
        let round = round.max(self.told(start));
        self.told.retain(|(told, _)| *told != start);
        self.told.push((start, round));
        self.told.drain(..self.told.len().saturating_sub(STARTS_MAX));
    }

    /// All the seals of each writer that has one from after `round`, so that the plant can say which covers which.
    fn name(&self, round: u64, lacking: &mut Lacking) -> Named {
        let is_new = self.former.iter().filter(|(_, noted)| noted.round > round);
        let writers: BTreeSet<_> = is_new.map(|((writer, _), _)| *writer).collect();
        let mut seals = self.former.iter().rev().filter(|((writer, _), _)| writers.contains(writer));
        let mut named = Named::new();
        for ((writer, tip), _) in seals.by_ref().take(NAMED_MAX) {
            match named.last_mut().filter(|(last, _)| last == writer) {
                Some((_, tips)) => tips.push(*tip),
                None => named.push((*writer, vec![*tip])),
            }
        }
        seals.for_each(|((writer, _), noted)| lack(lacking, *writer, noted.from));
        named
    }

    /// A seal that has no fate is lacking.
    fn on_answer(&mut self, named: &Named, fates: &[Fate], lacking: &mut Lacking) {
        let mut fates = fates.iter();
        for (writer, tips) in named {
            let mut held = Vec::new();
            for seal in tips.iter().map(|tip| (*writer, *tip)) {
                let fate = fates.next().unwrap_or(&Fate::Lacking);
                // If another plant's answer has removed it meanwhile, it is no longer known where its runs are.
                let noted = self.former.get(&seal).copied();
                match (fate, noted) {
                    (Fate::Lacking, _) => lack(lacking, *writer, noted.map_or(0, |it| it.from)),
                    (Fate::Held, _) => held.push(seal),
                    (Fate::Covered, Some(noted)) if !held.is_empty() => {
                        held.iter().for_each(|cover| note(&mut self.former, *cover, noted));
                        self.former.remove(&seal);
                    }
                    (Fate::Covered | Fate::Unknown, _) => {}
                }
            }
        }
    }
}

fn lack(lacking: &mut Lacking, writer: WriterId, from: u64) {
    lacking.entry(writer).and_modify(|first| *first = from.min(*first)).or_insert(from);
}

/// A plant's answer: one fate for each named seal, in order.
fn fates(log: &Snapshot, named: &Named) -> Vec<Fate> {
    let mut fates = Vec::new();
    for (writer, tips) in named {
        // One for each branch that is held here, so they are few.
        let mut highest = Vec::new();
        for tip in tips {
            fates.push(if highest.iter().any(|later| log.descends(*writer, *later, *tip).is_yes()) {
                Fate::Covered
            } else if log.holds_seal(*writer, *tip).is_yes() {
                highest.extend((highest.len() < log.tips(*writer).len()).then_some(*tip));
                Fate::Held
            } else if log.holds_seal(*writer, *tip).is_cold() {
                Fate::Unknown
            } else {
                Fate::Lacking
            });
        }
    }
    fates
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{SealId, SealNumber};

    const A: WriterId = WriterId([1; 32]);
    const B: WriterId = WriterId([2; 32]);

    fn tip(number: u64) -> Tip {
        Tip { number: SealNumber(number), id: SealId([0; 32]) }
    }

    /// Each came at a hundred times its number.
    fn seals(seals: &[(WriterId, u64)]) -> Seals {
        seals.iter().map(|(writer, n)| ((*writer, tip(*n)), Noted { from: n * 100, round: 0 })).collect()
    }

    #[test]
    fn a_plant_is_asked_only_about_writers_that_are_new_to_it() {
        let (mut summary, lacking) = (Summary::default(), &mut Lacking::new());
        summary.followed = seals(&[(A, 1), (B, 1)]);
        assert_eq!(summary.name(summary.told(7), lacking), []);
        summary.on_lanes_dropped();
        summary.on_told(7, summary.round);
        summary.add_former(seals(&[(A, 2)]));
        assert_eq!(summary.name(summary.told(7), lacking), [(A, vec![tip(2), tip(1)])]);
        assert_eq!(summary.name(summary.told(8), lacking).len(), 2);
        assert!(lacking.is_empty());
    }

    #[test]
    fn a_seal_stands_for_those_that_it_covers_and_a_lacking_one_is_kept() {
        let (mut summary, mut lacking) = (Summary::default(), Lacking::new());
        summary.add_former(seals(&[(A, 1), (A, 2), (A, 3)]));
        let named = summary.name(0, &mut lacking);
        summary.on_answer(&named, &[Fate::Held, Fate::Lacking, Fate::Covered], &mut lacking);
        assert_eq!(lacking, Lacking::from([(A, 200)]));

        let named = summary.name(0, &mut lacking);
        assert_eq!(named, [(A, vec![tip(3), tip(2)])]);
        summary.on_answer(&named, &[], &mut lacking);
        assert_eq!(lacking, Lacking::from([(A, 100)]), "the runs of the first seal may be lacking too");
    }
}
