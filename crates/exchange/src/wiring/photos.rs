//! Starts the downloads that the photos ask for.

use crate::message::ChainTip;
use crate::photo::Fetch;
use crate::transfer::Purpose;
use crate::{Exchange, LinkId, Problem, Reply};
use twinlaw_history::PhotoId;

impl Exchange {
    /// Fetches one photo from a linked peer, for a tablet that wants to show it.
    pub fn fetch_photo(&mut self, id: PhotoId, reply: Reply<()>) {
        self.fetch_photos(|it| it.photos.one(&it.node, id, reply));
    }

    pub(super) fn fetch_photos(&mut self, choose: impl FnOnce(&mut Exchange) -> Option<Fetch>) {
        if let Some(fetch) = choose(self) {
            let (link, want) = fetch.want();
            self.photos.on_began(self.downloads.open(&mut self.node, link, want, Purpose::Photos), fetch);
        }
    }

    pub(super) fn fetch_photos_if_due(&mut self, link: LinkId) {
        self.fetch_photos(|it| it.photos.next_due(&mut it.node, link, &it.rests, &it.safe, &it.held));
    }

    pub(super) fn on_photos_copied(&mut self, link: LinkId, (writer, tip): ChainTip, lacked: Vec<PhotoId>) {
        if self.photos.on_copied(&self.node, link, (writer, tip), lacked) {
            self.safe.note(&mut self.node, link, writer, tip);
        }
    }

    pub(super) fn sweep_photos(&mut self) {
        let Some(link) = self.photos.sweep(&mut self.node) else { return };
        for transfer in self.photos.overtaken(&self.node) {
            self.cancel(transfer, Problem::Unreachable("a quicker peer had the same".to_owned()));
        }
        self.fetch_photos(|it| it.photos.any_if_rested(&mut it.node, link, &it.rests));
        self.mend(link);
    }

    /// Wide damage takes many ticks, and a peer that had one is likely to have the next.
    pub(super) fn on_mend_answered(&mut self, link: LinkId, problem: Option<Problem>) {
        if self.photos.mender.on_answered(&self.node, link, problem.as_ref())
            && problem.is_none()
            && self.node.link(link).is_some()
        {
            self.mend(link);
        }
    }

    fn mend(&mut self, link: LinkId) {
        if let Some(want) = self.photos.mender.next(&mut self.node) {
            self.downloads.open(&mut self.node, link, want, Purpose::Mend);
        }
    }
}
