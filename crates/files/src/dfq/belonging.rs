//! The K-fields that say what a value belongs to, and so are kept as fields.

use std::collections::{HashMap, HashSet};

use super::fields::{File, Value};
use super::keys::{self, CHARACTERISTIC_REMARKS, NAME, PART_REMARKS, PIECE, SERIAL};
use super::pieces;
use crate::free_text::Text;
use crate::kept::{self, Kept};
use crate::{Error, Options, mentions, table};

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
    (kept::WORK_ORDER, &[ORDER, 1311, 1053]),
    (kept::MACHINE, &[keys::MACHINE, 2301, 2302, 1081, 1082]),
    (kept::DESCRIPTION, &[NAME[1]]),
    ("drawing", &[1041]),
];

/// The batch, the cavity, the machine and the order. In a line of values, one that is left off is that of the characteristic's
/// value before. Such a line has no place for the order, which is always keyed.
const TAKEN_OVER: [u16; 4] = [6, 7, keys::MACHINE, ORDER];
const ORDER: u16 = 53;

pub(super) struct Belonging<'f, 'a> {
    file: &'f File<'a>,
    serial_keys: &'f [u16],
    options: &'f Options,
    /// Each of [`TAKEN_OVER`] with each part and serial that state it themselves.
    stated: HashSet<(u16, usize, Option<&'f str>)>,
    /// Their last texts, by key, part and characteristic. The characteristic 0 is any.
    last: HashMap<(u16, usize, usize), &'a str>,
    /// What the names and remarks of each part and each characteristic state.
    mentioned: HashMap<(bool, usize), Vec<Kept>>,
}

impl<'f, 'a> Belonging<'f, 'a> {
    pub fn new(file: &'f File<'a>, serials: &[Option<&'f str>], serial_keys: &'f [u16], options: &'f Options) -> Self {
        let stated = file.values.iter().zip(serials).flat_map(|(value, &serial)| {
            let keys = TAKEN_OVER.into_iter().filter(|&key| pieces::mark(value.get(key)).is_some());
            keys.map(move |key| (key, file.parts[&value.characteristic], serial))
        });
        let mut texts = Vec::from_iter(file.fields().filter(|it| (1000..3000).contains(&it.0)));
        texts.sort_by_key(|&(key, index, _)| (key, index));
        let mut mentioned = HashMap::<_, Vec<_>>::new();
        for (key, index, field) in texts {
            let is_a_remark = PART_REMARKS.contains(&key) || CHARACTERISTIC_REMARKS.contains(&key);
            let label = keys::label_of(key).and_then(|label| file.text(label, index));
            let all = match (label, USUAL.iter().find(|it| it.1.contains(&key))) {
                _ if is_a_remark && super::remark(file, key, index).is_some_and(|it| it.0 == Text::Remark) => {
                    mentions::in_remark(field.text, options)
                }
                (Some(label), _) | (_, Some(&(label, _))) => mentions::in_name(label, field.text, options),
                _ => mentions::lots_in(field.text, options),
            };
            mentioned.entry((key < 2000, index)).or_default().extend(all);
        }
        Self { file, serial_keys, options, stated: stated.collect(), last: HashMap::new(), mentioned }
    }

    /// Takes each value in turn, also an empty one.
    pub fn next(&mut self, value: &Value<'a>, serial: Option<&'f str>) -> Result<Vec<Kept>, Error> {
        let (index, part, is_empty) =
            (value.characteristic, self.file.parts[&value.characteristic], super::is_filler(value));
        let mut taken = Vec::new();
        for key in TAKEN_OVER {
            if let Some(text) = value.get(key).filter(|&text| !is_empty || pieces::mark(Some(text)).is_some()) {
                self.last.extend([((key, part, index), text), ((key, part, 0), text)]);
            } else if !is_empty && !self.stated.contains(&(key, part, serial)) {
                let [own, any] = [index, 0].map(|index| self.last.get(&(key, part, index)).copied());
                let is_in_a_line = value.is_in_a_line && key != ORDER;
                let Some(above) = pieces::mark(own.or(any.filter(|_| !is_in_a_line))) else { continue };
                // Programs differ on whether a keyed value takes anything over.
                let asked =
                    || self.options.blank_field(&keys::name(key), above).map_err(|it| Error::at(value.line, it));
                if is_in_a_line || asked()? {
                    taken.push((key, above));
                }
            }
        }
        let mut all = of(self.file, value, &taken, self.serial_keys, self.options);
        let owners = [(true, 0), (true, part), (false, 0), (false, index)];
        all.extend(owners.iter().filter_map(|it| self.mentioned.get(it)).flatten().cloned());
        all.extend(value.get(keys::TEXT).into_iter().flat_map(|text| mentions::in_remark(text, self.options)));
        Ok(all)
    }
}

fn of(file: &File, value: &Value, taken: &[(u16, &str)], serial_keys: &[u16], options: &Options) -> Vec<Kept> {
    let of_value = |key| value.get(key).or_else(|| taken.iter().find(|it| it.0 == key).map(|it| it.1));
    let (characteristic, part) = (value.characteristic, file.parts[&value.characteristic]);
    let text = |key| match key {
        0..1000 => pieces::mark(of_value(key)).map(|text| file.cited_text(key, text).unwrap_or(text)),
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
        Some(if kept.usual.is_some() { kept.ignored_as(&keys::name(key)) } else { kept })
    });
    // Either may hold a name such as `Turning`. Two numbers have the same claim, so they must agree.
    let are_numbers = OPERATIONS.into_iter().all(|key| text(key).is_some_and(|it| it.contains(char::is_numeric)));
    let levelled = |kept: Kept| match kept.usual {
        Some((kept::OPERATION, _)) if are_numbers && kept.heading.is_none() => {
            Kept { usual: Some((kept::OPERATION, 1)), ..kept }
        }
        // The shop's own `Revision` has the same claim as K1004.
        Some((kept::REVISION, 2)) if kept.heading.is_some() => Kept { usual: Some((kept::REVISION, 1)), ..kept },
        _ => kept,
    };
    listed.chain(own).map(levelled).collect()
}
