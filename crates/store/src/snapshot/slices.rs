//! Cutting [slices](twinlaw_history::slice) from logged packs, and from the archive's shifts.

use crate::packs::Opened;
use crate::{Result, RunPlace, Snapshot};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_archive::StoredFrame;
use twinlaw_history::{PackHead, PlanId, Role, WriterId};

/// No pack is opened to cut a slice of fewer runs.
pub const SLICE_RUNS_MIN: usize = 16;
/// Each slice repeats its pack's head. So its frames must be this many times as long, and it goes on to that many times.
const HEADS_MIN: usize = 2;
const HEADS_ENOUGH: usize = 8;

/// The pack that a slice is cut from.
#[derive(Clone)]
enum Whole {
    Logged(Arc<Opened>),
    /// Any of its frames, which comes with its head.
    Archived(StoredFrame),
}

impl Whole {
    fn head(&self) -> &PackHead {
        match self {
            Whole::Logged(pack) => &pack.head,
            Whole::Archived(frame) => frame.head(),
        }
    }
}

/// Neighbouring frames that have nothing but their sealer's own runs.
pub struct Slice {
    pack: Whole,
    frames: Range<usize>,
    /// Those frames, if the pack is archived.
    archived: Vec<StoredFrame>,
    pub writer: WriterId,
    /// Of its first and last runs.
    pub first: RunPlace,
    pub last: RunPlace,
    /// Those that its runs cite.
    pub plans: BTreeSet<PlanId>,
}

impl Slice {
    fn stored(&self) -> Range<usize> {
        let spans = self.pack.head().spans();
        spans[self.frames.start].bytes.start..spans[self.frames.end - 1].bytes.end
    }

    fn head_bytes(&self) -> usize {
        self.pack.head().spans()[0].bytes.start
    }
}

impl Snapshot {
    /// The slices that are worth sending for these `places`, which are consecutive items of one pack, each with its part. They have
    /// no other run. Each is within `bytes_max`, unless its head or one frame is very long.
    pub fn slices(&self, places: &[(RunPlace, &str)], bytes_max: usize) -> Result<Vec<Slice>> {
        let mut slices = Vec::<Slice>::new();
        let Some(&(start, part)) = places.first().filter(|_| places.len() >= SLICE_RUNS_MIN) else { return Ok(slices) };
        let pack = match start.archived() {
            None => Some(self.open(start.position)?).filter(|pack| !pack.is_bare()).map(Whole::Logged),
            Some(at) => self.old_frame(part, at)?.map(Whole::Archived),
        };
        let author = pack.as_ref().and_then(|pack| self.enrolment(pack.head().seal()?.writer));
        let Some((pack, author)) = pack.zip(author) else { return Ok(slices) };
        let place = |item: u32| places.get(item.checked_sub(start.item)? as usize).copied();
        let spans = pack.head().spans().iter().enumerate().skip(pack.head().frame_of(start.item).unwrap_or(0));
        for (index, span) in spans.take_while(|(_, span)| place(span.node.leaves.end - 1).is_some()) {
            let Some(((first, part), (last, _))) = place(span.node.leaves.start).zip(place(span.node.leaves.end - 1))
            else {
                continue;
            };
            // A tablet neither cites a plan nor adopts a run, so its frames need not even be expanded.
            let plans = match (author.role(), &pack) {
                (Role::Tablet, _) => Some(BTreeSet::new()),
                (_, Whole::Logged(pack)) => self.frame_in(pack, first.item)?.plans_of_own_runs(),
                (_, Whole::Archived(_)) => None,
            };
            let Some(mut plans) = plans else { continue };
            let archived = first.archived().map(|at| self.old_frame(part, at)).transpose()?;
            let Some(archived) = archived.map_or(Some(None), |frame| frame.map(Some)) else { continue };
            let has_room = |slice: &Slice| {
                let size_bytes = slice.head_bytes() + slice.stored().len() + span.bytes.len();
                slice.frames.end == index && size_bytes <= bytes_max.max(HEADS_ENOUGH * slice.head_bytes())
            };
            match slices.last_mut().filter(|slice| has_room(slice)) {
                Some(slice) => {
                    (slice.frames.end, slice.last) = (index + 1, last);
                    slice.archived.extend(archived);
                    slice.plans.append(&mut plans);
                }
                None => {
                    let (pack, frames, archived) = (pack.clone(), index..index + 1, Vec::from_iter(archived));
                    slices.push(Slice { pack, frames, archived, writer: author.id(), first, last, plans });
                }
            }
        }
        slices.retain(|slice| slice.stored().len() >= HEADS_MIN * slice.head_bytes());
        Ok(slices)
    }

    /// It is never cold.
    pub fn read_slice(&self, slice: &Slice) -> Result<Vec<u8>> {
        Ok(match &slice.pack {
            Whole::Logged(pack) => {
                let read = |range| self.packs().bytes(pack, range)?.ok_or_else(|| self.damaged(pack.position));
                twinlaw_history::slice(&read(0..slice.head_bytes())?, slice.frames.clone(), &read(slice.stored())?)
            }
            Whole::Archived(any) => {
                let stored = Vec::from_iter(slice.archived.iter().map(StoredFrame::bytes)).concat();
                twinlaw_history::slice(any.head_bytes(), slice.frames.clone(), &stored)
            }
        })
    }
}
