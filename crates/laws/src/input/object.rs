//! JSON objects whose errors name the field. Unlike `serde_json::Value`, they borrow text and keep repeated keys.

use super::Fault;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use std::borrow::Cow;
use std::cell::Cell;
use twinlaw_history::entry::limits::{MAX_FIELDS, MAX_IDS, MAX_NAME_BYTES, MAX_TEXT_BYTES};
use twinlaw_history::entry::{BadDecimal, BadFields, Decimal, Fields};

/// More fields than any object has.
const MAX_OBJECT_FIELDS: usize = 64;
/// More values, at any depth, than the densest order of 16 MiB has. It bounds the memory that parsing takes.
const MAX_VALUES: usize = 2_000_000;

#[derive(Debug)]
pub(super) enum Value<'a> {
    Null,
    Bool(bool),
    Integer(i64),
    /// Any other number. No field takes one, since it has already lost its digits.
    Inexact,
    Text(Cow<'a, str>),
    List(Vec<Value<'a>>),
    /// A list of more than [`MAX_IDS`] values.
    LongList,
    Object(Vec<(Cow<'a, str>, Value<'a>)>),
}

impl<'a> Value<'a> {
    pub fn parse(json: &'a [u8]) -> Result<Self, serde_json::Error> {
        fn read<'a>(
            mut text: serde_json::Deserializer<impl serde_json::de::Read<'a>>,
        ) -> serde_json::Result<Value<'a>> {
            let value = AnyValue { count: &Cell::new(0) }.deserialize(&mut text)?;
            text.end().map(|()| value)
        }
        // To check the whole text at once is much quicker than to check each string. The reader of bytes says where a fault is.
        match str::from_utf8(json) {
            Ok(text) => read(serde_json::Deserializer::from_str(text)),
            Err(_) => read(serde_json::Deserializer::from_slice(json)),
        }
    }

    pub fn object(&self) -> Result<Object<'_>, Fault> {
        match self {
            Value::Object(fields) => Ok(Object(fields)),
            _ => Err("expected a JSON object".into()),
        }
    }

    /// Any string, of any length.
    pub fn string(&self) -> Result<&str, Fault> {
        match self {
            Value::Text(text) => Ok(text),
            _ => Err("expected a string".into()),
        }
    }

    fn string_within(&self, max_bytes: usize) -> Result<&str, Fault> {
        match self.string()? {
            text if text.len() <= max_bytes => Ok(text),
            text => Err(Fault::too_large(format!("too long: {} bytes, and the limit is {max_bytes}", text.len()))),
        }
    }

    pub fn text(&self) -> Result<&str, Fault> {
        self.string_within(MAX_TEXT_BYTES)
    }

    /// A short string, which may be empty.
    pub fn label(&self) -> Result<&str, Fault> {
        self.string_within(MAX_NAME_BYTES)
    }

    /// A short string that something is looked up by.
    pub fn name(&self) -> Result<&str, Fault> {
        Some(self.label()?).filter(|name| !name.is_empty()).ok_or_else(|| "it must not be empty".into())
    }

    pub fn part(&self) -> Result<&str, Fault> {
        match self.name()? {
            crate::RECALLS => {
                Err(format!("{:?} is no part: the plants keep their recalls under that name", crate::RECALLS).into())
            }
            name => Ok(name),
        }
    }

    /// A label that users also write as a whole number, such as a sample.
    pub fn label_or_integer(&self) -> Result<Cow<'_, str>, Fault> {
        match self {
            Value::Integer(number) => Ok(number.to_string().into()),
            _ => self.label().map(Cow::from),
        }
    }

    /// A map of names to text. A null or a blank text states nothing.
    pub fn fields(&self) -> Result<Fields, Fault> {
        self.pairs(|pairs| Fields::new(pairs))
    }

    /// Fields to look for. There is at least one.
    pub fn sought_fields(&self) -> Result<Fields, Fault> {
        let sought = self.pairs(|pairs| Fields::sought(pairs))?;
        if sought.is_empty() { Err("it must not be empty".into()) } else { Ok(sought) }
    }

    fn pairs(&self, make: impl Fn(Vec<(&str, &str)>) -> Result<Fields, BadFields>) -> Result<Fields, Fault> {
        fn text<'v>(value: &'v Value<'_>) -> Result<Cow<'v, str>, Fault> {
            match value {
                Value::Null => Ok("".into()),
                Value::Integer(number) => Ok(number.to_string().into()),
                _ => value.string().map(Cow::from),
            }
        }
        let fields = self.object()?.0;
        let mut pairs = Vec::with_capacity(fields.len());
        for (name, value) in fields {
            pairs.push((&**name, text(value).map_err(|fault| fault.within(format_args!("field {}", quoted(name))))?));
        }
        make(pairs.iter().map(|(name, text)| (*name, &**text)).collect()).map_err(|error| match error {
            BadFields::EmptyName | BadFields::Repeated(_) | BadFields::Blank(_) => error.to_string().into(),
            _ => Fault::too_large(format!("too long: {error}")),
        })
    }

    pub fn bool(&self) -> Result<bool, Fault> {
        match self {
            Value::Bool(value) => Ok(*value),
            _ => Err("expected true or false".into()),
        }
    }

    pub fn integer(&self) -> Result<i64, Fault> {
        match self {
            Value::Integer(number) => Some(*number),
            Value::Text(text) => text.parse().ok(),
            _ => None,
        }
        .ok_or_else(|| "expected a whole number of less than 2^53 in size".into())
    }

    pub fn decimal(&self) -> Result<Decimal, Fault> {
        let text =
            self.string().map_err(|_| "bad decimal: write it as a string, such as \"12.7010\", to keep its digits")?;
        text.parse().map_err(|error: BadDecimal| format!("bad decimal {}: {error}", quoted(text)).into())
    }

    /// A string that `parse` understands. `what` names it in the error.
    pub fn parsed<T, E: std::fmt::Display>(
        &self,
        what: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, Fault> {
        let text = self.string()?;
        parse(text).map_err(|error| format!("bad {what} {}: {error}", quoted(text)).into())
    }

    /// One of `words`.
    pub fn word<T: Copy>(&self, words: &[T], name: impl Fn(T) -> &'static str) -> Result<T, Fault> {
        let text = self.string()?;
        words.iter().copied().find(|word| name(*word) == text).ok_or_else(|| {
            let known: Vec<_> = words.iter().map(|word| name(*word)).collect();
            format!("unknown {}: expected one of {}", quoted(text), known.join(", ")).into()
        })
    }

    pub fn list(&self) -> Result<&[Value<'a>], Fault> {
        match self {
            Value::List(values) => Ok(values),
            Value::LongList => Err(Fault::too_large(format!("too long: the limit is {MAX_IDS} items"))),
            _ => Err("expected a list".into()),
        }
    }
}

