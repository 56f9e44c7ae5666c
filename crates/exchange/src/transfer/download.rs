//! Receiving transfers: staging each suffix, pacing the sender, and keeping a broken-off suffix for the next try.

use super::message::{End, Want};
use super::purpose::ResumeKey;
use super::reader::BATCH_BYTES;
use super::spill::Spill;
use super::staging::{Added, Addition, Partial, Staging};
use super::{Cargo, Purpose, WINDOW_BYTES, WINDOW_BYTES_MAX, cost};
use crate::message::{Message, TransferId};
use crate::{Class, LinkId, Node, Problem};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::Spool;

/// The sender is given more room in steps of this size, and only while less than a window waits to be admitted.
const CREDIT_BYTES: u64 = 256 << 10;
/// The locators of up to this many chains are read beside ticks, since a tick may wait for one of them.
const FEW_CHAINS: usize = 64;
/// Broken-off suffixes that are kept, and for how long.
const PARKED_MAX: usize = 256;
const PARKED_MS: u64 = 3_600_000;
/// A peer that stays in touch but sends nothing of a transfer loses its turn after this long.
const STALL_MS: u64 = 30_000;
/// The same, if the suffix has been offered on a newer link: the old one has most likely broken unnoticed.
const OVERTAKEN_MS: u64 = 1_000;
/// No more of the time between two looks counts as waiting, since this node may have stood still.
const LOOK_MS_MAX: u64 = 250;

struct Download {
    link: LinkId,
    purpose: Purpose,
    key: Option<ResumeKey>,
    staging: Staging,
    /// What is staged is from an earlier transfer, and the sender has not said that it follows on from it.
    unconfirmed: bool,
    uncredited_bytes: u64,
    /// Its sender goes by its own measure of the round trip.
    is_from_plant: bool,
    began_ms: u64,
    heard_ms: u64,
    /// What has come of the latest window of bytes, and how long this node has waited for that.
    window_bytes: u64,
    waited_ms: u64,
    end: Option<End>,
    problem: Option<Problem>,
}

impl Download {
    fn new(link: LinkId, purpose: Purpose, heard_ms: u64) -> Download {
        let (key, staging, end, problem) = (None, Staging::default(), None, None);
        let (unconfirmed, uncredited_bytes, began_ms, window_bytes, waited_ms) = (false, 0, heard_ms, 0, 0);
        Download {
            link,
            purpose,
            key,
            staging,
            unconfirmed,
            uncredited_bytes,
            is_from_plant: false,
            began_ms,
            heard_ms,
            window_bytes,
            waited_ms,
            end,
            problem,
        }
    }
}

/// A download that another plant is still sending.
pub(crate) struct Awaited<'a> {
    pub transfer: TransferId,
    pub link: LinkId,
    pub purpose: &'a Purpose,
    pub began_ms: u64,
    /// For its latest window of bytes, without the time in which this node was the slower.
    pub waited_ms: u64,
    /// So little has come that all the rest may be on its way, and cancelling would save nothing.
    pub may_be_sent: bool,
}

/// A download that is over, with all that it brought dealt with.
pub(crate) struct Ended {
    pub link: LinkId,
    pub purpose: Purpose,
    pub problem: Option<Problem>,
    /// What this node itself made of the cargo, unless the download failed before that was shown.
    pub trial: Option<(Cargo, Option<Problem>)>,
}

#[derive(Default)]
pub(crate) struct Downloads {
    open: BTreeMap<TransferId, Download>,
    parked: BTreeMap<ResumeKey, (Partial, u64)>,
    started: u64,
    /// Only a tablet has one.
    spill: Option<Arc<Spill>>,
    is_loading: bool,
    looked_ms: u64,
}

impl Downloads {
    /// Peers are not greeted until it has read what an earlier process kept.
    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    fn add(&mut self, download: Download) -> TransferId {
        self.started += 1;
        self.open.insert(self.started, download);
        self.started
    }

    pub fn get(&self, transfer: TransferId) -> Option<(LinkId, &Purpose)> {
        self.open.get(&transfer).map(|download| (download.link, &download.purpose))
    }

    pub fn chased_links(&self) -> impl Iterator<Item = LinkId> {
        self.open.values().filter(|download| matches!(download.purpose, Purpose::Chase)).map(|download| download.link)
    }

