//! Which plants stand apart, by what each has declared of its site. Nothing here has a clock or a link.
//!
//! Two plants with named sites go by the names. Any others are apart only on evidence: no chain of near plants joins them,
//! and a plant of one group has found a plant of the other to be far. So in doubt, two plants are at one site.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Site, WriterId};

#[derive(Debug, Default, Clone)]
pub(super) struct SiteMap {
    names: BTreeMap<WriterId, String>,
    /// Each plant, with the least of its group.
    groups: BTreeMap<WriterId, WriterId>,
    /// Pairs of groups, in both orders.
    far: BTreeSet<(WriterId, WriterId)>,
}

impl SiteMap {
    /// What is said of any plant but these is left out.
    pub fn new(plants: &BTreeMap<WriterId, Option<&Site>>) -> SiteMap {
        let declared = || plants.iter().filter_map(|(id, site)| Some((*id, (*site)?)));
        let names = BTreeMap::from_iter(declared().filter_map(|(id, site)| Some((id, site.name.clone()?))));
        let mut map = SiteMap { groups: plants.keys().map(|id| (*id, *id)).collect(), ..SiteMap::default() };
        for (id, site) in declared() {
            let near = site.near.iter().filter(|other| site.name.is_none() || !names.contains_key(other));
            let named_alike = names.iter().filter(|(_, name)| site.name.as_ref() == Some(name)).map(|(other, _)| other);
            near.chain(named_alike).for_each(|other| map.join(id, *other));
        }
        for (id, site) in declared() {
            let pairs = site.far.iter().filter_map(|other| Some((map.groups[&id], *map.groups.get(other)?)));
            map.far.extend(pairs.filter(|(a, b)| a != b).flat_map(|(a, b)| [(a, b), (b, a)]));
        }
        SiteMap { names, ..map }
    }

    fn join(&mut self, a: WriterId, b: WriterId) {
        if let Some((a, b)) = self.groups_of(a, b).filter(|(a, b)| a != b) {
            self.groups.values_mut().filter(|group| **group == a.max(b)).for_each(|group| *group = a.min(b));
        }
    }

    fn groups_of(&self, a: WriterId, b: WriterId) -> Option<(WriterId, WriterId)> {
        Some((*self.groups.get(&a)?, *self.groups.get(&b)?))
    }

    fn have_one_name(&self, a: WriterId, b: WriterId) -> Option<bool> {
        Some(self.names.get(&a)? == self.names.get(&b)?)
    }

    pub fn are_apart(&self, a: WriterId, b: WriterId) -> bool {
        let is_far = || self.groups_of(a, b).is_some_and(|groups| self.far.contains(&groups));
        self.have_one_name(a, b).map_or_else(is_far, |is_same| !is_same)
    }

    /// Two plants of which nothing is known are neither apart nor together.
    pub fn are_together(&self, a: WriterId, b: WriterId) -> bool {
        self.have_one_name(a, b).unwrap_or_else(|| self.groups_of(a, b).is_some_and(|(a, b)| a == b))
    }

    /// The first of these plants, and each later one that is apart from all that were taken before it.
    fn one_of_each(&self, plants: impl IntoIterator<Item = WriterId>) -> Vec<WriterId> {
        let mut taken = Vec::new();
        for plant in plants {
            if taken.iter().all(|other| self.are_apart(*other, plant)) {
                taken.push(plant);
            }
        }
        taken
    }

    /// Whether any two plants are apart.
    pub fn has_several(&self) -> bool {
        !self.far.is_empty() || self.names.values().min() != self.names.values().max()
    }

    /// Plants at as many sites as can be told apart, out of `me` and the `others`, of which the best come first. A plant that
    /// does not know its site may share it with any other. It is then left out, and two others stand for two sites.
    pub fn spread_over(&self, me: WriterId, others: &[WriterId]) -> Vec<WriterId> {
        let with_me = self.one_of_each([me].iter().chain(others).copied());
        if others.iter().all(|other| self.are_apart(me, *other) || self.are_together(me, *other)) {
            return with_me;
        }
        let is_placed = |plant: &WriterId| others.iter().any(|other| self.are_apart(*plant, *other));
        let without_me = self.one_of_each(others.iter().copied().filter(is_placed));
        if without_me.len() > with_me.len() { without_me } else { with_me }
    }

