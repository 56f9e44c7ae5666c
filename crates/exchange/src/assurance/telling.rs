//! A plant's side. To another plant it answers for its own log, and to a tablet for those of its *sureties* too.

use super::{QUESTION_PLANTS_MAX, QUESTION_THINGS_MAX, Thing};
use crate::held::Held;
use crate::message::Message;
use crate::roster::Roster;
use crate::{Class, Host, LinkId, Node, Notice, Patience};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::WriterId;

/// A tablet whose plant has not heard all sureties by then is assured of nothing.
const WAIT_MS: u64 = 2_000;

struct Question {
    link: LinkId,
    /// The asker's number for it.
    number: u64,
    /// Until the sureties are chosen.
    unsent: Option<Vec<Thing>>,
    /// For each thing, whether all who have answered hold it.
    held: Vec<bool>,
    /// None stands for this plant.
    awaited: BTreeSet<Option<LinkId>>,
    until_ms: u64,
}

#[derive(Default)]
pub(crate) struct Telling {
    begun: u64,
    open: BTreeMap<u64, Question>,
}

/// The log has all the runs of the `adopted` seals, though it may never have those.
fn look_up(host: &dyn Host, things: &[Thing], adopted: &BTreeSet<Thing>) -> Vec<bool> {
    let log = host.store().snapshot();
    let holds = |thing: &Thing| match *thing {
        Thing::Seal { writer, tip } => log.holds_seal(writer, tip),
        Thing::Photo(photo) => log.holds_photo(photo),
    };
    // The index still lists what damage has taken.
    let is_sound = host.store().damage().is_empty();
    things.iter().map(|thing| is_sound && (adopted.contains(thing) || holds(thing).is_yes())).collect()
}

impl Telling {
    pub fn on_question(
        &mut self,
        node: &mut Node,
        (roster, held): (&Roster, &Held),
        link: LinkId,
        number: u64,
        things: Vec<Thing>,
        plants: &[WriterId],
    ) -> Result<(), &'static str> {
        let is_tablets = node.tablet_at(link).is_some();
        let is_open = || self.open.values().any(|it| it.link == link && (it.number == 0) == (number == 0));
        if things.len() > QUESTION_THINGS_MAX || plants.len() > QUESTION_PLANTS_MAX || (is_tablets && is_open()) {
            return Err("too much was to be assured at once");
        }
        // A plant at a site with no link is in no roster.
        let is_known = |id: &WriterId| {
            *id == node.me() || roster.name(*id).is_some() || node.is_plant(*id) || node.view().is_revoked(*id)
        };
        let is_adopted = |it: &Thing| matches!(*it, Thing::Seal { writer, tip } if held.is_adopted((writer, tip)));
        let (knows_all, adopted) = (plants.iter().all(is_known), things.iter().copied().filter(is_adopted).collect());
        self.begun += 1;
        let (own, unsent, held) = (self.begun, is_tablets.then(|| things.clone()), vec![knows_all; things.len()]);
        let until_ms = node.now_ms() + WAIT_MS;
        self.open.insert(own, Question { link, number, unsent, held, awaited: [None].into(), until_ms });
        if is_tablets {
            node.notify(Notice::SuretiesWanted);
        }
        node.read_within(
            (Class::Bulk, Patience::Short),
            move |host| look_up(host, &things, &adopted),
            move |telling: &mut Self, node, held| telling.on_answer(node, None, own, &held),
        );
        Ok(())
    }

    /// Puts each tablet's question that waits for that to the plants on these links. With none, nothing is assured.
    pub fn ask(&mut self, node: &mut Node, sureties: &[LinkId]) {
        for (number, question) in &mut self.open {
            let Some(things) = question.unsent.take() else { continue };
            question.held.iter_mut().for_each(|is_held| *is_held &= !sureties.is_empty());
            question.awaited.extend(sureties.iter().copied().map(Some));
            let message = Message::AreAssured { number: *number, things, plants: Vec::new() };
            sureties.iter().for_each(|link| node.send(*link, &message));
        }
        self.sweep(node);
    }

    pub fn on_answer(&mut self, node: &mut Node, from: Option<LinkId>, number: u64, held: &[bool]) {
        if let Some(question) = self.open.get_mut(&number).filter(|it| it.held.len() == held.len())
            && question.awaited.remove(&from)
        {
            question.held.iter_mut().zip(held).for_each(|(by_all, by_it)| *by_all &= by_it);
            self.sweep(node);
        }
    }

    /// Answers each question that is settled or overdue.
    pub fn sweep(&mut self, node: &mut Node) {
        let (now_ms, is_settled) = (node.now_ms(), |it: &Question| it.unsent.is_none() && it.awaited.is_empty());
        for (_, question) in self.open.extract_if(.., |_, it| is_settled(it) || now_ms >= it.until_ms) {
            let answers = question.held.iter().map(|is_held| *is_held && is_settled(&question)).collect();
            node.send(question.link, &Message::Assured { number: question.number, answers });
        }
    }
}