    /// Whether packs are coming over this link, or have come and are not yet accounted for.
    pub fn brings_packs(&self, link: LinkId) -> bool {
        let of_packs = |purpose: &Purpose| matches!(purpose, Purpose::Chain { .. } | Purpose::Stream { .. });
        self.open.values().any(|download| download.link == link && of_packs(&download.purpose))
    }

    /// A slow link is still carrying a message, which any of its transfers may be waiting behind.
    pub fn on_progress(&mut self, link: LinkId, now_ms: u64) {
        self.open.values_mut().filter(|download| download.link == link).for_each(|it| it.heard_ms = now_ms);
    }

    pub fn note_problem(&mut self, transfer: TransferId, problem: Problem) {
        if let Some(download) = self.open.get_mut(&transfer) {
            download.problem.get_or_insert(problem);
        }
    }

    /// As [`Downloads::note_problem`], but it takes the place of an earlier problem.
    pub fn set_problem(&mut self, transfer: TransferId, problem: Problem) {
        self.open.entry(transfer).and_modify(|download| download.problem = Some(problem));
    }

    /// Messages about a transfer that was cancelled may still be on their way, and are ignored.
    fn live(&mut self, link: LinkId, transfer: TransferId) -> Option<&mut Download> {
        self.open.get_mut(&transfer).filter(|download| download.link == link && download.end.is_none())
    }

    /// A tablet may be stopped at any moment, again and again, so it keeps the start of a long suffix on its disk.
    pub fn start(&mut self, node: &mut Node) {
        if node.role() != Role::Tablet {
            return;
        }
        let spill = self.spill.insert(Arc::new(Spill::new(node.host().disk()))).clone();
        self.is_loading = true;
        node.job(
            Class::Bulk,
            move |host| Partial::load(&spill, host.store().spool()),
            |downloads: &mut Self, node, kept| {
                let kept =
                    kept.and_then(|(key, partial)| Some((ResumeKey::from_bytes(key)?, (partial, node.now_ms()))));
                downloads.parked.extend(kept);
                downloads.is_loading = false;
                node.stir_silent_links();
            },
        );
    }

    pub fn open(&mut self, node: &mut Node, link: LinkId, want: Want, purpose: Purpose) -> TransferId {
        let transfer = self.prepare(node, link, purpose);
        self.send_want(node, transfer, want);
        transfer
    }

    /// Asks for what this node lacks of these chains. Each comes with the tips that are held beyond the log.
    pub fn open_chains(
        &mut self,
        node: &mut Node,
        link: LinkId,
        mut chains: Vec<(WriterId, Vec<Tip>)>,
        shelf: bool,
        purpose: Purpose,
    ) -> TransferId {
        // However early a tick its writer asks about, a backlog may lie behind that tick. That is for a stream to bring.
        let may_have_backlog = |writer| {
            let peer = node.link(link).filter(|it| it.mesh && it.peer.id() == writer && writer != node.me());
            peer.is_some_and(|it| it.opening.comparing || it.behind.is_catching_up())
        };
        let until = match &purpose {
            Purpose::Chain { writer, tips, .. } if may_have_backlog(*writer) => {
                tips.iter().map(|tip| (*writer, *tip)).collect()
            }
            Purpose::Stream { tips, .. } if node.link(link).is_some_and(|it| it.behind.is_catching_up()) => {
                tips.clone()
            }
            _ => Vec::new(),
        };
        let (transfer, snapshot) = (self.prepare(node, link, purpose), node.snapshot());
        // A locator names seals before the tip, and their ids are only in the log.
        let reads = chains.iter().filter(|(writer, _)| snapshot.tips(*writer).iter().any(|tip| tip.number.0 > 1));
        let reads = reads.count();
        let locate = move || {
            for (writer, tips) in &mut chains {
                tips.splice(..0, snapshot.locator(*writer).unwrap_or_else(|_| snapshot.tips(*writer)));
            }
            Want::Chains { chains, shelf, until }
        };
        if reads == 0 {
            self.send_want(node, transfer, locate());
        } else {
            let class = if reads <= FEW_CHAINS { Class::Urgent } else { Class::Commit };
            node.job(class, |_| locate(), move |it: &mut Self, node, want| it.send_want(node, transfer, want));
        }
        transfer
    }

    /// Stands for a suffix that came unasked, as if a transfer had brought it.
    pub fn open_ended(&mut self, link: LinkId, purpose: Purpose, now_ms: u64) -> TransferId {
        self.add(Download { end: Some(End::Done), ..Download::new(link, purpose, now_ms) })
    }