/// Users' text for an error message, cut short and with its control characters escaped.
pub(super) fn quoted(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

#[derive(Clone, Copy)]
pub(super) struct Object<'a>(&'a [(Cow<'a, str>, Value<'a>)]);

impl<'a> Object<'a> {
    /// Refuses a field that is repeated, or is in neither list.
    pub fn allow(self, own: &[&str], common: &[&str]) -> Result<(), Fault> {
        for (place, (key, _)) in self.0.iter().enumerate() {
            if !own.contains(&&**key) && !common.contains(&&**key) {
                return Err(
                    format!("unknown field {}: expected {}", quoted(key), [common, own].concat().join(", ")).into()
                );
            }
            if self.0[..place].iter().any(|(earlier, _)| earlier == key) {
                return Err(format!("duplicate field {}", quoted(key)).into());
            }
        }
        Ok(())
    }

    /// A null is the same as no field.
    pub fn optional<T>(
        self,
        key: &str,
        read: impl FnOnce(&'a Value<'a>) -> Result<T, Fault>,
    ) -> Result<Option<T>, Fault> {
        match self.0.iter().find(|(name, _)| name == key) {
            None | Some((_, Value::Null)) => Ok(None),
            Some((_, value)) => read(value).map(Some).map_err(|fault| fault.within(format_args!("field {key:?}"))),
        }
    }

