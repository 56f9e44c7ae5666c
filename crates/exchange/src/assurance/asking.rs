//! A tablet's side. It asks on the links to plants that it has anyway, and opens none.

use super::{QUESTION_THINGS_MAX, Thing};
use crate::message::{ChainTip, Message};
use crate::tablet::Carrier;
use crate::{LinkId, Node, Notice};
use std::collections::BTreeMap;
use twinlaw_history::{PhotoId, Role, Tip, WriterId};

/// Until some are assured, a question has only so many. In a fleet of one plant none ever is.
const TRIAL_THINGS: usize = 64;
/// The most questions that one sync waits for.
const SYNC_QUESTIONS_MAX: u32 = 3;
/// What was not assured is asked about again after this long, and after twice as long each time that nothing comes of it.
const AGAIN_MS: u64 = 1_000;
const DOUBLINGS_MAX: u32 = 6;
const UNASKED: &str = "an assurance came unasked";
/// The numbers of a question for the budget, and of one about carried shifts.
const OF_BUDGET: u64 = 0;
const OF_CARRIED: u64 = 1;

/// The carried shifts that one link's plant has called safe, or adopts. They are let go once it has assured the tablet of them.
#[derive(Default)]
struct Carried {
    /// By the end of a stretch, what must be assured of it, in order.
    due: BTreeMap<ChainTip, Vec<Thing>>,
    asked: Vec<Asked>,
}

struct Asked {
    /// None for a photo, and for a seal that a photo has overtaken.
    seal: Option<ChainTip>,
    /// Otherwise it counts only with all that is before it in its stretch.
    is_first: bool,
}

#[derive(Default)]
pub(crate) struct Asking {
    carried: BTreeMap<LinkId, Carried>,
    due: Vec<Thing>,
    /// They are due again once no others are.
    denied: Vec<Thing>,
    question: Option<(LinkId, Vec<Thing>)>,
    /// The link of the last question, and how many it has had.
    asked_on: Option<(LinkId, u32)>,
    was_assured: bool,
    vain_rounds: u32,
    rested_ms: u64,
}

impl Asking {
    /// These take the place of all earlier ones.
    pub fn set(&mut self, node: &mut Node, mut things: Vec<Thing>) {
        node.rng().shuffle(&mut things);
        (self.due, self.denied) = (things, Vec::new());
        self.sweep(node);
    }

    /// Each of these `shifts` may go once it is assured with its photos, and those before it are. A seal that plants hold
    /// speaks for its whole chain, and one that they adopt only for itself.
    pub fn on_safe(&mut self, id: LinkId, writer: WriterId, shifts: Vec<(Tip, Vec<PhotoId>)>) {
        let Some(&(last, _)) = shifts.last() else { return };
        let things =
            |(tip, photos): (_, Vec<_>)| photos.into_iter().map(Thing::Photo).chain([Thing::Seal { writer, tip }]);
        self.carried.entry(id).or_default().due.insert((writer, last), shifts.into_iter().flat_map(things).collect());
    }

    /// What plants have called safe of this chain was without them.
    pub fn on_photos_came(&mut self, writer: WriterId) {
        for Carried { due, asked } in self.carried.values_mut() {
            due.retain(|(of, _), _| *of != writer);
            asked.iter_mut().for_each(|asked| _ = asked.seal.take_if(|(of, _)| *of == writer));
        }
    }

    /// Asks the peer, if that is a plant and a question is due. Returns whether the link has one open.
    pub fn ask(&mut self, node: &mut Node, carrier: &Carrier, id: LinkId) -> bool {
        self.ask_about_carried(node, carrier, id) | self.ask_for_budget(node, carrier, id)
    }

