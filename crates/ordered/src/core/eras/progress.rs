//! When a plant that has long been at work on an era shows the others that it is slow, and not stuck. They then go on waiting.

use super::turns::Task;
use twinlaw_archive::{Archive, EraId};

const SIGNS_IN_A_TURN: u64 = 3;

#[derive(Default)]
pub(super) struct Progress {
    /// The job's own archive, and its steps at the last sign, if there was one.
    work: Option<(Archive, u64)>,
    /// When the others last saw a sign, or a signature.
    shown_ms: u64,
    /// The base on which a job has given signs and then failed. A plant that always fails must not keep the others waiting.
    failed_on: Option<Option<EraId>>,
}

impl Progress {
    pub fn begin(&mut self, task: Task, archive: Archive, now_ms: u64) {
        // An era to attest is fresh news itself. A writer may be taking over, when the next in line has waited for long too.
        if matches!(task, Task::Attest(_)) {
            self.shown_ms = now_ms;
        }
        self.work = Some((archive, 0));
    }

    pub fn end(&mut self, has_signed: bool, base: Option<EraId>, now_ms: u64) {
        let has_shown = self.work.take().is_some_and(|(_, steps)| steps > 0);
        if has_signed {
            self.shown_ms = now_ms;
        } else if has_shown {
            self.failed_on = Some(base);
        }
    }

    /// Whether a sign is due now.
    pub fn take_sign(&mut self, base: Option<EraId>, now_ms: u64, turn_ms: u64) -> bool {
        let is_due = now_ms >= self.shown_ms + turn_ms / SIGNS_IN_A_TURN && self.failed_on != Some(base);
        let Some((archive, steps)) = self.work.as_mut().filter(|(it, steps)| is_due && it.steps() > *steps) else {
            return false;
        };
        (*steps, self.shown_ms) = (archive.steps(), now_ms);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use twinlaw_archive::MemoryPlace;

    /// The seconds at which a writer gives signs, if it works through `busy` and fails at second 30 of each 30.
    fn signs(busy: std::ops::Range<u64>) -> Vec<u64> {
        let (mut progress, mut archive) = (Progress::default(), Archive::new(vec![Arc::new(MemoryPlace::new(0))]));
        let gives_sign = |second: &u64| {
            if second.is_multiple_of(30) {
                archive = archive.until(Arc::default());
                progress.end(false, None, second * 1_000);
                progress.begin(Task::Write { base: None, left: None, is_due: true }, archive.clone(), second * 1_000);
            }
            busy.contains(second).then(|| archive.require_wanted());
            progress.take_sign(None, second * 1_000, 15_000)
        };
        (30..120).filter(gives_sign).collect()
    }

    #[test]
    fn a_writer_gives_signs_only_while_it_gets_on_and_until_it_fails() {
        assert_eq!(signs(30..120), [30, 35, 40, 45, 50, 55]);
        assert_eq!(signs(30..37), [30, 35, 40]);
        assert_eq!(signs(0..0), [0; 0]);
    }
}
