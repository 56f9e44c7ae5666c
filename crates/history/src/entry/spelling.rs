//! The spellings of a field or a gauge that a recall or a search takes for one. A reading shows each as it was written.
//!
//! Archives list parts under the hashes of these plain forms, so these rules are part of their format.

use icu_normalizer::DecomposingNormalizerBorrowed;

/// Blocks whose case and decomposition Unicode no longer changes.
const SETTLED: [std::ops::Range<u32>; 8] = [
    0..0x530,
    0x1e00..0x2070,
    0x2100..0x2300,
    0x2460..0x2500,
    0x3000..0x3100,
    0xac00..0xd7a4,
    0xfe00..0xfe10,
    0xfeff..0xffef,
];

/// A field's name and text, less all that its spellings can differ in.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PlainField {
    pub name: String,
    pub text: String,
}

impl PlainField {
    pub fn of((name, text): (&str, &str)) -> PlainField {
        let mut name = plain_string(name);
        name.retain(is_in_plain_names);
        PlainField { name, text: plain_string(text) }
    }
}

/// A gauge's name, less all that its spellings can differ in.
pub fn plain_gauge(gauge: &str) -> String {
    plain_string(gauge)
}

/// [`plain_text`] as a string. ASCII needs none of Unicode's tables.
fn plain_string(text: &str) -> String {
    if text.is_ascii() { firm_gauge(text) } else { plain_text(text).collect() }
}

pub fn is_same_gauge(one: &str, other: &str) -> bool {
    one == other || plain_text(one).eq(plain_text(other))
}

/// [`plain_gauge`] for the laws, whose bytes must not change with Unicode's tables. So only settled blocks
/// become plain, one character at a time.
pub fn firm_gauge(gauge: &str) -> String {
    let mut firm = String::with_capacity(gauge.len());
    for c in gauge.chars() {
        if c.is_ascii() {
            // The laws ask this for each measurement of a part that has a voided gauge.
            firm.extend(c.is_ascii_graphic().then(|| c.to_ascii_lowercase()));
        } else if SETTLED.iter().any(|block| block.contains(&u32::from(c))) {
            firm.extend(plain_text(c.encode_utf8(&mut [0; 4])));
        } else {
            firm.push(c);
        }
    }
    firm
}

/// Spaces, controls, the soft hyphen, and the marks of width, direction and variation.
fn is_unseen(c: char) -> bool {
    c.is_whitespace()
        || c.is_control()
        || matches!(c, '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{180e}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(c, '\u{2060}'..='\u{206f}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
}

pub(super) fn plain_text(text: &str) -> impl Iterator<Item = char> {
    let seen = DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(text.chars()).filter(|c| !is_unseen(*c));
    let dashed = seen.map(|c| if matches!(c, '\u{2010}'..='\u{2015}' | '\u{2212}') { '-' } else { c });
    dashed.flat_map(char::to_uppercase).flat_map(char::to_lowercase)
}

/// Whether two spellings name one field.
pub fn is_same_field_name(one: &str, other: &str) -> bool {
    one == other || plain_name(one).eq(plain_name(other))
}

/// With no `=`, any name can be sought as `NAME=TEXT`.
fn is_in_plain_names(c: char) -> bool {
    !matches!(c, '_' | '-' | '=')
}

fn plain_name(name: &str) -> impl Iterator<Item = char> {
    plain_text(name).filter(|c| is_in_plain_names(*c))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ascii_gauge_is_made_plain_as_any_text_is() {
        let all = String::from_iter((0..0x80).map(char::from));
        let plain = String::from_iter(plain_text(&all));
        assert_eq!([firm_gauge(&all), plain_gauge(&all)], [plain.clone(), plain]);
    }

    #[test]
    fn spellings_are_one_field_and_other_lots_are_not() {
        let plain = PlainField { name: "heatno".into(), text: "h-9".into() };
        for text in ["H-9", "h-9", "H-9\u{a0}", "\u{feff}H\u{2011}9", "H \u{2013} 9", "Ｈ－９", "\0H-9\u{200b}"] {
            for name in ["heat_no", "Heat No ", "HEAT-NO", "heat=no"] {
                assert_eq!(PlainField::of((name, text)), plain);
            }
        }
        for other in ["H-90", "H-09", "H9", "H_9", "Ĥ-9"] {
            assert_ne!(PlainField::of(("heat_no", other)), plain);
        }
    }
}
