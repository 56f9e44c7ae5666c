//! Receiving transfers: staging each suffix, pacing the sender, and keeping a broken-off suffix for the next try.

use crate::intake::Source;
use crate::message::{ChainTip, End, Message, TransferId, Want};
use crate::rests::Cargo;
use crate::spill::{self, Spill};
use crate::staging::{Added, Partial, Staging};
use crate::upload::WINDOW_BYTES;
use crate::{Class, Exchange, LinkId, Problem};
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

#[derive(Debug)]
pub(crate) enum Purpose {
    /// With `shelve`, a suffix that cannot be admitted is held durably.
    Chain {
        writer: WriterId,
        tips: Vec<Tip>,
        shelve: bool,
    },
    Stream {
        tips: Vec<ChainTip>,
        everything: bool,
        shelve: bool,
    },
    Photos,
    Causes,
    Mend,
}

/// Which later transfer may start with the same bytes. The sender checks that it does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ResumeKey {
    Chain(WriterId),
    Stream,
    Photos(WriterId),
}

impl ResumeKey {
    fn to_bytes(self) -> spill::Key {
        let (kind, writer) = match self {
            ResumeKey::Chain(writer) => (0, writer),
            ResumeKey::Stream => (1, WriterId::default()),
            ResumeKey::Photos(peer) => (2, peer),
        };
        std::array::from_fn(|index| index.checked_sub(1).map_or(kind, |index| writer.0[index]))
    }

    fn from_bytes([kind, writer @ ..]: spill::Key) -> Option<ResumeKey> {
        [ResumeKey::Chain(WriterId(writer)), ResumeKey::Stream, ResumeKey::Photos(WriterId(writer))]
            .get(usize::from(kind))
            .copied()
    }
}

struct Download {
    link: LinkId,
    purpose: Purpose,
    key: Option<ResumeKey>,
    staging: Staging,
    /// What is staged is from an earlier transfer, and the sender has not said that it follows on from it.
    unconfirmed: bool,
    uncredited_bytes: u64,
    heard_ms: u64,
    end: Option<End>,
    problem: Option<Problem>,
}

impl Download {
    fn new(link: LinkId, purpose: Purpose, heard_ms: u64) -> Download {
        let (key, staging, end, problem) = (None, Staging::default(), None, None);
        Download { link, purpose, key, staging, unconfirmed: false, uncredited_bytes: 0, heard_ms, end, problem }
    }
}

#[derive(Default)]
pub(crate) struct Downloads {
    open: BTreeMap<TransferId, Download>,
    parked: BTreeMap<ResumeKey, (Partial, u64)>,
    started: u64,
    /// Only a tablet has one.
    spill: Option<Arc<Spill>>,
    is_loading: bool,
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

    /// Messages about a transfer that was cancelled may still be on their way, and are ignored.
    fn live(&mut self, link: LinkId, transfer: TransferId) -> Option<&mut Download> {
        self.open.get_mut(&transfer).filter(|download| download.link == link && download.end.is_none())
    }
}

impl Exchange {
    /// A tablet may be stopped at any moment, again and again, so it keeps the start of a long suffix on its disk.
    pub(crate) fn load_spill(&mut self) {
        if self.node.role != Role::Tablet {
            return;
        }
        let spill = self.downloads.spill.insert(Arc::new(Spill::new(self.node.host.disk()))).clone();
        self.downloads.is_loading = true;
        self.job(
            Class::Bulk,
            move |host| Partial::load(&spill, host.store().spool()),
            |exchange, kept| {
                let kept = kept.and_then(|(key, partial)| {
                    Some((ResumeKey::from_bytes(key)?, (partial, exchange.node.now.steady_ms)))
                });
                exchange.downloads.parked.extend(kept);
                exchange.downloads.is_loading = false;
                exchange.stir_silent_links();
            },
        );
    }

    pub(crate) fn download(&mut self, link: LinkId, want: Want, purpose: Purpose) -> TransferId {
        let transfer = self.open_download(link, purpose);
        self.send_want(transfer, want);
        transfer
    }

    /// Asks for what this node lacks of these chains. Each comes with the tips that are held beyond the log.
    pub(crate) fn download_chains(
        &mut self,
        link: LinkId,
        mut chains: Vec<(WriterId, Vec<Tip>)>,
        shelf: bool,
        purpose: Purpose,
    ) -> TransferId {
        let (transfer, snapshot) = (self.open_download(link, purpose), self.node.host.store().snapshot());
        // A locator names seals before the tip, and their ids are only in the log.
        let reads = chains.iter().filter(|(writer, _)| snapshot.tips(*writer).iter().any(|tip| tip.number.0 > 1));
        let reads = reads.count();
        let locate = move || {
            for (writer, tips) in &mut chains {
                tips.splice(..0, snapshot.locator(*writer).unwrap_or_default());
            }
            Want::Chains { chains, shelf }
        };
        if reads == 0 {
            self.send_want(transfer, locate());
        } else {
            let class = if reads <= FEW_CHAINS { Class::Urgent } else { Class::Commit };
            self.job(class, |_| locate(), move |exchange, want| exchange.send_want(transfer, want));
        }
        transfer
    }

