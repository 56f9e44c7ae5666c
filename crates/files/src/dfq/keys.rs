//! The K-fields of AQDEF: those that are read, and those that are known not to matter. Any other refuses the file.

use std::ops::RangeInclusive;

pub(super) const VALUE: u16 = 1;
pub(super) const ATTRIBUTE: u16 = 2;
pub(super) const TIME: u16 = 4;
pub(super) const EVENT: u16 = 5;
pub(super) const TEXT: u16 = 9;
pub(super) const MACHINE: u16 = 10;
pub(super) const GAUGE: u16 = 12;
pub(super) const SERIAL: u16 = 14;
pub(super) const SUBGROUP_SIZE: u16 = 20;
pub(super) const DEFECTS: u16 = 21;
/// The free field in which shops most often put a piece's number.
pub(super) const PIECE_NUMBER: u16 = 55;
/// How many characteristics the file has.
pub(super) const COUNT: u16 = 100;
/// The batch, cavity, production number, order and free fields.
pub(super) const PIECE: [u16; 11] = [6, 7, 16, 53, 54, PIECE_NUMBER, 56, 57, 58, 59, 60];
/// With [`PIECE`], the fields of a value that are read.
pub(super) const VALUE_KEYS: [u16; 9] = [VALUE, ATTRIBUTE, TIME, EVENT, TEXT, GAUGE, SERIAL, SUBGROUP_SIZE, DEFECTS];

pub(super) const PART_NUMBER: u16 = 1001;
pub(super) const PART_SERIAL: u16 = 1014;
/// The revision, the order, the test lot and the production order.
pub(super) const PART_PIECE: [u16; 4] = [1004, 1053, 1302, 1311];
/// A number, a description, a further number of the same gauge, and that of the standard to which it was set.
pub(super) const PART_GAUGE: [u16; 4] = [1201, 1202, 1208, 1211];
/// The start and the end of the test.
pub(super) const PART_TIMES: [u16; 2] = [1204, 1205];
pub(super) const INSPECTOR: u16 = 1222;
/// The contents of the shop's own fields, and the remark.
pub(super) const PART_REMARKS: [u16; 11] = [1802, 1812, 1822, 1832, 1842, 1852, 1862, 1872, 1882, 1892, 1900];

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
/// As [`PART_GAUGE`].
pub(super) const CHARACTERISTIC_GAUGE: [u16; 6] = [2401, 2402, 2405, 2415, 2211, 2216];
pub(super) const CHARACTERISTIC_TIMES: [u16; 4] = [START_OR_SETTING, 2411, 2412, 2437];
/// Some programs write the start of the test here, and some the day on which the gauge was set. So only its day counts.
pub(super) const START_OR_SETTING: u16 = 2076;
/// Each field of a value that may be an index into a catalogue, and the fields of such an entry that hold text.
pub(super) const CATALOGUES: [(u16, &[u16]); 6] = [
    (7, &[4252, 4253]),
    (8, &[4092, 4093]),
    (MACHINE, &[4062, 4063]),
    (61, &[4272, 4273, 4772]),
    (62, &[4282, 4283, 4782]),
    (63, &[4292, 4293, 4792]),
];
/// A gauge's number and description in the file's catalogue, where a value's [`GAUGE`] is its index.
pub(super) const CATALOGUE_GAUGE: [u16; 2] = [4072, 4073];
pub(super) const SHORT_NAME: u16 = 2003;
/// The remark, the conditions of the test, and the contents of the shop's own fields.
pub(super) const CHARACTERISTIC_REMARKS: [u16; 12] =
    [2900, 2901, 2802, 2812, 2822, 2832, 2842, 2852, 2862, 2872, 2882, 2892];
/// The fields that may give limits in words.
pub(super) const WORDS: [u16; 3] = [TOLERANCE_TEXT, NAME[1], CHARACTERISTIC_REMARKS[0]];

