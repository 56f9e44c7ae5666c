//! The steps of a drop that a round has planned. They run beside the rounds, so a slow drop holds up no era.
//!
//! Plants drop the same eras at about the same time, so they share the reading back. A plant says which era it begins to read, and
//! then in which places it found that era whole. For a while, any other plant with those places looks only at the objects' sizes.

use super::Eras;
use crate::core::PlantCore;
use crate::eras::PlannedDrop;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Depth, EraId};
use twinlaw_exchange::Class;
use twinlaw_history::Hash;
use twinlaw_replica::Result;
use twinlaw_store::Rise;

/// Past this many eras, a plant heeds no word of another, and so reads that era itself.
const HEARD_MAX: usize = 4_096;

/// The longest that a rise waits for a moment at which no work list is being answered.
const LISTS_WAIT_MS: u64 = 2_000;
const LISTS_LOOK_MS: u64 = 5;

enum Step {
    /// A job has the drop.
    Working,
    /// The drop is between two jobs, or other plants are reading each era that it still needs.
    Waiting(Box<PlannedDrop>),
    /// The floor rises once no round is reading the log, and if possible no answer to a work list.
    Ready(Box<Rise>),
    Rising,
}

/// What another plant has said of one era.
struct Heard {
    until_ms: u64,
    /// The places in which the era is whole. There are none while the plant is reading it.
    places: BTreeSet<Hash>,
}

#[derive(Default)]
pub(super) struct Drops {
    step: Option<Step>,
    /// When the step began.
    since_ms: u64,
    heard: BTreeMap<EraId, Heard>,
    /// Why the last drop failed.
    pub problem: Option<String>,
}

impl Drops {
    pub fn begin(&mut self, planned: PlannedDrop) {
        self.step = Some(Step::Waiting(Box::new(planned)));
    }

    pub fn is_under_way(&self) -> bool {
        self.step.is_some()
    }

    pub fn is_rising(&self) -> bool {
        matches!(self.step, Some(Step::Rising))
    }

    /// Since when a job has been working on the drop.
    pub fn working_since_ms(&self) -> Option<u64> {
        matches!(self.step, Some(Step::Working)).then_some(self.since_ms)
    }

    /// How closely this plant must look at an era. None while another is reading it.
    fn depth(&self, era: EraId, planned: &PlannedDrop) -> Option<Depth> {
        match self.heard.get(&era) {
            Some(Heard { places, .. }) if places.is_empty() => None,
            Some(Heard { places, .. }) if planned.has_enough_copies_among(places) => Some(Depth::Size),
            _ => Some(Depth::Bytes),
        }
    }
}

impl PlantCore {
    /// Whether this plant is between the first step of a drop and the last.
    pub fn is_dropping(&self) -> bool {
        self.eras.as_ref().is_some_and(|eras| eras.drops.is_under_way())
    }

    pub(in crate::core) fn on_read_back(&mut self, era: EraId, places: Vec<Hash>) {
        let (now_ms, tuning) = (self.now.steady_ms, self.config.tuning);
        let Some(eras) = self.eras.as_mut().filter(|it| it.drops.heard.len() < HEARD_MAX) else { return };
        let patience_ms = if places.is_empty() { tuning.era_turn_ms } else { u64::MAX };
        let heard =
            Heard { until_ms: now_ms + patience_ms.min(tuning.read_back_ms), places: places.into_iter().collect() };
        // No further reader prolongs the wait for the first.
        if !heard.places.is_empty() || !eras.drops.heard.contains_key(&era) {
            eras.drops.heard.insert(era, heard);
        }
        if matches!(eras.drops.step, Some(Step::Waiting(_))) {
            eras.due_ms = 0;
        }
    }

    pub(super) fn advance_drop(&mut self, eras: &mut Eras) {
        let (now_ms, class, drops) = (self.now.steady_ms, self.class_for(eras), &mut eras.drops);
        drops.heard.retain(|_, heard| now_ms < heard.until_ms);
        let spares_a_list = self.exchange.is_answering_a_list() && now_ms < drops.since_ms + LISTS_WAIT_MS;
        let step = match drops.step.take() {
            Some(Step::Waiting(planned)) if planned.unsecured.is_empty() => {
                let then = |core: &mut PlantCore, rise: Result<Option<Rise>>| {
                    core.on_drop_step(rise.map(|rise| rise.map(Box::new).map(Step::Ready)));
                };
                self.job(class, move |replica| replica.prepare_rise(*planned, now_ms), then);
                Step::Working
            }
            Some(Step::Waiting(planned)) => {
                match planned.unsecured.iter().find_map(|era| Some((*era, drops.depth(*era, &planned)?))) {
                    Some(next) => self.secure_for_drop(class, planned, next),
                    None => Step::Waiting(planned),
                }
            }
            Some(Step::Ready(rise)) if spares_a_list => {
                eras.due_ms = eras.due_ms.min(now_ms + LISTS_LOOK_MS);
                return drops.step = Some(Step::Ready(rise));
            }
            Some(Step::Ready(rise)) if eras.tender.is_some() => {
                // It takes the commit lock, so it must not wait for the processor.
                self.job(Class::Commit, |replica| replica.rise(*rise), Self::on_risen);
                Step::Rising
            }
            unchanged => return drops.step = unchanged,
        };
        (drops.step, drops.since_ms) = (Some(step), now_ms);
    }

    fn secure_for_drop(&mut self, class: Class, mut planned: Box<PlannedDrop>, (era, depth): (EraId, Depth)) -> Step {
        if depth == Depth::Bytes {
            self.exchange.say_read_back(era, Vec::new());
        }
        self.job(
            class,
            move |replica| replica.secure_for_drop(&mut planned, era, depth).map(|places| (planned, places)),
            move |core, secured| {
                if let Some((_, places)) = secured.as_ref().ok().filter(|(_, places)| !places.is_empty()) {
                    core.exchange.say_read_back(era, places.clone());
                }
                core.on_drop_step(secured.map(|(planned, _)| Some(Step::Waiting(planned))));
            },
        );
        Step::Working
    }

    fn on_risen(&mut self, risen: Result<bool>) {
        let has_risen = matches!(risen, Ok(true));
        self.on_drop_step(risen.map(|_| None));
        if has_risen {
            self.stirred_eras().round_due_ms = 0;
        }
    }

    /// With no next step the drop has ended.
    fn on_drop_step(&mut self, next: Result<Option<Step>>) {
        let (now_ms, eras) = (self.now.steady_ms, self.stirred_eras());
        match next {
            Ok(Some(step)) => (eras.drops.step, eras.drops.since_ms) = (Some(step), now_ms),
            ended => (eras.drops.step, eras.drops.problem) = (None, ended.err().map(|error| error.to_string())),
        }
    }
}
