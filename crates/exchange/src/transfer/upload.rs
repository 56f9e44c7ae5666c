//! Sending transfers, no faster than the receiver takes them in.

use super::message::{End, Staged, Want};
use super::reader::{BATCH_BYTES, Batch, Reader, Recipe};
use super::window_bytes;
use crate::link::encode;
use crate::message::{Message, TransferId};
use crate::{Channel, Class, Deferral, LinkId, Node, Patience, Problem};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::Pins;
use twinlaw_history::{Role, WriterId};

/// Bytes of all transfers that may be on their way. Past this, each transfer has only one batch out at a time.
const TOTAL_BYTES: u64 = 128 << 20;
/// The same on one link. A link whose queue holds much more than this is ended.
const LINK_BYTES: u64 = 16 << 20;
const PER_LINK_MAX: usize = 256;
/// Transfers to one tablet over all its links, and the memory for any peer's
/// wants. A want past these is told to try again later.
pub(super) const PER_TABLET_MAX: usize = 24;
const WANT_BYTES_MAX: usize = 16 << 20;
/// With a shorter round trip, a socket carries a backlog faster than a plant can import it.
const SQUEEZED_FROM_MS: u64 = 50;

#[derive(Default)]
struct Upload {
    /// None while a job has it.
    reader: Option<Reader>,
    unacknowledged_bytes: u64,
    /// What it may use of its window so far. A stream between plants earns that with credit, because its receiver
    /// may leave it for a quicker peer's, and all that is on its way then is wasted.
    earned_bytes: u64,
    /// The answer counts as following the want, whatever else has come since.
    hops: u64,
    peer: WriterId,
    want_bytes: usize,
    /// It is a stream on a long link, to a plant that can expand it.
    is_squeezed: bool,
    /// It is sent ahead of the last batch, so that whatever the peer answers follows that batch without a gap.
    last_word: Option<Message>,
}

#[derive(Default)]
pub(crate) struct Uploads {
    open: BTreeMap<(LinkId, TransferId), Upload>,
    /// Those that may be able to send.
    stirred: BTreeSet<(LinkId, TransferId)>,
    unacknowledged_bytes: u64,
}

