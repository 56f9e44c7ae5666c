//! Sending transfers, no faster than the receiver takes them in.

use crate::link::encode;
use crate::message::{End, Message, Staged, TransferId, Want};
use crate::source::{self, Piece, Pieces};
use crate::{Channel, Class, Exchange, LinkId, Problem};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Role, WriterId};
use twinlaw_store::Error;
use xxhash_rust::xxh3::Xxh3Default;

/// Bytes of one transfer that may be on their way.
pub(crate) const WINDOW_BYTES: u64 = 4 << 20;
/// Bytes of all transfers that may be on their way. Past this, each transfer has only one batch out at a time.
const TOTAL_BYTES: u64 = 128 << 20;
/// Bytes that one job reads, and that one message carries.
const BATCH_BYTES: u64 = 512 << 10;
const MESSAGE_BYTES: usize = 32 << 10;
const PER_LINK_MAX: usize = 256;
/// Transfers to one tablet over all its links, and the memory for any peer's
/// wants. A want past these is told to try again later.
const PER_TABLET_MAX: usize = 24;
const WANT_BYTES_MAX: usize = 16 << 20;

/// What a piece counts against the window. It is never nothing, so that empty pieces cannot come without end.
pub(crate) fn cost(piece: &Bytes) -> u64 {
    piece.len() as u64 + 16
}

/// Makes a transfer's bytes from the start. It is called again if the receiver's staged bytes turn out to differ.
pub(crate) type Recipe = Box<dyn Fn() -> Pieces + Send>;

struct Reader {
    recipe: Recipe,
    staged: Option<Staged>,
    pieces: Option<Pieces>,
    /// What is left of the last piece.
    rest: Option<Piece>,
    end: End,
}

impl Reader {
    fn next(&mut self, bytes_max: u64) -> Result<Option<Piece>, Error> {
        let pieces = self.pieces.get_or_insert_with(&self.recipe);
        let Some((mut bytes, last)) = self.rest.take().map(Ok).or_else(|| pieces.next()).transpose()? else {
            return Ok(None);
        };
        if bytes.len() as u64 <= bytes_max {
            return Ok(Some((bytes, last)));
        }
        self.rest = Some((bytes.split_off(bytes_max as usize), last));
        Ok(Some((bytes, false)))
    }

    /// Skips the bytes that the receiver has, if the first suffix starts with them.
    fn resume(&mut self, staged: Staged) -> Result<bool, Error> {
        let (mut hasher, mut left) = (Xxh3Default::new(), staged.bytes);
        while left > 0 {
            let Some((bytes, false)) = self.next(left)?.filter(|(bytes, _)| !bytes.is_empty()) else { break };
            hasher.update(&bytes);
            left -= bytes.len() as u64;
        }
        let resumed = left == 0 && hasher.digest() == staged.xxh3;
        if !resumed {
            (self.pieces, self.rest) = (None, None);
        }
        Ok(resumed)
    }

    /// Adds the next batch of messages to `out`, and their cost to `cost_bytes`. False when there are no more.
    fn fill(&mut self, transfer: TransferId, out: &mut Vec<Message>, cost_bytes: &mut u64) -> Result<bool, Error> {
        if let Some(staged) = self.staged.take()
            && self.resume(staged)?
        {
            out.push(Message::Resumed(transfer));
        }
        let mut room = 0;
        while *cost_bytes < BATCH_BYTES {
            let Some(piece) = self.next(if room == 0 { MESSAGE_BYTES } else { room } as u64)? else { return Ok(false) };
            if piece.0.is_empty() && !piece.1 {
                break;
            }
            if room == 0 {
                out.push(Message::Data { transfer, pieces: Vec::new() });
                room = MESSAGE_BYTES;
            }
            room = room.saturating_sub(cost(&piece.0) as usize);
            *cost_bytes += cost(&piece.0);
            if let Some(Message::Data { pieces, .. }) = out.last_mut() {
                pieces.push(piece);
            }
        }
        Ok(true)
    }
}

#[derive(Default)]
struct Upload {
    /// None while a job has it.
    reader: Option<Reader>,
    unacknowledged_bytes: u64,
    /// The answer counts as following the want, whatever else has come since.
    hops: u64,
    peer: WriterId,
    want_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Uploads {
    open: BTreeMap<(LinkId, TransferId), Upload>,
    /// Those that may be able to send.
    stirred: BTreeSet<(LinkId, TransferId)>,
    unacknowledged_bytes: u64,
}

impl Uploads {
    pub fn is_open(&self, link: LinkId, transfer: TransferId) -> bool {
        self.open.contains_key(&(link, transfer))
    }

