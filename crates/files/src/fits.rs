//! The limits of ISO 286 fits, such as `12 H7`. All tables are in micrometres.

use crate::number::{self, Decimal, Limits};

/// The upper end of each range of sizes, in millimetres.
const SIZES: [i32; 13] = [3, 6, 10, 18, 30, 50, 80, 120, 180, 250, 315, 400, 500];
const FIRST_GRADE: usize = 4;
/// The width of the zone for the grades 4 to 11. Five grades on, it is ten times as wide.
const WIDTHS: [[i32; 13]; 8] = [
    [3, 4, 4, 5, 6, 7, 8, 10, 12, 14, 16, 18, 20],
    [4, 5, 6, 8, 9, 11, 13, 15, 18, 20, 23, 25, 27],
    [6, 8, 9, 11, 13, 16, 19, 22, 25, 29, 32, 36, 40],
    [10, 12, 15, 18, 21, 25, 30, 35, 40, 46, 52, 57, 63],
    [14, 18, 22, 27, 33, 39, 46, 54, 63, 72, 81, 89, 97],
    [25, 30, 36, 43, 52, 62, 74, 87, 100, 115, 130, 140, 155],
    [40, 48, 58, 70, 84, 100, 120, 140, 160, 185, 210, 230, 250],
    [60, 75, 90, 110, 130, 160, 190, 220, 250, 290, 320, 360, 400],
];
/// How far a shaft's zone lies below its nominal size.
const CLEARANCES: [(&str, [i32; 13]); 5] = [
    ("d", [20, 30, 40, 50, 65, 80, 100, 120, 145, 170, 190, 210, 230]),
    ("e", [14, 20, 25, 32, 40, 50, 60, 72, 85, 100, 110, 125, 135]),
    ("f", [6, 10, 13, 16, 20, 25, 30, 36, 43, 50, 56, 62, 68]),
    ("g", [2, 4, 5, 6, 7, 9, 10, 12, 14, 15, 17, 18, 20]),
    ("h", [0; 13]),
];
/// How far it lies above. Past 50 mm, `r` and `s` have finer ranges of size, which are not listed.
const INTERFERENCES: [(&str, &[i32]); 6] = [
    ("k", &[0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 4, 5]),
    ("m", &[2, 4, 6, 7, 8, 9, 11, 13, 15, 17, 20, 21, 23]),
    ("n", &[4, 8, 10, 12, 15, 17, 20, 23, 27, 31, 34, 37, 40]),
    ("p", &[6, 12, 15, 18, 22, 26, 32, 37, 43, 50, 56, 62, 68]),
    ("r", &[10, 15, 19, 23, 28, 34]),
    ("s", &[14, 19, 23, 28, 35, 43]),
];

fn width(grade: usize, range: usize) -> Option<i32> {
    match grade {
        12..=16 => Some(10 * width(grade - 5, range)?),
        _ => Some(WIDTHS.get(grade.checked_sub(FIRST_GRADE)?)?[range]),
    }
}

/// The lower end of the zone, from the nominal size.
fn lower_end(letter: &str, is_hole: bool, grade: usize, range: usize) -> Option<i32> {
    let zone = width(grade, range)?;
    if let Some((_, clearances)) = CLEARANCES.iter().find(|entry| entry.0 == letter) {
        return Some(if is_hole { clearances[range] } else { -clearances[range] - zone });
    }
    let interference = *INTERFERENCES.iter().find(|entry| entry.0 == letter)?.1.get(range)?;
    if !is_hole {
        return Some(if letter == "k" && grade > 7 { 0 } else { interference });
    }
    // A fine hole is moved so that it fits a shaft of one grade finer as the shaft of its letter fits an H hole.
    let is_fine = grade <= if matches!(letter, "k" | "m" | "n") { 8 } else { 7 };
    let upper_end = match letter {
        "m" if grade == 6 && SIZES[range] == 315 => -9,
        _ if range == 0 => -interference,
        _ if is_fine => zone - width(grade - 1, range)? - interference,
        "k" => return None,
        "n" => 0,
        _ => -interference,
    };
    Some(upper_end - zone)
}

/// The limits in millimetres, or `None` for a fit that is not in the tables. Capital letters are a hole's.
pub(crate) fn limits(size_mm: Decimal, letters: &str, grade: usize) -> Option<Limits> {
    let range =
        SIZES.iter().position(|&end| Decimal::new(end.into(), 0).is_some_and(|end| !number::less(end, size_mm)));
    let range = range.filter(|_| number::sign(size_mm).is_gt())?;
    let mm = |micrometres: i32| Decimal::new(micrometres.into(), 3);
    let zone = width(grade, range)?;
    let offsets = match letters.to_lowercase().as_str() {
        "js" => Limits::either_way(number::half(mm(zone)?).ok()?),
        letter => {
            let lower = lower_end(letter, letter != letters, grade, range)?;
            Limits { lower: mm(lower), upper: mm(lower + zone) }
        }
    };
    offsets.around(size_mm).ok()
}
