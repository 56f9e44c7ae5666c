//! Numbers as machines write them, and exact arithmetic on limits.

use std::cmp::Ordering;
use std::fmt::Display;

use serde::{Serialize, Serializer};
pub(crate) use twinlaw_history::entry::Decimal;

/// Reads `12.50`, `.5`, `5.` or `1.250E+0001`. Every digit is kept: an exponent only moves the point.
pub(crate) fn parse(text: &str) -> Option<Decimal> {
    parse_plain(text, b'.').or_else(|| parse_any(text))
}

/// Quickly reads up to 18 digits that may have a minus before them and one `mark` among them.
pub(crate) fn parse_plain(text: &str, mark: u8) -> Option<Decimal> {
    let digits = Some(text.strip_prefix('-').unwrap_or(text)).filter(|digits| digits.len() <= 18)?;
    let (mut size, mut scale, mut has_digits) = (0_i64, None, false);
    for (at, byte) in digits.bytes().enumerate() {
        match byte {
            b'0'..=b'9' => (size, has_digits) = (10 * size + i64::from(byte - b'0'), true),
            _ if byte == mark && scale.is_none() => scale = Some((digits.len() - at - 1) as u8),
            _ => return None,
        }
    }
    Decimal::new(if digits.len() < text.len() { -size } else { size }.into(), scale.unwrap_or(0)).filter(|_| has_digits)
}

fn parse_any(text: &str) -> Option<Decimal> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let integer: i128 = format!("{whole}{fraction}").parse().ok()?;
    let scale = i64::try_from(fraction.len()).ok()? - i64::from(exponent.parse::<i16>().ok()?);
    match u32::try_from(-scale) {
        Ok(zeros) => Decimal::new(shift(integer, zeros)?, 0),
        Err(_) => Decimal::new(integer, u8::try_from(scale).ok()?),
    }
}

fn shift(integer: i128, places: u32) -> Option<i128> {
    if integer == 0 { Some(0) } else { integer.checked_mul(10i128.checked_pow(places)?) }
}

pub(crate) fn zero() -> Decimal {
    Decimal::new(0, 0).expect("zero fits")
}

pub(crate) fn sign(number: Decimal) -> Ordering {
    number.integer().cmp(&0)
}

pub(crate) fn less(a: Decimal, b: Decimal) -> bool {
    a.compare(b).is_lt()
}

/// Whether it is an instrument's code for an overload or for no reading, as `9.9E+37` and `9.91E+37` are.
pub(crate) fn is_no_reading(number: Decimal) -> bool {
    number.scale() == 0 && number.integer().unsigned_abs() >= 10u128.pow(37)
}

pub(crate) fn is_below_one(number: Decimal) -> bool {
    number.to_string().starts_with("0.")
}

pub(crate) fn negate(number: Decimal) -> Decimal {
    Decimal::new(-number.integer(), number.scale()).expect("the range is symmetric")
}

pub(crate) fn add(a: Decimal, b: Decimal) -> Result<Decimal, String> {
    let scale = a.scale().max(b.scale());
    let aligned = |number: Decimal| shift(number.integer(), (scale - number.scale()).into());
    let sum = || Decimal::new(aligned(a)?.checked_add(aligned(b)?)?, scale);
    sum().ok_or_else(|| format!("{a} plus {b} has too many digits"))
}

pub(crate) fn half(number: Decimal) -> Result<Decimal, String> {
    let half = match number.integer() % 2 {
        0 => Decimal::new(number.integer() / 2, number.scale()),
        _ => number.integer().checked_mul(5).and_then(|integer| Decimal::new(integer, number.scale() + 1)),
    };
    half.ok_or_else(|| format!("half of {number} has too many digits"))
}

/// That many hundredths of the size of `whole`, with no more places than it or the result needs.
pub(crate) fn percent(share: Decimal, whole: Decimal) -> Result<Decimal, String> {
    let product = || {
        let mut integer = share.integer().checked_mul(whole.integer().abs())?;
        let mut scale = share.scale().checked_add(whole.scale())?.checked_add(2)?;
        while scale > whole.scale() && integer % 10 == 0 {
            (integer, scale) = (integer / 10, scale - 1);
        }
        Decimal::new(integer, scale)
    };
    product().ok_or_else(|| format!("{share}% of {whole} has too many digits"))
}

/// Serializes a decimal or a verdict as a string.
pub(crate) fn as_text<S: Serializer>(value: &Option<impl Display>, serializer: S) -> Result<S::Ok, S::Error> {
    match value {
        Some(value) => serializer.collect_str(value),
        None => serializer.serialize_none(),
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize)]
pub(crate) struct Limits {
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    pub lower: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    pub upper: Option<Decimal>,
}

impl Limits {
    pub fn either_way(offset: Decimal) -> Self {
        Self { lower: Some(negate(offset)), upper: Some(offset) }
    }

    /// From the lesser to the greater.
    pub fn between(a: Decimal, b: Decimal) -> Self {
        let (lower, upper) = if less(b, a) { (b, a) } else { (a, b) };
        Self { lower: Some(lower), upper: Some(upper) }
    }

    pub fn is_open(self) -> bool {
        self == Self::default()
    }

    pub fn exclude(self, value: Decimal) -> bool {
        value.is_outside((self.lower, self.upper))
    }

    /// For a zone with no lower limit. Machines give some zones' values a sign, and one that is wider than the zone must
    /// not pass for being negative.
    pub fn exclude_by_size(self, value: Decimal) -> bool {
        self.lower.is_none() && self.upper.is_some_and(|upper| less(value, negate(upper)))
    }

    /// Turns offsets in percent into offsets in the nominal's unit.
    pub fn percent_of(self, nominal: Decimal) -> Result<Self, String> {
        let share = |offset: Option<Decimal>| offset.map(|offset| percent(offset, nominal)).transpose();
        Ok(Self { lower: share(self.lower)?, upper: share(self.upper)? })
    }

    /// Fills in the sides that are open. `None` if both have a side, and differ on it.
    pub fn agreed(self, other: Self) -> Option<Self> {
        let side = |a: Option<Decimal>, b| a.zip(b).is_none_or(|(a, b)| a.compare(b).is_eq()).then(|| a.or(b));
        Some(Self { lower: side(self.lower, other.lower)?, upper: side(self.upper, other.upper)? })
    }

    /// Turns signed offsets into limits.
    pub fn around(self, nominal: Decimal) -> Result<Self, String> {
        let limit = |offset: Option<Decimal>| offset.map(|offset| add(nominal, offset)).transpose();
        Ok(Self { lower: limit(self.lower)?, upper: limit(self.upper)? })
    }

    pub fn checked(self) -> Result<Self, String> {
        match self.lower.zip(self.upper) {
            Some((lower, upper)) if less(upper, lower) => {
                Err(format!("the lower limit {lower} is above the upper {upper}"))
            }
            _ => Ok(self),
        }
    }
}
