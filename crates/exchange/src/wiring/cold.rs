//! Lets the parts and the runtime wait for old history, and stirs those that looked it up without waiting.

use super::{Node, Part};
use crate::fetch::Haste;
use crate::message::ChainTip;
use crate::{Class, Deferral, Exchange, Host, Job, LinkId, Output, Patience, Problem};
use twinlaw_archive::{Cold, Pins, noting};
use twinlaw_store::Error;

impl Node {
    /// Whether the archive has answered nothing for so long that nobody should count on it.
    pub fn is_archive_down(&self) -> bool {
        self.is_archive_down
    }

    /// As [`Node::job`], for work that waits for the archive. It may never end, so it does not keep the node's data open.
    pub fn archive_job<P: Part, R: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> R + Send + 'static,
        then: impl FnOnce(&mut P, &mut Node, R) + Send + 'static,
    ) {
        self.out.push_back(Output::Job(Job::new(Class::Fetch, work, P::lift(then))));
    }

    /// Calls `then` on the part once these blocks are at hand, or the archive has been waited for in vain.
    pub fn fetch<P: Part>(
        &mut self,
        cold: Cold,
        patience: Patience,
        then: impl FnOnce(&mut P, &mut Node, Result<Pins, Deferral>) + Send + 'static,
    ) {
        self.cold.push((cold, patience, Some(Box::new(P::lift(then)))));
    }

    /// As [`Node::job`], for work that can be done again. While it finds anything cold, that is fetched and the work is
    /// done again. If the archive is waited for in vain, `then` gets the last result.
    pub fn read<P: Part, R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnMut(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut P, &mut Node, R) + Send + 'static,
    ) {
        self.read_within((class, Patience::Long), work, then);
    }

    pub fn read_within<P: Part, R: Send + 'static>(
        &mut self,
        terms: (Class, Patience),
        work: impl FnMut(&dyn Host) -> R + Send + 'static,
        then: impl FnOnce(&mut P, &mut Node, R) + Send + 'static,
    ) {
        self.read_with(terms, Box::new(work), Box::new(P::lift(then)), Pins::default());
    }

    fn read_with<R: Send + 'static>(
        &mut self,
        terms: (Class, Patience),
        mut work: Work<R>,
        then: Then<R>,
        mut pins: Pins,
    ) {
        let (class, patience) = terms;
        let attempt = move |host: &dyn Host| (noting(|| work(host)), work);
        self.push_job(class, attempt, move |exchange, ((result, missed), work)| {
            let Some(cold) = missed else { return then(exchange, result) };
            exchange.fetch_cold(cold, patience, move |exchange, fetched| match fetched {
                Ok(more) => {
                    pins.add(&more);
                    exchange.node.read_with(terms, work, then, pins);
                }
                Err(_) => then(exchange, result),
            });
        });
    }
}

type Work<R> = Box<dyn FnMut(&dyn Host) -> R + Send>;
type Then<R> = Box<dyn FnOnce(&mut Exchange, R) + Send>;

impl Exchange {
    pub fn is_archive_down(&self) -> bool {
        self.node.is_archive_down
    }

    /// What waits for old history and why, while the archive fails or is slow.
    pub fn why_fetches_stall(&self) -> Option<String> {
        self.cold.stall(&self.node)
    }

    /// Whether the answer to some work list is being made. A drop could make its tablet ask for all of it again.
    pub fn is_answering_a_list(&self) -> bool {
        self.watches.is_reading()
    }

    /// 0 if there is no floor.
    pub fn floor_position(&self) -> twinlaw_store::LogPosition {
        self.node.view.floor_position()
    }

    /// Tells the linked plants that this one has read an era back whole from the places with these ids, or with none that it begins to.
    pub fn say_read_back(&mut self, era: twinlaw_archive::EraId, places: Vec<twinlaw_history::Hash>) {
        self.node.send_to_plants(&crate::message::Message::ReadBack { era, places });
    }

    /// An order has come. Every plant fetches what it needs of those of its parts that have retired, ahead of its tick.
    pub fn fetch_for_order<'a>(&mut self, parts: impl Iterator<Item = &'a str>) {
        self.cold.on_order(&self.node, parts);
    }

    /// Calls `then` once these blocks are at hand, or the archive has been waited for in vain.
    pub fn fetch_cold(
        &mut self,
        cold: Cold,
        patience: Patience,
        then: impl FnOnce(&mut Exchange, Result<Pins, Deferral>) + Send + 'static,
    ) {
        self.node.cold.push((cold, patience, Some(Box::new(then))));
    }

    /// Does `work` in a job, and again after fetching all that it found cold. If the archive is waited for in vain, `then`
    /// gets the last result.
    pub fn read<R: Send + 'static>(
        &mut self,
        class: Class,
        mut work: impl FnMut() -> R + Send + 'static,
        then: impl FnOnce(R) + Send + 'static,
    ) {
        self.node.read_with(
            (class, Patience::Long),
            Box::new(move |_| work()),
            Box::new(|_, result| then(result)),
            Pins::default(),
        );
    }

    /// As [`Exchange::fail_owed`], but not for a tip that turns out to be held below the floor.
    pub(super) fn fail_unless_archived(&mut self, link: LinkId, tip: ChainTip, problem: Problem) {
        match self.node.holds(tip.0, tip.1).known() {
            Err(Error::Cold(cold)) => self.fetch_cold(cold, Patience::Short, move |it, fetched| match fetched {
                Ok(_pins) => {
                    it.settle_owed(tip.0);
                    it.fail_unless_archived(link, tip, problem);
                }
                Err(stalled) => it.fail_owed(link, tip, &Problem::deferred(stalled)),
            }),
            _ => self.fail_owed(link, tip, &problem),
        }
    }

    /// A peer that hands over an old seal holds none of this node's later ones, and would send its whole chain.
    pub(super) fn want_unless_archived(&mut self, link: LinkId, tip: ChainTip) {
        match self.node.holds(tip.0, tip.1).known() {
            Ok(true) if !self.has_gap(link, tip) => self.settle_owed(tip.0),
            Err(Error::Cold(cold)) => self.fetch_cold(cold, Patience::Short, move |it, fetched| match fetched {
                Ok(_pins) => it.want_unless_archived(link, tip),
                Err(_) => it.want(link, tip, Haste::Handed),
            }),
            _ => self.want(link, tip, Haste::Handed),
        }
    }

    /// Starts the fetches that have been asked for, and tells those who waited how theirs ended.
    pub fn advance_cold(&mut self) {
        loop {
            let asked = std::mem::take(&mut self.node.cold);
            let is_hopeless = !asked.is_empty() && self.cold.is_down(&self.node);
            asked.into_iter().for_each(|(cold, patience, then)| self.cold.wait(&self.node, cold, patience, then));
            if is_hopeless {
                self.cold.sweep(&mut self.node);
            }
            let (ended, has_news) = self.cold.take_ended();
            self.node.is_archive_down = self.cold.is_down(&self.node);
            if ended.is_empty() && !has_news {
                return self.cold.advance(&mut self.node);
            }
            ended.into_iter().for_each(|(then, outcome)| then(self, outcome));
            if has_news {
                self.held.on_blocks_fetched();
                self.owed.writers().into_iter().for_each(|writer| self.settle_owed(writer));
                self.sweep_streams();
            }
        }
    }
}
