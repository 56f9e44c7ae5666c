//! The gauges that a text names. A recall finds only a gauge's exact name.

use crate::remembered::remembered;
use crate::report::quoted;
use crate::{GaugeList, Options, asides, kept, phrases, words};

/// The most gauges that one value may rest on.
pub(crate) const GAUGES_MAX: usize = 32;

fn pieces(text: &str) -> impl Iterator<Item = &str> {
    let pieces = text.split([',', ';', '&', '+']).flat_map(|piece| piece.split(" / "));
    pieces.flat_map(|piece| piece.split(" and ")).map(str::trim)
}

fn has_digit(text: &str) -> bool {
    text.contains(char::is_numeric)
}

/// `G-3, G-7` is plainly two gauges. Any other text is left whole.
fn plain_list(text: &str) -> Vec<&str> {
    let is_code = |piece: &str| piece.starts_with(char::is_alphabetic) && piece.ends_with(char::is_numeric);
    if pieces(text).all(is_code) { pieces(text).collect() } else { vec![text] }
}

/// The gauges in the text if it is a list. `Caliper, 150 mm` and `1/4-20 plug` are none.
fn as_list(text: &str) -> Vec<&str> {
    let is_size =
        |piece: &str| words::unit(piece.trim_start_matches(|c: char| !c.is_alphabetic() && c != '"')).is_some();
    let pieces = pieces(text).flat_map(|piece| piece.split(['\n', '|'])).map(str::trim);
    let names = pieces.filter(|piece| !piece.is_empty() && !is_size(piece)).flat_map(|piece| {
        let tokens: Vec<_> = piece.split([' ', '\t', '/', '\\', '(', ')']).filter(|token| !token.is_empty()).collect();
        let is_code = |&(at, token): &(usize, &&str)| {
            let token = token.trim_matches(|c: char| !c.is_alphanumeric() && c != '"');
            let is_a_measure =
                token.contains('.') || is_size(token) || tokens.get(at + 1).is_some_and(|it| words::unit(it).is_some());
            let is_a_number = token.chars().take_while(char::is_ascii_digit).count() >= token.len().clamp(2, 3);
            token.starts_with(char::is_alphabetic) && has_digit(token) || is_a_number && !is_a_measure
        };
        let codes = tokens.iter().enumerate().filter(is_code);
        let is_list = codes.count() > 1 || tokens.iter().all(|token| has_digit(token));
        if is_list && !phrases::is_a_thread(piece) {
            tokens.into_iter().filter(|token| has_digit(token)).collect()
        } else {
            vec![piece]
        }
    });
    names.collect()
}

/// The `G-7` of `Mic G-7`. A recall may name either.
fn codes_in(name: &str) -> impl Iterator<Item = &str> {
    // `QA/1042` and `No.1042` may each be a code, or end with one.
    let whole = first_code(name.split([' ', '\t', ',', ':', '#', '(', ')']));
    let tokens = name.split(|c: char| c.is_whitespace() || ",:#()[]{}/\\=".contains(c)).map(|token| {
        let abbreviated = token.split_once('.').filter(|it| it.0.len() > 1 && it.0.chars().all(char::is_alphabetic));
        abbreviated.map_or(token, |it| if it.1.is_empty() { it.0 } else { it.1 }).trim_end_matches('.')
    });
    let within =
        first_code(tokens.clone()).or_else(|| first_code(tokens.clone().map(|it| unformatted(it).unwrap_or(it))));
    let tokens = Vec::from_iter(tokens.filter(|it| within.is_none() && !it.is_empty()));
    let has_a_unit = |at: usize| tokens.get(at + 1).is_some_and(|it| words::unit(it).is_some());
    // A size or a model may look like a code, so each that may be one is kept.
    let numeric = (0..tokens.len()).filter(|&at| is_a_numeric_code(tokens[at], name) && !has_a_unit(at));
    let numeric = Vec::from_iter(numeric.map(|at| tokens[at]));
    whole.into_iter().chain(within).chain(numeric).filter(|_| !phrases::is_a_thread(name))
}

