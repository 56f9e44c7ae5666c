//! Making dictionaries from the bare packs that are logged.

use super::Plan;
use crate::log::{DICTIONARY_BYTES, text_of};
use crate::{Result, Snapshot};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{BARE_PACK_BYTES, BARE_UNIQUE, Role, WriterId};

/// Each dictionary serves this many times as many packs as the one before, since the first after a start see little of
/// the traffic. In the longest term, a dictionary's record costs a byte a pack.
const TERM_GROWTH: usize = 4;
const TERM_PACKS_MAX: usize = 1 << 15;
/// Samples are taken from this many packs at the end of a term.
const SAMPLED_PACKS: usize = 1 << 10;
const SAMPLE_BYTES_MAX: usize = 512;
/// The part of a dictionary that the plants share equally. Tablets' ids get what they leave. The rest shows tablets' values
/// and more kinds of order.
const WRITERS_BYTES: usize = DICTIONARY_BYTES * 3 / 4;
const VALUES_BYTES: usize = DICTIONARY_BYTES / 8;
/// So that each has room at least for its id.
const WRITERS_MAX: usize = WRITERS_BYTES / BARE_UNIQUE.start;

pub(super) struct Sampler {
    term_packs: usize,
    seen_packs: usize,
    /// Each plant's latest, and those that these replaced.
    latest: BTreeMap<WriterId, Vec<u8>>,
    others: Vec<u8>,
    /// There may be thousands of tablets, so each has only the start of a pack, which is its id.
    tablets: BTreeSet<Vec<u8>>,
    values: Vec<u8>,
}

impl Sampler {
    pub fn new(term_packs: usize) -> Sampler {
        let (latest, others, tablets, values) = Default::default();
        Sampler { term_packs, seen_packs: 0, latest, others, tablets, values }
    }

    pub fn add(&mut self, plan: &Plan, held: &Snapshot) -> Result<()> {
        for &index in &plan.packs {
            let pack = &plan.suffix.facts().packs[index];
            let Some(seal) = pack.seal.filter(|_| pack.len <= BARE_PACK_BYTES) else { continue };
            self.seen_packs += 1;
            if self.seen_packs.abs_diff(self.term_packs) < SAMPLED_PACKS
                && self.latest.len() < WRITERS_MAX
                && let Some(mut text) = text_of(&plan.suffix.pack_bytes(index)?)
            {
                text.truncate(SAMPLE_BYTES_MAX);
                if held.enrolment(seal.writer).is_some_and(|it| it.role() == Role::Tablet) {
                    self.tablets.insert(text[..BARE_UNIQUE.start].to_vec());
                    self.values.extend(text[BARE_UNIQUE.start..].iter().take(VALUES_BYTES - self.values.len()));
                    continue;
                }
                let replaced = self.latest.insert(seal.writer, text).filter(|_| self.others.len() < DICTIONARY_BYTES);
                self.others.extend(replaced.iter().flat_map(|text| &text[BARE_UNIQUE.start..]));
            }
        }
        Ok(())
    }

    /// A new dictionary, once the term is over. The plants' samples come last, where abridging looks first.
    pub fn take(&mut self) -> Option<Vec<u8>> {
        if self.seen_packs < self.term_packs {
            return None;
        }
        let next = Sampler::new(TERM_PACKS_MAX.min(self.term_packs * TERM_GROWTH));
        let Sampler { latest, others: mut bytes, tablets, values, .. } = std::mem::replace(self, next);
        if latest.is_empty() && tablets.is_empty() {
            return None;
        }
        let share_bytes = WRITERS_BYTES / latest.len().max(1);
        let plants = Vec::from_iter(latest.into_values().flat_map(|text| text.into_iter().take(share_bytes)));
        let tablets = Vec::from_iter(tablets.into_iter().flatten().take(WRITERS_BYTES - plants.len()));
        bytes.resize(DICTIONARY_BYTES - values.len() - tablets.len() - plants.len(), 0);
        Some([bytes, values, tablets, plants].concat())
    }
}
