//! Content addresses, and the numbers that place things.

use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::cbor_struct;
use sha2::{Digest, Sha256};
use std::fmt;

/// What is being hashed. Each kind starts its input with `tl1` and a byte of its own, so no two kinds share an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    Entry = b'e',
    Seal = b's',
    Writer = b'w',
    Fleet = b'f',
    Plan = b'p',
    Photo = b'b',
    Order = b'o',
    Effect = b'x',
    Key = b'k',
    Basis = b'h',
    ChainFrontier = b'C',
    LaneFrontier = b'L',
    Statement = b't',
    Era = b'a',
    Warrant = b'W',
    StampDigest = b'S',
    Stamp = b'I',
    Evidence = b'E',
}

impl Domain {
    pub(crate) fn prefix(self) -> [u8; 4] {
        [b't', b'l', b'1', self as u8]
    }

    pub fn hasher(self) -> Sha256 {
        Sha256::new_with_prefix(self.prefix())
    }

    pub fn hash(self, bytes: &[u8]) -> [u8; 32] {
        self.hasher().chain_update(bytes).finalize().into()
    }
}

/// Text that is not an id.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("an id is 64 hexadecimal digits")]
pub struct NotAnId;

/// The order of the bytes, without the call of `memcmp` that comparing arrays makes.
#[inline]
fn compare(a: &[u8; 32], b: &[u8; 32]) -> std::cmp::Ordering {
    let halves = |id: &[u8; 32]| {
        let half = |index: usize| u128::from_be_bytes(id.as_chunks().0[index]);
        (half(0), half(1))
    };
    halves(a).cmp(&halves(b))
}

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Default)]
        pub struct $name(pub [u8; 32]);

        /// As two numbers, which a map hashes much quicker than it does a string of bytes.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                self.0.as_chunks().0.iter().for_each(|half| state.write_u128(u128::from_le_bytes(*half)));
            }
        }

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                compare(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            /// Lower-case hexadecimal. A precision, as in `{:.12}`, shortens it.
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 64];
                hex::encode_to_slice(self.0, &mut digits).expect("two digits a byte");
                f.pad(std::str::from_utf8(&digits).expect("digits are ASCII"))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = NotAnId;

            fn from_str(text: &str) -> Result<Self, NotAnId> {
                let mut id = [0; 32];
                hex::decode_to_slice(text, &mut id).map_err(|_| NotAnId)?;
                Ok(Self(id))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }

        impl Codec for $name {
            #[inline]
            fn encode(&self, w: &mut Writer<'_>) {
                w.bytes(&self.0);
            }

            #[inline]
            fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
                r.fixed().map(Self)
            }
        }
    )*};
}

ids! {
    /// The hash of a run from its writer and header through one entry.
    EntryId,
    /// The hash of a seal without its signature.
    SealId,
    /// The hash of a writer's own enrolment.
    WriterId,
    /// The hash of a fleet's founding key.
    FleetId,
    /// The hash of an inspection plan.
    PlanId,
    /// The hash of an attachment's bytes.
    PhotoId,
    /// The hash of an order's key and content.
    OrderId,
    /// Names what one step of an order put in force, whichever plant accepted it.
    EffectId,
    /// The hash of an idempotency key.
    KeyId,
    /// The hash of a stamp, with its signature.
    StampId,
    /// A node of a Merkle tree, or a history hash.
    Hash,
}

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl Codec for $name {
            #[inline]
            fn encode(&self, w: &mut Writer<'_>) {
                w.uint(self.0);
            }

            #[inline]
            fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
                let number = r.uint()?;
                if (1..1 << 40).contains(&number) { Ok(Self(number)) } else { Err(r.expected("a number from 1 to 2^40 - 1")) }
            }
        }
    )*};
}

numbers! {
    /// One more than the greatest height of an entry's parents; 1 with no parents.
    Height,
    /// A seal's place in its writer's chain, from 1.
    SealNumber,
}

/// Where an entry stands in its lane. Positions order by height, then by id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub height: Height,
    pub id: EntryId,
}
cbor_struct!(Position { height, id });

/// Where a seal stands in its writer's chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Tip {
    pub number: SealNumber,
    pub id: SealId,
}
cbor_struct!(Tip { number, id });
