//! A plant's record of the tablets that it has found to be slow. What they dated before that check has no mark of it.

use super::{CLOCK_LAG_MS_MAX, Telling};
use crate::{Class, LinkId, Node};
use bytes::Bytes;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};

/// Past this, the oldest is forgotten. They take about 50 bytes each.
const LAGS_MAX: usize = 8_192;
/// Two checks of one tablet that differ by less are noted as one.
const PRECISION_MS: u64 = 60_000;

/// A tablet's clock was this far behind when it showed `shown_ms`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lag {
    pub tablet: WriterId,
    pub shown_ms: i64,
    pub behind_ms: i64,
}
cbor_struct!(Lag { tablet, shown_ms, behind_ms });

impl Lag {
    pub const NOTE: &str = "slow tablets";

    /// The oldest comes first.
    pub fn all_in(note: Option<Bytes>) -> Vec<Lag> {
        note.and_then(|note| Codec::from_cbor(&note).ok()).unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct Lags {
    unsaved: Vec<(LinkId, Lag)>,
    /// The links whose lags a job is saving.
    saving: Vec<LinkId>,
}

impl Lags {
    /// Holds a tablet's clock against this plant's.
    pub fn check_clock(&mut self, node: &mut Node, link: LinkId, shown_ms: i64) {
        let behind_ms = node.wall_ms().saturating_sub(shown_ms);
        let is_news = node.role() == Role::Plant && behind_ms > CLOCK_LAG_MS_MAX && !self.holds_up(link);
        if let Some(tablet) = node.tablet_at(link).filter(|_| is_news) {
            self.unsaved.push((link, Lag { tablet, shown_ms, behind_ms }));
            self.save(node);
        }
    }

    /// A sync ends only once its tablet's lag is saved.
    pub fn holds_up(&self, link: LinkId) -> bool {
        self.saving.contains(&link) || self.unsaved.iter().any(|it| it.0 == link)
    }

    fn save(&mut self, node: &mut Node) {
        if !self.saving.is_empty() || self.unsaved.is_empty() {
            return;
        }
        let news: Vec<_>;
        (self.saving, news) = self.unsaved.drain(..).unzip();
        node.job(
            Class::Commit,
            move |host| {
                host.set_note(Lag::NOTE, &news.into_iter().fold(Lag::all_in(host.note(Lag::NOTE)), with).to_cbor())
            },
            |Telling { lags, .. }: &mut Telling, node, saved| {
                if let Err(error) = saved {
                    tracing::warn!(reason = error.reason, "cannot note that a tablet's clock is slow");
                }
                std::mem::take(&mut lags.saving).into_iter().for_each(|link| node.stir(link));
                lags.save(node);
            },
        );
    }
}

fn with(mut all: Vec<Lag>, new: Lag) -> Vec<Lag> {
    let alike = all.extract_if(.., |it| it.tablet == new.tablet && it.behind_ms.abs_diff(new.behind_ms) < PRECISION_MS);
    let joined = alike.fold(new, |a, b| Lag {
        shown_ms: a.shown_ms.max(b.shown_ms),
        behind_ms: a.behind_ms.max(b.behind_ms),
        ..a
    });
    all.push(joined);
    all.split_off(all.len().saturating_sub(LAGS_MAX))
}