    fn send_want(&mut self, transfer: TransferId, want: Want) {
        if let Some(download) = self.downloads.open.get(&transfer).filter(|download| download.end.is_none()) {
            let staged = download.staging.partial.as_ref().map(Partial::staged);
            self.node.send(download.link, &Message::Want { transfer, want, staged });
        }
    }

    fn open_download(&mut self, link: LinkId, purpose: Purpose) -> TransferId {
        let key = match &purpose {
            Purpose::Chain { writer, .. } => Some(ResumeKey::Chain(*writer)),
            Purpose::Stream { .. } => Some(ResumeKey::Stream),
            Purpose::Photos => Some(ResumeKey::Photos(self.node.links[&link].peer.id())),
            Purpose::Causes | Purpose::Mend => None,
        };
        let partial = key.and_then(|key| self.downloads.parked.remove(&key)).map(|(partial, _)| partial);
        let (unconfirmed, mut new) = (partial.is_some(), Download::new(link, purpose, self.node.now.steady_ms));
        new.staging.partial = partial;
        new.staging.spill = self.downloads.spill.clone().zip(key.map(ResumeKey::to_bytes));
        self.downloads.add(Download { key, unconfirmed, ..new })
    }

    /// Goes on as if a transfer had brought this one suffix.
    pub(crate) fn downloaded(&mut self, link: LinkId, purpose: Purpose, suffix: Spool) -> TransferId {
        let transfer = self
            .downloads
            .add(Download { end: Some(End::Done), ..Download::new(link, purpose, self.node.now.steady_ms) });
        self.intake.push(Source::Transfer(transfer), suffix, None);
        transfer
    }

    pub(crate) fn on_resumed(&mut self, link: LinkId, transfer: TransferId) {
        if let Some(download) = self.downloads.live(link, transfer) {
            download.unconfirmed = false;
        }
    }