/// The `07-114` of `Micrometer 07-114` is one, and so is the `12` of `Mic #12`. The range of `Mic 25-50` is not.
fn is_a_numeric_code(token: &str, name: &str) -> bool {
    let ends = token.split('-').map(|it| it.parse::<u32>().ok().filter(|it| it % 25 == 0 || *it <= 12));
    let is_a_range = ends.collect::<Option<Vec<_>>>().is_some_and(|it| it.is_sorted());
    let ends_a_fraction = name.split_once(&format!("/{token}")).is_some_and(|it| it.0.ends_with(char::is_numeric));
    let is_a_date = token.len() == 10 && token.matches('-').count() == 2;
    let is_plain = token.chars().all(|c| c.is_ascii_alphanumeric() || c == '-') && !asides::is_a_size(token);
    let is_marked = name.match_indices(token).any(|(at, _)| {
        let before = name[..at].trim_end().trim_end_matches('.').to_lowercase();
        ["#", " no", " nr"].iter().any(|mark| before.ends_with(mark))
    });
    has_digit(token) && is_plain && (is_marked || token.len() >= 4 && !is_a_range && !is_a_date && !ends_a_fraction)
}

fn first_code<'a>(tokens: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let tokens = Vec::from_iter(tokens.filter(|token| !token.is_empty()));
    let is_code = |&(at, token): &(usize, &&str)| {
        let is_a_number = token.len() >= 3 && token.chars().all(|c| c.is_ascii_digit());
        let is_a_measure = asides::is_a_size(token) || tokens.get(at + 1).is_some_and(|it| words::unit(it).is_some());
        (is_a_number || token.starts_with(char::is_alphabetic) && has_digit(token)) && !is_a_measure
    };
    tokens.iter().enumerate().find(is_code).map(|it| *it.1)
}

/// The `1042` that a spreadsheet or a data frame has saved as `1042.0`.
fn unformatted(name: &str) -> Option<&str> {
    let (whole, zeros) = name.split_once(['.', ','])?;
    (whole.parse::<u64>().is_ok() && matches!(zeros, "0" | "00" | "000")).then_some(whole)
}

/// Each gauge that the texts name, once.
pub(crate) fn all<'a>(texts: &[&'a str], options: &Options) -> Result<Vec<&'a str>, String> {
    // No option changes a text that is plainly one gauge.
    let is_one = |text| remembered!(text, bool, list_all(&[text], &Options::default()).is_ok_and(|all| all == [text]));
    match texts {
        [text] if is_one(text) => Ok(vec![text]),
        _ => list_all(texts, options),
    }
}

fn list_all<'a>(texts: &[&'a str], options: &Options) -> Result<Vec<&'a str>, String> {
    let mut gauges = Vec::new();
    for &text in texts {
        if words::is_ditto(text) || text.to_lowercase().starts_with("see ") {
            return Err(format!("the gauge {} stands for another one; write its name", quoted(text)));
        }
        kept::check_unspoilt("gauge", text)?;
        let listed = if options.gauge_list == Some(GaugeList::One) { vec![text] } else { plain_list(text) };
        for piece in listed {
            let names = match (as_list(piece), options.gauge_list) {
                (names, Some(GaugeList::Several)) if names.len() > 1 => {
                    names.into_iter().flat_map(|name| [name].into_iter().chain(codes_in(name))).collect()
                }
                (names, None) if names.len() > 1 => {
                    let fix = "give --gauge-list one or --gauge-list several";
                    return Err(format!("{} may be one gauge or several; {fix}", quoted(piece)));
                }
                (names, Some(GaugeList::One)) if names.len() > 1 => vec![piece],
                _ => [piece].into_iter().chain(codes_in(piece)).collect(),
            };
            for name in names.into_iter().chain(unformatted(piece)) {
                if gauges.contains(&name) {
                    continue;
                }
                if gauges.len() == GAUGES_MAX {
                    return Err(format!("the value has more than {GAUGES_MAX} gauges"));
                }
                gauges.push(name);
            }
        }
    }
    Ok(gauges)
}

#[test]
fn a_text_that_is_plainly_one_gauge_is_that_under_every_option() {
    let pieces = ["", "G-3", "Mic", "1042", "1042.0", "150 mm", "M8-6H", " ", ", ", "/", " and ", "see ", "#", "\n"];
    let texts = pieces.iter().flat_map(|a| pieces.iter().flat_map(move |b| pieces.map(|c| [*a, *b, c].concat())));
    for text in texts {
        for gauge_list in [None, Some(GaugeList::One), Some(GaugeList::Several)] {
            let options = Options { gauge_list, ..Options::default() };
            assert_eq!(all(&[&text], &options), list_all(&[&text], &options));
        }
    }
}
