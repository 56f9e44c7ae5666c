//! Orders that one client sends in a row, without waiting for their answers.
//!
//! The queue keeps each part's orders in turn. A stream needs two more rules, since its client cannot hold a later line back:
//!
//! - A line that was refused for now will be sent again. So no later line that names or reads one of its parts is decided.
//! - A verdict may rest on a part that its order does not name, such as a component. It then waits for the earlier lines on that part.

use super::order::hash_of_part;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_replica::{Code, Error, Result};

/// The lines of one stream that are not settled, by the hash of each of their parts. A line that has been refused has its code.
#[derive(Debug, Default)]
pub struct OrderStream(Mutex<BTreeMap<(u64, u64), Option<Code>>>);

/// An order's place in its stream.
#[derive(Debug, Clone)]
pub(crate) struct StreamLine {
    pub stream: Arc<OrderStream>,
    pub number: u64,
    /// The hashes of the parts that the order names.
    pub parts: Arc<[u64]>,
}

impl StreamLine {
    /// Notes that the order waits for a tick.
    pub fn open(&self) {
        self.stream.0.lock().extend(self.parts.iter().map(|part| ((*part, self.number), None)));
    }

    /// Notes that the order has its receipt, or this refusal.
    pub fn close(&self, refusal: Option<&Error>) {
        let (mut lines, keys) = (self.stream.0.lock(), self.parts.iter().map(|part| (*part, self.number)));
        match refusal.filter(|error| error.may_pass()) {
            Some(error) => lines.extend(keys.map(|key| (key, Some(error.kind())))),
            None => keys.for_each(|key| _ = lines.remove(&key)),
        }
    }

    /// Those of these parts that have an earlier line which is undecided. It fails if one has a line that was refused.
    pub fn awaited(&self, parts: impl Iterator<Item = u64>) -> Result<Vec<u64>> {
        let (lines, mut awaited) = (self.stream.0.lock(), Vec::new());
        for part in parts {
            match lines.range((part, 0)..(part, self.number)).next() {
                Some((_, None)) => awaited.push(part),
                Some(((_, line), Some(code))) => {
                    let detail = format!(
                        "this order comes after line {line}, which was refused and concerns the same part: send both again"
                    );
                    return Err(Error::new(*code, detail));
                }
                None => {}
            }
        }
        Ok(awaited)
    }

    /// The same for the lanes that a verdict rests on.
    pub fn awaited_lanes<'a>(&self, lanes: impl Iterator<Item = &'a str>) -> Result<Vec<u64>> {
        self.awaited(lanes.map(hash_of_part))
    }
}
