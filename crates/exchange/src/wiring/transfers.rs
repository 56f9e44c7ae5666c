//! Takes what downloads bring to the parts that asked for it, and finds the bytes that answer a want.

use crate::intake::Source;
use crate::message::TransferId;
use crate::transfer::message::{End, Staged, Want};
use crate::transfer::source::Extras;
use crate::transfer::{Added, Ended, Purpose, Recipe, source};
use crate::{Class, Exchange, LinkId, Problem};
use bytes::Bytes;
use twinlaw_history::Role;
use twinlaw_store::Spool;

impl Exchange {
    pub(super) fn on_want(
        &mut self,
        id: LinkId,
        transfer: TransferId,
        want: Want,
        staged: Option<Staged>,
    ) -> Result<(), &'static str> {
        if !self.uploads.accept(&mut self.node, id, transfer, &want)? {
            return Ok(());
        }
        if let Want::Chains { chains, .. } = &want
            && let Some(word) = self.word_of_photos(id, chains)
        {
            self.uploads.say_before_end(id, transfer, word);
        }
        if let Want::Chains { chains, .. } = &want
            && let Some(lags) = self.telling.lags.take_untold(&self.node, id, |of| chains.iter().any(|it| it.0 == of))
        {
            self.node.send(id, &lags);
        }
        // A tablet asks a plant for a photo only to show it, and for one at a time.
        let is_shown_from_elsewhere = |photos: &[_]| matches!(photos, [photo] if self.node.tablet_at(id).is_some() && self.node.view.stores_photo(*photo).is_no());
        match &want {
            Want::AnyPhoto(photo) => self.serve_any_photo((id, transfer, staged), *photo),
            Want::Photos(photos) if is_shown_from_elsewhere(photos) => {
                self.serve_found_photo((id, transfer, staged), photos[0], self.recipe_for(id, want));
            }
            _ => {
                let recipe = self.recipe_for(id, want);
                self.uploads.serve(id, transfer, recipe, staged);
            }
        }
        Ok(())
    }

    fn recipe_for(&self, id: LinkId, want: Want) -> Recipe {
        let (host, snapshot, fleet) = (self.node.host.clone(), self.node.snapshot(), self.node.host.identity().fleet());
        match want {
            Want::Photos(ids) => Box::new(move || {
                let logged = source::photos(snapshot.clone(), fleet, ids.clone(), true);
                let packed =
                    move |photo: Result<_, _>| source::fallible(photo.map(|it| source::packed_photo(fleet, it)));
                Box::new(logged.chain(source::shelved_photos(host.clone(), ids.clone()).flat_map(packed)))
            }),
            Want::BarePhotos(ids) => Box::new(move || source::bare_photos(host.clone(), &snapshot, ids.clone())),
            Want::AnyPhoto(_) => unreachable!("it may wait for an archive, which no recipe does"),
            Want::Causes(lanes) => self.held.causes_for(&self.node, lanes),
            Want::Stuck(names) => self.held.stuck_for(&self.node, &self.fetch, names),
            Want::Pack { writer, tip, earlier } => Box::new(move || source::packs(&snapshot, writer, tip, earlier)),
            Want::Chains { mut chains, shelf, until } => {
                let carrier = !self.node.links[&id].peer_whole;
                let extras = match (carrier, self.node.role) {
                    (true, _) => Extras::All,
                    (false, Role::Tablet) => Extras::UncitedPhotos,
                    _ => Extras::Nothing,
                };
                let mut shelved = Vec::new();
                for (writer, locator) in &mut chains {
                    // A tablet need not carry what two plants have.
                    locator.extend(self.carrier.safe(*writer).filter(|_| carrier));
                    shelved.extend(self.held.shelf().shelved_beyond(*writer, locator).filter(|_| shelf));
                }
                Box::new(move || {
                    let logged = source::chains(host.clone(), snapshot.clone(), &chains, &until, extras);
                    Box::new(logged.chain(source::shelf(host.clone(), shelved.clone())))
                })
            }
        }
    }

    /// Goes on as if a transfer had brought this one suffix.
    pub(super) fn downloaded(&mut self, link: LinkId, purpose: Purpose, suffix: Spool) -> TransferId {
        let transfer = self.downloads.open_ended(link, purpose, self.node.now_ms());
        self.queue_for_import(transfer, suffix);
        transfer
    }

    fn queue_for_import(&mut self, transfer: TransferId, suffix: Spool) {
        if let Some((link, _)) = self.downloads.get(transfer) {
            self.telling.lags.on_suffix(link, transfer);
        }
        self.intake.push(Source::Transfer(transfer), suffix, None);
    }

    pub(super) fn on_data(
        &mut self,
        link: LinkId,
        transfer: TransferId,
        pieces: Vec<(Bytes, bool)>,
    ) -> Result<(), &'static str> {
        // A tablet's link may be so slow that its other transfers wait long behind this one.
        if self.node.link(link).is_some_and(|link| !link.mesh) {
            self.downloads.on_progress(link, self.node.now_ms());
        }
        if self.downloads.on_data(link, transfer, pieces, self.node.now_ms())? {
            self.stage(transfer);
        }
        Ok(())
    }

    fn stage(&mut self, transfer: TransferId) {
        while let Some(addition) = self.downloads.next_addition(&self.node, transfer) {
            if addition.needs_disk() {
                let then = move |exchange: &mut Exchange, added| {
                    exchange.on_added(transfer, added);
                    exchange.stage(transfer);
                };
                self.job(Class::Commit, |_| addition.run(), then);
            } else {
                self.on_added(transfer, addition.run());
            }
        }
        self.advance_download(transfer);
    }

    fn on_added(&mut self, transfer: TransferId, added: twinlaw_store::Result<Added>) {
        match (self.downloads.on_added(transfer, added), self.downloads.get(transfer)) {
            (Ok(Some(suffix)), Some((link, Purpose::Causes))) => {
                if let Err(problem) = self.held.add_causes(link, suffix) {
                    self.downloads.set_problem(transfer, problem);
                }
            }
            (Ok(Some(photo)), Some((_, Purpose::SoughtPhoto))) => self.on_sought_photo_came(transfer, photo),
            (Ok(Some(photo)), _) if self.is_saved_apart(transfer) => self.on_photo_came(transfer, photo),
            (Ok(Some(suffix)), _) => {
                self.queue_for_import(transfer, suffix);
                self.fetch.wants.stir();
            }
            (Ok(None), _) => {}
            (Err(problem), _) => {
                self.downloads.note_problem(transfer, problem.clone());
                self.cancel(transfer, problem);
            }
        }
    }

    pub(super) fn on_end(&mut self, link: LinkId, transfer: TransferId, end: End) {
        if self.downloads.on_end(link, transfer, end) {
            self.advance_download(transfer);
        }
    }

    pub(super) fn cancel(&mut self, transfer: TransferId, problem: Problem) {
        if self.downloads.cancel(&mut self.node, transfer, problem) {
            self.advance_download(transfer);
        }
    }

    /// Lets the sender go on, or concludes the transfer, as far as its suffixes have been dealt with.
    pub(super) fn advance_download(&mut self, transfer: TransferId) {
        let backlog =
            self.intake.backlog_bytes(Source::Transfer(transfer)).or(self.photos.arrivals.backlog_bytes(transfer));
        let Some(ended) = self.downloads.advance(&mut self.node, transfer, backlog) else { return };
        let Ended { link, purpose, problem, trial } = ended;
        let is_from_a_plant = self.node.link(link).is_some_and(|link| link.mesh);
        let is_resting = matches!(&trial, Some((_, Some(problem))) if problem.is_of_the_disk());
        if let Some((cargo, problem)) = trial {
            self.rests.on_download_ended(cargo, problem.as_ref(), self.node.now_ms());
            if is_from_a_plant {
                self.rests.on_plant_tried(cargo, problem.as_ref());
            }
        }
        match purpose {
            Purpose::Chain { writer, tips, .. } => {
                self.fetch.wants.release([writer], transfer);
                self.on_pulled(link, writer, tips, problem);
            }
            Purpose::Stream { tips, everything, .. } => {
                self.fetch.wants.release(tips.iter().map(|(writer, _)| *writer), transfer);
                self.rests.on_streamed(tips.iter().copied().filter(|tip| !self.node.holds(tip.0, tip.1).is_yes()));
                self.on_streamed(link, tips, everything, problem);
                if is_resting && is_from_a_plant {
                    self.fetch.end_backoff(&mut self.node, link);
                }
            }
            Purpose::Photos => self.fetch_photos(|it| it.photos.on_fetched(&mut it.node, transfer, problem)),
            Purpose::SoughtPhoto => self.on_sought_photo_ended(transfer, problem),
            Purpose::Causes => {
                self.held.on_causes_fetched(&mut self.node, link, problem);
                self.act_on_held();
            }
            Purpose::Chase => {}
            Purpose::Mend => self.on_mend_answered(link, problem),
        }
        self.node.stir(link);
    }

    pub(super) fn abandon_downloads(&mut self, link: LinkId) {
        for transfer in self.downloads.on_link(link) {
            self.cancel(transfer, Problem::Unreachable("the link ended".to_owned()));
        }
    }

    pub(super) fn sweep_downloads(&mut self) {
        for transfer in self.downloads.stalled(&self.node) {
            self.cancel(transfer, Problem::Unreachable("the peer stopped sending".to_owned()));
        }
        let offerers = |writer| self.fetch.wants.offerers(writer).map(|(link, _)| link);
        for (transfer, writer, link) in self.downloads.overtaken(&self.node, offerers) {
            self.fetch.wants.pass_over(writer, link);
            self.cancel(transfer, Problem::Unreachable("the peer came back on another link".to_owned()));
        }
        let awaited = self.downloads.awaited(&self.node, self.intake.inbox().is_behind());
        for transfer in self.fetch.sweep_pace(&mut self.node, awaited) {
            self.cancel(transfer, Problem::Unreachable("a quicker peer has the same".to_owned()));
        }
        self.downloads.expire_parked(self.node.now_ms());
    }
}