/// The other fields that are read, beside those in the lists above.
const READ: [u16; 13] = [
    PART_NUMBER,
    PART_SERIAL,
    INSPECTOR,
    SHORT_NAME,
    TYPE,
    GROUP_TYPE,
    NOMINAL,
    UNIT_NUMBER,
    UNIT,
    TOLERANCE_TEXT,
    TOLERANCE_WIDTH,
    NAME[0],
    NAME[1],
];

/// These cannot bear on conformance, identity, gauge or time. The crate's `README.md` says what each holds.
#[rustfmt::skip]
const HARMLESS: &[RangeInclusive<u16>] = &[
    0..=0, 8..=8, 10..=11, 15..=15, 17..=17, 31..=34, 61..=63, 80..=81, 97..=101,
    1000..=1000, 1002..=1013, 1015..=1018, 1020..=1023, 1030..=1033, 1040..=1048, 1050..=1054, 1060..=1063, 1070..=1073,
    1080..=1087, 1091..=1092, 1100..=1115, 1203..=1203, 1206..=1207, 1209..=1210, 1221..=1221, 1223..=1223,
    1230..=1232, 1300..=1304, 1311..=1311, 1341..=1344, 1350..=1350, 1997..=1998,
    2000..=2000, 2005..=2007, 2009..=2009, 2011..=2031, 2041..=2041, 2044..=2068, 2071..=2075, 2080..=2080, 2090..=2100,
    2102..=2107, 2120..=2121, 2143..=2146, 2160..=2163, 2201..=2207, 2220..=2246, 2301..=2307, 2311..=2313,
    2320..=2323, 2331..=2333, 2341..=2344, 2403..=2404, 2406..=2406, 2408..=2410, 2421..=2423, 2430..=2432,
    2501..=2506, 2997..=2999,
    // What a statistics program adds when it saves a file: its settings for studies, standards and uncertainty.
    1212..=1212, 1215..=1215, 1401..=1411, 2170..=2186, 2212..=2215, 2217..=2217, 2434..=2434, 2436..=2436, 2438..=2438,
    2440..=2448, 2996..=2996,
    5000..=5113, 8000..=8613,
];

/// Further settings, most of them with no public meaning. Saved files have only numbers there, so a text is not known.
const SETTINGS: RangeInclusive<u16> = 2600..=2746;

#[derive(PartialEq)]
pub(super) enum Use {
    Read,
    Harmless,
    /// Harmless if it holds a number.
    Setting,
    /// Lists of what may happen, which say nothing of what did.
    Catalogue,
    Unknown,
}

pub(super) fn use_of(key: u16) -> Use {
    let lists: [&[u16]; 14] = [
        &READ,
        &VALUE_KEYS,
        &PIECE,
        &PART_GAUGE,
        &PART_TIMES,
        &PART_REMARKS,
        &LIMITS,
        &ALLOWANCES,
        &SCRAP_LIMITS,
        &PLAUSIBLE,
        &CHARACTERISTIC_GAUGE,
        &CHARACTERISTIC_TIMES,
        &CHARACTERISTIC_REMARKS,
        &CATALOGUE_GAUGE,
    ];
    // Each of the shop's own fields has a label, a type and its contents.
    let is_label_or_type = matches!(key, 1800..1900 | 2800..2900) && key % 10 < 2;
    match key {
        _ if is_label_or_type || lists.iter().any(|keys| keys.contains(&key)) => Use::Read,
        _ if HARMLESS.iter().any(|keys| keys.contains(&key)) => Use::Harmless,
        _ if SETTINGS.contains(&key) => Use::Setting,
        4000..5000 => Use::Catalogue,
        _ => Use::Unknown,
    }
}

/// The label of a field of the shop's own, given the key of its contents.
pub(super) fn label_of(key: u16) -> Option<u16> {
    (matches!(key, 1800..1900 | 2800..2900) && key % 10 == 2).then(|| key - 2)
}

pub(super) fn name(key: u16) -> String {
    format!("K{key:04}")
}
