//! Keeps a spreadsheet from running or rewriting users' text.

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const ERRORS: [&str; 7] = ["#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!", "#DIV/0!"];

/// Whether text would be taken for a formula, a number, a date, a time, a truth value or an error.
pub fn needs_apostrophe(text: &str) -> bool {
    // No month, exponent or truth value starts with one of these.
    if matches!(
        text.as_bytes().first().map(u8::to_ascii_lowercase),
        Some(b'b' | b'c' | b'g'..=b'i' | b'k' | b'l' | b'p'..=b'r' | b'u'..=b'z')
    ) {
        return false;
    }
    let starts_a_formula =
        |c: char| c.is_whitespace() || c.is_control() || ['=', '+', '-', '@', '＝', '＋', '－', '＠'].contains(&c);
    let letters = || text.chars().filter(|c| c.is_alphabetic()).map(|c| c.to_ascii_lowercase());
    let is_number_or_date = match letters().take(4).count() {
        // A small whole number comes back as it went in.
        0 => !text.parse::<u32>().is_ok_and(|_| text == "0" || !text.starts_with('0')),
        1 => letters().eq(['e']),
        2 => text.starts_with(|c: char| c.is_ascii_digit()) && ["am", "pm"].iter().any(|it| letters().eq(it.chars())),
        3 => MONTHS.iter().any(|month| letters().eq(month.chars().take(3))),
        _ => MONTHS.iter().chain(&["sept"]).any(|month| letters().eq(month.chars())),
    };
    text.starts_with(starts_a_formula)
        || (is_number_or_date && text.contains(|c: char| c.is_ascii_digit()))
        || ["true", "false"].iter().chain(&ERRORS).any(|word| text.eq_ignore_ascii_case(word))
}

pub(crate) fn text(text: &str) -> String {
    if needs_apostrophe(text) { format!("'{text}") } else { text.to_owned() }
}

#[test]
fn only_text_that_a_spreadsheet_would_change_is_marked() {
    for risky in ["=1+1", "+A1", "-A1", "@SUM(A1)", "\t=1", " =1", "007", "1.10", "3-4", "1E5", "MAR1", "True"] {
        assert_eq!(text(risky), format!("'{risky}"));
    }
    assert!(["March 3", "3 Sept", "12:30 PM", "#N/A"].into_iter().all(needs_apostrophe));
    for plain in ["", "12", "C17", "Ø8 H7", "a=b", "March", "PM-3", "#3 bore"] {
        assert_eq!(text(plain), plain);
    }
}