    pub(crate) fn on_data(
        &mut self,
        link: LinkId,
        transfer: TransferId,
        pieces: Vec<(Bytes, bool)>,
    ) -> Result<(), &'static str> {
        let Some(download) = self.downloads.live(link, transfer) else { return Ok(()) };
        download.heard_ms = self.node.now.steady_ms;
        if std::mem::take(&mut download.unconfirmed) {
            download.staging.partial = None;
        }
        download.uncredited_bytes += pieces.iter().map(|(bytes, _)| crate::upload::cost(bytes)).sum::<u64>();
        if download.uncredited_bytes > 2 * WINDOW_BYTES {
            return Err("a transfer ran past its window");
        }
        download.staging.push(pieces);
        self.stage(transfer);
        Ok(())
    }

    fn stage(&mut self, transfer: TransferId) {
        while let Some(addition) = (self.downloads.open.get_mut(&transfer))
            .and_then(|download| download.staging.next_addition(|| self.node.host.store().spool()))
        {
            if addition.needs_disk() {
                self.job(
                    Class::Commit,
                    |_| addition.run(),
                    move |exchange, added| {
                        exchange.on_added(transfer, added);
                        exchange.stage(transfer);
                    },
                );
            } else {
                self.on_added(transfer, addition.run());
            }
        }
        self.advance_download(transfer);
    }

    fn on_added(&mut self, transfer: TransferId, added: twinlaw_store::Result<Added>) {
        let download = self.downloads.open.get_mut(&transfer).expect("a transfer is not concluded while it stages");
        match download.staging.on_added(added) {
            Ok(Some(suffix)) if matches!(download.purpose, Purpose::Causes) => {
                download.problem = self.held.add_causes(download.link, suffix).err().or(download.problem.take());
            }
            Ok(Some(suffix)) => {
                self.intake.push(Source::Transfer(transfer), suffix, None);
                self.pulls.stir();
            }
            Ok(None) => {}
            Err(error) => {
                download.problem.get_or_insert(Problem::of_store(&error));
                self.cancel(transfer, Problem::of_store(&error));
            }
        }
    }

    pub(crate) fn on_end(&mut self, link: LinkId, transfer: TransferId, end: End) {
        if let Some(download) = self.downloads.live(link, transfer) {
            download.end = Some(end);
            self.advance_download(transfer);
        }
    }

    /// Stops a transfer. The suffixes that have come whole are still admitted.
    pub(crate) fn cancel(&mut self, transfer: TransferId, problem: Problem) {
        let Some(download) = self.downloads.open.get_mut(&transfer).filter(|download| download.end.is_none()) else {
            return;
        };
        download.end = Some(End::Failed(problem));
        let link = download.link;
        self.node.send(link, &Message::Cancel(transfer));
        self.advance_download(transfer);
    }

    /// Lets the sender go on, or concludes the transfer, as far as its suffixes have been dealt with.
    pub(crate) fn advance_download(&mut self, transfer: TransferId) {
        let backlog = self.intake.backlog_bytes(Source::Transfer(transfer));
        let Some(download) = self.downloads.open.get_mut(&transfer) else { return };
        let backlog = backlog.into_iter().chain(download.staging.backlog_bytes()).reduce(|a, b| a + b);
        if download.end.is_none() {
            if download.uncredited_bytes >= CREDIT_BYTES && backlog.unwrap_or(0) < WINDOW_BYTES {
                let (link, bytes) = (download.link, std::mem::take(&mut download.uncredited_bytes));
                download.heard_ms = self.node.now.steady_ms;
                self.node.send(link, &Message::Credit { transfer, bytes });
            }
        } else if backlog.is_none() {
            self.conclude(transfer);
        }
    }

    fn conclude(&mut self, transfer: TransferId) {
        let Download { link, purpose, key, staging, unconfirmed, end, mut problem, .. } =
            self.downloads.open.remove(&transfer).expect("the caller found it");
        let end = end.expect("only an ended transfer is concluded");
        let cargo = match purpose {
            Purpose::Chain { writer, .. } => Some(Cargo::Chain(writer)),
            Purpose::Stream { .. } => Some(Cargo::Stream),
            Purpose::Photos => Some(Cargo::Photos),
            Purpose::Causes | Purpose::Mend => None,
        };
        // So far, `problem` can only be this node's own.
        if let Some(cargo) = cargo.filter(|_| problem.is_some() || !matches!(end, End::Failed(_))) {
            self.rests.on_download_ended(cargo, problem.as_ref(), self.node.now.steady_ms);
        }
        let mut partial = staging.partial;
        if let End::Failed(failure) = &end {
            problem.get_or_insert(failure.clone());
        } else if partial.take_if(|_| !unconfirmed).is_some() {
            problem = Some(Problem::Refused("a transfer ended inside a suffix".to_owned()));
        }
        let resumable = matches!(end, End::Failed(Problem::Unreachable(_)));
        if let Some((key, partial)) = key.zip(partial).filter(|_| resumable && self.downloads.parked.len() < PARKED_MAX)
        {
            self.downloads.parked.insert(key, (partial, self.node.now.steady_ms));
        }
        match purpose {
            Purpose::Chain { writer, tips, .. } => {
                self.pulls.release([writer], transfer);
                self.on_pulled(link, writer, tips, problem);
            }
            Purpose::Stream { tips, everything, .. } => {
                self.pulls.release(tips.iter().map(|(writer, _)| *writer), transfer);
                self.on_streamed(link, tips, everything, problem);
            }
            Purpose::Photos => self.on_photos_fetched(link, transfer, problem),
            Purpose::Causes => self.on_causes_fetched(link, problem),
            Purpose::Mend => self.photos.mending = false,
        }
        self.node.stir(link);
    }

    fn cancel_where(&mut self, reason: &str, doomed: impl Fn(&Exchange, &Download) -> bool) {
        let open = self.downloads.open.iter().filter(|(_, download)| download.end.is_none() && doomed(self, download));
        for transfer in open.map(|(transfer, _)| *transfer).collect::<Vec<_>>() {
            self.cancel(transfer, Problem::Unreachable(reason.to_owned()));
        }
    }

    pub(crate) fn abandon_downloads(&mut self, link: LinkId) {
        self.cancel_where("the link ended", |_, download| download.link == link);
    }

    pub(crate) fn sweep_downloads(&mut self) {
        let now_ms = self.node.now.steady_ms;
        self.cancel_where("the peer stopped sending", |exchange, download| {
            let stalled = now_ms - download.heard_ms > STALL_MS && download.uncredited_bytes < CREDIT_BYTES;
            stalled || exchange.node.links.get(&download.link).is_none_or(|link| !link.is_responsive(now_ms))
        });
        let overtaken = self.downloads.open.iter().filter_map(|(transfer, download)| {
            let Purpose::Chain { writer, .. } = download.purpose else { return None };
            let link = self.node.links.get(&download.link).filter(|link| !link.mesh && download.end.is_none())?;
            let silent = now_ms - link.pulse.heard_ms() > OVERTAKEN_MS && download.uncredited_bytes < CREDIT_BYTES;
            let newer = |other: LinkId| {
                self.node.links.get(&other).is_some_and(|other| other.opened_ms >= link.pulse.heard_ms())
            };
            (silent && self.pulls.offerers(writer).any(|(other, _)| other != download.link && newer(other)))
                .then_some((*transfer, writer, download.link))
        });
        for (transfer, writer, link) in overtaken.collect::<Vec<_>>() {
            self.pulls.pass_over(writer, link);
            self.cancel(transfer, Problem::Unreachable("the peer came back on another link".to_owned()));
        }
        self.downloads.parked.retain(|_, (_, parked_ms)| now_ms - *parked_ms < PARKED_MS);
    }
}
