//! Cutting the bytes of one transfer into messages, a batch at a time.

use super::message::{End, Staged};
use super::source::{Piece, Pieces};
use super::{Squeezed, cost};
use crate::Problem;
use crate::link::encode;
use crate::message::{Message, TransferId};
use bytes::Bytes;
use twinlaw_archive::{Cold, Pins};
use twinlaw_store::Error;
use xxhash_rust::xxh3::Xxh3Default;

/// Bytes that one job reads, and that one message carries.
pub(super) const BATCH_BYTES: u64 = 512 << 10;
const MESSAGE_BYTES: usize = 32 << 10;
/// Between plants, no urgent message waits behind these, and each one costs the receiver a wake-up.
const MESH_MESSAGE_BYTES: usize = 256 << 10;

/// Makes a transfer's bytes from the start. It is called again if the receiver's staged bytes turn out to differ.
pub(crate) type Recipe = Box<dyn Fn() -> Pieces + Send>;

pub(super) struct Reader {
    recipe: Recipe,
    staged: Option<Staged>,
    pieces: Option<Pieces>,
    /// What is left of the last piece.
    rest: Option<Piece>,
    message_bytes: usize,
    /// What has been fetched for the next piece.
    pub pins: Pins,
}

/// What one job has read.
pub(super) struct Batch {
    pub messages: Vec<Bytes>,
    pub cost_bytes: u64,
    /// What must be fetched before the reader can go on.
    pub cold: Option<Cold>,
    /// The reader, unless the transfer has come to its end.
    pub next: Result<Reader, End>,
}

impl Reader {
    pub fn new(recipe: Recipe, staged: Option<Staged>) -> Reader {
        Reader { recipe, staged, pieces: None, rest: None, message_bytes: MESSAGE_BYTES, pins: Pins::default() }
    }

    pub fn read(mut self, transfer: TransferId, hops: u64, is_mesh: bool, squeezes: bool) -> Batch {
        self.message_bytes = if is_mesh { MESH_MESSAGE_BYTES } else { MESSAGE_BYTES };
        let (mut messages, mut cost_bytes, mut cold) = (Vec::new(), 0, None);
        let next = match self.fill(transfer, &mut messages, &mut cost_bytes) {
            Ok(true) => Ok(self),
            Ok(false) => Err(End::Done),
            Err(Error::Cold(lacked)) => {
                cold = Some(lacked);
                Ok(self)
            }
            Err(error) => Err(End::Failed(Problem::deferred(format!("the peer cannot read its copy: {error}")))),
        };
        let squeezed = |message: &Message| match message {
            Message::Data { pieces, .. } if squeezes => {
                Some(Message::SqueezedData { transfer, pieces: Squeezed::of(pieces)? })
            }
            _ => None,
        };
        let messages = messages.iter().map(|it| encode(hops, squeezed(it).as_ref().unwrap_or(it))).collect();
        Batch { messages, cost_bytes, cold, next }
    }

    fn next(&mut self, bytes_max: u64) -> Result<Option<Piece>, Error> {
        let pieces = self.pieces.get_or_insert_with(&self.recipe);
        let Some((mut bytes, last)) = self.rest.take().map(Ok).or_else(|| pieces.next()).transpose()? else {
            return Ok(None);
        };
        self.pins = Pins::default();
        if bytes.len() as u64 <= bytes_max {
            return Ok(Some((bytes, last)));
        }
        self.rest = Some((bytes.split_off(bytes_max as usize), last));
        Ok(Some((bytes, false)))
    }

    /// Skips the bytes that the receiver has, if the first suffix starts with them.
    fn resume(&mut self, staged: Staged) -> Result<bool, Error> {
        let (mut hasher, mut left) = (Xxh3Default::new(), staged.bytes);
        while left > 0 {
            // Sending it all again is simpler than resuming across a fetch.
            let next = self.next(left).or_else(|error| if let Error::Cold(_) = error { Ok(None) } else { Err(error) });
            let Some((bytes, false)) = next?.filter(|(bytes, _)| !bytes.is_empty()) else { break };
            hasher.update(&bytes);
            left -= bytes.len() as u64;
        }
        let resumed = left == 0 && hasher.digest() == staged.xxh3;
        if !resumed {
            (self.pieces, self.rest) = (None, None);
        }
        Ok(resumed)
    }

    /// Adds the next batch of messages to `out`, and their cost to `cost_bytes`. False when there are no more.
    fn fill(&mut self, transfer: TransferId, out: &mut Vec<Message>, cost_bytes: &mut u64) -> Result<bool, Error> {
        if let Some(staged) = self.staged.take()
            && self.resume(staged)?
        {
            out.push(Message::Resumed(transfer));
        }
        let mut room = 0;
        while *cost_bytes < BATCH_BYTES {
            let Some(piece) = self.next(if room == 0 { self.message_bytes } else { room } as u64)? else {
                return Ok(false);
            };
            if piece.0.is_empty() && !piece.1 {
                break;
            }
            if room == 0 {
                out.push(Message::Data { transfer, pieces: Vec::new() });
                room = self.message_bytes;
            }
            room = room.saturating_sub(cost(&piece.0) as usize);
            *cost_bytes += cost(&piece.0);
            if let Some(Message::Data { pieces, .. }) = out.last_mut() {
                pieces.push(piece);
            }
        }
        Ok(true)
    }
}
