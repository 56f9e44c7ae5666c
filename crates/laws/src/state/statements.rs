//! The fields that a lane's patches state. A file's rows mostly repeat theirs, so each set is kept once.

use super::evidence::{IndexMap, IndexSet, NONE};
use twinlaw_history::entry::{Fields, FieldsRef};

/// By name: the trimmed text that measurements give it, or `None` if they give several.
type Texts = IndexMap<Box<str>, Option<Box<str>>>;

#[derive(Debug, Clone, Default)]
pub(crate) struct Statements {
    sets: IndexSet<Fields>,
    /// By characteristic, with the set that was noted last. It shows at once that no measurement can miss a demand.
    /// Most have only one set, and then no texts apart from that.
    texts: IndexMap<u32, (u32, Texts)>,
    size_bytes: usize,
}

impl Statements {
    /// Their index, or [`NONE`] if they are empty.
    #[inline]
    pub fn intern(&mut self, fields: FieldsRef<'_>) -> u32 {
        if fields.is_empty() {
            return NONE;
        }
        self.sets.get_index_of(fields.as_bytes()).unwrap_or_else(|| {
            self.size_bytes += 48 + fields.as_bytes().len();
            self.sets.insert_full(fields.owned()).0
        }) as u32
    }

    /// Takes in the set of a measurement.
    pub fn note(&mut self, characteristic: u32, set: u32) {
        let (last, texts) = self.texts.entry(characteristic).or_insert_with(|| (set, Texts::default()));
        let earlier = std::mem::replace(last, set);
        if earlier == set {
            return;
        }
        let new_sets = texts.is_empty().then_some(earlier).into_iter().chain([set]);
        for (name, text) in new_sets.flat_map(|set| self.sets[set as usize].iter()) {
            match texts.get_mut(name) {
                Some(known) => _ = known.take_if(|known| **known != *text.trim_ascii()),
                None => {
                    self.size_bytes += 96 + name.len() + text.len();
                    texts.insert(name.into(), Some(text.trim_ascii().into()));
                }
            }
        }
    }

    #[inline]
    pub fn get(&self, set: u32) -> FieldsRef<'_> {
        self.sets.get_index(set as usize).map(Fields::borrowed).unwrap_or_default()
    }

    pub fn sets(&self) -> impl Iterator<Item = &Fields> {
        self.sets.iter()
    }

    pub fn has_measurements(&self) -> bool {
        !self.texts.is_empty()
    }

    /// Each characteristic whose measurements state fields. With it come their names, each with its text if it has only one.
    pub fn by_characteristic(&self) -> impl Iterator<Item = (u32, impl Iterator<Item = (&str, Option<&str>)>)> {
        self.texts.iter().map(|(index, (last, texts))| {
            let only = if texts.is_empty() { self.get(*last) } else { FieldsRef::default() };
            let of_only = only.iter().map(|(name, text)| (name, Some(text.trim_ascii())));
            (*index, of_only.chain(texts.iter().map(|(name, text)| (&**name, text.as_deref()))))
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes + self.texts.capacity() * size_of::<(u64, u64, Texts)>()
    }
}