    /// They are empty if there is no such field.
    pub fn fields(self, key: &str) -> Result<Fields, Fault> {
        self.optional(key, Value::fields).map(Option::unwrap_or_default)
    }

    pub fn required<T>(self, key: &str, read: impl FnOnce(&'a Value<'a>) -> Result<T, Fault>) -> Result<T, Fault> {
        self.optional(key, read)?.ok_or_else(|| format!("missing field {key:?}").into())
    }

    /// The object's `kind`, once its fields are known to be those of that kind.
    pub fn kind(self, kinds: &[(&'static str, &[&str])], common: &[&str]) -> Result<&'static str, Fault> {
        let typed = self.required("kind", Value::string)?;
        let Some((kind, own)) = kinds.iter().find(|(kind, _)| *kind == typed) else {
            let known: Vec<_> = kinds.iter().map(|(kind, _)| *kind).collect();
            return Err(format!("unknown kind {}: expected one of {}", quoted(typed), known.join(", ")).into());
        };
        self.allow(own, common).map(|()| *kind)
    }
}

#[derive(Clone, Copy)]
struct AnyValue<'a> {
    /// The values that have been kept so far, in the whole text.
    count: &'a Cell<usize>,
}

impl AnyValue<'_> {
    fn count_one<E: serde::de::Error>(self) -> Result<(), E> {
        self.count.set(self.count.get() + 1);
        if self.count.get() > MAX_VALUES {
            Err(E::custom(format!("it has more than {MAX_VALUES} values")))
        } else {
            Ok(())
        }
    }
}

impl<'de> DeserializeSeed<'de> for AnyValue<'_> {
    type Value = Value<'de>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value<'de>, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for AnyValue<'_> {
    type Value = Value<'de>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value<'de>, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value<'de>, E> {
        Ok(Value::Bool(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value<'de>, E> {
        Ok(Value::Integer(value))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value<'de>, E> {
        Ok(value.try_into().map_or(Value::Inexact, Value::Integer))
    }

    fn visit_f64<E>(self, _: f64) -> Result<Value<'de>, E> {
        Ok(Value::Inexact)
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Value<'de>, E> {
        Ok(Value::Text(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Value<'de>, E> {
        Ok(Value::Text(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value<'de>, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = items.next_element_seed(self)? {
            self.count_one()?;
            if values.len() == MAX_IDS {
                while items.next_element::<serde::de::IgnoredAny>()?.is_some() {}
                return Ok(Value::LongList);
            }
            values.push(value);
        }
        values.shrink_to_fit();
        Ok(Value::List(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value<'de>, A::Error> {
        let mut fields = Vec::with_capacity(if self.count.get() == 0 { 16 } else { 8 });
        while let Some((Value::Text(key), value)) = entries.next_entry_seed(self, self)? {
            self.count_one()?;
            if fields.len() == MAX_OBJECT_FIELDS {
                return Err(serde::de::Error::custom(format!(
                    "an object has too many fields: the limit is {MAX_FIELDS}"
                )));
            }
            fields.push((key, value));
        }
        // Spare room would be most of what many small objects take.
        if self.count.get() > MAX_OBJECT_FIELDS {
            fields.shrink_to_fit();
        }
        Ok(Value::Object(fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_of_lists_are_bounded_together_and_keep_no_spare_room() {
        let nested = |lists| format!("[{}]", vec![format!("[{}]", [r#"{"":0}"#; 1000].join(",")); lists].join(","));
        assert!(Value::parse(nested(1000).as_bytes()).is_err_and(|error| error.to_string().contains("2000000 values")));
        let json = nested(1);
        let value = Value::parse(json.as_bytes()).unwrap();
        let last = value.list().ok().and_then(|lists| lists[0].list().ok()?.last());
        assert!(matches!(last, Some(Value::Object(fields)) if fields.capacity() == 1));
    }
}
