//! Saving the photos that downloads bring to a plant that keeps them apart. They share no queue, lock or sync with the log.

use crate::message::TransferId;
use crate::{Host, LinkId, Node, Problem};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::{Domain, FleetId, Item, Pack, PhotoId, Role, limits};
use twinlaw_store::{Error, Spool};

/// How a download has each of its photos.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    /// In a suffix of unsealed packs, as every release sends it.
    Packed,
    /// As its bytes alone, which spares the sender a hash and a try at compressing, and both ends some copies.
    Bare,
}

impl Form {
    /// The form in which this node asks the peer on `link` for the photos of some writers.
    pub(super) fn for_writers(node: &Node, link: LinkId) -> Form {
        let is_new_tablet = node.link(link).is_some_and(|it| it.peer.role() == Role::Tablet && !it.ends.is_old);
        if is_new_tablet && super::keeps_apart(node) { Form::Bare } else { Form::Packed }
    }
}

#[derive(Default)]
struct Queue {
    spools: Vec<Spool>,
    /// With those that a job has.
    size_bytes: u64,
    is_busy: bool,
}

#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<TransferId, Queue>);

impl Arrivals {
    pub fn push(&mut self, transfer: TransferId, spool: Spool) {
        let queue = self.0.entry(transfer).or_default();
        queue.size_bytes += spool.len();
        queue.spools.push(spool);
    }

    /// All that has gathered, unless a job is at work. [`Arrivals::on_saved`] must follow.
    pub fn take(&mut self, transfer: TransferId) -> Option<Vec<Spool>> {
        let queue = self.0.get_mut(&transfer).filter(|queue| !queue.is_busy)?;
        queue.is_busy = true;
        Some(std::mem::take(&mut queue.spools))
    }

    pub fn on_saved(&mut self, transfer: TransferId) {
        let Queue { spools, .. } = self.0.remove(&transfer).expect("a busy queue stays");
        spools.into_iter().for_each(|spool| self.push(transfer, spool));
    }

    /// None once all that the download has brought has been dealt with.
    pub fn backlog_bytes(&self, transfer: TransferId) -> Option<u64> {
        self.0.get(&transfer).map(|queue| queue.size_bytes)
    }
}

/// The bytes of each photo in one piece of a download. Every release sends a photo in a pack of its own.
fn photos_in(spool: Spool, form: Form, fleet: FleetId) -> Box<dyn Iterator<Item = Result<Bytes, Error>>> {
    if form == Form::Bare {
        let checked = Error::check_limit("bytes in a photo", spool.len(), limits::PHOTO_BYTES as u64);
        return Box::new(std::iter::once(checked.and_then(|()| spool.into_bytes())));
    }
    // The photo's own id shows whether it is sound, so the pack's hashes need not be checked too.
    let photo = move |pack: Result<Bytes, Error>| match Pack::parse(pack?, fleet)?.first_item()? {
        Some(Item::Photo(bytes)) => Ok(Some(bytes)),
        _ => Ok(None),
    };
    Box::new(spool.into_packs().map(photo).filter_map(Result::transpose))
}

/// The photos in what has come, each of which must be among those that were `asked` for, in ascending order.
pub(crate) fn unpack(
    host: &dyn Host,
    (form, spools): (Form, Vec<Spool>),
    asked: &[PhotoId],
) -> Result<Vec<(PhotoId, Bytes)>, Problem> {
    let mut photos = BTreeMap::new();
    for bytes in spools.into_iter().flat_map(|spool| photos_in(spool, form, host.identity().fleet())) {
        let bytes = bytes.map_err(|error| Problem::of_store(&error))?;
        let id = PhotoId(Domain::Photo.hash(&bytes));
        if asked.binary_search(&id).is_err() {
            return Err(Problem::Refused("a photo came that was not asked for, or with other bytes".to_owned()));
        }
        photos.insert(id, bytes);
    }
    Ok(photos.into_iter().collect())
}
