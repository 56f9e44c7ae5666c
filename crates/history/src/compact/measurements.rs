//! Measurements, as what each adds to the earlier ones. Nearly all that tablets write is measurements.
//!
//! One is expected to have the same author as the last, the characteristic that followed the last one's before, and
//! nearly the value that this characteristic last had. All its other fields are its *form*.

use super::columns::{Column, Columns, Cursors};
use super::number;
use super::values::LONG_HEAD;
use crate::cbor::{Reader, Writer};
use foldhash::HashMap;

/// The bits of an entry's kind.
const NEW_AUTHOR: u8 = 1;
const UNEXPECTED: u8 = 2;
pub(super) const OTHER_ENTRY: u8 = 4;

/// Codes for a form. Any higher one is a form's number, plus [`NUMBERED_FORM`].
const USUAL_FORM: usize = 0;
const NEW_FORM: usize = 1;
const NUMBERED_FORM: usize = 2;

/// The head of a record of 5 fields, which is the shortest measurement with a value.
const SHORTEST_HEAD: u8 = 0x85;
const DECIMAL_HEAD: u8 = 0x82;

/// The record's head, the value's scale, and the bytes of the fields after the value.
type Form<'a> = (u8, u8, &'a [u8]);

struct Measurement<'a> {
    time: i64,
    author: &'a [u8],
    characteristic: &'a [u8],
    value: i64,
    form: Form<'a>,
}

/// The measurement that `entries` start with, and the rest. None unless it has a usual time and a value of 64 bits.
#[inline]
fn split(entries: &[u8]) -> Option<(Measurement<'_>, &[u8])> {
    let [head @ SHORTEST_HEAD..0x98, 0, LONG_HEAD, rest @ ..] = entries else { return None };
    let (time, rest) = rest.split_first_chunk()?;
    let (author, rest) = fields(rest, 1)?;
    let (characteristic, [DECIMAL_HEAD, scale @ 0..24, rest @ ..]) = fields(rest, 1)? else { return None };
    let mut r = Reader::new(rest);
    let value = r.int().ok()?;
    let (later, rest) = fields(r.rest(), head - SHORTEST_HEAD)?;
    Some((
        Measurement { time: i64::from_be_bytes(*time), author, characteristic, value, form: (*head, *scale, later) },
        rest,
    ))
}

/// The bytes of the first `count` values, and the rest.
#[inline]
fn fields(bytes: &[u8], count: u8) -> Option<(&[u8], &[u8])> {
    let mut len = 0;
    for _ in 0..count {
        len += match bytes.get(len)? {
            short_text @ 0x60..0x78 => usize::from(short_text - 0x60) + 1,
            _ => {
                let mut r = Reader::new(&bytes[len..]);
                r.skip().ok().map(|()| r.offset())?
            }
        };
    }
    bytes.split_at_checked(len)
}

struct Characteristic<'a> {
    name: &'a [u8],
    /// The number of the one that last came after it.
    next: usize,
    value: i64,
    form: usize,
}

/// What both ends remember.
#[derive(Default)]
struct Memory<'a> {
    time: i64,
    author: &'a [u8],
    characteristics: Vec<Characteristic<'a>>,
    last: usize,
}

impl<'a> Memory<'a> {
    fn expected(&self) -> usize {
        self.characteristics.get(self.last).map_or(0, |last| last.next)
    }

    fn add(&mut self, name: &'a [u8]) {
        self.characteristics.push(Characteristic { name, next: 0, value: 0, form: 0 });
    }

    fn go_to(&mut self, number: usize) -> Option<&mut Characteristic<'a>> {
        self.characteristics.get_mut(std::mem::replace(&mut self.last, number))?.next = number;
        self.characteristics.get_mut(number)
    }
}

#[inline]
fn put_step(out: &mut Columns, [low, high]: [Column; 2], last: &mut i64, next: i64) {
    let step = next.wrapping_sub(std::mem::replace(last, next));
    out.byte(low, step as u8);
    out.signed(high, step >> 8);
}

#[inline]
fn take_step(from: &mut Cursors<'_>, [low, high]: [Column; 2], last: &mut i64) -> Option<i64> {
    *last = last.wrapping_add(from.signed(high)? << 8 | i64::from(from.byte(low)?));
    Some(*last)
}

const TIMES: [Column; 2] = [Column::TimeLow, Column::TimeHigh];
const VALUES: [Column; 2] = [Column::ValueLow, Column::ValueHigh];

