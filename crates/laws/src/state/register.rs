//! Effects of one kind that replace one another, such as a part's revisions.

use super::{Map, Set};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::EffectId;

/// An effect stands unless it was replaced. Two plants that take two retried orders in opposite orders leave each
/// replacing the other, so the exact rule is: a group of effects that all replace each other, directly or not, stands
/// until something outside the group replaces one of them.
#[derive(Debug, Clone)]
pub(crate) struct Register<V> {
    effects: Map<EffectId, Node<V>>,
    /// Everything that some effect replaces, whether or not it is here yet.
    replaced: Set<EffectId>,
    standing: Vec<Vec<EffectId>>,
}

#[derive(Debug, Clone)]
struct Node<V> {
    value: V,
    /// Over all copies.
    replaces: Vec<EffectId>,
}

/// Combines what two copies of one effect say. It is commutative, associative and idempotent.
pub(crate) trait Merge: Clone + 'static {
    fn merge(&mut self, other: Self);
}

impl<V> Default for Register<V> {
    fn default() -> Self {
        Register { effects: Map::default(), replaced: Set::default(), standing: Vec::new() }
    }
}

impl<V: Merge> Register<V> {
    pub fn insert(&mut self, effect: EffectId, value: V, replaces: &[EffectId]) {
        let is_newest = !self.replaced.contains(&effect) && !replaces.contains(&effect);
        for replaced in replaces {
            self.replaced.insert(*replaced);
        }
        if let Some(node) = self.effects.get_mut(&effect) {
            node.value.merge(value);
            if unite(&mut node.replaces, replaces) {
                self.find_standing();
            }
            return;
        }
        self.effects.insert(effect, Node { value, replaces: replaces.to_vec() });
        if is_newest {
            // Always so for a first copy folded in causal order, which therefore never searches the graph.
            self.standing.retain(|group| !group.iter().any(|member| replaces.binary_search(member).is_ok()));
            self.standing.push(vec![effect]);
        } else {
            self.find_standing();
        }
    }

    /// Finds the strongly connected components that no edge enters.
    fn find_standing(&mut self) {
        let held = |id: &EffectId| self.effects.contains_key(id);
        let forward = |id: EffectId| self.effects[&id].replaces.iter().copied().filter(held);
        let mut replaced_by = BTreeMap::<_, Vec<_>>::new();
        for id in self.effects.keys() {
            forward(*id).for_each(|replaced| replaced_by.entry(replaced).or_default().push(*id));
        }
        let backward = |id: EffectId| replaced_by.get(&id).into_iter().flatten().copied();
        // Only its own group and later starts can reach the start of a flood. So, going backwards, a start that no
        // later one has reached is in a standing group, which is everything that can reach it.
        let mut reached = BTreeSet::new();
        let starts: Vec<_> = self.effects.keys().filter(|id| flood(**id, &mut reached, forward)).collect();
        reached.clear();
        let sources = starts.into_iter().rev().filter(|id| flood(**id, &mut reached, forward));
        let group = |source: &EffectId| {
            let mut group = BTreeSet::new();
            flood(*source, &mut group, backward);
            group.into_iter().collect()
        };
        self.standing = sources.map(group).collect();
    }
}

impl<V: Merge> Register<V> {
    pub fn get(&self, effect: &EffectId) -> Option<&V> {
        self.effects.get(effect).map(|node| &node.value)
    }

    /// Every effect, standing or not.
    pub fn all(&self) -> impl Iterator<Item = (EffectId, &V)> {
        self.effects.iter().map(|(id, node)| (*id, &node.value))
    }

    /// Of every effect, standing or not.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.effects.keys().map(|id| &self.effects[id].value)
    }

    /// Whether any effect lists it in `replaces`. It may stand all the same.
    pub fn is_replaced(&self, effect: &EffectId) -> bool {
        self.replaced.contains(effect)
    }

    /// Whether `later` replaces `earlier`, directly or not, and is not replaced by it in turn.
    pub fn supersedes(&self, later: EffectId, earlier: EffectId) -> bool {
        let reaches = |from, to| {
            let mut reached = BTreeSet::new();
            let replaced = |id| self.effects.get(&id).filter(|_| id != to).into_iter().flat_map(|it| &it.replaces);
            flood(from, &mut reached, |id| replaced(id).copied());
            reached.contains(&to)
        };
        self.effects.contains_key(&earlier) && reaches(later, earlier) && !reaches(earlier, later)
    }

    /// How many effects it has, standing or not.
    pub fn count(&self) -> usize {
        self.effects.size()
    }

    /// The standing groups, in no fixed order. Nearly always each has one member.
    pub fn groups(&self) -> impl Iterator<Item = impl Iterator<Item = (EffectId, &V)> + Clone> {
        self.standing.iter().map(|group| group.iter().map(|id| (*id, &self.effects[id].value)))
    }

    /// The effects in force, ascending.
    pub fn standing(&self) -> Vec<(EffectId, &V)> {
        let mut standing: Vec<_> = self.groups().flatten().collect();
        standing.sort_unstable_by_key(|(id, _)| *id);
        standing
    }

    pub fn standing_ids(&self) -> Vec<EffectId> {
        self.standing().into_iter().map(|(id, _)| id).collect()
    }

    /// Whether the effects in force differ in `aspect`.
    pub fn differs_in<T: PartialEq>(&self, aspect: impl Fn(&V) -> T) -> bool {
        differ(self.groups().flatten().map(|(_, value)| aspect(value)))
    }
}

pub(crate) fn differ<T: PartialEq>(mut values: impl Iterator<Item = T>) -> bool {
    values.next().is_some_and(|first| values.any(|other| other != first))
}

/// Adds `more` to an ascending list, and says whether it grew.
pub(crate) fn unite<T: Ord + Clone>(list: &mut Vec<T>, more: &[T]) -> bool {
    let before = list.len();
    list.extend_from_slice(more);
    list.sort();
    list.dedup();
    list.len() > before
}

/// Adds all that `start` leads to, and says whether `start` was new.
fn flood<I: Iterator<Item = EffectId>>(
    start: EffectId,
    reached: &mut BTreeSet<EffectId>,
    next: impl Fn(EffectId) -> I,
) -> bool {
    if !reached.insert(start) {
        return false;
    }
    let mut stack = vec![start];
    while let Some(id) = stack.pop() {
        stack.extend(next(id).filter(|next| reached.insert(*next)));
    }
    true
}
