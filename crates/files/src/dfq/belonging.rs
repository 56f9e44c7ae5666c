//! The K-fields that say what a value belongs to, and so are kept as fields.

use super::fields::{File, Value};
use super::keys::{self, CHARACTERISTIC_REMARKS, NAME, PART_REMARKS, PIECE, SERIAL};
use super::pieces;
use crate::kept::{self, Kept};
use crate::{Options, table};

/// That of the part, and that of the characteristic.
const OPERATIONS: [u16; 2] = [1086, 2311];

/// Each name with its K-fields, the best first.
const USUAL: [(&str, &[u16]); 10] = [
    (kept::PART_NUMBER, &[keys::PART_NUMBER]),
    (kept::PART_DESCRIPTION, &[1002]),
    (kept::REVISION, &[1004, 1042]),
    (kept::OPERATION, &OPERATIONS),
    (kept::LOT, &[6, 1302]),
    (kept::CAVITY, &[7]),
    (kept::WORK_ORDER, &[53, 1311, 1053]),
    (kept::MACHINE, &[keys::MACHINE, 2301, 2302, 1081, 1082]),
    (kept::DESCRIPTION, &[NAME[1]]),
    ("drawing", &[1041]),
];

pub(super) fn of(file: &File, value: &Value, serial_keys: &[u16], options: &Options) -> Vec<Kept> {
    let (characteristic, part) = (value.characteristic, file.parts[&value.characteristic]);
    let text = |key| match key {
        0..1000 => pieces::mark(value.get(key)).map(|text| file.cited_text(key, text).unwrap_or(text)),
        1000..2000 => pieces::real(file.text(key, part)),
        // With no number, the description is the characteristic's name.
        _ if key == NAME[1] && file.text(NAME[0], characteristic).is_none() => None,
        _ => pieces::real(file.text(key, characteristic)),
    };
    let usual =
        USUAL.iter().flat_map(|&(name, keys)| (1..).zip(keys).map(move |(rank, &key)| (key, Some((name, rank)))));
    let is_free = |key: &u16| !serial_keys.contains(key) && USUAL.iter().all(|it| !it.1.contains(key));
    let free = PIECE.into_iter().chain([SERIAL]).filter(is_free).map(|key| (key, None));
    let listed =
        usual.chain(free).filter_map(|(key, usual)| text(key).map(|text| Kept::new(&keys::name(key), usual, text)));
    let own = CHARACTERISTIC_REMARKS.into_iter().chain(PART_REMARKS).filter_map(|key| {
        let kept = table::kept_of_label(text(keys::label_of(key)?)?, text(key)?, options)?;
        Some(if kept.usual.is_some() { Kept { title: keys::name(key), ..kept } } else { kept })
    });
    // Either may hold a name such as `Turning`. Two numbers have the same claim, so they must agree.
    let are_numbers = OPERATIONS.into_iter().all(|key| text(key).is_some_and(|it| it.contains(char::is_numeric)));
    let levelled = |kept: Kept| match kept.usual {
        Some((kept::OPERATION, _)) if are_numbers => Kept { usual: Some((kept::OPERATION, 1)), ..kept },
        _ => kept,
    };
    listed.map(levelled).chain(own).collect()
}
