//! Numbers that a run states in its `seen`, since heights cannot show them. Laws 5 go by them.

use super::State;
use twinlaw_history::EffectId;
use twinlaw_history::entry::Time;

const PREFIX_BYTES: usize = 25;

/// Its mark is 25 bytes of `BYTE`, and then the number. A run with no mark has 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stated<const BYTE: u8>(pub u64);

/// A tablet that has let go of a lane cannot build on it, so its next patch starts again at height 1. That patch begins a higher
/// round, and all that builds on it stays in that round. Measurements go by their rounds first, and then by position.
pub type Round = Stated<249>;

/// When a tablet's folder took its first call after a restore, a wipe or a copy, in milliseconds. It is above that of the folder
/// from which it came, whatever the clock says. So it orders two folders if either their descent or the clock can.
pub type Birth = Stated<248>;

impl<const BYTE: u8> Stated<BYTE> {
    /// The greatest that an ascending `seen` states.
    #[inline]
    pub fn of(seen: &[EffectId]) -> Self {
        let through = seen.partition_point(|id| id.0[..PREFIX_BYTES] <= [BYTE; PREFIX_BYTES][..]);
        let number = seen[..through].last().and_then(|id| id.0.strip_prefix(&[BYTE; PREFIX_BYTES]));
        Stated(number.into_iter().flatten().fold(0, |sum, byte| sum << 8 | u64::from(*byte)))
    }

    /// The next, or `least` if that is greater.
    pub fn next(self, least: u64) -> Self {
        Stated(least.max(self.0 + 1))
    }

    pub fn mark(self) -> Option<EffectId> {
        let mut id = [BYTE; 32];
        id[PREFIX_BYTES..].copy_from_slice(&self.0.min((1 << 56) - 1).to_be_bytes()[1..]);
        (self.0 > 0).then_some(EffectId(id))
    }
}

/// The offset from UTC with which a tablet read a time that names none. The default is for a run that states none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Zone(u32);

impl Zone {
    const BYTE: u8 = 245;
    /// A mark states this, plus the offset in seconds.
    const UTC: u32 = 100_000;

    pub fn with_offset(seconds: i32) -> Zone {
        Zone::UTC.checked_add_signed(seconds).filter(|it| *it < 2 * Zone::UTC).map(Zone).unwrap_or_default()
    }

    /// The greatest that an ascending `seen` states.
    #[inline]
    pub fn of(seen: &[EffectId]) -> Zone {
        seen.iter().rev().take_while(|id| id.0[0] >= Zone::BYTE).find_map(Zone::of_mark).unwrap_or_default()
    }

    pub(super) fn of_mark(id: &EffectId) -> Option<Zone> {
        let number = u32::try_from(Stated::<{ Zone::BYTE }>::of(&[*id]).0).ok()?;
        (1..2 * Zone::UTC).contains(&number).then_some(Zone(number))
    }

    pub fn mark(self) -> Option<EffectId> {
        Stated::<{ Zone::BYTE }>(self.0.into()).mark()
    }

    /// What a clock in this zone shows at an instant. With no zone, that is the instant.
    pub fn local(self, at: Time) -> Time {
        self.offset_ms().map_or(at, |offset_ms| Time::saturating_from_unix_ms(at.unix_ms() + offset_ms))
    }

    pub fn offset_ms(self) -> Option<i64> {
        (self.0 > 0).then(|| (i64::from(self.0) - i64::from(Zone::UTC)) * 1000)
    }
}

/// Whether an id states a number, and so names no effect.
pub(super) fn is_a_number(id: &EffectId) -> bool {
    Round::of(&[*id]).0 > 0
        || Birth::of(&[*id]).0 > 0
        || Zone::of_mark(id).is_some()
        || super::LocalName::of(&[*id]).0 > 0
        || super::Loading::of(&[*id]).is_some()
}

impl State {
    /// The greatest round of the patches that are folded.
    pub fn round(&self) -> Round {
        self.evidence.round
    }
}
