//! Canonical JSON (RFC 8785), without fractions: every number is a whole one of less than 2^53 in size.

use std::borrow::Cow;
use std::cmp::Ordering;
use twinlaw_history::entry::{self, Decimal, Disposition, FieldsRef, Reason, Time, Verdict};
use twinlaw_history::{Basis, EffectId, EntryId, Hash, Height, OrderId, PhotoId, PlanId, StampId, WriterId};

/// About what a line of a plan or a measurement takes.
const ITEM_BYTES: usize = 256;
const IN_MEMORY: &str = "writing to memory cannot fail";

#[derive(Debug, Clone)]
pub(super) enum Json<'a> {
    Null,
    Bool(bool),
    Number(i64),
    Text(Cow<'a, str>),
    Id(EntryId),
    Decimal(Decimal),
    Time(Time),
    List(Vec<Json<'a>>),
    /// In any order, with no key twice.
    Object(Fields<'a>),
    /// Canonical JSON already.
    Written(Vec<u8>),
}

pub(super) type Fields<'a> = Vec<(&'a str, Json<'a>)>;

/// Makes [`Fields`] from `"key": value` pairs.
macro_rules! fields {
    ($($key:literal: $value:expr),* $(,)?) => {
        vec![$(($key, $crate::output::json::Json::from($value))),*]
    };
}

/// Writes an object at once, which is several times as quick as making it. Its keys must be in order, and have nothing to
/// escape. A pair is left out if its condition is false, or if it is null and the object is `sparse`. One must remain.
macro_rules! write_object {
    ($out:expr, sparse: $sparse:literal, { $($key:literal $(if ($is_shown:expr))?: $value:expr),* $(,)? }) => {{
        debug_assert!([$($key),*].is_sorted());
        let start = $out.len();
        $(if true $(&& $is_shown)? {
            let value = $crate::output::json::Json::from($value);
            if !($sparse && matches!(value, $crate::output::json::Json::Null)) {
                $out.extend_from_slice(concat!(",\"", $key, "\":").as_bytes());
                value.write($out);
            }
        })*
        $out[start] = b'{';
        $out.push(b'}');
    }};
}
pub(super) use {fields, write_object};

pub(super) fn list<'a>(values: impl IntoIterator<Item = impl Into<Json<'a>>>) -> Json<'a> {
    Json::List(values.into_iter().map(Into::into).collect())
}

/// An object that leaves its nulls out.
pub(super) fn sparse(mut fields: Fields<'_>) -> Json<'_> {
    fields.retain(|(_, value)| !matches!(value, Json::Null));
    Json::Object(fields)
}

/// A list or an object whose items `write` writes one by one. A reading has hundreds, which then need no [`Json`] each.
pub(super) fn written<T>(brackets: [u8; 2], items: Vec<T>, write: impl FnMut(T, &mut Vec<u8>)) -> Json<'static> {
    let mut out = Vec::with_capacity(items.len() * ITEM_BYTES + brackets.len());
    separated(&mut out, brackets, items, write);
    Json::Written(out)
}

impl Json<'_> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Json::Null => out.extend_from_slice(b"null"),
            Json::Bool(value) => out.extend_from_slice(if *value { b"true" } else { b"false" }),
            Json::Written(bytes) => out.extend_from_slice(bytes),
            Json::Number(number) => serde_json::to_writer(out, number).expect(IN_MEMORY),
            Json::Text(text) => write_text(out, text),
            Json::Id(id) => write_id(out, id),
            Json::Decimal(decimal) => write_quoted(out, decimal.text(&mut [0; _]).as_bytes()),
            Json::Time(time) => {
                out.push(b'"');
                write_time(&mut *out, *time);
                out.push(b'"');
            }
            Json::List(values) => write_list(out, values),
            Json::Object(fields) => write_fields(out, fields),
        }
    }
}

#[inline(never)]
fn write_list(out: &mut Vec<u8>, values: &[Json<'_>]) {
    separated(out, *b"[]", values, Json::write);
}

#[inline(never)]
fn write_fields(out: &mut Vec<u8>, fields: &Fields<'_>) {
    let mut fields = Vec::from_iter(fields);
    fields.sort_unstable_by(|(a, _), (b, _)| by_utf16(a, b));
    separated(out, *b"{}", fields, |(key, value), out| {
        write_text(out, key);
        out.push(b':');
        value.write(out);
    });
}

/// With no table, the compiler does many digits at once. Ids are half of a trail.
fn write_id(out: &mut Vec<u8>, id: &EntryId) {
    let digit = |nibble: u8| nibble + if nibble < 10 { b'0' } else { b'a' - 10 };
    write_quoted(out, id.0.map(|byte| [digit(byte >> 4), digit(byte & 15)]).as_flattened());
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
fn write_text(out: &mut Vec<u8>, text: &str) {
    match text.bytes().fold(false, |found, byte| found | (byte < b' ') | (byte == b'"') | (byte == b'\\')) {
        true => serde_json::to_writer(out, text).expect(IN_MEMORY),
        false => write_quoted(out, text.as_bytes()),
    }
}

#[inline]
fn write_quoted(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(b'"');
    out.extend_from_slice(bytes);
    out.push(b'"');
}

fn separated<T>(
    out: &mut Vec<u8>,
    [open, close]: [u8; 2],
    items: impl IntoIterator<Item = T>,
    mut write: impl FnMut(T, &mut Vec<u8>),
) {
    out.push(open);
    for (place, item) in items.into_iter().enumerate() {
        if place > 0 {
            out.push(b',');
        }
        write(item, out);
    }
    out.push(close);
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
    EntryId, EffectId, OrderId, PlanId, PhotoId, StampId, WriterId, Hash => |id| Json::Id(EntryId(id.0));
    &'a Vec<EffectId>, &'a Vec<EntryId> => |ids| list(ids.iter().copied());
    Verdict, Disposition, Reason => |word| word.name().into();
    &Basis => |basis| basis.to_string().into();
    Fields<'a> => |fields| Json::Object(fields);
    FieldsRef<'a> => |stated| {
 let pairs = stated.iter().map(|(name, text)| (name, text.into()));
 if stated.is_empty() { Json::Null } else { Json::Object(pairs.collect()) }
 };
    &'a entry::Fields => |stated| stated.borrowed().into();
    Time => |time| Json::Time(time);
}

/// A time as readings and trails write it.
pub fn time_text(time: Time) -> String {
    let mut text = String::new();
    write_time(&mut text, time);
    text
}

fn write_time(out: impl jiff::fmt::Write, time: Time) {
    let instant =
        jiff::Timestamp::from_millisecond(time.unix_ms()).expect("a claimed time is within the years 1 to 9998");
    let digits = if time.unix_ms() % 1000 == 0 { 0 } else { 3 };
    let printer = jiff::fmt::temporal::DateTimePrinter::new().precision(Some(digits));
    printer.print_timestamp(&instant, out).expect(IN_MEMORY);
}

impl<'a, T: Into<Json<'a>>> From<Option<T>> for Json<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Json::Null, Into::into)
    }
}
