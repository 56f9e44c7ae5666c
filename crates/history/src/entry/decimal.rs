use crate::cbor::{Codec, Malformed, Reader, Writer};
use std::cmp::Ordering;
use std::fmt;

/// An exact number, `integer / 10^scale`, that keeps its trailing zeros.
///
/// `==` and `Ord` tell 0.5 from 0.50 (the one with fewer digits comes first). [`Decimal::compare`] does not.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
// Replay holds one for each measurement. Aligned, it would take 32 bytes instead of 17.
#[repr(C, packed)]
pub struct Decimal {
    integer: i128,
    scale: u8,
}

/// Text that is not a decimal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadDecimal {
    #[error("a decimal is digits with an optional sign and decimal point, such as \"-12.7010\"")]
    Form,
    #[error("a decimal has at most 38 significant digits, and at most 64 after its point")]
    TooLong,
}

impl Decimal {
    pub const MAX_DIGITS: u32 = 38;
    pub const MAX_SCALE: u8 = 64;
    /// A sign, a zero and a point come before the most places.
    pub const MAX_TEXT_BYTES: usize = Self::MAX_SCALE as usize + 3;

    /// `None` past [`Self::MAX_DIGITS`] or [`Self::MAX_SCALE`].
    #[inline]
    pub fn new(integer: i128, scale: u8) -> Option<Self> {
        let fits = integer.unsigned_abs() < 10u128.pow(Self::MAX_DIGITS) && scale <= Self::MAX_SCALE;
        fits.then_some(Decimal { integer, scale })
    }

    pub fn integer(self) -> i128 {
        self.integer
    }

    pub fn scale(self) -> u8 {
        self.scale
    }

    /// Its text, which it writes at the end of `room`.
    #[inline]
    pub fn text(self, room: &mut [u8; Self::MAX_TEXT_BYTES]) -> &str {
        let (mut start, point) = (room.len(), room.len() - 1 - usize::from(self.scale));
        let units = point - usize::from(self.scale > 0);
        room[point] = b'.';
        let mut put = |digit: u8| {
            start -= 1 + usize::from(start == point + 1 && self.scale > 0);
            room[start] = b'0' + digit;
            start
        };
        // Dividing 128 bits takes several times as long.
        let mut wide = self.integer.unsigned_abs();
        while wide > u64::MAX.into() {
            put((wide % 10) as u8);
            wide /= 10;
        }
        let mut rest = wide as u64;
        while put((rest % 10) as u8) > units || rest >= 10 {
            rest /= 10;
        }
        if self.integer < 0 {
            start -= 1;
            room[start] = b'-';
        }
        std::str::from_utf8(&room[start..]).expect("digits are ASCII")
    }

    /// The same number with no zeros at its end. A spreadsheet that saves `10.00` again writes `10`.
    pub fn without_zeros(self) -> Decimal {
        let (mut integer, mut scale) = (self.integer, self.scale);
        let ends_in_zero = |integer: i128| i64::try_from(integer).map_or_else(|_| integer % 10 == 0, |it| it % 10 == 0);
        while scale > 0 && ends_in_zero(integer) {
            (integer, scale) = (integer / 10, scale - 1);
        }
        Decimal { integer, scale }
    }

    /// Limits are exact and inclusive.
    #[inline]
    pub fn is_outside(self, (lower, upper): (Option<Decimal>, Option<Decimal>)) -> bool {
        lower.is_some_and(|lower| self.compare(lower).is_lt()) || upper.is_some_and(|upper| self.compare(upper).is_gt())
    }

    /// Compares as numbers, exactly.
    #[inline]
    pub fn compare(self, other: Self) -> Ordering {
        match self.scale.cmp(&other.scale) {
            Ordering::Equal => self.integer().cmp(&other.integer()),
            Ordering::Less => compare_shifted(self.integer, other.scale - self.scale, other.integer),
            Ordering::Greater => compare_shifted(other.integer, self.scale - other.scale, self.integer).reverse(),
        }
    }
}

/// Compares `integer * 10^places` with `other`.
#[inline]
fn compare_shifted(integer: i128, places: u8, other: i128) -> Ordering {
    // A value and its limit often differ in scale. The product of two ordinary numbers cannot overflow.
    match (i64::try_from(integer), 10_i64.checked_pow(places.into())) {
        (Ok(integer), Some(factor)) => (i128::from(integer) * i128::from(factor)).cmp(&other),
        _ => compare_wide(integer, places, other),
    }
}

#[cold]
fn compare_wide(integer: i128, places: u8, other: i128) -> Ordering {
    match (0..places).try_fold(integer, |shifted, _| shifted.checked_mul(10)) {
        Some(shifted) => shifted.cmp(&other),
        // Too great in size for any decimal's integer, so its sign decides.
        None => integer.cmp(&0),
    }
}

impl Ord for Decimal {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.compare(*other).then(self.scale.cmp(&other.scale))
    }
}

impl PartialOrd for Decimal {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl std::str::FromStr for Decimal {
    type Err = BadDecimal;

    fn from_str(text: &str) -> Result<Self, BadDecimal> {
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut digits = whole.bytes().chain(fraction.bytes());
        if whole.is_empty() || unsigned.ends_with('.') || !digits.clone().all(|digit| digit.is_ascii_digit()) {
            return Err(BadDecimal::Form);
        }
        let size = digits.try_fold(0i128, |size, digit| size.checked_mul(10)?.checked_add((digit - b'0').into()));
        size.zip(u8::try_from(fraction.len()).ok())
            .and_then(|(size, scale)| Decimal::new(if text.starts_with('-') { -size } else { size }, scale))
            .ok_or(BadDecimal::TooLong)
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.text(&mut [0; _]))
    }
}

impl fmt::Debug for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Codec for Decimal {
    #[inline]
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(2).uint(self.scale.into());
        match i64::try_from(self.integer) {
            Ok(integer) => w.int(integer),
            Err(_) => w.bytes(&self.integer.to_be_bytes()),
        };
    }

    #[inline(always)]
    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(2)?;
        let scale = u8::try_from(r.uint()?).unwrap_or(u8::MAX);
        // The head of a byte string of 16 bytes.
        let integer = if r.rest().first() == Some(&0x50) { wide_integer(r)? } else { r.int()?.into() };
        Decimal::new(integer, scale).ok_or_else(|| r.expected("a decimal of at most 38 digits and a scale up to 64"))
    }
}

#[cold]
fn wide_integer(r: &mut Reader<'_>) -> Result<i128, Malformed> {
    let integer = i128::from_be_bytes(r.fixed()?);
    if i64::try_from(integer).is_ok() { Err(r.expected("the shortest form of a decimal")) } else { Ok(integer) }
}
