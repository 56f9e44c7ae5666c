//! A carrier takes the causes of its suffixes from a whole-history tablet's loose lanes.
//!
//! Those are on that tablet's shelf, so its answer to a work list leaves them out. The carrier admits them, as it does any
//! lanes, and gives them to a plant from its log.

use super::causes::pages;
use super::loose::is_causes;
use super::survey::Lanes;
use super::{Event, Held};
use crate::transfer::message::Want;
use crate::{Admit, Class, Host, LinkId, Node, Problem, WorkList};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::{Error, Source, Spool, Verified};

/// What is left to ask on one link.
#[derive(Default)]
pub(super) struct Asking {
    suffixes: Vec<Hash>,
    pages: Vec<Lanes>,
}

/// The wants for the lanes of those suffixes whose entries the log lacks.
fn wants(host: &dyn Host, suffixes: Vec<Hash>) -> Result<Vec<Lanes>, Error> {
    let (store, mut parts) = (host.store(), BTreeSet::new());
    for id in suffixes {
        let Some(spool) = store.shelf().load(id)? else { continue };
        let suffix = store.verify(spool, Source::Peer)?;
        if !store.snapshot().holds_entries(&suffix).known()? {
            parts.extend(suffix.parts().map(str::to_owned));
        }
    }
    pages(host, parts.iter().collect())
}

/// A part on the list in which these lanes have a new run, whose tick or shift may have more for that list.
fn halved<'a>(host: &dyn Host, list: &WorkList, lanes: &'a Verified) -> Result<Option<&'a str>, Error> {
    let log = host.store().snapshot();
    for part in lanes.parts().filter(|part| list.could_halve(part)) {
        for run in lanes.runs(part)? {
            if log.run_ending_with(part, run.last())?.is_none() {
                return Ok(Some(part));
            }
        }
    }
    Ok(None)
}

fn admit(host: &dyn Host, answers: Vec<Spool>) -> Result<(), Problem> {
    let (list, of_store, mut waiting) = (host.work_list(), |error| Problem::of_store(&error), Vec::new());
    for answer in answers.into_iter().filter(|answer| *list != WorkList::All && is_causes(host, answer)) {
        let lanes = host.store().verify(answer, Source::Peer).map_err(of_store)?;
        if let Some(part) = halved(host, &list, &lanes).map_err(of_store)? {
            return Err(Problem::deferred(format!(
                "they are in part {part:?}, and could show half of an order or shift here: sync that tablet with a plant"
            )));
        }
        if !host.store().snapshot().holds_entries(&lanes).known().map_err(of_store)? {
            waiting.push(Arc::new(lanes));
        }
    }
    // One may build on another.
    while !waiting.is_empty() {
        let (tried, mut problem) = (std::mem::take(&mut waiting), None);
        for (lanes, outcome) in tried.iter().zip(host.admit(&tried).map_err(Problem::Deferred)?) {
            match outcome {
                Admit::Admitted { .. } | Admit::Known => {}
                Admit::Refused(refusal) => return Err(Problem::Refused(refusal.to_string())),
                Admit::Deferred(missing) => {
                    waiting.push(lanes.clone());
                    problem = Some(Problem::missing(&missing));
                }
            }
        }
        problem.filter(|_| waiting.len() == tried.len()).map_or(Ok(()), Err)?;
    }
    Ok(())
}

impl Held {
    pub fn fetch_carried_causes(&mut self, node: &mut Node, id: LinkId, suffixes: Vec<Hash>) {
        let is_idle = !self.awaits_carried_causes(id);
        self.carried.entry(id).or_default().suffixes.extend(suffixes);
        if is_idle {
            self.ask_for_carried(node, id, Ok(()));
        }
    }

    /// Whether the exchange on this link must stay open for them.
    pub fn awaits_carried_causes(&self, id: LinkId) -> bool {
        self.carried.contains_key(&id)
    }

    fn ask_for_carried(&mut self, node: &mut Node, id: LinkId, so_far: Result<(), Problem>) {
        let asking = self.carried.get_mut(&id).expect("it stays until it ends here");
        let goes_on = so_far.is_ok() && node.links().contains_key(&id);
        if let Some(page) = asking.pages.pop().filter(|_| goes_on) {
            return self.events.push(Event::Want(id, Want::Causes(page)));
        }
        let suffixes = std::mem::take(&mut asking.suffixes);
        if goes_on && !suffixes.is_empty() {
            let then = move |held: &mut Self, node: &mut Node, pages: Result<_, Error>| {
                let found = pages.map(|pages| held.carried.entry(id).or_default().pages = pages);
                held.ask_for_carried(node, id, found.map_err(|error| Problem::of_store(&error)));
            };
            return node.job(Class::Bulk, |host| wants(host, suffixes), then);
        }
        if let Err(problem) = so_far {
            let reason = format!("causes that only the other tablet may have are not saved: {problem}");
            node.note_problem(id, &Problem::deferred(reason));
        }
        self.carried.remove(&id);
        node.stir(id);
    }

    pub(super) fn on_carried_causes(
        &mut self,
        node: &mut Node,
        id: LinkId,
        answers: Vec<Spool>,
        problem: Option<Problem>,
    ) {
        node.job(
            Class::Bulk,
            |host| admit(host, answers),
            move |held: &mut Self, node, admitted| {
                held.ask_for_carried(node, id, problem.map_or(admitted, Err));
            },
        );
    }
}
