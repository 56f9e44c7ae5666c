//! A plant's record of the tablets that it has found to be slow. What they dated before that check has no mark of it.
//!
//! A tablet keeps such a record of those whose work it carries, against its own clock, and passes that on with the work.
//!
//! Work never gets ahead of its lags. A node imports nothing until the checks that came before it on its link are saved,
//! and a tablet tells the saved lags of a writer before it sends that writer's packs.

use super::{CLOCK_LAG_MS_MAX, Telling};
use crate::message::{Message, Offer, TransferId};
use crate::{Class, LinkId, Node, Reply};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};

/// Past this, the oldest is forgotten. They take about 50 bytes each.
const LAGS_MAX: usize = 8_192;
const CARRIED_LAGS_MAX: usize = 256;
/// A hello brings no more checks than this. Further lags join the last.
const LINK_CHECKS_MAX: usize = 3;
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

    /// What the other clock showed then.
    pub fn checked_ms(&self) -> i64 {
        self.shown_ms.saturating_add(self.behind_ms)
    }

    /// The oldest comes first.
    pub fn all_in(note: Option<Bytes>) -> Vec<Lag> {
        note.and_then(|note| Codec::from_cbor(&note).ok()).unwrap_or_default()
    }

    /// Tells those that are of the writers of these offers.
    pub(crate) fn to_go_with(all: &[Lag], node: &Node, offers: &[Offer]) -> Option<Message> {
        let lags = Vec::from_iter(all.iter().copied().filter(|lag| offers.iter().any(|it| it.writer == lag.tablet)));
        (!lags.is_empty()).then(|| Message::Lags { wall_ms: node.wall_ms(), lags })
    }
}

/// What one message shows.
enum Check {
    Lags(Vec<Lag>),
    /// This tablet's clock agrees with this node's, which shows this time.
    Agrees(WriterId, i64),
}

pub(crate) struct Lags {
    /// As they are saved.
    all: Vec<Lag>,
    /// When the latest of them was noted, by this node's clock.
    latest_ms: Option<i64>,
    /// Those from a file have no link.
    unsaved: Vec<(Option<LinkId>, Check)>,
    /// They wait for those from files to be saved.
    replies: Vec<Reply<()>>,
    /// The links whose checks a job is saving.
    saving: Vec<Option<LinkId>>,
    /// How many more saves must end before what each of these transfers has brought is imported.
    awaited_saves: BTreeMap<TransferId, u8>,
    /// Those of `all` that each link has been told.
    told: BTreeMap<LinkId, Vec<Lag>>,
    has_changed: bool,
}

impl Lags {
    pub fn new(node: &Node) -> Lags {
        let all = Lag::all_in(node.host().note(Lag::NOTE));
        Lags {
            latest_ms: all.iter().map(Lag::checked_ms).max(),
            all,
            unsaved: Vec::new(),
            replies: Vec::new(),
            saving: Vec::new(),
            awaited_saves: BTreeMap::new(),
            told: BTreeMap::new(),
            has_changed: false,
        }
    }

    /// Holds a tablet's clock against this node's. A tablet notes any difference, since its own clock may be slow too.
    pub fn check_clock(&mut self, node: &mut Node, link: LinkId, shown_ms: i64) {
        let Some(tablet) = node.tablet_at(link) else { return };
        let (now_ms, was_fast) =
            (node.wall_ms(), self.latest_ms > Some(node.wall_ms().saturating_add(CLOCK_LAG_MS_MAX)));
        if was_fast && now_ms.abs_diff(shown_ms) <= CLOCK_LAG_MS_MAX as u64 {
            self.add(node, Some(link), Check::Agrees(tablet, now_ms));
        }
        self.on_lags(node, link, shown_ms, vec![Lag { tablet, shown_ms, behind_ms: 0 }]);
    }

    /// Takes lags against the clock of the tablet on `link`, which now shows `shown_ms`.
    pub fn on_lags(&mut self, node: &mut Node, link: LinkId, shown_ms: i64, lags: Vec<Lag>) {
        if node.tablet_at(link).is_some() {
            self.take(node, Some(link), shown_ms, lags);
        }
    }

    /// The same for a tablet whose clock showed `shown_ms` when it wrote a file. Nothing tells the file's time on the way from a lag.
    pub fn on_file(&mut self, node: &mut Node, shown_ms: i64, lags: Vec<Lag>, reply: Reply<()>) {
        self.replies.push(reply);
        self.take(node, None, shown_ms, lags);
        if self.unsaved.is_empty() {
            self.replies.drain(..).for_each(|reply| reply(Ok(())));
        }
    }

