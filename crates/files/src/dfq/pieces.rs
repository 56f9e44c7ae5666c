//! Which piece each value of a DFQ file is of.

use std::collections::{HashMap, HashSet};

use super::fields::{File, Value};
use super::keys::{self, PART_NUMBER, PART_SERIAL, PIECE, PIECE_NUMBER, SERIAL};
use crate::report::{or_ignore, quoted};
use crate::table::Field;
use crate::{Error, Options, parts, words};

/// K0014, unless `--column part=K0055` or the like names another field of a value.
pub(super) fn serial_key(options: &Options) -> Result<u16, Error> {
    let Some(column) = options.columns.iter().find(|column| column.field == Field::Part) else { return Ok(SERIAL) };
    let key =
        column.heading.strip_prefix(['K', 'k']).and_then(|key| key.parse().ok()).filter(|key| (6..100).contains(key));
    key.ok_or_else(|| Error::new("--column part= needs a field of a value, such as K0055"))
}

/// Programs write 0 or `N/A` for none.
fn real(serial: Option<&str>) -> Option<&str> {
    serial.filter(|&text| !matches!(text, "0" | "#") && !words::is_nothing(text))
}

/// Each value's serial number, in the file's order.
pub(super) fn serials<'a>(file: &File<'a>, key: u16, options: &Options) -> Result<Vec<Option<&'a str>>, Error> {
    let part_of = |value: &Value| file.parts[&value.characteristic];
    let (mut given, mut seen, mut has_repeats) = (HashMap::<_, HashSet<_>>::new(), HashSet::new(), HashSet::new());
    for value in &file.values {
        given.entry(part_of(value)).or_default().extend(real(value.get(key)));
        if !seen.insert(value.characteristic) {
            has_repeats.insert(part_of(value));
        }
    }
    // The first text of each field that tells pieces apart, by part number.
    let (mut marks, mut first_parts) = (HashMap::new(), HashMap::new());
    let serials = file.values.iter().map(|value| {
        let part = part_of(value);
        let (given, of_part) = (&given[&part], real(file.text(PART_SERIAL, part)));
        let refuse = |cause: &str| Err(Error::at(value.line, cause));
        if let Some(other) = of_part.filter(|other| !given.is_empty() && !given.contains(other)) {
            let name = keys::name(PART_SERIAL);
            return refuse(&format!("{name} names the piece {}, and no value does; {}", quoted(other), or_ignore(&name)));
        }
        if real(value.get(key)).is_some() || super::is_filler(value) {
            return Ok(real(value.get(key)));
        }
        match (given.iter().next(), given.len()) {
            // Machines often give the serial with one value only. With one value of each kind, there is one piece.
            (Some(&only), 1) if options.same_piece || of_part == Some(only) || !has_repeats.contains(&part) => return Ok(Some(only)),
            (Some(_), 1) => return refuse("there is no serial number here, and the one in the file may be another piece's; if all values are of one piece, give --same-piece"),
            (Some(_), _) => return refuse("there is no serial number here, and the file has several"),
            (None, _) if options.same_piece || of_part.is_none() && options.part.is_none() => return Ok(of_part),
            (None, _) => {}
        }
        let name = (file.text(PART_NUMBER, part), of_part);
        if of_part.is_none() && *first_parts.entry(name).or_insert(part) != part {
            return refuse("this is a second part with the same number and no serial; if they are one piece, give --same-piece");
        }
        for (key, text) in PIECE.into_iter().filter_map(|key| Some((key, value.get(key).filter(|&text| text != "0" && text != "#")?))) {
            let first = *marks.entry((name, key)).or_insert(text);
            if first != text {
                let (key, first, text) = (keys::name(key), quoted(first), quoted(text));
                let fix = format!("if it names the piece, give --column part={key}; {}", or_ignore(&key));
                return refuse(&format!("{key} is both {first} and {text}, so the values may be of different pieces; {fix}"));
            }
        }
        let named = options.part.as_deref().filter(|_| of_part.is_none() && !options.rename);
        if let Some((part, text)) = named.zip(value.get(PIECE_NUMBER)).filter(|it| it.1 != "0" && parts::is_other_name(it.0, it.1)) {
            let key = keys::name(PIECE_NUMBER);
            let fix = format!("if it names the piece, give --column part={key}; {}", or_ignore(&key));
            return refuse(&format!("{key} is {}, but --part is {}; {fix}", quoted(text), quoted(part)));
        }
        Ok(of_part)
    });
    serials.collect()
}