    fn prepare(&mut self, node: &Node, link: LinkId, purpose: Purpose) -> TransferId {
        let key = purpose.resume_key(|| node.links()[&link].peer.id());
        let partial = key.and_then(|key| self.parked.remove(&key)).map(|(partial, _)| partial);
        let (unconfirmed, mut new) = (partial.is_some(), Download::new(link, purpose, node.now_ms()));
        new.staging.partial = partial;
        new.staging.spill = self.spill.clone().zip(key.map(ResumeKey::to_bytes));
        self.add(Download { key, unconfirmed, is_from_plant: node.mesh().contains(&link), ..new })
    }

    fn send_want(&self, node: &mut Node, transfer: TransferId, want: Want) {
        if let Some(download) = self.open.get(&transfer).filter(|download| download.end.is_none()) {
            let staged = download.staging.partial.as_ref().map(Partial::staged);
            node.send(download.link, &Message::Want { transfer, want, staged });
        }
    }

    pub fn on_resumed(&mut self, link: LinkId, transfer: TransferId) {
        if let Some(download) = self.live(link, transfer) {
            download.unconfirmed = false;
        }
    }

    /// False if the pieces are of no live transfer.
    pub fn on_data(
        &mut self,
        link: LinkId,
        transfer: TransferId,
        pieces: Vec<(Bytes, bool)>,
        now_ms: u64,
    ) -> Result<bool, &'static str> {
        let Some(download) = self.live(link, transfer) else { return Ok(false) };
        download.heard_ms = now_ms;
        if std::mem::take(&mut download.unconfirmed) {
            download.staging.partial = None;
        }
        let cost_bytes = pieces.iter().map(|(bytes, _)| cost(bytes)).sum::<u64>();
        download.uncredited_bytes += cost_bytes;
        download.window_bytes += cost_bytes;
        if download.window_bytes >= WINDOW_BYTES {
            (download.window_bytes, download.waited_ms) = (0, 0);
        }
        if download.uncredited_bytes
            > WINDOW_BYTES + if download.is_from_plant { WINDOW_BYTES_MAX } else { WINDOW_BYTES }
        {
            return Err("a transfer ran past its window");
        }
        download.staging.push(pieces);
        Ok(true)
    }

    /// The caller runs it, and gives the result to [`Downloads::on_added`].
    pub fn next_addition(&mut self, node: &Node, transfer: TransferId) -> Option<Addition> {
        self.open.get_mut(&transfer)?.staging.next_addition(|| node.host().store().spool())
    }

    /// Returns a suffix that is now whole.
    pub fn on_added(
        &mut self,
        transfer: TransferId,
        added: twinlaw_store::Result<Added>,
    ) -> Result<Option<Spool>, Problem> {
        let download = self.open.get_mut(&transfer).expect("a transfer is not concluded while it stages");
        download.staging.on_added(added).map_err(|error| Problem::of_store(&error))
    }

    /// False if it is of no live transfer.
    pub fn on_end(&mut self, link: LinkId, transfer: TransferId, end: End) -> bool {
        self.live(link, transfer).map(|download| download.end = Some(end)).is_some()
    }

    /// Stops a transfer, unless it has ended already. The suffixes that have come whole are still admitted.
    pub fn cancel(&mut self, node: &mut Node, transfer: TransferId, problem: Problem) -> bool {
        let Some(download) = self.open.get_mut(&transfer).filter(|it| it.end.is_none()) else { return false };
        download.end = Some(End::Failed(problem));
        node.send(download.link, &Message::Cancel(transfer));
        true
    }

    /// Lets the sender go on, or concludes the transfer. `backlog` is what it has brought that waits to be admitted.
    pub fn advance(&mut self, node: &mut Node, transfer: TransferId, backlog: Option<u64>) -> Option<Ended> {
        let download = self.open.get_mut(&transfer)?;
        let backlog = backlog.into_iter().chain(download.staging.backlog_bytes()).reduce(|a, b| a + b);
        if download.end.is_some() {
            return backlog.is_none().then(|| self.conclude(transfer, node.now_ms()));
        }
        if download.uncredited_bytes >= CREDIT_BYTES && backlog.unwrap_or(0) < WINDOW_BYTES {
            download.heard_ms = node.now_ms();
            let bytes = std::mem::take(&mut download.uncredited_bytes);
            node.send(download.link, &Message::Credit { transfer, bytes });
        }
        None
    }

    fn conclude(&mut self, transfer: TransferId, now_ms: u64) -> Ended {
        let Download { link, purpose, key, staging, unconfirmed, end, mut problem, .. } =
            self.open.remove(&transfer).expect("the caller found it");
        let end = end.expect("only an ended transfer is concluded");
        // So far, `problem` can only be this node's own.
        let was_tried = problem.is_some() || !matches!(end, End::Failed(_));
        let trial = purpose.cargo().filter(|_| was_tried).map(|cargo| (cargo, problem.clone()));
        let mut partial = staging.partial;
        if let End::Failed(failure) = &end {
            problem.get_or_insert(failure.clone());
        } else if partial.take_if(|_| !unconfirmed).is_some() {
            problem = Some(Problem::Refused("a transfer ended inside a suffix".to_owned()));
        }
        let resumable = matches!(end, End::Failed(Problem::Unreachable(_)));
        if let Some((key, partial)) = key.zip(partial).filter(|_| resumable && self.parked.len() < PARKED_MAX) {
            self.parked.insert(key, (partial, now_ms));
        }
        Ended { link, purpose, problem, trial }
    }

    fn running(&self) -> impl Iterator<Item = (TransferId, &Download)> {
        self.open.iter().filter(|(_, download)| download.end.is_none()).map(|(transfer, it)| (*transfer, it))
    }

    pub fn on_link(&self, link: LinkId) -> Vec<TransferId> {
        self.running().filter(|(_, download)| download.link == link).map(|(transfer, _)| transfer).collect()
    }

    /// Those whose sender has room to send, and has stopped.
    pub fn stalled(&self, node: &Node) -> Vec<TransferId> {
        let is_stalled = |download: &Download| {
            (node.now_ms() - download.heard_ms > STALL_MS && download.uncredited_bytes < CREDIT_BYTES)
                || node.link(download.link).is_none_or(|link| !link.is_responsive(node.now_ms()))
        };
        self.running().filter(|(_, download)| is_stalled(download)).map(|(transfer, _)| transfer).collect()
    }

    /// Counts the time since the last call as waiting, unless this node `is_busy` or has held the sender up.
    pub fn awaited(&mut self, node: &Node, is_busy: bool) -> Vec<Awaited<'_>> {
        let passed_ms = (node.now_ms() - std::mem::replace(&mut self.looked_ms, node.now_ms())).min(LOOK_MS_MAX);
        let is_awaited = |it: &Download| it.end.is_none() && node.link(it.link).is_some_and(|link| link.mesh);
        let awaited = self.open.iter_mut().filter(|(_, it)| is_awaited(it)).map(|(transfer, it)| {
            it.waited_ms += if is_busy || it.uncredited_bytes >= CREDIT_BYTES { 0 } else { passed_ms };
            let Download { link, began_ms, waited_ms, ref purpose, .. } = *it;
            Awaited {
                transfer: *transfer,
                link,
                purpose,
                began_ms,
                waited_ms,
                may_be_sent: it.window_bytes < BATCH_BYTES,
            }
        });
        awaited.collect()
    }

    /// Chains that are coming over a silent link, while one of their `offerers` has opened a link since.
    pub fn overtaken<I: Iterator<Item = LinkId>>(
        &self,
        node: &Node,
        offerers: impl Fn(WriterId) -> I,
    ) -> Vec<(TransferId, WriterId, LinkId)> {
        let overtaken = self.running().filter_map(|(transfer, download)| {
            let Purpose::Chain { writer, .. } = download.purpose else { return None };
            let heard_ms = node.link(download.link).filter(|link| !link.mesh)?.pulse.heard_ms();
            let is_silent = node.now_ms() - heard_ms > OVERTAKEN_MS && download.uncredited_bytes < CREDIT_BYTES;
            let is_newer =
                |other| other != download.link && node.link(other).is_some_and(|it| it.opened_ms >= heard_ms);
            (is_silent && offerers(writer).any(is_newer)).then_some((transfer, writer, download.link))
        });
        overtaken.collect()
    }

    pub fn expire_parked(&mut self, now_ms: u64) {
        self.parked.retain(|_, (_, parked_ms)| now_ms - *parked_ms < PARKED_MS);
    }
}