#[derive(Default)]
pub(super) struct Encoder<'a> {
    memory: Memory<'a>,
    characteristics: HashMap<&'a [u8], usize>,
    forms: HashMap<Form<'a>, usize>,
    /// The last form with each value of a very cheap hash, and its number. Few are in use at a time.
    recent_forms: [Option<(Form<'a>, usize)>; 32],
}

impl<'a> Encoder<'a> {
    #[inline]
    fn number_of(&mut self, form: Form<'a>) -> (usize, bool) {
        let start = form.2.iter().take(8).fold(0_u8, |sum, byte| sum.wrapping_add(*byte));
        match &mut self.recent_forms[usize::from(start % 32)] {
            Some((recent, number)) if *recent == form => (*number, false),
            slot => {
                let (number, is_new) = number(&mut self.forms, form);
                *slot = Some((form, number));
                (number, is_new)
            }
        }
    }

    /// Encodes the entry that `entries` start with and returns the rest, if it is a measurement.
    #[inline]
    pub fn encode(&mut self, out: &mut Columns, entries: &'a [u8]) -> Option<&'a [u8]> {
        let (Measurement { time, author, characteristic, value, form }, rest) = split(entries)?;
        let (form_number, is_new_form) = self.number_of(form);
        let (memory, mut kind) = (&mut self.memory, 0);
        if std::mem::replace(&mut memory.author, author) != author {
            kind |= NEW_AUTHOR;
            out.string(Column::Text, author);
        }
        let mut place = memory.expected();
        if memory.characteristics.get(place).is_none_or(|expected| expected.name != characteristic) {
            kind |= UNEXPECTED;
            let is_new;
            (place, is_new) = number(&mut self.characteristics, characteristic);
            out.number(Column::Shape, if is_new { 0 } else { place as u64 + 1 });
            if is_new {
                memory.add(characteristic);
                out.string(Column::Text, characteristic);
            }
        }
        out.byte(Column::Kinds, kind);
        put_step(out, TIMES, &mut memory.time, time);
        let last = memory.go_to(place).expect("it has a number");
        put_step(out, VALUES, &mut last.value, value);
        let is_usual = std::mem::replace(&mut last.form, form_number) == form_number;
        let code = if is_new_form {
            NEW_FORM
        } else if is_usual {
            USUAL_FORM
        } else {
            NUMBERED_FORM + form_number
        };
        out.number(Column::Forms, code as u64);
        if is_new_form {
            out.raw(Column::Text, &[form.0, form.1]);
            out.string(Column::Text, form.2);
        }
        Some(rest)
    }
}

#[derive(Default)]
pub(super) struct Decoder<'a> {
    memory: Memory<'a>,
    forms: Vec<Form<'a>>,
}

impl<'a> Decoder<'a> {
    /// Appends the next entry if it is a measurement, and says whether it is.
    #[inline]
    pub fn decode(&mut self, from: &mut Cursors<'a>, bytes: &mut Vec<u8>) -> Option<bool> {
        let (kind, memory) = (from.byte(Column::Kinds)?, &mut self.memory);
        if kind == OTHER_ENTRY {
            return Some(false);
        }
        if kind & NEW_AUTHOR != 0 {
            memory.author = from.string(Column::Text)?;
        }
        let place = match if kind & UNEXPECTED == 0 { memory.expected() + 1 } else { from.index(Column::Shape)? } {
            0 => {
                memory.add(from.string(Column::Text)?);
                memory.characteristics.len() - 1
            }
            code => code - 1,
        };
        let (time, author) = (take_step(from, TIMES, &mut memory.time)?, memory.author);
        let last = memory.go_to(place)?;
        let value = take_step(from, VALUES, &mut last.value)?;
        last.form = match from.index(Column::Forms)? {
            USUAL_FORM => last.form,
            NEW_FORM => {
                self.forms.push((from.byte(Column::Text)?, from.byte(Column::Text)?, from.string(Column::Text)?));
                self.forms.len() - 1
            }
            code => code - NUMBERED_FORM,
        };
        let (head, scale, later) = *self.forms.get(last.form)?;
        bytes.extend_from_slice(&[head, 0, LONG_HEAD]);
        bytes.extend_from_slice(&time.to_be_bytes());
        bytes.extend_from_slice(author);
        bytes.extend_from_slice(last.name);
        bytes.extend_from_slice(&[DECIMAL_HEAD, scale]);
        Writer::new(bytes).int(value);
        bytes.extend_from_slice(later);
        Some(true)
    }
}
