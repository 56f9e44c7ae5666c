//! A plant's side. To another plant it answers for its own log, and to a tablet for those of its *sureties* too.

use super::{QUESTION_PLANTS_MAX, QUESTION_THINGS_MAX, Thing};
use crate::held::Held;
use crate::message::Message;
use crate::photo::Holders;
use crate::roster::Roster;
use crate::{Class, Host, LinkId, Node, Notice, Patience};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::WriterId;
use twinlaw_store::{Missing, Snapshot, Verified};

/// A tablet whose plant has not heard all sureties by then is assured of nothing.
const WAIT_MS: u64 = 2_000;

type Adopted = BTreeMap<Thing, Arc<Verified>>;

struct Question {
    link: LinkId,
    /// The asker's number for it.
    number: u64,
    /// What sureties are asked, each with the index of the thing that needs it. None until this plant has looked.
    needed: Option<Vec<(usize, Thing)>>,
    /// The sureties have yet to be chosen.
    is_unsent: bool,
    /// For each thing, whether all who have answered hold it.
    held: Vec<bool>,
    awaited: BTreeSet<LinkId>,
    until_ms: u64,
}

#[derive(Default)]
pub(crate) struct Telling {
    begun: u64,
    open: BTreeMap<u64, Question>,
}

/// The ticks that have the runs of an adopted suffix. A plant that was away has those, and has never seen the suffix.
fn adopters(log: &Snapshot, suffix: &Verified) -> twinlaw_store::Result<Option<BTreeSet<Thing>>> {
    let mut ticks = BTreeSet::new();
    for part in suffix.parts() {
        let Ok(runs) = suffix.runs(part) else { return Ok(None) };
        for run in runs {
            let holder = log.holder(&Missing::Entry { part: part.to_owned(), position: run.last() })?;
            let Some((writer, tip)) = holder else { return Ok(None) };
            ticks.insert(Thing::Seal { writer, tip });
        }
    }
    Ok(Some(ticks))
}

/// For each thing that this plant has, what another must have for that.
fn look_up(
    host: &dyn Host,
    things: &[Thing],
    adopted: &Adopted,
    at_two_sites: &BTreeSet<Thing>,
) -> Vec<Option<BTreeSet<Thing>>> {
    let log = host.store().snapshot();
    let holders = |thing: &Thing| match (adopted.get(thing), *thing) {
        (Some(suffix), _) => adopters(&log, suffix).unwrap_or_else(|error| {
            tracing::debug!(%error, "gives no assurance of an adopted shift that it cannot look up");
            None
        }),
        (None, _) if at_two_sites.contains(thing) => Some(BTreeSet::new()),
        (None, Thing::Seal { writer, tip }) => log.holds_seal(writer, tip).is_yes().then(|| [*thing].into()),
        (None, Thing::Photo(photo)) => log.holds_photo(photo).is_yes().then(|| [*thing].into()),
    };
    // The index still lists what damage has taken.
    let is_sound = host.store().damage().is_empty();
    things.iter().map(|thing| is_sound.then(|| holders(thing))?).collect()
}

impl Telling {
    pub fn on_question(
        &mut self,
        node: &mut Node,
        (roster, held, holders): (&Roster, &Held, &Holders),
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
        let adopted = |thing: &Thing| match *thing {
            Thing::Seal { writer, tip } => Some((*thing, held.adopted((writer, tip))?.clone())),
            Thing::Photo(_) => None,
        };
        let (knows_all, adopted) = (plants.iter().all(is_known), things.iter().filter_map(adopted).collect());
        // A photo's second copy need not be at a surety.
        let is_at_two_sites = |thing: &Thing| matches!(thing, Thing::Photo(id) if holders.is_at_two_sites(node, *id));
        let at_two_sites = things.iter().copied().filter(is_at_two_sites).collect();
        self.begun += 1;
        let (own, awaited, held) = (self.begun, BTreeSet::new(), vec![knows_all; things.len()]);
        let until_ms = node.now_ms() + WAIT_MS;
        self.open.insert(own, Question { link, number, needed: None, is_unsent: is_tablets, held, awaited, until_ms });
        node.read_within(
            (Class::Bulk, Patience::Short),
            move |host| look_up(host, &things, &adopted, &at_two_sites),
            move |telling: &mut Self, node, found| telling.on_looked_up(node, own, found),
        );
        Ok(())
    }

    fn on_looked_up(&mut self, node: &mut Node, number: u64, found: Vec<Option<BTreeSet<Thing>>>) {
        let Some(question) = self.open.get_mut(&number) else { return };
        let needed = question.needed.insert(Vec::new());
        for (index, holders) in found.into_iter().enumerate() {
            let holders = holders.filter(|it| needed.len() + it.len() <= QUESTION_THINGS_MAX);
            question.held[index] &= holders.is_some();
            needed.extend(holders.into_iter().flatten().map(|thing| (index, thing)));
        }
        if question.is_unsent {
            node.notify(Notice::SuretiesWanted);
        }
        self.sweep(node);
    }

    /// Puts each tablet's question that waits for that to the plants on these links. With none, nothing is assured.
    pub fn ask(&mut self, node: &mut Node, sureties: &[LinkId]) {
        for (number, question) in &mut self.open {
            let Some(needed) = question.needed.as_ref().filter(|_| std::mem::take(&mut question.is_unsent)) else {
                continue;
            };
            let things = needed.iter().map(|(_, thing)| *thing).collect();
            question.held.iter_mut().for_each(|is_held| *is_held &= !sureties.is_empty());
            question.awaited.extend(sureties);
            let message = Message::AreAssured { number: *number, things, plants: Vec::new() };
            sureties.iter().for_each(|link| node.send(*link, &message));
        }
        self.sweep(node);
    }

    pub fn on_answer(&mut self, node: &mut Node, from: Option<LinkId>, number: u64, held: &[bool]) {
        if let Some(question) = self.open.get_mut(&number)
            && let Some(needed) = question.needed.as_ref().filter(|it| it.len() == held.len())
            && from.is_some_and(|link| question.awaited.remove(&link))
        {
            needed.iter().zip(held).for_each(|((index, _), by_it)| question.held[*index] &= by_it);
            self.sweep(node);
        }
    }

    /// Answers each question that is settled or overdue.
    pub fn sweep(&mut self, node: &mut Node) {
        let (now_ms, is_settled) =
            (node.now_ms(), |it: &Question| it.needed.is_some() && !it.is_unsent && it.awaited.is_empty());
        for (_, question) in self.open.extract_if(.., |_, it| is_settled(it) || now_ms >= it.until_ms) {
            let answers = question.held.iter().map(|is_held| *is_held && is_settled(&question)).collect();
            node.send(question.link, &Message::Assured { number: question.number, answers });
        }
    }
}
