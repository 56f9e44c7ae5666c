//! When a tablet seals its patches: before it greets a peer, and every so often while a link streams.

use crate::{Class, Exchange, Problem};
use twinlaw_history::Role;

#[derive(Debug, Default)]
pub(crate) struct Sealer {
    sealing: bool,
    /// A link waits for the patches that were saved before it opened.
    seal_owed: bool,
    /// It opened after the seal that is under way began, which may have missed its patches.
    owed_again: bool,
    sealed_ms: Option<u64>,
}

impl Exchange {
    /// Whether this node's hello would tell the whole truth.
    pub(crate) fn can_speak(&self) -> bool {
        !self.held.shelf().loading
            && !self.sealer.seal_owed
            && !self.follower.is_loading()
            && !self.downloads.is_loading()
    }

    pub(crate) fn on_link_opened(&mut self) {
        self.node.host.set_connected(true);
        self.carrier.idle_offers = 0;
        self.seal_now();
    }

    /// Seals without waiting, for an exchange that is about to begin.
    pub(crate) fn seal_now(&mut self) {
        if self.node.host.needs_seal() {
            (self.sealer.seal_owed, self.sealer.owed_again) = (true, self.sealer.sealing);
        }
    }

    pub(crate) fn seal_if_due(&mut self) {
        let (now_ms, sealer) = (self.node.now.steady_ms, &mut self.sealer);
        let rested = sealer.sealed_ms.is_none_or(|sealed_ms| now_ms >= sealed_ms + self.node.config.tuning.seal_gap_ms);
        let streaming = || self.node.links.values().any(|link| link.spoke && !link.once) && self.node.host.needs_seal();
        if self.node.role != Role::Tablet || sealer.sealing || !(sealer.seal_owed || (rested && streaming())) {
            return;
        }
        (sealer.sealing, sealer.sealed_ms, self.carrier.idle_offers) = (true, Some(now_ms), 0);
        let witnesses = self.take_witnesses();
        self.job(
            Class::Bulk,
            |host| host.seal(witnesses),
            move |exchange, sealed| {
                exchange.sealer.sealing = false;
                let newcomers = std::mem::take(&mut exchange.sealer.owed_again);
                exchange.sealer.seal_owed &= newcomers && sealed.is_ok() && exchange.node.host.needs_seal();
                if let Err(reason) = sealed {
                    let problem = Problem::deferred(format!("this tablet cannot seal its patches: {reason}"));
                    exchange
                        .node
                        .link_ids(|_| true)
                        .into_iter()
                        .for_each(|id| exchange.node.note_problem(id, &problem));
                    exchange.carrier.problem = Some(problem);
                }
                exchange.node.stir_silent_links();
            },
        );
    }
}
