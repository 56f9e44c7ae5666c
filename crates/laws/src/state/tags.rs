//! Which tags are present.
//!
//! An `untag` lists adds of its tag. One life of a tablet writes one chain of patches in a lane, so whoever saw an add
//! saw that life's earlier ones too. Under laws 2 they go with it, and an `untag` need list only the last of each life.

use super::ascending;
use super::calls::Saving;
use super::evidence::IndexSet;
use crate::Laws;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{EntryId, Height, Nonce, Position, WriterId};

/// A writer from one start to the next.
pub type Life = (WriterId, Nonce);

/// Up to this many adds, an `untag` lists them all, so that laws 1 read it as laws 2 do.
const LISTED_IN_FULL_MAX: usize = 32;

/// Tags and lives are named by their indexes.
#[derive(Debug, Clone, Default)]
pub(crate) struct Tags {
    names: IndexSet<Box<str>>,
    /// With the index of a call, if its adds go by their places there and not by their heights.
    lives: IndexSet<(Life, Option<u32>)>,
    /// By tag: how many of its adds are `unlisted`. A tag with none is left out.
    unlisted_counts: BTreeMap<u32, u32>,
    /// The adds that no `untag` lists, each with its life and height.
    unlisted: HashMap<(u32, EntryId), (u32, Height), FixedState>,
    /// What an `untag` listed while it was not in `unlisted`.
    listed_early: HashSet<(u32, EntryId), FixedState>,
    /// By tag and life: the greatest height of a listed add.
    floors: HashMap<(u32, u32), Height, FixedState>,
    /// The unlisted adds that are not below their floor, by tag and life.
    live: BTreeSet<(u32, u32, Position)>,
    /// All that was folded, for when an `untag` turns out to be a repeat.
    adds: Vec<(u32, u32, Position)>,
    untags: Vec<(u32, Saving, Vec<EntryId>)>,
    /// The life and the height that each moved add had.
    moved: HashMap<EntryId, (u32, Height), FixedState>,
    other_bytes: usize,
}

const LOWEST: Position = Position { height: Height(0), id: EntryId([0; 32]) };

impl Tags {
    /// Returns the tag's index.
    pub fn add(&mut self, name: &str, life: (Life, Option<u32>), position: Position) -> u32 {
        let (tag, life) = (self.intern(name), self.lives.insert_full(life).0 as u32);
        self.adds.push((tag, life, position));
        self.insert(tag, life, position);
        tag
    }

    fn insert(&mut self, tag: u32, life: u32, position: Position) {
        if self.listed_early.remove(&(tag, position.id)) {
            return self.raise_floor(tag, life, position.height);
        }
        self.unlisted.insert((tag, position.id), (life, position.height));
        *self.unlisted_counts.entry(tag).or_default() += 1;
        if self.floors.get(&(tag, life)) <= Some(&position.height) {
            self.live.insert((tag, life, position));
        }
    }

    pub fn note_moved(&mut self, add: EntryId, life: &Life, height: Height) {
        self.moved.insert(add, (self.lives.insert_full((*life, None)).0 as u32, height));
    }

    /// The adds that are removed under laws 3, copies aside. A listed add also speaks for those below where it was first saved.
    pub fn removed(&self) -> HashSet<EntryId, FixedState> {
        let first = |life: u32, add: &Position| self.moved.get(&add.id).copied().unwrap_or((life, add.height));
        let mut floors = BTreeMap::new();
        for (tag, life, add) in self.adds.iter().filter(|(tag, _, add)| !self.unlisted.contains_key(&(*tag, add.id))) {
            let (life, height) = first(*life, add);
            floors.entry((*tag, life)).and_modify(|floor: &mut Height| *floor = height.max(*floor)).or_insert(height);
        }
        let is_removed = |(tag, life, add): &&(u32, u32, Position)| {
            let (first_life, height) = first(*life, add);
            !self.live.contains(&(*tag, *life, *add)) || floors.get(&(*tag, first_life)) > Some(&height)
        };
        self.adds.iter().filter(is_removed).map(|(.., add)| add.id).collect()
    }

    /// Returns the `untag`'s index.
    pub fn remove(&mut self, name: &str, saving: Saving, adds: &[EntryId]) -> u32 {
        let tag = self.intern(name);
        self.list(tag, adds);
        self.other_bytes += 64 + size_of_val(adds);
        self.untags.push((tag, saving, adds.to_vec()));
        self.untags.len() as u32 - 1
    }

    pub fn tag_of_untag(&self, index: u32) -> u32 {
        self.untags[index as usize].0
    }