    fn on_link(&self, link: LinkId) -> impl Iterator<Item = TransferId> {
        self.open.range((link, 0)..=(link, TransferId::MAX)).map(|((_, transfer), _)| *transfer)
    }
}

impl Exchange {
    pub(crate) fn on_want(
        &mut self,
        id: LinkId,
        transfer: TransferId,
        want: Want,
        staged: Option<Staged>,
    ) -> Result<(), &'static str> {
        if self.uploads.is_open(id, transfer) || self.uploads.on_link(id).count() >= PER_LINK_MAX {
            return Err("too many transfers, or one asked for twice");
        }
        let link = &self.node.links[&id];
        let (peer, want_bytes) = (link.peer.id(), want.size_bytes());
        let upload = Upload { hops: link.hops + 1, peer, want_bytes, ..Upload::default() };
        self.uploads.open.insert((id, transfer), upload);
        let theirs = self.uploads.open.values().filter(|upload| upload.peer == peer);
        if (link.peer.role() == Role::Tablet && theirs.clone().count() > PER_TABLET_MAX)
            || theirs.map(|upload| upload.want_bytes).sum::<usize>() > WANT_BYTES_MAX
        {
            let busy = Problem::deferred("the peer is sending this node too much already");
            self.end_upload(id, transfer, End::Failed(busy));
            return Ok(());
        }
        let (host, snapshot, fleet) =
            (self.node.host.clone(), self.node.host.store().snapshot(), self.node.host.identity().fleet());
        let recipe: Recipe = match want {
            Want::Photos(ids) => Box::new(move || {
                let logged = source::photos(snapshot.clone(), fleet, ids.clone(), true);
                Box::new(logged.chain(source::shelved_photos(host.clone(), ids.clone())))
            }),
            Want::Causes(lanes) => self.causes_for(lanes),
            Want::Stuck(names) => self.stuck_for(names),
            Want::Pack { writer, tip } => Box::new(move || source::pack(&snapshot, writer, tip)),
            Want::Chains { mut chains, shelf } => {
                let carrier = !link.peer_whole;
                let mut shelved = Vec::new();
                for (writer, locator) in &mut chains {
                    // A tablet need not carry what two plants have.
                    locator.extend(self.carrier.safe(*writer).filter(|_| carrier));
                    shelved.extend(self.held.shelf().shelved_beyond(*writer, locator).filter(|_| shelf));
                }
                Box::new(move || {
                    let logged = source::chains(snapshot.clone(), fleet, &chains, carrier);
                    Box::new(logged.chain(source::shelf(host.clone(), shelved.clone())))
                })
            }
        };
        self.upload(id, transfer, recipe, staged, End::Done);
        Ok(())
    }

    pub(crate) fn upload(
        &mut self,
        link: LinkId,
        transfer: TransferId,
        recipe: Recipe,
        staged: Option<Staged>,
        end: End,
    ) {
        if let Some(upload) = self.uploads.open.get_mut(&(link, transfer)) {
            upload.reader = Some(Reader { recipe, staged, pieces: None, rest: None, end });
            self.uploads.stirred.insert((link, transfer));
        }
    }

    /// Ends a transfer that has no bytes.
    pub(crate) fn end_upload(&mut self, link: LinkId, transfer: TransferId, end: End) {
        if let Some(upload) = self.uploads.open.get(&(link, transfer)) {
            self.node.send_bytes(link, Channel::Bulk, encode(upload.hops, &Message::End { transfer, end }));
            self.drop_upload(link, transfer);
        }
    }

    pub(crate) fn on_credit(&mut self, link: LinkId, transfer: TransferId, bytes: u64) {
        if let Some(upload) = self.uploads.open.get_mut(&(link, transfer)) {
            let bytes = bytes.min(upload.unacknowledged_bytes);
            upload.unacknowledged_bytes -= bytes;
            self.uploads.unacknowledged_bytes -= bytes;
            self.uploads.stirred.insert((link, transfer));
        }
    }

    pub(crate) fn drop_upload(&mut self, link: LinkId, transfer: TransferId) {
        if let Some(upload) = self.uploads.open.remove(&(link, transfer)) {
            self.uploads.unacknowledged_bytes -= upload.unacknowledged_bytes;
        }
    }

    pub(crate) fn abandon_uploads(&mut self, link: LinkId) {
        for transfer in self.uploads.on_link(link).collect::<Vec<_>>() {
            self.drop_upload(link, transfer);
        }
    }

    pub(crate) fn start_uploads(&mut self) {
        while let Some((link, transfer)) = self.uploads.stirred.pop_first() {
            let Some(upload) = self.uploads.open.get_mut(&(link, transfer)) else { continue };
            let window = if self.uploads.unacknowledged_bytes < TOTAL_BYTES { WINDOW_BYTES } else { BATCH_BYTES };
            let Some(mut reader) = upload.reader.take_if(|_| upload.unacknowledged_bytes < window) else { continue };
            let hops = upload.hops;
            let read = move |_: &dyn crate::Host| {
                let (mut messages, mut cost_bytes) = (Vec::new(), 0);
                let next = match reader.fill(transfer, &mut messages, &mut cost_bytes) {
                    Ok(true) => Ok(reader),
                    Ok(false) => Err(reader.end),
                    Err(error) => {
                        Err(End::Failed(Problem::deferred(format!("the peer cannot read its copy: {error}"))))
                    }
                };
                (messages.iter().map(|message| encode(hops, message)).collect::<Vec<_>>(), cost_bytes, next)
            };
            self.job(Class::Urgent, read, move |exchange, (messages, cost_bytes, next)| {
                let Some(upload) = exchange.uploads.open.get_mut(&(link, transfer)) else { return };
                upload.unacknowledged_bytes += cost_bytes;
                exchange.uploads.unacknowledged_bytes += cost_bytes;
                let may_have_more = cost_bytes > 0;
                let end = next.map(|reader| upload.reader = Some(reader)).err();
                messages.into_iter().for_each(|message| exchange.node.send_bytes(link, Channel::Bulk, message));
                match end {
                    Some(end) => exchange.end_upload(link, transfer, end),
                    None => exchange.uploads.stirred.extend(may_have_more.then_some((link, transfer))),
                }
            });
        }
    }
}
