//! What a run of a file's load says in its `seen`, so that [another saving of its rows](super::reloads) can be known.

use twinlaw_history::{EffectId, Nonce};

/// The text of the withdrawals that a corrected file makes.
pub const REPLACED: &str = "replaced by a corrected file";

const PREFIX_BYTES: usize = 15;

/// The rest of the least id that starts with just so many of this byte. A span mark starts with more.
fn find(seen: &[EffectId], byte: u8) -> Option<([u8; 8], [u8; 8], u8)> {
    let mut rests = seen.iter().filter_map(|id| id.0.strip_prefix(&[byte; PREFIX_BYTES])?.split_first_chunk());
    let (first, rest) = rests.find(|(first, _)| **first != [byte; 8])?;
    Some((*first, *rest.first_chunk()?, *rest.last()?))
}

fn id(byte: u8, first: [u8; 8], second: [u8; 8], flags: u8) -> EffectId {
    EffectId([&[byte; PREFIX_BYTES][..], &first, &second, &[flags]].concat().try_into().expect("these are 32 bytes"))
}

/// In each run of a keyed load, also one of withdrawals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeyMark {
    pub key: [u8; 8],
    /// A hash of the file and the mode.
    pub content: [u8; 8],
    /// The laws read only [`KeyMark::IN_VAIN`].
    pub flags: u8,
}

impl KeyMark {
    const BYTE: u8 = 250;
    /// The load was to replace a file, and found none.
    pub const IN_VAIN: u8 = 4;

    pub fn of(seen: &[EffectId]) -> Option<KeyMark> {
        find(seen, Self::BYTE).map(|(key, content, flags)| KeyMark { key, content, flags })
    }

    pub fn id(self) -> EffectId {
        id(Self::BYTE, self.key, self.content, self.flags)
    }
}

/// Which rows a load would have left out, if its tablet had held its own earlier loads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OldRows {
    None,
    /// Those of a harmless text that the file starts with.
    OfItsStart,
    /// Those that equal recorded ones.
    Equal,
    /// The same, unless a corrected file has withdrawn the recorded one.
    EqualUnlessReplaced,
}

/// In a load's runs on one part, unless each row there has a row mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TextMark {
    /// The nonce of a load of this very text by this tablet, if that was known to be harmless.
    pub whole: Nonce,
    /// A hash of the file's patches, through the first for this part.
    pub start: [u8; 8],
    pub old_rows: OldRows,
    /// Some row for this part has a date.
    pub is_dated: bool,
    /// Each row for this part with no time of its own passed.
    pub is_harmless: bool,
}

impl TextMark {
    const BYTE: u8 = 246;

    pub fn of(seen: &[EffectId]) -> Option<TextMark> {
        let (whole, start, flags) = find(seen, Self::BYTE)?;
        let kinds = [OldRows::None, OldRows::OfItsStart, OldRows::Equal, OldRows::EqualUnlessReplaced];
        let old_rows = kinds[usize::from(flags & 3)];
        Some(TextMark { whole, start, old_rows, is_dated: flags & 4 != 0, is_harmless: flags & 8 != 0 })
    }

    pub fn id(self) -> EffectId {
        let flags = self.old_rows as u8 | u8::from(self.is_dated) << 2 | u8::from(self.is_harmless) << 3;
        id(Self::BYTE, self.whole, self.start, flags)
    }
}
