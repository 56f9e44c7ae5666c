//! A message's bytes, and what can be read from those of another version.

use crate::Channel;
use crate::held::Talk;
use crate::message::{FIRST_OPTIONAL_KIND, Message};
use bytes::Bytes;
use twinlaw_history::cbor::{Codec, Reader, Writer};

pub(crate) const NOT_OF_VERSION: &str = "a message is not of protocol version ";

pub(crate) fn channel(message: &Message) -> Channel {
    match message {
        Message::Resumed(_) | Message::Data { .. } | Message::End { .. } | Message::Response(_) => Channel::Bulk,
        Message::SqueezedData { .. } => Channel::Bulk,
        Message::Filler(_) | Message::Blocks(_) | Message::Presence { .. } => Channel::Bulk,
        Message::Route(route) if route.suffix.is_some() => Channel::Bulk,
        Message::Held(Talk::NotLevel | Talk::HeadsNoted) => Channel::Bulk,
        _ => Channel::Urgent,
    }
}

pub(crate) fn encode(hops: u64, message: &Message) -> Bytes {
    let mut bytes = Vec::new();
    Writer::new(&mut bytes).uint(hops).put(message);
    bytes.into()
}

/// A message's kind, and a reader at its fields.
fn kind_of(bytes: &[u8]) -> Option<(u64, Reader<'_>)> {
    let mut r = Reader::new(bytes);
    let (_hops, _fields, kind) = (r.uint().ok()?, r.array().ok()?, r.uint().ok()?);
    Some((kind, r))
}

/// The name of a message's kind, for counting. It is empty if the message is malformed.
pub fn kind_of_message(bytes: &[u8]) -> String {
    use std::io::Write;
    let (mut r, mut start) = (Reader::new(bytes), [0; 24]);
    // The write ends, with an error, once there is no more room.
    let _ = r.uint().and_then(|_hops| Message::decode(&mut r)).map(|message| write!(&mut start[..], "{message:?}"));
    start.into_iter().take_while(u8::is_ascii_alphabetic).map(char::from).collect()
}

/// The hellos of all versions start alike, whatever follows.
pub(crate) fn hello_version(bytes: &[u8]) -> Option<u64> {
    let (kind, mut r) = kind_of(bytes)?;
    r.uint().ok().filter(|_| kind == 0)
}

/// A peer that cannot read this node's hello names only its own version.
pub(crate) fn version_in(last_words: &str) -> Option<u64> {
    last_words.strip_prefix(NOT_OF_VERSION)?.split_once(':')?.0.parse().ok()
}

/// Whether a node that cannot read this message may skip it.
pub(crate) fn is_optional(bytes: &[u8]) -> bool {
    kind_of(bytes).is_some_and(|(kind, _)| kind >= FIRST_OPTIONAL_KIND)
}
