//! Decimal points, decimal commas and thousands separators in CSV.

use std::collections::{BTreeSet, HashMap};

use crate::DecimalMark;
use crate::number::{self, Decimal};
use crate::thousands::{self, is_grouped, last_mark};

/// A whole number of more than so many times a decimal lies nearer to a thousand times that decimal.
const NEARER_TO_THOUSANDS: u64 = 32;

/// What is known of a file's decimal mark.
pub(super) struct Marks {
    given: Option<DecimalMark>,
    /// Whether `1,234` may be taken as a decimal when no cell has a point.
    comma_is_likely: bool,
    has_point: bool,
    has_comma: bool,
    /// The marks that can only be decimal in some cell.
    shown: BTreeSet<char>,
    /// A cell has a mark that can only be decimal, or the file's separator is the comma.
    is_settled: bool,
    /// Some characteristic has a number such as `1.200` that fits its whole numbers, such as 950, better as thousands.
    has_thousands: bool,
    of_row: Sizes,
    of_characteristic: HashMap<String, Sizes>,
}

/// Each is in thousandths.
#[derive(Default)]
struct Sizes {
    least_doubtful: Option<u64>,
    greatest_whole: u64,
}

fn read_with(text: &str, mark: char) -> Option<Decimal> {
    number::parse_plain(text, mark as u8).or_else(|| read_any_with(text, mark))
}

fn read_any_with(text: &str, mark: char) -> Option<Decimal> {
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
        let (comma_is_likely, is_settled) = (separator == b';', separator == b',');
        Self {
            given,
            comma_is_likely,
            has_point: false,
            has_comma: false,
            shown: BTreeSet::new(),
            is_settled,
            has_thousands: false,
            of_row: Sizes::default(),
            of_characteristic: HashMap::new(),
        }
    }

    /// Takes note of a cell. All cells must be seen before any is read.
    pub fn see(&mut self, text: &str) {
        if let Some((mark, doubtful)) = last_mark(text).filter(|&(mark, _)| read_with(text, mark).is_some()) {
            self.has_point |= mark == '.';
            self.has_comma |= mark == ',';
            self.comma_is_likely |= mark == ',' && !doubtful;
            self.is_settled |= !doubtful;
            self.shown.extend((!doubtful).then_some(mark));
            let thousandths = doubtful.then(|| text.replace(mark, "").parse().ok()).flatten();
            self.of_row.least_doubtful = self.of_row.least_doubtful.into_iter().chain(thousandths).min();
        } else if let Ok(whole) = text.parse::<u64>() {
            self.of_row.greatest_whole = self.of_row.greatest_whole.max(whole.saturating_mul(1000));
        }
    }

    pub fn end_row(&mut self, characteristic: &str) {
        if self.is_settled {
            return;
        }
        let (row, all) =
            (std::mem::take(&mut self.of_row), self.of_characteristic.entry(characteristic.into()).or_default());
        let (doubtful, whole) = (
            all.least_doubtful.into_iter().chain(row.least_doubtful).min(),
            all.greatest_whole.max(row.greatest_whole),
        );
        *all = Sizes { least_doubtful: doubtful, greatest_whole: whole };
        self.has_thousands |= doubtful.is_some_and(|it| it.saturating_mul(NEARER_TO_THOUSANDS) < whole);
    }

    /// `None` if the text is no number, and an error if it could be either of two.
    pub fn read(&self, text: &str) -> Result<Option<Decimal>, String> {
        let is_decimal = self.is_settled || !self.has_thousands;
        let mark = match (last_mark(text), self.given) {
            (None, _) => '.',
            (Some((mark, false)), _) => mark,
            (Some((mark, true)), Some(given)) => {
                let given = if given == DecimalMark::Point { '.' } else { ',' };
                if self.shown.contains(&mark) && !self.shown.contains(&given) {
                    let fix = format!("the file's other decimals have {mark:?}, so check --decimal");
                    return Err(thousands::refusal(text, &fix));
                }
                given
            }
            (Some(('.', _)), None) if !self.has_comma && is_decimal => '.',
            (Some((',', _)), None) if !self.has_point && self.comma_is_likely && is_decimal => ',',
            _ => return Err(thousands::refusal(text, "give --decimal point or --decimal comma")),
        };
        Ok(read_with(text, mark))
    }
}

#[test]
fn a_plain_number_reads_as_any_other() {
    let (mut rng, mut plain) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..200_000 {
        let (len, kinds) = (rng.usize(..22) >> rng.u8(..3), rng.usize(3..=9));
        let mut text = String::from_iter((0..len).map(|_| char::from(b"0019.,-+e"[rng.usize(..kinds)])));
        text.insert_str(rng.usize(..=len), rng.choice(["", ".", ",", " "]).unwrap());
        text.insert_str(0, rng.choice(["", "-"]).unwrap());
        for mark in ['.', ','] {
            let Some(number) = number::parse_plain(&text, mark as u8) else { continue };
            assert_eq!(read_any_with(&text, mark), Some(number), "{text}");
            assert_eq!(number::parse(&format!("{}e0", text.replace(mark, "."))), Some(number), "{text}");
            plain += 1;
        }
    }
    assert!(plain > 50_000, "{plain}");
}
