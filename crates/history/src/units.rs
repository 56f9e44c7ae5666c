//! The spellings of units. Laws 3 go by this list, so it is fixed.

/// Each unit's spellings, with spaces between them. The usual one is first.
pub const SPELLINGS: [&str; 14] = [
    "mm millimeter millimeters millimetre millimetres",
    "in inch inches \"",
    "µm μm um micron microns",
    "µin μin uin",
    "deg ° degree degrees",
    "thou mil mils",
    "cm",
    "rad",
    "kg",
    "bar",
    "psi",
    "HRC hrc",
    "HRB hrb",
    "HV hv",
];

/// The usual spelling of a listed unit, whatever the case of its ASCII letters.
pub fn usual(unit: &[u8]) -> Option<&'static str> {
    let has_it = |spellings: &&str| spellings.split(' ').any(|it| it.as_bytes().eq_ignore_ascii_case(unit));
    SPELLINGS.into_iter().find(has_it)?.split(' ').next()
}

/// Whether both are listed spellings of one unit.
pub fn are_one(unit: &[u8], other: &[u8]) -> bool {
    usual(unit).is_some_and(|it| usual(other) == Some(it))
}
