//! The K-fields of AQDEF: those that are read, and those that are known not to matter. Any other refuses the file.

use std::ops::RangeInclusive;

pub(super) const VALUE: u16 = 1;
pub(super) const ATTRIBUTE: u16 = 2;
pub(super) const TIME: u16 = 4;
pub(super) const EVENT: u16 = 5;
pub(super) const TEXT: u16 = 9;
pub(super) const GAUGE: u16 = 12;
pub(super) const SERIAL: u16 = 14;
pub(super) const SUBGROUP_SIZE: u16 = 20;
pub(super) const DEFECTS: u16 = 21;
/// The batch, cavity, production number, order and the free field in which shops most often put a piece's number.
pub(super) const PIECE: [u16; 5] = [6, 7, 16, 53, 55];
/// The fields of a value that are read.
pub(super) const VALUE_KEYS: [u16; 14] = [
    VALUE,
    ATTRIBUTE,
    TIME,
    EVENT,
    TEXT,
    GAUGE,
    SERIAL,
    SUBGROUP_SIZE,
    DEFECTS,
    PIECE[0],
    PIECE[1],
    PIECE[2],
    PIECE[3],
    PIECE[4],
];

pub(super) const PART_NUMBER: u16 = 1001;
pub(super) const PART_SERIAL: u16 = 1014;
/// A number, then a description.
pub(super) const PART_GAUGE: [u16; 2] = [1201, 1202];
pub(super) const INSPECTOR: u16 = 1222;
/// The contents of the shop's own fields, and the remark.
pub(super) const PART_REMARKS: [u16; 7] = [1802, 1812, 1822, 1832, 1842, 1852, 1900];

pub(super) const NAME: [u16; 2] = [2001, 2002];
pub(super) const TYPE: u16 = 2004;
pub(super) const GROUP_TYPE: u16 = 2008;
pub(super) const NOMINAL: u16 = 2101;
/// The lower, then the upper.
pub(super) const LIMITS: [u16; 2] = [2110, 2111];
pub(super) const ALLOWANCES: [u16; 2] = [2112, 2113];
pub(super) const SCRAP_LIMITS: [u16; 2] = [2114, 2115];
pub(super) const PLAUSIBLE: [u16; 2] = [2130, 2131];
pub(super) const UNIT_NUMBER: u16 = 2141;
pub(super) const UNIT: u16 = 2142;
pub(super) const TOLERANCE_TEXT: u16 = 2151;
pub(super) const TOLERANCE_WIDTH: u16 = 2152;
pub(super) const CHARACTERISTIC_GAUGE: [u16; 2] = [2401, 2402];
/// The remark, the conditions of the test, and the contents of the shop's own fields.
pub(super) const CHARACTERISTIC_REMARKS: [u16; 12] =
    [2900, 2901, 2802, 2812, 2822, 2832, 2842, 2852, 2862, 2872, 2882, 2892];
/// The fields that may give limits in words.
pub(super) const WORDS: [u16; 3] = [TOLERANCE_TEXT, NAME[1], CHARACTERISTIC_REMARKS[0]];

/// The crate's `README.md` says what each of these holds.
const KNOWN: [RangeInclusive<u16>; 25] = [
    0..=2,
    4..=12,
    14..=17,
    20..=21,
    31..=34,
    53..=63,
    80..=81,
    97..=101,
    1000..=1999,
    2000..=2009,
    2011..=2098,
    2100..=2107,
    2110..=2117,
    2120..=2121,
    2130..=2131,
    2141..=2146,
    2151..=2152,
    2160..=2176,
    2201..=2448,
    2501..=2506,
    2800..=2901,
    2997..=2999,
    4000..=4999,
    5000..=5999,
    8000..=8999,
];

pub(super) fn is_known(key: u16) -> bool {
    KNOWN.iter().any(|keys| keys.contains(&key))
}

/// Whether a shop may put words of its own in this field, which is not read as a name, a unit or a remark.
pub(super) fn is_free_text(key: u16) -> bool {
    key != UNIT && matches!(key, 11 | 53..=63 | 1002..1800 | 1901..2000 | 2004..2800)
}

pub(super) fn name(key: u16) -> String {
    format!("K{key:04}")
}
