//! Cutting [slices](twinlaw_history::slice) from logged packs.

use crate::packs::Opened;
use crate::{Result, RunPlace, Snapshot};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::{PlanId, Role, WriterId};

/// No pack is opened to cut a slice of fewer runs.
pub const SLICE_RUNS_MIN: usize = 16;
/// Each slice repeats its pack's head. So its frames must be this many times as long, and it goes on to that many times.
const HEADS_MIN: usize = 2;
const HEADS_ENOUGH: usize = 8;

/// Neighbouring frames that have nothing but their sealer's own runs.
pub struct Slice {
    pack: Arc<Opened>,
    frames: Range<usize>,
    pub writer: WriterId,
    /// Of its first and last runs.
    pub first: RunPlace,
    pub last: RunPlace,
    /// Those that its runs cite.
    pub plans: BTreeSet<PlanId>,
}

impl Slice {
    fn stored(&self) -> Range<usize> {
        let spans = self.pack.head.spans();
        spans[self.frames.start].bytes.start..spans[self.frames.end - 1].bytes.end
    }

    fn head_bytes(&self) -> usize {
        self.pack.head.spans()[0].bytes.start
    }
}

impl Snapshot {
    /// The slices that are worth sending for these `places`, which are consecutive items of one pack. They have no other
    /// run. Each is within `bytes_max`, unless its head or one frame is very long.
    pub fn slices(&self, places: &[RunPlace], bytes_max: usize) -> Result<Vec<Slice>> {
        let mut slices = Vec::<Slice>::new();
        if places.len() < SLICE_RUNS_MIN || places[0].archived().is_some() {
            return Ok(slices);
        }
        let pack = self.open(places[0].position)?;
        let Some(author) = pack.head.seal().and_then(|seal| self.enrolment(seal.writer)).filter(|_| !pack.is_bare())
        else {
            return Ok(slices);
        };
        let place = |item: u32| places.get(item.checked_sub(places[0].item)? as usize).copied();
        let spans = pack.head.spans().iter().enumerate().skip(pack.head.frame_of(places[0].item).unwrap_or(0));
        for (index, span) in spans.take_while(|(_, span)| place(span.node.leaves.end - 1).is_some()) {
            let Some((first, last)) = place(span.node.leaves.start).zip(place(span.node.leaves.end - 1)) else {
                continue;
            };
            // A tablet neither cites a plan nor adopts a run, so its frames need not even be expanded.
            let plans = match author.role() {
                Role::Tablet => Some(BTreeSet::new()),
                _ => self.frame_in(&pack, first.item)?.plans_of_own_runs(),
            };
            let Some(mut plans) = plans else { continue };
            let has_room = |slice: &Slice| {
                let size_bytes = slice.head_bytes() + slice.stored().len() + span.bytes.len();
                slice.frames.end == index && size_bytes <= bytes_max.max(HEADS_ENOUGH * slice.head_bytes())
            };
            match slices.last_mut().filter(|slice| has_room(slice)) {
                Some(slice) => {
                    (slice.frames.end, slice.last) = (index + 1, last);
                    slice.plans.append(&mut plans);
                }
                None => {
                    let (pack, frames, writer) = (pack.clone(), index..index + 1, author.id());
                    slices.push(Slice { pack, frames, writer, first, last, plans });
                }
            }
        }
        slices.retain(|slice| slice.stored().len() >= HEADS_MIN * slice.head_bytes());
        Ok(slices)
    }

    pub fn read_slice(&self, slice: &Slice) -> Result<Vec<u8>> {
        let read = |range| self.packs().bytes(&slice.pack, range)?.ok_or_else(|| self.damaged(slice.pack.position));
        Ok(twinlaw_history::slice(&read(0..slice.head_bytes())?, slice.frames.clone(), &read(slice.stored())?))
    }
}
