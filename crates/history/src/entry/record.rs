//! A record is an array of fields in which an absent field is null, and nulls at the end are left out.

use super::limits::{MAX_NAME_BYTES, MAX_TEXT_BYTES};
use crate::cbor::{Codec, Malformed, Reader, Writer};

/// A value that a record can hold.
pub(super) trait Field {
    fn is_absent(&self) -> bool;

    fn write(&self, w: &mut Writer<'_>);
}

impl<T: Codec> Field for T {
    fn is_absent(&self) -> bool {
        false
    }

    fn write(&self, w: &mut Writer<'_>) {
        self.encode(w);
    }
}

impl Field for &str {
    fn is_absent(&self) -> bool {
        false
    }

    fn write(&self, w: &mut Writer<'_>) {
        w.text(self);
    }
}

/// An optional field.
pub(super) struct Maybe<'a, T>(pub Option<&'a T>);

pub(super) fn maybe<T>(value: &Option<T>) -> Maybe<'_, T> {
    Maybe(value.as_ref())
}

/// A list that is absent when it is empty.
pub(super) fn unless_empty<T>(list: &Vec<T>) -> Maybe<'_, Vec<T>> {
    Maybe(Some(list).filter(|list| !list.is_empty()))
}

impl<T: Field> Field for Maybe<'_, T> {
    fn is_absent(&self) -> bool {
        self.0.is_none()
    }

    fn write(&self, w: &mut Writer<'_>) {
        match self.0 {
            Some(value) => value.write(w),
            None => _ = w.null(),
        }
    }
}

pub(super) fn write(w: &mut Writer<'_>, fields: &[&dyn Field]) {
    write_between(w, &[], fields, &[]);
}

/// Writes one record whose first and last fields are common to several kinds.
pub(super) fn write_between(w: &mut Writer<'_>, first: &[&dyn Field], middle: &[&dyn Field], last: &[&dyn Field]) {
    let (groups, mut len) = ([first, middle, last], first.len() + middle.len() + last.len());
    'absent: for group in groups.into_iter().rev() {
        for field in group.iter().rev() {
            if !field.is_absent() {
                break 'absent;
            }
            len -= 1;
        }
    }
    w.array(len);
    for group in groups {
        let present = &group[..group.len().min(len)];
        present.iter().for_each(|field| field.write(w));
        len -= present.len();
    }
}

/// Reads the fields of one record in order.
pub(super) struct Record<'r, 'a> {
    r: &'r mut Reader<'a>,
    left: usize,
}

impl<'r, 'a> Record<'r, 'a> {
    #[inline(always)]
    pub fn open(r: &'r mut Reader<'a>) -> Result<Self, Malformed> {
        let left = r.array()?;
        Ok(Record { r, left })
    }

    #[inline(always)]
    pub fn required<T>(&mut self, read: impl FnOnce(&mut Reader<'a>) -> Result<T, Malformed>) -> Result<T, Malformed> {
        self.check(self.left > 0, "another field")?;
        self.left -= 1;
        read(self.r)
    }

    #[inline(always)]
    pub fn optional<T>(
        &mut self,
        read: impl FnOnce(&mut Reader<'a>) -> Result<T, Malformed>,
    ) -> Result<Option<T>, Malformed> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        if !self.r.null() {
            return read(self.r).map(Some);
        }
        self.check(self.left > 0, "a record that does not end in null")?;
        Ok(None)
    }

    #[inline(always)]
    pub fn check(&self, holds: bool, expected: &'static str) -> Result<(), Malformed> {
        if holds { Ok(()) } else { Err(self.expected(expected)) }
    }

    pub fn expected(&self, what: &'static str) -> Malformed {
        self.r.expected(what)
    }

    #[inline(always)]
    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    #[inline(always)]
    pub fn close(self) -> Result<(), Malformed> {
        self.check(self.left == 0, "no more fields")
    }
}

#[inline(always)]
pub(super) fn name<'a>(r: &mut Reader<'a>) -> Result<&'a str, Malformed> {
    let name = r.text()?;
    if name.len() <= MAX_NAME_BYTES { Ok(name) } else { Err(r.expected("a name of at most 1,024 bytes")) }
}

pub(super) fn text<'a>(r: &mut Reader<'a>) -> Result<&'a str, Malformed> {
    let text = r.text()?;
    if text.len() <= MAX_TEXT_BYTES { Ok(text) } else { Err(r.expected("text of at most 1 MiB")) }
}

pub(super) fn owned_name(r: &mut Reader<'_>) -> Result<String, Malformed> {
    name(r).map(str::to_owned)
}

pub(super) fn owned_text(r: &mut Reader<'_>) -> Result<String, Malformed> {
    text(r).map(str::to_owned)
}

/// Reads a list that stands for a set: strictly ascending, and at most `max_len` long.
pub(super) fn set<T: Codec + Ord>(r: &mut Reader<'_>, max_len: usize) -> Result<Vec<T>, Malformed> {
    if r.clone().array()? > max_len {
        return Err(r.expected("a shorter list"));
    }
    let values = Vec::decode(r)?;
    if ascends(&values) { Ok(values) } else { Err(r.expected("a strictly ascending list")) }
}

pub(super) fn ascends<T: Ord>(values: &[T]) -> bool {
    values.is_sorted_by(|a, b| a < b)
}

/// A number that is absent when it is 0.
pub(super) fn unless_zero(number: &u32) -> Maybe<'_, u32> {
    Maybe(Some(number).filter(|number| **number > 0))
}

pub(super) fn positive(r: &mut Reader<'_>) -> Result<u32, Malformed> {
    Some(u32::decode(r)?).filter(|number| *number > 0).ok_or_else(|| r.expected("a number above 0"))
}