    fn ask_about_carried(&mut self, node: &mut Node, carrier: &Carrier, id: LinkId) -> bool {
        let Some(Carried { due, asked }) = self.carried.get_mut(&id) else { return false };
        if asked.is_empty() && !due.is_empty() {
            let mut things = Vec::new();
            while things.len() < QUESTION_THINGS_MAX
                && let Some((_, stretch)) = due.pop_first()
            {
                for (index, thing) in stretch.into_iter().take(QUESTION_THINGS_MAX - things.len()).enumerate() {
                    let seal = if let Thing::Seal { writer, tip } = thing { Some((writer, tip)) } else { None };
                    asked.push(Asked { seal, is_first: index == 0 });
                    things.push(thing);
                }
            }
            node.send(id, &Message::AreAssured { number: OF_CARRIED, things, plants: carrier.known_plants(node) });
        }
        !asked.is_empty()
    }

    fn ask_for_budget(&mut self, node: &mut Node, carrier: &Carrier, id: LinkId) -> bool {
        let Some(link) = node.link(id).filter(|link| link.peer.role() == Role::Plant) else { return false };
        let count = self.asked_on.filter(|(asked, _)| *asked == id && link.once).map_or(0, |(_, count)| count);
        if self.is_due(node) && count < SYNC_QUESTIONS_MAX {
            if self.due.is_empty() {
                self.due = std::mem::take(&mut self.denied);
            }
            let most = if self.was_assured { QUESTION_THINGS_MAX } else { TRIAL_THINGS };
            let things = self.due.split_off(self.due.len().saturating_sub(most));
            node.send(
                id,
                &Message::AreAssured { number: OF_BUDGET, things: things.clone(), plants: carrier.known_plants(node) },
            );
            (self.question, self.asked_on) = (Some((id, things)), Some((id, count + 1)));
        }
        self.question.as_ref().is_some_and(|(asked, _)| *asked == id)
    }

    fn is_due(&self, node: &Node) -> bool {
        self.question.is_none() && node.now_ms() >= self.rested_ms && self.due.len() + self.denied.len() > 0
    }

    /// Returns the seals through which carried chains may be let go.
    pub fn on_answer(
        &mut self,
        node: &mut Node,
        id: LinkId,
        number: u64,
        answers: &[bool],
    ) -> Result<Vec<ChainTip>, &'static str> {
        if number == OF_BUDGET {
            return self.on_answer_for_budget(node, id, answers).map(|()| Vec::new());
        }
        let carried = self.carried.get_mut(&id).filter(|it| it.asked.len() == answers.len()).ok_or(UNASKED)?;
        node.stir(id);
        let (mut is_assured, mut through) = (true, Vec::new());
        for (asked, answer) in carried.asked.drain(..).zip(answers) {
            is_assured = *answer && (is_assured || asked.is_first);
            through.extend(asked.seal.filter(|_| is_assured));
        }
        Ok(through)
    }

    fn on_answer_for_budget(&mut self, node: &mut Node, id: LinkId, answers: &[bool]) -> Result<(), &'static str> {
        let question = self.question.take_if(|(asked, things)| *asked == id && things.len() == answers.len());
        let mut assured = Vec::new();
        for (thing, is_assured) in question.ok_or(UNASKED)?.1.into_iter().zip(answers) {
            if *is_assured { &mut assured } else { &mut self.denied }.push(thing);
        }
        self.was_assured = !assured.is_empty();
        self.vain_rounds = if self.was_assured { 0 } else { DOUBLINGS_MAX.min(self.vain_rounds + 1) };
        if !self.was_assured || (self.due.is_empty() && !self.denied.is_empty()) {
            self.rested_ms = node.now_ms() + (AGAIN_MS << self.vain_rounds);
        }
        if self.was_assured {
            node.notify(Notice::Assured(assured));
        }
        node.stir(id);
        Ok(())
    }

    pub fn sweep(&mut self, node: &mut Node) {
        self.carried.retain(|id, _| node.link(*id).is_some());
        let unanswered = self.question.take_if(|(id, _)| node.link(*id).is_none());
        self.due.extend(unanswered.into_iter().flat_map(|(_, things)| things));
        if self.is_due(node) {
            node.link_ids(|link| link.peer.role() == Role::Plant).into_iter().for_each(|id| node.stir(id));
        }
    }
}
