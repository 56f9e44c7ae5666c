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
/// Most missing photos are still at their tablets, so the archives are seldom asked for them.
const LOOK_MS: u64 = 20_000;

/// Whether any of the photos lay in the archives by itself, and is held now.
fn keep_again(host: &dyn Host, ids: &[PhotoId]) -> bool {
    let archive = host.archive().expect("only a plant with an archive keeps photos apart");
    let answers = ids.iter().map_while(|id| Some((*id, archive.photo(*id).ok()?)));
    let found = answers.filter_map(|(id, bytes)| Some((id, bytes?)));
    found.take_while(|photo| host.keep_photos(vec![photo.clone()]).is_ok()).count() > 0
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
    /// Now and then, looks for some missing photos where they would lie by themselves. The tick that called one archived may have
    /// been dropped, or lost with its plant. Holding the photo again has that said again.
    pub(super) fn look_among_archived(&mut self, node: &mut Node) {
        if !super::keeps_apart(node) || node.now_ms() < self.archives_due_ms {
            return;
        }
        let missing = Vec::from_iter(self.some_missing(node).into_iter().take(FOUND_MAX));
        self.archives_due_ms = if missing.is_empty() { node.now_ms() + LOOK_MS } else { u64::MAX };
        if !missing.is_empty() {
            let then = |it: &mut Self, node: &mut Node, has_found| {
                it.archives_due_ms = node.now_ms() + if has_found { 0 } else { LOOK_MS };
            };
            node.job(Class::LateEra, move |host| keep_again(host, &missing), then);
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