    pub fn name(&self, tag: u32) -> &str {
        &self.names[tag as usize]
    }

    /// The same, where each of these sets of `untag`s is one. A repeat may list adds that came after the call, so a set lists
    /// only what all the copies that were saved first do, under that id or one of the add's `other_ids`.
    pub fn with_each_once(
        &self,
        laws: Laws,
        repeated: &[Vec<u32>],
        other_ids: impl Fn(&EntryId) -> Vec<EntryId>,
    ) -> Tags {
        let mut once =
            Tags { names: self.names.clone(), adds: self.adds.clone(), moved: self.moved.clone(), ..Tags::default() };
        self.adds.iter().for_each(|(tag, life, position)| once.insert(*tag, *life, *position));
        let mut untags = Vec::from_iter(self.untags.iter().map(Some));
        for set in repeated {
            let mut copies = Vec::from_iter(set.iter().filter_map(|index| untags[*index as usize].take()));
            let Some((tag, first, _)) = copies.iter().min_by_key(|(_, saving, _)| saving.under(laws)).copied() else {
                continue;
            };
            copies.retain(|(_, saving, _)| saving.under(laws) == first.under(laws));
            let is_agreed = |add: &EntryId| {
                let others = other_ids(add);
                let lists = |adds: &[EntryId]| others.iter().chain([add]).any(|id| adds.binary_search(id).is_ok());
                copies.iter().all(|it| it.0 == *tag && lists(&it.2))
            };
            let adds = ascending(copies.iter().flat_map(|it| it.2.iter().copied()));
            once.list(*tag, &Vec::from_iter(adds.filter(is_agreed)));
        }
        untags.into_iter().flatten().for_each(|(tag, _, adds)| once.list(*tag, adds));
        once
    }

    fn list(&mut self, tag: u32, adds: &[EntryId]) {
        for &id in adds {
            let Some((life, height)) = self.unlisted.remove(&(tag, id)) else {
                self.listed_early.insert((tag, id));
                continue;
            };
            self.unlisted_counts.entry(tag).and_modify(|count| *count -= 1);
            self.unlisted_counts.extract_if(tag..=tag, |_, count| *count == 0).for_each(drop);
            self.live.remove(&(tag, life, Position { height, id }));
            self.raise_floor(tag, life, height);
        }
    }

    fn raise_floor(&mut self, tag: u32, life: u32, height: Height) {
        let floor = self.floors.entry((tag, life)).or_insert(height);
        *floor = height.max(*floor);
        let below = (tag, life, LOWEST)..(tag, life, Position { height, ..LOWEST });
        self.live.extract_if(below, |_| true).for_each(drop);
    }

    fn intern(&mut self, name: &str) -> u32 {
        self.names.get_index_of(name).unwrap_or_else(|| {
            self.other_bytes += name.len();
            self.names.insert_full(name.into()).0
        }) as u32
    }

    fn live_adds(&self, tag: u32) -> impl Iterator<Item = &(u32, u32, Position)> {
        self.live.range((tag, 0, LOWEST)..(tag + 1, 0, LOWEST))
    }

    /// By index. `is_untagged` says whether an add is removed under another id.
    pub fn present(&self, laws: Laws, is_untagged: impl Fn(&EntryId) -> bool) -> impl Iterator<Item = u32> {
        let is_present =
            move |tag: &&u32| laws == Laws::One || self.live_adds(**tag).any(|(.., add)| !is_untagged(&add.id));
        self.unlisted_counts.keys().filter(is_present).copied()
    }

    /// What an `untag` must list to remove a tag, ascending.
    pub fn to_list(&self, name: &str) -> Vec<EntryId> {
        let tag = self.names.get_index_of(name);
        let live: Vec<_> = tag.into_iter().flat_map(|tag| self.live_adds(tag as u32)).collect();
        let mut ids = Vec::new();
        for life in live.chunk_by(|a, b| a.1 == b.1) {
            let floor = if live.len() <= LISTED_IN_FULL_MAX { Height(0) } else { life[life.len() - 1].2.height };
            ids.extend(life.iter().filter(|(.., add)| add.height >= floor).map(|(.., add)| add.id));
        }
        ids.sort_unstable();
        ids
    }

    pub fn size_bytes(&self) -> usize {
        let others = self.names.len() + self.lives.len() + self.listed_early.len() + self.floors.len();
        self.other_bytes + 64 * (self.adds.len() + self.unlisted.len() + self.live.len() + self.moved.len() + others)
    }
}
