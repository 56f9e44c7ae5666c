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

/// The tick that said so may have been dropped, or lost with its plant. Holding a photo again has it said again.
fn keep_again(host: &dyn Host, ids: &[PhotoId]) {
    let Some(archive) = host.archive() else { return };
    for id in ids {
        let Ok(found) = archive.photo(*id) else { return };
        if found.is_some_and(|bytes| host.keep_photos(vec![(*id, bytes)]).is_err()) {
            return;
        }
    }
}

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
    /// Looks for some of these photos where they would lie by themselves.
    pub(super) fn look_among_archived(&mut self, node: &mut Node, mut wanted: Vec<PhotoId>) {
        if super::keeps_apart(node) && !wanted.is_empty() && !self.is_looking_among_archived {
            self.is_looking_among_archived = true;
            node.rng().shuffle(&mut wanted);
            wanted.truncate(FOUND_MAX);
            node.job(
                Class::LateEra,
                move |host| keep_again(host, &wanted),
                |it: &mut Self, _, ()| it.is_looking_among_archived = false,
            );
        }
    }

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
