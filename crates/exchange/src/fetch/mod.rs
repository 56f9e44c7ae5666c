//! Getting the history that did not come unasked.
//!
//! | module | job |
//! | --- | --- |
//! | `wants`, `pull` | the suffixes that peers have offered, and which to fetch next from whom |
//! | `load`, `spacing` | how many bytes may be asked for at once, and how soon |
//! | `compare` | finding the chains that differ |
//! | `stream`, `probe` | fetching what a comparison found, and starting the next comparison |
//! | `lag`, `backlog` | a plant that has fallen far behind, and sharing that work within a site |
//! | `pace` | leaving a slow plant for a quicker one |

mod backlog;
pub(crate) mod compare;
mod lag;
mod load;
mod pace;
mod probe;
mod pull;
mod spacing;
mod stream;
#[cfg(test)]
mod tests;
mod wants;

pub(crate) use lag::is_too_far_to_pull;
pub(crate) use pace::{gives_way, is_slow};
pub(crate) use stream::{Behind, Next, Streamed};
pub(crate) use wants::{Haste, Kind};

use crate::spread::holders::Holders;

#[derive(Debug, Default)]
pub(crate) struct Fetch {
    pub wants: wants::Wants,
    probes: probe::Probes,
    lagging_until_ms: u64,
    pub spacing: spacing::Spacing,
    /// When a transfer from a plant was last seen to be slow.
    slowed_ms: u64,
    /// In answers to comparisons, in this batch of calls.
    listed_tips: usize,
}

/// What the other parts show of how busy this node is.
#[derive(Clone, Copy)]
pub(crate) struct Pressure<'a> {
    pub holders: &'a Holders,
    pub intake: &'a crate::intake::Intake,
    pub rests: &'a crate::transfer::Rests,
}

impl Fetch {
    pub fn on_batch_ended(&mut self) {
        self.listed_tips = 0;
    }

    /// The suffixes that are wanted here or are spreading from here.
    fn under_way(&self, holders: &Holders) -> u64 {
        (self.wants.len() + holders.len()) as u64
    }

    pub fn is_flooded(&self, node: &crate::Node, holders: &Holders) -> bool {
        self.under_way(holders) > node.tuning().flood_suffixes
    }
}
