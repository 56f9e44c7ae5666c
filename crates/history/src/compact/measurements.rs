//! Measurements, as what each adds to the earlier ones. Nearly all that tablets write is measurements.
//!
//! One is expected to have the same author as the last, the characteristic that followed the last one's before, and
//! nearly the value that this characteristic last had. All its other fields are its *form*.

use super::columns::{Column, Columns, Cursors, Piece};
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
type Form<'a> = (u8, u8, Piece<'a>);

/// The bytes of the first `count` values, and the rest.
#[inline]
fn fields(bytes: &[u8], count: u8) -> Option<(Piece<'_>, &[u8])> {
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
    Piece::split(bytes, len)
}

/// Passes over one value, and returns it unless it is the one that was expected.
#[inline(always)]
fn unless_expected<'a>(bytes: &'a [u8], expected: Option<Piece<'_>>) -> Option<(Option<Piece<'a>>, &'a [u8])> {
    match expected.and_then(|it| it.strip_from(bytes)) {
        Some(rest) => Some((None, rest)),
        None => fields(bytes, 1).map(|(value, rest)| (Some(value), rest)),
    }
}

struct Characteristic<'a> {
    name: Piece<'a>,
    /// The number of the one that last came after it.
    next: usize,
    value: i64,
    form: usize,
}

/// What both ends remember.
#[derive(Default)]
struct Memory<'a> {
    time: i64,
    author: Option<Piece<'a>>,
    forms: Vec<Form<'a>>,
    characteristics: Vec<Characteristic<'a>>,
    last: usize,
}

impl<'a> Memory<'a> {
    #[inline]
    fn expected(&self) -> usize {
        self.characteristics.get(self.last).map_or(0, |last| last.next)
    }

    fn add(&mut self, name: Piece<'a>) {
        self.characteristics.push(Characteristic { name, next: 0, value: 0, form: 0 });
    }

    #[inline]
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
    forms: HashMap<(u8, u8, &'a [u8]), usize>,
}

impl<'a> Encoder<'a> {
    /// Encodes the entry that `entries` start with and returns the rest, if it is a measurement with a usual time and a value
    /// of 64 bits.
    #[inline]
    pub fn encode(&mut self, out: &mut Columns, entries: &'a [u8]) -> Option<&'a [u8]> {
        let &[head @ SHORTEST_HEAD..0x98, 0, LONG_HEAD, ref rest @ ..] = entries else { return None };
        let (memory, (time, rest)) = (&mut self.memory, rest.split_first_chunk()?);
        let mut place = memory.expected();
        let (author, rest) = unless_expected(rest, memory.author)?;
        let (name, rest) = unless_expected(rest, memory.characteristics.get(place).map(|it| it.name))?;
        let &[DECIMAL_HEAD, scale @ 0..24, ref rest @ ..] = rest else { return None };
        let mut r = Reader::new(rest);
        let (value, mut kind) = (r.int().ok()?, 0);
        if let Some(author) = author {
            (kind, memory.author) = (kind | NEW_AUTHOR, Some(author));
            out.string(Column::Text, author.bytes());
        }
        if let Some(name) = name {
            kind |= UNEXPECTED;
            let is_new;
            (place, is_new) = number(&mut self.characteristics, name.bytes());
            out.number(Column::Shape, if is_new { 0 } else { place as u64 + 1 });
            if is_new {
                memory.add(name);
                out.string(Column::Text, name.bytes());
            }
        }
        out.byte(Column::Kinds, kind);
        put_step(out, TIMES, &mut memory.time, i64::from_be_bytes(*time));
        put_step(out, VALUES, &mut memory.go_to(place).expect("it has a number").value, value);
        let last_form = &mut memory.characteristics[place].form;
        let usual = memory.forms.get(*last_form).filter(|form| (form.0, form.1) == (head, scale));
        if let Some(rest) = usual.and_then(|form| form.2.strip_from(r.rest())) {
            out.byte(Column::Forms, USUAL_FORM as u8);
            return Some(rest);
        }
        let (later, rest) = fields(r.rest(), head - SHORTEST_HEAD).expect("a run's entries were checked");
        let is_new;
        (*last_form, is_new) = number(&mut self.forms, (head, scale, later.bytes()));
        out.number(Column::Forms, if is_new { NEW_FORM } else { NUMBERED_FORM + *last_form } as u64);
        if is_new {
            memory.forms.push((head, scale, later));
            out.raw(Column::Text, &[head, scale]);
            out.string(Column::Text, later.bytes());
        }
        Some(rest)
    }
}

#[derive(Default)]
pub(super) struct Decoder<'a> {
    memory: Memory<'a>,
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
            memory.author = Some(from.piece(Column::Text)?);
        }
        let place = match if kind & UNEXPECTED == 0 { memory.expected() + 1 } else { from.index(Column::Shape)? } {
            0 => {
                memory.add(from.piece(Column::Text)?);
                memory.characteristics.len() - 1
            }
            code => code - 1,
        };
        let (time, author, forms) = (take_step(from, TIMES, &mut memory.time)?, memory.author?, memory.forms.len());
        let last = memory.go_to(place)?;
        let (value, code) = (take_step(from, VALUES, &mut last.value)?, from.index(Column::Forms)?);
        last.form = match code {
            USUAL_FORM => last.form,
            NEW_FORM => forms,
            code => code - NUMBERED_FORM,
        };
        let (name, form) = (last.name, last.form);
        if code == NEW_FORM {
            memory.forms.push((from.byte(Column::Text)?, from.byte(Column::Text)?, from.piece(Column::Text)?));
        }
        let (head, scale, later) = *memory.forms.get(form)?;
        let mut start = [head, 0, LONG_HEAD, 0, 0, 0, 0, 0, 0, 0, 0];
        start[3..].copy_from_slice(&time.to_be_bytes());
        bytes.extend_from_slice(&start);
        author.append_to(bytes);
        name.append_to(bytes);
        bytes.extend_from_slice(&[DECIMAL_HEAD, scale]);
        Writer::new(bytes).int(value);
        later.append_to(bytes);
        Some(true)
    }
}
