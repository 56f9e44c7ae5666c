//! Whose word is enough for an era, and whose turn it is to give it. Nothing here has a clock or a link.

use std::collections::BTreeSet;
use twinlaw_history::WriterId;

pub(super) const ATTESTERS: usize = 3;

/// A plant and its replacement have one name, and count once.
pub(super) type Named<'a> = (WriterId, &'a str);

pub(super) struct Fleet<'a> {
    /// The names of the plants that count, and this plant's.
    pub counted: BTreeSet<&'a str>,
    pub has_several_sites: bool,
    pub are_apart: &'a dyn Fn(WriterId, WriterId) -> bool,
}

impl Fleet<'_> {
    /// Three plants, at two sites if there are two. In a smaller fleet, all.
    pub fn are_enough(&self, signers: &[Named<'_>]) -> bool {
        let names = BTreeSet::from_iter(signers.iter().map(|(_, name)| *name));
        let spans_sites = signers.iter().any(|(a, _)| signers.iter().any(|(b, _)| (self.are_apart)(*a, *b)));
        names.is_superset(&self.counted) || (names.len() >= ATTESTERS && (spans_sites || !self.has_several_sites))
    }

    /// As [`Fleet::are_enough`], for a plant that lacks the era. It may know nothing of sites, and no plant that is `lacking` can sign.
    pub fn are_enough_without(&self, lacking: &[&str], signers: &[Named<'_>]) -> bool {
        let names = BTreeSet::from_iter(signers.iter().map(|(_, name)| *name));
        names.len() >= ATTESTERS
            || (!names.is_empty() && self.counted.iter().all(|it| lacking.contains(it) || names.contains(it)))
    }

    /// How many turns `me` waits before it attests. The plants that are `able` stand in the order in which they are asked,
    /// and as many of them as are needed wait for none.
    pub fn turns_to_attest(&self, me: WriterId, signers: &[Named<'_>], able: &[Named<'_>]) -> u64 {
        let mut line = Vec::from_iter(able.iter().copied().filter(|(_, name)| signers.iter().all(|it| it.1 != *name)));
        if let Some(elsewhere) = line.iter().position(|(id, _)| signers.iter().all(|it| (self.are_apart)(it.0, *id))) {
            line[..=elsewhere].rotate_right(1);
        }
        let ahead = line.iter().position(|(id, _)| *id == me).unwrap_or(line.len());
        (0..=ahead).filter(|count| self.are_enough(&[signers, &line[..*count]].concat())).count() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

    fn plants(indexes: impl IntoIterator<Item = usize>) -> Vec<Named<'static>> {
        indexes.into_iter().map(|index| (WriterId([index as u8; 32]), NAMES[index])).collect()
    }

    /// The first four plants are at one site.
    fn fleet(size: usize) -> Fleet<'static> {
        let are_apart = &|a: WriterId, b: WriterId| (a.0[0] < 4) != (b.0[0] < 4);
        Fleet { counted: NAMES[..size].iter().copied().collect(), has_several_sites: size > 4, are_apart }
    }

    #[test]
    fn three_plants_at_two_sites_attest_or_all_of_a_smaller_fleet() {
        for size in 1..=NAMES.len() {
            for set in 0..1_u32 << size {
                let signers = plants((0..size).filter(|index| set >> index & 1 == 1));
                let is_enough = signers.len() >= size.min(3) && (size <= 4 || (set & 15 != 0 && set >> 4 != 0));
                assert_eq!(fleet(size).are_enough(&signers), is_enough, "{size} {set:b}");
            }
        }
        let replaced = [&plants([0, 1])[..], &[(WriterId([2; 32]), "b")]].concat();
        assert!(!fleet(4).are_enough(&replaced));
    }

    #[test]
    fn a_plant_that_lacks_an_era_needs_three_others_or_all() {
        assert!(
            fleet(2).are_enough_without(&["b"], &plants([0])) && fleet(3).are_enough_without(&["c"], &plants([0, 1]))
        );
        assert!(!fleet(3).are_enough_without(&["c"], &plants([0, 2])) && !fleet(1).are_enough_without(&["a"], &[]));
        assert!(
            fleet(6).are_enough_without(&["f"], &plants(0..3)) && !fleet(4).are_enough_without(&["d"], &plants(0..2))
        );
    }

    #[test]
    fn just_the_plants_that_are_needed_attest_at_once() {
        let turns = |size, signers: &[Named<'_>]| {
            Vec::from_iter(
                plants(1..size).iter().map(|(id, _)| fleet(size).turns_to_attest(*id, signers, &plants(0..size))),
            )
        };
        assert_eq!(turns(4, &plants([0])), [0, 0, 1]);
        assert_eq!(turns(6, &plants([0])), [0, 1, 2, 0, 3]);
    }
}