impl Uploads {
    /// Opens a transfer, which [`Uploads::serve`] then gives its bytes. False if the peer was told to try again later.
    pub fn accept(
        &mut self,
        node: &mut Node,
        id: LinkId,
        transfer: TransferId,
        want: &Want,
    ) -> Result<bool, &'static str> {
        if self.open.contains_key(&(id, transfer)) || self.on_link(id).count() >= PER_LINK_MAX {
            return Err("too many transfers, or one asked for twice");
        }
        let link = &node.links()[&id];
        let (peer, want_bytes) = (link.peer.id(), want.size_bytes());
        let is_stream = link.mesh && matches!(want, Want::Chains { chains, .. } if chains.len() > 1);
        let (hops, earned_bytes) = (link.hops + 1, if is_stream { BATCH_BYTES } else { u64::MAX });
        let is_squeezed = is_stream && !link.ends.is_old && link.pulse.least_round_trip_ms() >= Some(SQUEEZED_FROM_MS);
        self.open
            .insert((id, transfer), Upload { earned_bytes, hops, peer, want_bytes, is_squeezed, ..Upload::default() });
        let theirs = self.open.values().filter(|upload| upload.peer == peer);
        let is_too_much = (link.peer.role() == Role::Tablet && theirs.clone().count() > PER_TABLET_MAX)
            || theirs.map(|upload| upload.want_bytes).sum::<usize>() > WANT_BYTES_MAX;
        if is_too_much {
            let busy = Problem::deferred("the peer is sending this node too much already");
            self.end(node, id, transfer, End::Failed(busy));
        }
        Ok(!is_too_much)
    }

    pub fn serve(&mut self, link: LinkId, transfer: TransferId, recipe: Recipe, staged: Option<Staged>) {
        if let Some(upload) = self.open.get_mut(&(link, transfer)) {
            upload.reader = Some(Reader::new(recipe, staged));
            self.stirred.insert((link, transfer));
        }
    }

    pub fn say_before_end(&mut self, link: LinkId, transfer: TransferId, word: Message) {
        self.open.entry((link, transfer)).and_modify(|upload| upload.last_word = Some(word));
    }

    /// In place of [`Uploads::serve`].
    pub fn fail(&mut self, node: &mut Node, link: LinkId, transfer: TransferId, problem: Problem) {
        if self.open.contains_key(&(link, transfer)) {
            self.end(node, link, transfer, End::Failed(problem));
        }
    }

    pub fn on_credit(&mut self, link: LinkId, transfer: TransferId, bytes: u64) {
        if let Some(upload) = self.open.get_mut(&(link, transfer)) {
            let bytes = bytes.min(upload.unacknowledged_bytes);
            upload.unacknowledged_bytes -= bytes;
            // Once it has shown that its link is not slow, its window doubles with each round trip.
            let gained_bytes = if upload.earned_bytes < 2 * BATCH_BYTES { bytes / 2 } else { bytes };
            upload.earned_bytes = upload.earned_bytes.saturating_add(gained_bytes);
            self.unacknowledged_bytes -= bytes;
            self.stirred.insert((link, transfer));
        }
    }

    pub fn remove(&mut self, link: LinkId, transfer: TransferId) {
        if let Some(upload) = self.open.remove(&(link, transfer)) {
            self.unacknowledged_bytes -= upload.unacknowledged_bytes;
        }
    }

    pub fn forget_link(&mut self, link: LinkId) {
        for transfer in self.on_link(link).collect::<Vec<_>>() {
            self.remove(link, transfer);
        }
    }

    /// Reads the next batch of each transfer whose window has room.
    pub fn advance(&mut self, node: &mut Node) {
        while let Some((link, transfer)) = self.stirred.pop_first() {
            let Some((is_mesh, full_bytes)) = node.link(link).map(|link| (link.mesh, window_bytes(link))) else {
                continue;
            };
            let link_bytes = || self.on_link(link).map(|it| self.open[&(link, it)].unacknowledged_bytes).sum::<u64>();
            let has_room = self.unacknowledged_bytes < TOTAL_BYTES
                && (self.unacknowledged_bytes < LINK_BYTES || link_bytes() < LINK_BYTES);
            let Some(upload) = self.open.get_mut(&(link, transfer)) else { continue };
            let window = if has_room { full_bytes.min(upload.earned_bytes) } else { BATCH_BYTES };
            let Some(reader) = upload.reader.take_if(|_| upload.unacknowledged_bytes < window) else { continue };
            let Upload { hops, is_squeezed, .. } = *upload;
            let then = move |uploads: &mut Self, node: &mut Node, batch| uploads.on_read(node, link, transfer, batch);
            node.job(Class::Sending, move |_| reader.read(transfer, hops, is_mesh, is_squeezed), then);
        }
    }

    fn on_read(&mut self, node: &mut Node, link: LinkId, transfer: TransferId, batch: Batch) {
        let Some(upload) = self.open.get_mut(&(link, transfer)) else { return };
        upload.unacknowledged_bytes += batch.cost_bytes;
        self.unacknowledged_bytes += batch.cost_bytes;
        if let Some(word) = upload.last_word.take_if(|_| matches!(batch.next, Err(End::Done))) {
            node.send_bytes(link, Channel::Urgent, encode(upload.hops, &word));
        }
        batch.messages.into_iter().for_each(|message| node.send_bytes(link, Channel::Bulk, message));
        match (batch.next, batch.cold) {
            (Ok(reader), Some(cold)) => {
                let then = move |uploads: &mut Self, node: &mut Node, pins| {
                    uploads.on_fetched(node, (link, transfer), reader, pins)
                };
                node.fetch(cold, Patience::Long, then);
            }
            (Ok(reader), None) => {
                upload.reader = Some(reader);
                self.stirred.extend((batch.cost_bytes > 0).then_some((link, transfer)));
            }
            (Err(end), _) => self.end(node, link, transfer, end),
        }
    }

    /// The peer has asked for history below the floor.
    fn on_fetched(
        &mut self,
        node: &mut Node,
        id: (LinkId, TransferId),
        mut reader: Reader,
        pins: Result<Pins, Deferral>,
    ) {
        let Some(upload) = self.open.get_mut(&id) else { return };
        match pins {
            Ok(pins) => {
                reader.pins.add(&pins);
                upload.reader = Some(reader);
                self.stirred.insert(id);
            }
            Err(deferral) => self.end(node, id.0, id.1, End::Failed(Problem::Deferred(deferral))),
        }
    }

    fn end(&mut self, node: &mut Node, link: LinkId, transfer: TransferId, end: End) {
        let hops = self.open[&(link, transfer)].hops;
        node.send_bytes(link, Channel::Bulk, encode(hops, &Message::End { transfer, end }));
        self.remove(link, transfer);
    }

    fn on_link(&self, link: LinkId) -> impl Iterator<Item = TransferId> {
        self.open.range((link, 0)..=(link, TransferId::MAX)).map(|((_, transfer), _)| *transfer)
    }
}
