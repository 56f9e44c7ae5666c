//! Counts a file's results against those that a part has. Each recorded result is the twin of at most one.
//!
//! A file's name and its lines play no part in this.

use std::collections::{HashMap, HashSet};

use crate::earlier::{Patch, Timeline, Timing};
use crate::sheet::UNREADABLE_VALUE;
use crate::trail::Trail;

pub(crate) struct Pairing<'a> {
    own: &'a [Patch],
    has_details: bool,
    /// For each patch of the file, the recorded one that it may be.
    pub twins: Vec<Option<&'a Patch>>,
    /// The places of those in the trail.
    pub taken: HashSet<usize>,
}

/// For each patch, the first of its result: itself, unless it is an extreme or a further gauge.
pub(crate) fn leaders(own: &[Patch]) -> Vec<usize> {
    let mut results = HashMap::new();
    for (index, patch) in own.iter().enumerate().filter(|(_, it)| it.addition().is_none()) {
        results.extend(patch.sampling.as_ref().map(|it| (it.result, index)));
    }
    let leader = |patch: &Patch| results.get(&patch.sampling.as_ref()?.result).copied();
    own.iter().enumerate().map(|(index, patch)| leader(patch).unwrap_or(index)).collect()
}

pub(crate) fn grouped<'a, K: std::hash::Hash + Eq>(
    patches: impl IntoIterator<Item = &'a Patch>,
    key: impl Fn(&'a Patch) -> K,
) -> HashMap<K, Vec<&'a Patch>> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    patches.into_iter().for_each(|patch| groups.entry(key(patch)).or_default().push(patch));
    groups
}

/// For each of `own`, which are no results, an equal one of `held`. One with a time has its twin at that very time.
pub(crate) fn equals<'a>(own: &'a [Patch], held: &[&'a Patch]) -> Vec<Option<&'a Patch>> {
    let (mut twins, mut taken) = (vec![None; own.len()], HashSet::new());
    for is_dated in [true, false] {
        let key = |it: &'a Patch| (it.content(), it.details(), it.instant.filter(|_| is_dated));
        let mut free = grouped(held.iter().copied().filter(|it| !taken.contains(&it.line)), key);
        for (patch, twin) in own.iter().zip(&mut twins).filter(|(it, _)| it.instant.is_some() == is_dated) {
            *twin = free.get_mut(&key(patch)).and_then(Vec::pop);
            taken.extend(twin.map(|it| it.line));
        }
    }
    twins
}

impl<'a> Pairing<'a> {
    /// Pairs `own` with `held`, which are of `trail`. The closest matches are made first.
    ///
    /// A reader gives each patch its source, so [details](Patch::details) tell patches apart only if `has_details`.
    pub fn new(own: &'a [Patch], held: &[&'a Patch], trail: &Trail, has_details: bool) -> Self {
        let mut pairing = Self { own, has_details, twins: vec![None; own.len()], taken: HashSet::new() };
        let leaders = leaders(own);
        let leading = Vec::from_iter((0..own.len()).filter(|&index| leaders[index] == index));
        let by_source = grouped(held.iter().copied(), |it| (it.source.as_deref(), it.gist()));
        let follow = |pairing: &mut Self| {
            for (index, patch) in own.iter().enumerate().filter(|&(index, _)| leaders[index] != index) {
                let beside =
                    pairing.twins[leaders[index]].and_then(|it| by_source.get(&(it.source.as_deref(), patch.gist())));
                let rank =
                    |it: &Patch| (patch.repeats(it) && patch.may_be_taken_as(it)).then(|| !patch.is_covered_by(it));
                pairing.take_best(index, beside.into_iter().flatten().copied(), rank);
            }
        };
        for is_dated in [true, false] {
            for by_number in [false, true] {
                let chosen = leading.iter().copied().filter(|&index| own[index].instant.is_some() == is_dated);
                pairing.take_equals(chosen, held, trail, is_dated, by_number);
            }
        }
        follow(&mut pairing);
        let free = Vec::from_iter(held.iter().copied().filter(|it| !pairing.taken.contains(&it.line)));
        let alike = grouped(free.iter().copied(), Patch::gist).into_iter();
        let alike = HashMap::<_, _>::from_iter(alike.map(|(gist, patches)| (gist, Timeline::new(patches))));
        let odd = free.iter().copied().filter(|it| trail.is_disowned(it) || it.has_code(UNREADABLE_VALUE));
        let odd = grouped(odd, |it| it.gist()[0]);
        for is_loose in [false, true] {
            for &index in &leading {
                let patch = &own[index];
                let rank = |held: &Patch| {
                    let timing = Some(patch.timing(held)).filter(|&it| it != Timing::Other)?;
                    let is_alike = if is_loose {
                        timing == Timing::Same && patch.repeats(held)
                            || trail.is_disowned(held) && patch.resembles(held, trail.corrections(held))
                    } else {
                        patch.repeats(held) && patch.may_be_taken_as(held)
                    };
                    is_alike.then(|| (timing, !patch.is_covered_by(held)))
                };
                let near = alike.get(&patch.gist()).into_iter().flat_map(|it| it.near(patch));
                pairing.take_best(index, near.chain(odd.get(&patch.gist()[0]).into_iter().flatten().copied()), rank);
            }
        }
        follow(&mut pairing);
        pairing
    }

    /// Pairs those that are equal in everything, or with `by_number` in all but the number of a repeat.
    fn take_equals(
        &mut self,
        chosen: impl Iterator<Item = usize>,
        held: &[&'a Patch],
        trail: &Trail,
        is_dated: bool,
        by_number: bool,
    ) {
        let (own, has_details) = (self.own, self.has_details);
        let time = |it: &'a Patch| (it.instant.filter(|_| is_dated), it.time().filter(|_| !is_dated));
        let key = |it: &'a Patch, sample| (it.content(), sample, time(it), has_details.then(|| it.details()));
        // The last is taken first, and one that stands as it was recorded raises no doubt.
        let mut free = Vec::from_iter(held.iter().copied().filter(|it| !self.taken.contains(&it.line)));
        free.sort_by_key(|it| !trail.is_struck(it) && !trail.is_disposed(it));
        let mut equals = grouped(free, |it| key(it, if by_number { it.repeat().0 } else { it.sample() }));
        for index in chosen {
            let sample = if by_number { own[index].series() } else { Some(own[index].sample()) };
            if let (None, Some(sample)) = (self.twins[index], sample) {
                self.twins[index] = equals.get_mut(&key(&own[index], sample)).and_then(Vec::pop);
                self.taken.extend(self.twins[index].map(|it| it.line));
            }
        }
    }

    /// A failure is never the twin of a pass.
    fn take_best<R: Ord>(
        &mut self,
        index: usize,
        candidates: impl Iterator<Item = &'a Patch>,
        rank: impl Fn(&Patch) -> Option<R>,
    ) {
        if self.twins[index].is_none() {
            let ranked = candidates.filter(|it| !self.taken.contains(&it.line)).filter_map(|it| Some((rank(it)?, it)));
            let fit = ranked.filter(|(_, it)| {
                !self.own[index].is_failure() || it.is_failure() && it.kind() == self.own[index].kind()
            });
            self.twins[index] = fit.min_by(|a, b| a.0.cmp(&b.0)).map(|(_, it)| it);
            self.taken.extend(self.twins[index].map(|it| it.line));
        }
    }
}
