//! A photo that is cited again is wanted again, if it is only below the floor. Admission cannot tell, or each new photo would
//! cost a fetch. So a plant looks there once a peer has not had it.

use super::Photos;
use crate::transfer::source;
use crate::{Class, Host, Node};
use std::sync::Arc;
use twinlaw_history::PhotoId;
use twinlaw_store::{Error, Source};

/// How many are logged again at once.
const FOUND_MAX: usize = 16;

fn log_again(host: &dyn Host, ids: &[PhotoId]) -> Result<(), Error> {
    let (log, mut photos) = (host.store().snapshot(), host.store().spool());
    let found = twinlaw_archive::gather(ids.iter().map(|id| log.holds_photo(*id).known().map(|it| it.then_some(*id))))?;
    let found = found.into_iter().flatten().take(FOUND_MAX).collect();
    source::photos(log, host.identity().fleet(), found, false).try_for_each(|piece| photos.append(&piece?.0))?;
    if !photos.is_empty() {
        host.admit(&[Arc::new(host.store().verify(photos, Source::Peer)?)]).map_err(std::io::Error::other)?;
    }
    Ok(())
}

impl Photos {
    pub(super) fn look_in_archive(&mut self, node: &mut Node, wanted: impl Iterator<Item = PhotoId>) {
        let Some((_, era)) = node.view().floor().filter(|_| !self.is_looking_in_archive) else { return };
        let lacked = &era.standing().wanted_photos;
        let ids = Vec::from_iter(wanted.filter(|id| lacked.binary_search_by_key(id, |(photo, _)| *photo).is_err()));
        if !ids.is_empty() {
            self.is_looking_in_archive = true;
            // After a failure they are still wanted, and are looked for again.
            node.read(
                Class::Commit,
                move |host| log_again(host, &ids),
                |it: &mut Self, _, _| it.is_looking_in_archive = false,
            );
        }
    }
}
