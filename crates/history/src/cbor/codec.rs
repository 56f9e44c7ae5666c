use super::{Malformed, Reader, Writer};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// A type with exactly one encoding. Structs and enums get theirs from [`cbor_struct!`](crate::cbor_struct) and
/// [`cbor_enum!`](crate::cbor_enum).
pub trait Codec: Sized {
    fn encode(&self, w: &mut Writer<'_>);

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed>;

    fn to_cbor(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut Writer::new(&mut out));
        out
    }

    /// Decodes one value that fills `bytes`.
    fn from_cbor(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut r = Reader::new(bytes);
        let value = Self::decode(&mut r)?;
        r.finish()?;
        Ok(value)
    }
}

/// Encodes a struct as the array of the named fields.
#[macro_export]
macro_rules! cbor_struct {
    ($name:ty { $($field:ident),* $(,)? }) => {
        impl $crate::cbor::Codec for $name {
            #[inline]
            fn encode(&self, w: &mut $crate::cbor::Writer<'_>) {
                w.array(<[&str]>::len(&[$(stringify!($field)),*]))$(.put(&self.$field))*;
            }

            #[inline]
            fn decode(r: &mut $crate::cbor::Reader<'_>) -> ::std::result::Result<Self, $crate::cbor::Malformed> {
                r.array_of(<[&str]>::len(&[$(stringify!($field)),*]))?;
                Ok(Self { $($field: $crate::cbor::Codec::decode(r)?),* })
            }
        }
    };
}

/// Encodes an enum as an array of the variant's tag and then its fields. A variant is written `0 => Unit`,
/// `1 => Tuple(a, b)` or `2 => Struct { a, b }`; `$what` is what an unknown tag is reported not to be.
#[macro_export]
macro_rules! cbor_enum {
    ($name:ty, $what:literal { $($tag:literal => $variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),* $(,)? }) => {
        impl $crate::cbor::Codec for $name {
            fn encode(&self, w: &mut $crate::cbor::Writer<'_>) {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        let len = <[&str]>::len(&["tag" $($(, stringify!($item))*)? $($(, stringify!($field))*)?]);
                        w.array(len).uint($tag) $($(.put($item))*)? $($(.put($field))*)?;
                    })*
                }
            }

            fn decode(r: &mut $crate::cbor::Reader<'_>) -> ::std::result::Result<Self, $crate::cbor::Malformed> {
                let len = r.array()?;
                match r.uint()? {
                    $($tag if len == <[&str]>::len(&["tag" $($(, stringify!($item))*)? $($(, stringify!($field))*)?]) => {
                        $($(let $item = $crate::cbor::Codec::decode(r)?;)*)?
                        $($(let $field = $crate::cbor::Codec::decode(r)?;)*)?
                        Ok(Self::$variant $(($($item),*))? $({ $($field),* })?)
                    })*
                    _ => Err(r.expected($what)),
                }
            }
        }
    };
}

macro_rules! leaf {
    ($($type:ty: |$value:ident, $w:ident| $encode:expr, |$r:ident| $decode:expr;)*) => {$(
        impl Codec for $type {
            #[inline]
            fn encode(&self, $w: &mut Writer<'_>) {
                let $value = self;
                $encode;
            }

            #[inline]
            fn decode($r: &mut Reader<'_>) -> Result<Self, Malformed> {
                $decode
            }
        }
    )*};
}

leaf! {
    u64: |value, w| w.uint(*value), |r| r.uint();
    u32: |value, w| w.uint((*value).into()), |r| r.uint()?.try_into().map_err(|_| r.expected("a 32-bit number"));
    i64: |value, w| w.int(*value), |r| r.int();
    bool: |value, w| w.bool(*value), |r| r.bool();
    String: |value, w| w.text(value), |r| r.text().map(str::to_owned);
    Bytes: |value, w| w.bytes(value), |r| r.bytes().map(Bytes::copy_from_slice);
}

impl<const N: usize> Codec for [u8; N] {
    fn encode(&self, w: &mut Writer<'_>) {
        w.bytes(self);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.fixed()
    }
}

impl<T: Codec> Codec for Option<T> {
    fn encode(&self, w: &mut Writer<'_>) {
        match self {
            Some(value) => w.put(value),
            None => w.null(),
        };
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        if r.null() { Ok(None) } else { T::decode(r).map(Some) }
    }
}

impl<T: Codec> Codec for Box<T> {
    fn encode(&self, w: &mut Writer<'_>) {
        T::encode(self, w);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        T::decode(r).map(Box::new)
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(self.len());
        self.iter().for_each(|value| value.encode(w));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let len = r.array()?;
        // The declared length is the sender's word. Memory grows only as values really arrive.
        let mut values = Vec::with_capacity(len.min(64));
        for _ in 0..len {
            values.push(T::decode(r)?);
        }
        Ok(values)
    }
}

/// As the array of its values, in ascending order.
impl<T: Codec + Ord> Codec for BTreeSet<T> {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(self.len());
        self.iter().for_each(|value| value.encode(w));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let values = Vec::<T>::decode(r)?;
        let is_ascending = values.is_sorted_by(|a, b| a < b);
        is_ascending.then(|| values.into_iter().collect()).ok_or_else(|| r.expected("ascending values"))
    }
}

/// As the array of its pairs, in ascending order of their keys.
impl<K: Codec + Ord, V: Codec> Codec for BTreeMap<K, V> {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(self.len());
        self.iter().for_each(|(key, value)| _ = w.array(2).put(key).put(value));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let pairs = Vec::<(K, V)>::decode(r)?;
        let is_ascending = pairs.is_sorted_by(|a, b| a.0 < b.0);
        is_ascending.then(|| pairs.into_iter().collect()).ok_or_else(|| r.expected("ascending keys"))
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(2).put(&self.0).put(&self.1);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(2)?;
        Ok((A::decode(r)?, B::decode(r)?))
    }
}
