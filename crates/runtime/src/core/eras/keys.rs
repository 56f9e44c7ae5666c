//! The keys of holds that were written without the archive. Each is looked up once its parts can be read.

use crate::core::Core;
use crate::{Code, Decision, Replica, WaitingOrder};
use std::collections::VecDeque;
use twinlaw_exchange::Class;

/// The oldest holds give way once their JSON has this size.
const UNCHECKED_BYTES_MAX: usize = 16 << 20;
const REUSED_MAX: usize = 100;

#[derive(Default)]
pub(super) struct Keys {
    unchecked: VecDeque<WaitingOrder>,
    unchecked_bytes: usize,
    /// When the next may be looked up.
    due_ms: u64,
    /// Those that a dropped order had used for other content, the latest first.
    pub reused: VecDeque<String>,
}

impl Keys {
    fn push(&mut self, hold: WaitingOrder) {
        self.unchecked_bytes += hold.size_bytes();
        self.unchecked.push_back(hold);
        while self.unchecked_bytes > UNCHECKED_BYTES_MAX {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<WaitingOrder> {
        self.unchecked.pop_front().inspect(|hold| self.unchecked_bytes -= hold.size_bytes())
    }
}

impl Core {
    /// Call this for each order that gets a receipt.
    pub(in crate::core) fn note_unchecked_key(&mut self, order: &WaitingOrder) {
        self.eras.iter_mut().filter(|_| order.unsighted_tries > 0).for_each(|eras| eras.keys.push(order.clone()));
    }

    pub(super) fn check_a_key(&mut self, keys: &mut Keys) {
        let Some(hold) = (self.now.steady_ms >= keys.due_ms).then(|| keys.pop()).flatten() else { return };
        keys.due_ms = u64::MAX;
        let order = hold.clone();
        let check = move |replica: &Replica| Decision::require_sole_use(&replica.store().snapshot(), order.order());
        self.read(Class::Bulk, check, move |core, checked| {
            let (now_ms, retry_ms) = (core.now.steady_ms, core.config.tuning.era_retry_ms);
            let keys = &mut core.stirred_eras().keys;
            keys.due_ms = now_ms;
            match checked {
                Ok(()) => {}
                Err(error) if error.kind() == Code::KeyReused => {
                    tracing::warn!("a hold was written without the archive, and its {error}");
                    keys.reused.retain(|key| key != hold.key());
                    keys.reused.push_front(hold.key().to_owned());
                    keys.reused.truncate(REUSED_MAX);
                }
                Err(_) => {
                    keys.due_ms += retry_ms;
                    keys.push(hold);
                }
            }
        });
    }
}