    fn take(&mut self, node: &mut Node, link: Option<LinkId>, shown_ms: i64, mut lags: Vec<Lag>) {
        let own_ms = node.wall_ms().saturating_sub(shown_ms);
        lags.truncate(CARRIED_LAGS_MAX);
        // No check was made later than now, but a carrier's clock may have been set back since.
        for it in &mut lags {
            it.behind_ms = it.behind_ms.saturating_add(own_ms).min(node.wall_ms().saturating_sub(it.shown_ms));
        }
        lags.retain(|it| it.tablet != node.me() && (node.role() == Role::Tablet || it.behind_ms > CLOCK_LAG_MS_MAX));
        if !lags.is_empty() {
            // These plants have had their hellos, and are about to get the work.
            for plant in node.link_ids(|it| node.role() == Role::Tablet && it.spoke && it.peer.role() == Role::Plant) {
                node.send(plant, &Message::Lags { wall_ms: node.wall_ms(), lags: lags.clone() });
            }
            self.add(node, link, Check::Lags(lags));
        }
    }

    /// What a tablet knows of these writers' clocks, and has yet to tell on `link`. The caller must send it.
    pub fn take_untold(&mut self, node: &Node, link: LinkId, is_meant: impl Fn(WriterId) -> bool) -> Option<Message> {
        if node.role() != Role::Tablet {
            return None;
        }
        self.told.retain(|link, _| node.link(*link).is_some());
        let told = self.told.entry(link).or_default();
        told.retain(|it| self.all.contains(it));
        let lags = Vec::from_iter(self.all.iter().copied().filter(|it| is_meant(it.tablet) && !told.contains(it)));
        told.extend(&lags);
        (!lags.is_empty()).then(|| Message::Lags { wall_ms: node.wall_ms(), lags })
    }

    /// A suffix has come. Later checks do not hold it back, so a tablet that never stops recording still gets its work in.
    pub fn on_suffix(&mut self, link: LinkId, transfer: TransferId) {
        if self.holds_up(link) {
            let is_for_the_next_save = self.unsaved.iter().any(|it| it.0 == Some(link));
            self.awaited_saves.insert(transfer, 1 + u8::from(is_for_the_next_save));
        }
    }

    pub fn holds_back(&self, transfer: TransferId) -> bool {
        self.awaited_saves.contains_key(&transfer)
    }

    /// A sync ends only once its tablet's lags are saved.
    pub fn holds_up(&self, link: LinkId) -> bool {
        self.saving.contains(&Some(link)) || self.unsaved.iter().any(|it| it.0 == Some(link))
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    fn add(&mut self, node: &mut Node, link: Option<LinkId>, check: Check) {
        if self.unsaved.iter().filter(|it| it.0 == link).count() < LINK_CHECKS_MAX {
            self.unsaved.push((link, check));
            self.save(node);
        } else if let Check::Lags(new) = check
            && let Some((_, Check::Lags(last))) =
                self.unsaved.iter_mut().rfind(|it| it.0 == link && matches!(it.1, Check::Lags(_)))
        {
            *last = new.into_iter().fold(std::mem::take(last), with);
            last.drain(..last.len().saturating_sub(CARRIED_LAGS_MAX));
        }
    }

    fn save(&mut self, node: &mut Node) {
        if !self.saving.is_empty() || self.unsaved.is_empty() {
            return;
        }
        let checks: Vec<_>;
        (self.saving, checks) = self.unsaved.drain(..).unzip();
        let replies = std::mem::take(&mut self.replies);
        let (all, most) = (self.all.clone(), if node.role() == Role::Plant { LAGS_MAX } else { CARRIED_LAGS_MAX });
        node.job(
            Class::Commit,
            move |host| {
                let mut all = checks.into_iter().fold(all, after);
                all.drain(..all.len().saturating_sub(most));
                (host.set_note(Lag::NOTE, &all.to_cbor()), all)
            },
            move |Telling { lags, .. }: &mut Telling, node, (saved, all)| {
                if let Err(error) = saved {
                    tracing::warn!(reason = error.reason, "cannot note how far a tablet's clock is behind");
                }
                (lags.latest_ms, lags.all, lags.has_changed) = (all.iter().map(Lag::checked_ms).max(), all, true);
                std::mem::take(&mut lags.saving).into_iter().flatten().for_each(|link| node.stir(link));
                lags.awaited_saves.values_mut().for_each(|saves| *saves -= 1);
                lags.awaited_saves.retain(|_, saves| *saves > 0);
                replies.into_iter().for_each(|reply| reply(Ok(())));
                lags.save(node);
            },
        );
    }
}

fn after(mut all: Vec<Lag>, check: Check) -> Vec<Lag> {
    match check {
        Check::Lags(lags) => lags.into_iter().fold(all, with),
        // Two clocks say that the time of some checks has not come, so this node's was fast then.
        Check::Agrees(tablet, now_ms) => {
            all.retain_mut(|it| {
                let was_fast = it.checked_ms() > now_ms.saturating_add(CLOCK_LAG_MS_MAX);
                if was_fast {
                    it.behind_ms = now_ms.saturating_sub(it.shown_ms);
                }
                !was_fast || it.tablet != tablet
            });
            all
        }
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
    all
}
