//! Walks over which held suffixes rest on which.

use super::survey::Finding;
use std::collections::BTreeSet;

/// For each finding, those that rest directly on it.
fn above(findings: &[Finding]) -> Vec<Vec<usize>> {
    let mut above = vec![Vec::new(); findings.len()];
    for (index, finding) in findings.iter().enumerate() {
        finding.rests_on.iter().for_each(|below| above[*below].push(index));
    }
    above
}

/// For each finding, whether it or one that it rests on, however indirectly, is `marked`.
pub(super) fn resting_on(findings: &[Finding], marked: impl Fn(&Finding) -> bool) -> Vec<bool> {
    let (above, marked) = (above(findings), (0..findings.len()).filter(|index| marked(&findings[*index])));
    let reached = reach(marked, |index| above[index].iter().copied());
    (0..findings.len()).map(|index| reached.contains(&index)).collect()
}

/// These findings, and all that they rest on.
pub(super) fn below(findings: &[Finding], tops: impl IntoIterator<Item = usize>) -> BTreeSet<usize> {
    reach(tops, |index| findings[index].rests_on.iter().copied())
}

/// For each finding, the number of its *knot*: those that all rest on each other. No knot rests on a later one.
pub(super) fn knots(findings: &[Finding]) -> Vec<usize> {
    // Kosaraju's algorithm. The walk upwards ends last at a finding that rests on no other knot.
    let (mut unwalked, mut is_met, mut ended) = (above(findings), vec![false; findings.len()], Vec::new());
    for start in 0..findings.len() {
        let mut path = Vec::from_iter((!std::mem::replace(&mut is_met[start], true)).then_some(start));
        while let Some(last) = path.last() {
            match unwalked[*last].pop() {
                Some(next) => path.extend((!std::mem::replace(&mut is_met[next], true)).then_some(next)),
                None => ended.extend(path.pop()),
            }
        }
    }
    let mut knots = vec![None; findings.len()];
    for (number, start) in ended.into_iter().rev().enumerate() {
        let is_free = |index: &usize| knots[*index].is_none();
        let knot = reach(Some(start).filter(is_free), |index| findings[index].rests_on.iter().copied().filter(is_free));
        knot.into_iter().for_each(|index| knots[index] = Some(number));
    }
    knots.into_iter().flatten().collect()
}

fn reach<I: Iterator<Item = usize>>(
    from: impl IntoIterator<Item = usize>,
    next: impl Fn(usize) -> I,
) -> BTreeSet<usize> {
    let (mut open, mut reached) = (Vec::from_iter(from), BTreeSet::new());
    while let Some(index) = open.pop() {
        if reached.insert(index) {
            open.extend(next(index));
        }
    }
    reached
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(below: &[usize]) -> Finding {
        Finding { rests_on: below.iter().copied().collect(), ..Finding::default() }
    }

    #[test]
    fn a_mark_reaches_all_that_rests_on_it_also_round_a_cycle() {
        let findings = [on(&[1]), on(&[0, 2]), Finding { is_logged: true, ..on(&[3]) }, on(&[]), on(&[3])];
        assert_eq!(resting_on(&findings, |it| it.is_logged), [true, true, true, false, false]);
        assert_eq!(below(&findings, [1]), [0, 1, 2, 3].into());
    }

    #[test]
    fn a_knot_is_what_rests_on_itself_and_comes_after_all_else_that_it_rests_on() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let findings = Vec::from_iter((0..12).map(|_| on(&[rng.usize(..12), rng.usize(..12)][..rng.usize(..3)])));
            let (knots, rests) = (knots(&findings), |a, b| below(&findings, [a]).contains(&b));
            for (a, b) in (0..12).flat_map(|a| (0..12).map(move |b| (a, b))) {
                assert_eq!(knots[a] == knots[b], rests(a, b) && rests(b, a));
                assert!(!rests(a, b) || knots[b] <= knots[a]);
            }
        }
    }
}
