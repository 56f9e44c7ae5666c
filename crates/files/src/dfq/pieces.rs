//! Which piece each value of a DFQ file is of.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use super::fields::{File, Value};
use super::keys::{self, PART_NUMBER, PART_PIECE, PART_SERIAL, PIECE, PIECE_NUMBER, SERIAL};
use crate::report::{or_ignore, quoted};
use crate::table::Field;
use crate::{Error, Options, parts, words};

/// K0014, unless `--column part=K0055` or the like names other fields of a value.
pub(super) fn serial_keys(options: &Options) -> Result<Vec<u16>, Error> {
    let key = |name: &str| name.strip_prefix(['K', 'k'])?.parse().ok().filter(|key| (6..100).contains(key));
    let given = options.columns.iter().filter(|it| it.field == Field::Part).map(|it| key(&it.heading));
    let keys: Option<Vec<_>> = given.collect();
    let keys = keys.ok_or_else(|| Error::new("--column part= needs a field of a value, such as K0055"))?;
    Ok(if keys.is_empty() { vec![SERIAL] } else { keys })
}

/// Programs write 0 or `N/A` for none.
pub(super) fn real(text: Option<&str>) -> Option<&str> {
    text.filter(|&text| !matches!(text, "0" | "#") && !words::is_nothing(text))
}

/// As [`real`], without the `#` that starts a batch in a line of values.
pub(super) fn mark(text: Option<&str>) -> Option<&str> {
    real(text.map(|text| text.strip_prefix('#').unwrap_or(text).trim_start())).filter(|text| !text.is_empty())
}

/// The serial number that the value itself gives.
pub(super) fn own_serial<'a>(value: &Value<'a>, keys: &[u16]) -> Result<Option<Cow<'a, str>>, Error> {
    if let [key] = keys {
        return Ok(real(value.get(*key)).map(Cow::from));
    }
    let fields = Vec::from_iter(keys.iter().map(|&key| (keys::name(key), mark(value.get(key)))));
    if fields.iter().all(|(_, text)| text.is_none()) {
        return Ok(None);
    }
    match parts::joined(fields.iter().map(|(name, text)| (&**name, *text))) {
        Err(_) if super::is_filler(value) => Ok(None),
        joined => joined.map(|serial| Some(serial.into())).map_err(|cause| Error::at(value.line, cause)),
    }
}

/// Each value's serial number, in the file's order.
pub(super) fn serials<'a>(
    file: &File<'a>,
    keys: &[u16],
    options: &Options,
) -> Result<Vec<Option<Cow<'a, str>>>, Error> {
    let part_of = |value: &Value| file.parts[&value.characteristic];
    let own = file.values.iter().map(|value| own_serial(value, keys)).collect::<Result<Vec<_>, _>>()?;
    let (mut given, mut seen, mut has_repeats) = (HashMap::<_, HashSet<_>>::new(), HashSet::new(), HashSet::new());
    for (value, serial) in file.values.iter().zip(&own) {
        given.entry(part_of(value)).or_default().extend(serial.clone());
        if !seen.insert(value.characteristic) {
            has_repeats.insert(part_of(value));
        }
    }
    let mut first_parts = HashMap::new();
    let serials = file.values.iter().zip(own).map(|(value, own)| {
        let part = part_of(value);
        let (given, of_part) = (&given[&part], real(file.text(PART_SERIAL, part)));
        let refuse = |cause: &str| Err(Error::at(value.line, cause));
        if let Some(other) = of_part.filter(|&other| !given.is_empty() && !given.contains(other)) {
            let name = keys::name(PART_SERIAL);
            return refuse(&format!("{name} names the piece {}, and no value does; {}", quoted(other), or_ignore(&name)));
        }
        if own.is_some() || super::is_filler(value) {
            return Ok(own);
        }
        match (given.iter().next(), given.len()) {
            // Machines often give the serial with one value only. With one value of each kind, there is one piece.
            (Some(only), 1) if options.same_piece || of_part == Some(only) || !has_repeats.contains(&part) => return Ok(Some(only.clone())),
            (Some(_), 1) => return refuse("there is no serial number here, and the one in the file may be another piece's; if all values are of one piece, give --same-piece"),
            (Some(_), _) => return refuse("there is no serial number here, and the file has several"),
            (None, _) if options.same_piece || of_part.is_some() => return Ok(of_part.map(Cow::from)),
            (None, _) => {}
        }
        if *first_parts.entry(file.text(PART_NUMBER, part)).or_insert(part) != part {
            return refuse("this is a second part with the same number and no serial; if they are one piece, give --same-piece");
        }
        let named = options.part.as_deref().filter(|_| !options.rename);
        if let Some((part, text)) = named.zip(value.get(PIECE_NUMBER)).filter(|it| it.1 != "0" && parts::is_other_name(it.0, it.1)) {
            let key = keys::name(PIECE_NUMBER);
            let fix = format!("{}; {}", parts::name_also_by(&key, options), or_ignore(&key));
            return refuse(&format!("{key} is {}, but --part is {}; {fix}", quoted(text), quoted(part)));
        }
        Ok(None)
    });
    let serials = serials.collect::<Result<Vec<_>, _>>()?;
    if !options.same_piece {
        check_marks(file, &serials, options)?;
    }
    Ok(serials)
}

/// Values that get one name must not differ in any field that tells pieces apart, whatever gives them the name.
fn check_marks(file: &File, serials: &[Option<Cow<str>>], options: &Options) -> Result<(), Error> {
    let mut marks = HashMap::new();
    for (value, serial) in file.values.iter().zip(serials).filter(|(value, _)| !super::is_filler(value)) {
        let part = file.parts[&value.characteristic];
        let name = (file.text(PART_NUMBER, part), serial.as_deref());
        let of_value = [SERIAL].into_iter().chain(PIECE).map(|key| (key, value.get(key)));
        let texts = of_value.chain(PART_PIECE.map(|key| (key, file.text(key, part))));
        for (key, text) in texts.filter_map(|(key, text)| Some((key, mark(text)?))) {
            let first = *marks.entry((name, key)).or_insert(text);
            if first != text {
                let (name, first, text) = (keys::name(key), quoted(first), quoted(text));
                let cause = format!("{name} is both {first} and {text}, so the values may be of different pieces");
                let fix = if PART_PIECE.contains(&key) {
                    "split the file".into()
                } else {
                    parts::name_also_by(&name, options)
                };
                return Err(Error::at(value.line, format_args!("{cause}; {fix}; {}", or_ignore(&name))));
            }
        }
    }
    Ok(())
}