    /// How many names the sites of `me` and the `others` have. A plant with no name vouches for no site but its own.
    pub fn named_sites(&self, me: WriterId, others: &[WriterId]) -> usize {
        let Some(own) = self.names.get(&me) else { return 1 };
        BTreeSet::from_iter(others.iter().filter_map(|other| self.names.get(other)).chain([own])).len()
    }

    pub fn is_named(&self, plant: WriterId) -> bool {
        self.names.contains_key(&plant)
    }

    /// Those of the `others` that must have some history besides `me`, for it to be at two sites if there are two. That is the
    /// first one `in_reach` that stands apart, or else all that may do so. Only if all are known to be mates will one of those do.
    pub fn sureties(&self, me: WriterId, others: &[WriterId], in_reach: &[WriterId]) -> Vec<WriterId> {
        let mut in_reach = in_reach.iter().copied().filter(|plant| others.contains(plant));
        let unplaced = Vec::from_iter(others.iter().copied().filter(|other| !self.are_together(me, *other)));
        match in_reach.clone().find(|plant| self.are_apart(me, *plant)) {
            Some(elsewhere) => vec![elsewhere],
            None if unplaced.is_empty() => Vec::from_iter(in_reach.next()),
            None => unplaced,
        }
    }

    /// The name that an operator has given to this plant's site, here or at a mate.
    pub fn name_of(&self, plant: WriterId) -> Option<&String> {
        let mates = self.names.iter().filter(|(other, _)| self.are_together(plant, **other));
        mates.map(|(_, name)| name).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(plant: u8) -> WriterId {
        WriterId([plant; 32])
    }

    /// Each plant comes with its site's name, and the plants that it has found near and far.
    fn map_of(declared: &[(&str, &[u8], &[u8])]) -> SiteMap {
        let ids = |plants: &[u8]| plants.iter().copied().map(id).collect();
        let name = |name: &str| Some(name.to_owned()).filter(|name| !name.is_empty());
        let sites =
            Vec::from_iter(declared.iter().map(|it| Site { name: name(it.0), near: ids(it.1), far: ids(it.2) }));
        SiteMap::new(&(0..).map(id).zip(sites.iter().map(Some)).collect())
    }

    #[test]
    fn a_slow_mate_is_no_other_site_if_any_mate_has_ever_found_it_near() {
        let map = map_of(&[("", &[1], &[2, 3]), ("", &[2], &[]), ("", &[], &[0, 1]), ("", &[], &[]), ("", &[], &[])]);
        assert!(map.are_together(id(0), id(2)) && !map.are_apart(id(0), id(2)));
        assert!(map.are_apart(id(3), id(2)), "one measurement serves the whole site");
        assert!(!map.are_apart(id(0), id(4)) && !map.are_together(id(0), id(4)));
        assert_eq!(map.one_of_each((0..5).map(id)), [id(0), id(3)]);
    }

    #[test]
    fn a_plant_that_does_not_know_its_site_adds_none_to_those_of_the_others() {
        let map = map_of(&[("", &[], &[]), ("", &[], &[]), ("", &[3], &[4]), ("", &[], &[]), ("", &[], &[])]);
        assert!(map.has_several());
        assert_eq!(map.spread_over(id(0), &[1, 2, 3, 4].map(id)), [id(2), id(4)]);
        assert_eq!(map.spread_over(id(0), &[1, 4].map(id)), [id(0)]);
        assert_eq!(map.spread_over(id(3), &[0, 2, 4].map(id)), [id(3), id(4)]);
    }

    #[test]
    fn names_decide_between_plants_that_have_them() {
        let map = map_of(&[("a", &[1], &[2]), ("b", &[0], &[]), ("a", &[], &[0]), ("", &[2], &[0])]);
        assert!(map.are_apart(id(0), id(1)) && map.are_together(id(0), id(2)));
        assert!(map.are_together(id(0), id(3)) && !map.are_apart(id(1), id(3)));
        assert_eq!(map.name_of(id(3)).unwrap(), "a");
    }
}
