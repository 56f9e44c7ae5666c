//! Canonical JSON (RFC 8785), without fractions: every number is a whole one of less than 2^53 in size.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::io::Write;
use twinlaw_history::entry::{self, Decimal, Disposition, FieldsRef, Reason, Time, Verdict};
use twinlaw_history::{Basis, EffectId, EntryId, Hash, Height, OrderId, PhotoId, PlanId, WriterId};

/// About what a line of a plan or a measurement takes.
const ITEM_BYTES: usize = 256;

#[derive(Debug, Clone)]
pub(super) enum Json<'a> {
    Null,
    Bool(bool),
    Number(i64),
    Text(Cow<'a, str>),
    Id(EntryId),
    Decimal(Decimal),
    List(Vec<Json<'a>>),
    /// In any order, with no key twice.
    Object(Fields<'a>),
    /// Canonical JSON already.
    Written(Vec<u8>),
}

pub(super) type Fields<'a> = Vec<(&'a str, Json<'a>)>;

/// Makes [`Fields`] from `"key": value` pairs.
macro_rules! fields {
    ($($pairs:tt)*) => {
        Vec::from($crate::output::json::pairs! { $($pairs)* })
    };
}

/// The same in an array.
macro_rules! pairs {
    ($($key:literal: $value:expr),* $(,)?) => {
        [$(($key, $crate::output::json::Json::from($value))),*]
    };
}
pub(super) use {fields, pairs};

pub(super) fn list<'a>(values: impl IntoIterator<Item = impl Into<Json<'a>>>) -> Json<'a> {
    Json::List(values.into_iter().map(Into::into).collect())
}

/// An object that leaves its nulls out.
pub(super) fn sparse(mut fields: Fields<'_>) -> Json<'_> {
    fields.retain(|(_, value)| !matches!(value, Json::Null));
    Json::Object(fields)
}

/// A list or an object whose items `write` writes one by one. A reading has hundreds, which then need no [`Json`] each.
pub(super) fn written<T>(brackets: [u8; 2], items: Vec<T>, mut write: impl FnMut(T, &mut Vec<u8>)) -> Json<'static> {
    let mut out = Vec::with_capacity(items.len() * ITEM_BYTES + brackets.len());
    let write = |item, out: &mut Vec<u8>| {
        write(item, out);
        Ok(())
    };
    separated(&mut out, brackets, items, write).expect("writing to memory cannot fail");
    Json::Written(out)
}

/// Writes an object whose keys are in order and have nothing to escape.
#[inline]
pub(super) fn write_in_order<'a>(out: &mut Vec<u8>, fields: impl Iterator<Item = (&'static str, Json<'a>)>) {
    let write = |(key, value): (&str, Json<'_>), out: &mut Vec<u8>| {
        [b"\"", key.as_bytes(), b"\":"].into_iter().for_each(|bytes| out.extend_from_slice(bytes));
        value.try_write(out)
    };
    separated(out, *b"{}", fields, write).expect("writing to memory cannot fail");
}

impl Json<'_> {
    pub fn write(self, out: &mut Vec<u8>) {
        self.try_write(out).expect("writing to memory cannot fail");
    }

    fn try_write(self, out: &mut Vec<u8>) -> std::io::Result<()> {
        match self {
            Json::Null => out.write_all(b"null"),
            Json::Bool(value) => out.write_all(if value { b"true" } else { b"false" }),
            Json::Written(bytes) => out.write_all(&bytes),
            Json::Number(number) => Ok(serde_json::to_writer(out, &number)?),
            Json::Text(text) => write_text(out, &text),
            Json::Id(id) => {
                let mut quoted = [b'"'; 66];
                hex::encode_to_slice(id.0, &mut quoted[1..65]).expect("two digits a byte");
                out.write_all(&quoted)
            }
            Json::Decimal(decimal) => write!(out, "\"{decimal}\""),
            Json::List(values) => separated(out, *b"[]", values, Json::try_write),
            Json::Object(mut fields) => {
                fields.sort_unstable_by(|(a, _), (b, _)| by_utf16(a, b));
                separated(out, *b"{}", fields, |(key, value), out| {
                    write_text(out, key)?;
                    out.push(b':');
                    value.try_write(out)
                })
            }
        }
    }
}

/// UTF-16 orders text as UTF-8 does, unless the first difference is between characters from U+E000 on.
#[inline]
pub(super) fn by_utf16(a: &str, b: &str) -> Ordering {
    let (ours, theirs) = (a.as_bytes(), b.as_bytes());
    match (0..ours.len().min(theirs.len())).find(|at| ours[*at] != theirs[*at]).map(|at| (ours[at], theirs[at])) {
        None => a.len().cmp(&b.len()),
        Some((0xee.., 0xee..)) => a.encode_utf16().cmp(b.encode_utf16()),
        Some((a, b)) => a.cmp(&b),
    }
}

/// The library escapes exactly what RFC 8785 does, in the same way. Nearly all text has nothing to escape.
#[inline]
fn write_text(out: &mut Vec<u8>, text: &str) -> std::io::Result<()> {
    if text.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        return Ok(serde_json::to_writer(out, text)?);
    }
    out.push(b'"');
    out.extend_from_slice(text.as_bytes());
    out.push(b'"');
    Ok(())
}

fn separated<T>(
    out: &mut Vec<u8>,
    [open, close]: [u8; 2],
    items: impl IntoIterator<Item = T>,
    mut write: impl FnMut(T, &mut Vec<u8>) -> std::io::Result<()>,
) -> std::io::Result<()> {
    out.push(open);
    for (place, item) in items.into_iter().enumerate() {
        if place > 0 {
            out.push(b',');
        }
        write(item, out)?;
    }
    out.push(close);
    Ok(())
}

macro_rules! from {
    ($($($type:ty),* => |$value:ident| $json:expr;)*) => {$($(
        impl<'a> From<$type> for Json<'a> {
            fn from($value: $type) -> Self {
                $json
            }
        }
    )*)*};
}

from! {
    bool => |value| Json::Bool(value);
    i64 => |number| Json::Number(number);
    u32 => |number| Json::Number(number.into());
    u64 => |number| Json::Number(number as i64);
    Height => |height| height.0.into();
    &'a str => |text| Json::Text(text.into());
    &'a String => |text| Json::Text(text.into());
    String => |text| Json::Text(text.into());
    Decimal => |decimal| Json::Decimal(decimal);
    EntryId, EffectId, OrderId, PlanId, PhotoId, WriterId, Hash => |id| Json::Id(EntryId(id.0));
    &'a Vec<EffectId>, &'a Vec<EntryId> => |ids| list(ids.iter().copied());
    Verdict, Disposition, Reason => |word| word.name().into();
    &Basis => |basis| basis.to_string().into();
    Fields<'a> => |fields| Json::Object(fields);
    FieldsRef<'a> => |stated| {
 let pairs = stated.iter().map(|(name, text)| (name, text.into()));
 if stated.is_empty() { Json::Null } else { Json::Object(pairs.collect()) }
 };
    &'a entry::Fields => |stated| stated.borrowed().into();
    Time => |time| time_text(time).into();
}

/// A time as readings and trails write it.
pub fn time_text(time: Time) -> String {
    let instant =
        jiff::Timestamp::from_millisecond(time.unix_ms()).expect("a claimed time is within the years 1 to 9998");
    let digits = if time.unix_ms() % 1000 == 0 { 0 } else { 3 };
    format!("{instant:.digits$}")
}

impl<'a, T: Into<Json<'a>>> From<Option<T>> for Json<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Json::Null, Into::into)
    }
}
