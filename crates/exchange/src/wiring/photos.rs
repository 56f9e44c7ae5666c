//! Starts the downloads that the photos ask for, and saves what they bring.

use crate::message::{ChainTip, Message, TransferId};
use crate::photo::{Fetch, Form, keeps_apart, unpack};
use crate::transfer::Purpose;
use crate::{Class, Exchange, Host, LinkId, Problem, Reply};
use twinlaw_history::{Item, PhotoId, Role, Tip, WriterId};
use twinlaw_store::Spool;

impl Exchange {
    /// Fetches one photo from a linked peer, for a tablet that wants to show it.
    pub fn fetch_photo(&mut self, id: PhotoId, reply: Reply<()>) {
        self.fetch_photos(|it| it.photos.one(&it.node, id, reply));
    }

    /// For a plant's next tick: the photos that it has read back from its archives.
    pub fn take_archived_photos(&mut self) -> Option<Item> {
        Some(self.photos.take_for_tick(&self.node)).filter(|photos| !photos.is_empty()).map(Item::ArchivedPhotos)
    }

    /// Whether they are worth a tick by themselves.
    pub fn has_due_archived_photos(&self) -> bool {
        self.photos.is_tick_due(&self.node)
    }

    /// How many cited photos this plant has yet to find. It looks at no more than `most`.
    pub fn photos_missing(&self, most: usize) -> usize {
        self.photos.missing(&self.node, most)
    }

    /// Why this plant's photos do not reach the archives.
    pub fn why_photos_are_unarchived(&self) -> Option<String> {
        self.photos.archiving_failure().map(|why| format!("photos stay on this plant's disk, because {why}"))
    }

    pub(super) fn fetch_photos(&mut self, choose: impl FnOnce(&mut Exchange) -> Option<Fetch>) {
        if let Some(fetch) = choose(self) {
            let (link, want, purpose) = fetch.want();
            self.photos.on_began(self.downloads.open(&mut self.node, link, want, purpose), fetch);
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

    pub(super) fn on_photos_named(&mut self, link: LinkId, photos: Vec<PhotoId>) {
        self.fetch_photos(|it| it.photos.on_named(&it.node, link, photos, &it.rests));
    }

    /// What a tablet says as it sends a plant the last of these chains.
    pub(super) fn word_of_photos(&self, link: LinkId, chains: &[(WriterId, Vec<Tip>)]) -> Option<Message> {
        self.node.link(link).filter(|it| it.peer.role() == Role::Plant && !it.ends.is_old)?;
        let (_, locator) = chains.iter().find(|(writer, _)| *writer == self.node.me)?;
        Some(self.photos.unsent.beyond(locator)).filter(|photos| !photos.is_empty()).map(Message::NamesPhotos)
    }

    pub(super) fn on_keep_photos(&mut self, link: LinkId, photos: Vec<PhotoId>) {
        self.fetch_photos(|it| it.photos.on_keep(&mut it.node, link, photos, &it.rests));
    }

    /// Whether what this download brings is for [`Exchange::on_photo_came`], and not for the log's intake.
    pub(super) fn is_saved_apart(&self, transfer: TransferId) -> bool {
        self.photos.asked(transfer).is_some_and(|(form, _)| keeps_apart(&self.node) || form == Form::Bare)
    }

    pub(super) fn on_photo_came(&mut self, transfer: TransferId, photo: Spool) {
        self.photos.arrivals.push(transfer, photo);
        self.save_photos(transfer);
    }

    fn save_photos(&mut self, transfer: TransferId) {
        let Some(spools) = self.photos.arrivals.take(transfer) else { return };
        let (form, asked) = self.photos.asked(transfer).expect("a download outlives its queue");
        let asked = asked.to_vec();
        let save =
            move |host: &dyn Host| host.keep_photos(unpack(host, (form, spools), &asked)?).map_err(Problem::Deferred);
        self.job(Class::Photo, save, move |exchange, saved| {
            exchange.photos.arrivals.on_saved(transfer);
            // Other plants hear of the photos before any answer rests on them.
            exchange.photos.advance(&mut exchange.node);
            if let Err(problem) = saved {
                exchange.downloads.note_problem(transfer, problem.clone());
                exchange.downloads.cancel(&mut exchange.node, transfer, problem);
            }
            exchange.advance_download(transfer);
            exchange.save_photos(transfer);
        });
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
