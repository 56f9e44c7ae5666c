//! Decimal points, decimal commas and thousands separators in CSV.

use crate::DecimalMark;
use crate::number::{self, Decimal};
use crate::report::quoted;

/// What is known of a file's decimal mark.
pub(super) struct Marks {
    given: Option<DecimalMark>,
    /// Whether `1,234` may be taken as a decimal when no cell has a point.
    comma_is_likely: bool,
    has_point: bool,
    has_comma: bool,
}

/// Whether the text is digits in groups of three, such as `-12,345,678`.
fn is_grouped(text: &str, separator: char) -> bool {
    let mut groups = text.trim_start_matches(['+', '-', '−']).split(separator);
    let digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    let first = groups.next().unwrap_or_default();
    let leads = (1..=3).contains(&first.len()) && digits(first) && !first.starts_with('0');
    leads && text.contains(separator) && groups.all(|group| group.len() == 3 && digits(group))
}

/// The last point or comma, and whether it could as well be a thousands separator.
fn last_mark(text: &str) -> Option<(char, bool)> {
    let mark = text.chars().rfind(|c| matches!(c, '.' | ','))?;
    Some((mark, is_grouped(text, mark)))
}

fn read_with(text: &str, mark: char) -> Option<Decimal> {
    let (whole, fraction) = text.split_once(mark).map_or((text, None), |(whole, fraction)| (whole, Some(fraction)));
    let separator = ['.', ',', ' ', '\u{a0}', '\u{202f}', '\'', '’'].into_iter().find(|&c| is_grouped(whole, c));
    let mut plain = match separator {
        Some(separator) => whole.replace(separator, ""),
        None if whole.contains('.') => return None,
        None => whole.to_owned(),
    };
    plain.extend(fraction.iter().flat_map(|fraction| [".", fraction]));
    number::parse(&plain.replace('−', "-"))
}

impl Marks {
    pub fn new(given: Option<DecimalMark>, separator: u8) -> Self {
        // Spreadsheets separate with semicolons where the comma is the decimal mark.
        Self { given, comma_is_likely: separator == b';', has_point: false, has_comma: false }
    }

    /// Takes note of a cell. All cells must be seen before any is read.
    pub fn see(&mut self, text: &str) {
        if let Some((mark, doubtful)) = last_mark(text).filter(|&(mark, _)| read_with(text, mark).is_some()) {
            self.has_point |= mark == '.';
            self.has_comma |= mark == ',';
            self.comma_is_likely |= mark == ',' && !doubtful;
        }
    }

    /// `None` if the text is no number, and an error if it could be either of two.
    pub fn read(&self, text: &str) -> Result<Option<Decimal>, String> {
        let mark = match (last_mark(text), self.given) {
            (None, _) => '.',
            (Some((mark, false)), _) => mark,
            (_, Some(DecimalMark::Point)) => '.',
            (_, Some(DecimalMark::Comma)) => ',',
            (Some(('.', _)), None) if !self.has_comma => '.',
            (Some((',', _)), None) if !self.has_point && self.comma_is_likely => ',',
            _ => {
                let fix = "give --decimal point or --decimal comma";
                return Err(format!("{} may be a decimal or thousands; {fix}", quoted(text)));
            }
        };
        Ok(read_with(text, mark))
    }
}
