//! The answer to a work list at a plant with a floor. It takes its lanes a window at a time, each fetched at once.

use super::LaneAnswer;
use crate::{Replica, Result};
use std::collections::VecDeque;
use twinlaw_archive::{Pins, pinning};
use twinlaw_exchange::{Kept, LaneRequest, Step};
use twinlaw_history::compact::Proven;
use twinlaw_store::Snapshot;

const WINDOW_LANES: usize = 512;

pub struct Windows {
    answer: LaneAnswer,
    snapshot: Snapshot,
    /// What the answer has yet to be given.
    lanes: VecDeque<LaneRequest>,
    rest: Vec<Proven>,
    /// The answer has nothing left of what it was given.
    is_dry: bool,
    /// What the present window needs.
    pins: Pins,
}

impl Windows {
    /// As [`LaneAnswer::new`]. The answer ends with the runs in `rest`.
    pub fn new(
        snapshot: Snapshot,
        lanes: Vec<LaneRequest>,
        kept: Vec<Kept>,
        rest: Vec<Proven>,
    ) -> Result<Option<Self>> {
        let Some(mut answer) = LaneAnswer::new(snapshot.clone(), lanes, kept)? else { return Ok(None) };
        let lanes = if snapshot.floor().is_some() { std::mem::take(&mut answer.requests) } else { VecDeque::new() };
        Ok(Some(Windows { answer, snapshot, lanes, rest, is_dry: true, pins: Pins::default() }))
    }

    /// Cold until the next step can be taken. After an error it can be called again.
    pub fn touch(&mut self, replica: &Replica) -> Result<()> {
        if self.answer.sender.has_unsent() {
            return self.answer.sender.touch_unsent(replica);
        }
        if self.is_dry {
            let whole = self
                .lanes
                .iter()
                .take(WINDOW_LANES)
                .filter(|lane| self.snapshot.has_dropped(self.answer.start_of(lane)));
            let (touched, pins) = pinning(|| replica.touch_lanes(&self.snapshot, whole.map(|lane| &*lane.part)));
            self.pins = pins;
            touched?;
            self.answer.requests.extend(self.lanes.drain(..self.lanes.len().min(WINDOW_LANES)));
            if self.lanes.is_empty() {
                self.answer.rest = std::mem::take(&mut self.rest);
            }
            self.is_dry = false;
        }
        Ok(())
    }

    pub fn step(&mut self, replica: &Replica) -> Result<Step> {
        match self.touch(replica) {
            Err(error) if error.unfetched().is_some() => return Ok(Step::default()),
            touched => touched?,
        }
        let mut step = Step { is_midway: true, ..Step::default() };
        if self.answer.sender.has_unsent() {
            self.answer.sender.send_unsent(replica, &self.snapshot, &mut step.chunks)?;
        } else {
            step = self.answer.step(replica)?;
            self.is_dry = step.is_last;
        }
        let has_unsent = self.answer.sender.has_unsent();
        step.is_midway |= has_unsent;
        Ok(Step { is_last: step.is_last && self.lanes.is_empty() && !has_unsent, ..step })
    }
}
