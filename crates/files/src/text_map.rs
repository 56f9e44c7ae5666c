//! Maps by text, for the millions of look-ups that a long file takes.

use foldhash::HashMap;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

/// A text of up to 32 bytes, as its first and last bytes and its length. It takes no memory of its own, and no call to compare.
#[derive(Clone, Copy, Eq)]
struct ShortText(u64, u64, u64, u64, u8);

/// The derived comparison becomes a call of `memcmp`, which stalls on words that have just been stored.
impl PartialEq for ShortText {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let words = (self.0 ^ other.0) | (self.1 ^ other.1) | (self.2 ^ other.2) | (self.3 ^ other.3);
        words | u64::from(self.4 ^ other.4) == 0
    }
}

impl Hash for ShortText {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0, self.1, self.2, self.3, self.4).hash(state);
    }
}

impl ShortText {
    #[inline]
    fn of(text: &str) -> Option<ShortText> {
        let (bytes, len) = (text.as_bytes(), text.len());
        let eight = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is long enough"));
        let four = |at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().expect("it is long enough")).into();
        Some(match len {
            0 => ShortText(0, 0, 0, 0, 0),
            1..4 => ShortText(bytes[0].into(), bytes[len / 2].into(), bytes[len - 1].into(), 0, len as u8),
            4..8 => ShortText(four(0), four(len - 4), 0, 0, len as u8),
            8..16 => ShortText(eight(0), eight(len - 8), 0, 0, len as u8),
            16..=32 => ShortText(eight(0), eight(8), eight(len - 16), eight(len - 8), len as u8),
            _ => return None,
        })
    }
}

pub(crate) struct TextMap<T> {
    short: HashMap<ShortText, T>,
    long: HashMap<Box<str>, T>,
}

impl<T> Default for TextMap<T> {
    fn default() -> Self {
        TextMap { short: HashMap::default(), long: HashMap::default() }
    }
}

impl<T> TextMap<T> {
    #[inline]
    pub fn get(&self, text: &str) -> Option<&T> {
        ShortText::of(text).map_or_else(|| self.long.get(text), |short| self.short.get(&short))
    }

    pub fn insert(&mut self, text: &str, value: T) {
        match ShortText::of(text) {
            Some(short) => self.short.insert(short, value),
            None => self.long.insert(text.into(), value),
        };
    }

    pub fn len(&self) -> usize {
        self.short.len() + self.long.len()
    }

    pub fn clear(&mut self) {
        self.short.clear();
        self.long.clear();
    }
}

/// Gives each text a number, so that a key which is made of texts takes no memory of its own.
#[derive(Default)]
pub(crate) struct TextNumbers(TextMap<TextNumber>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct TextNumber(NonZeroU32);

impl TextNumbers {
    pub fn of(&mut self, text: &str) -> TextNumber {
        self.0.get(text).copied().unwrap_or_else(|| {
            let number = TextNumber(NonZeroU32::MIN.saturating_add(self.0.len() as u32));
            self.0.insert(text, number);
            number
        })
    }

    pub fn of_any(&mut self, text: Option<&str>) -> Option<TextNumber> {
        text.map(|text| self.of(text))
    }
}

#[test]
fn texts_that_differ_in_one_byte_or_in_length_get_numbers_of_their_own() {
    let with_b =
        |len: usize| (0..=len).map(move |b| String::from_iter((0..len).map(|at| if at == b { 'b' } else { '\0' })));
    let (texts, mut numbers) = (Vec::from_iter((0..40).flat_map(with_b)), TextNumbers::default());
    let short = Vec::from_iter(texts.iter().filter_map(|text| ShortText::of(text)));
    assert!(short.iter().all(|one| short.iter().filter(|other| *other == one).count() == 1));
    for _ in 0..2 {
        assert!(texts.iter().map(|text| numbers.of(text).0.get()).eq(1..=texts.len() as u32));
    }
}
