//! Finding out whether a missing pack is gone for good.
//!
//! It is gone once its writer has said that it lacks the pack, and after that every plant has. The order matters: a
//! tablet may hand its pack to a plant that has just denied it, and then lose its disk. A plant may do the same, so the
//! plants' denials count only if no link to a plant has opened since. No amount of waiting stands in for an answer.
//!
//! A denial counts only once this plant has all that the other has of that writer's chain. The missing pack may be gone
//! while one before it is still on its way, and an adoption would step over that.
//!
//! A plant asks others only after the writer has denied, so its question also tells them that. A tablet may never meet them.

use super::survey::Lack;
use crate::LinkId;
use crate::message::ChainTip;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::WriterId;
use twinlaw_store::Missing;

/// The packs that one question names.
pub(super) const ASKED_MAX: usize = 4_096;
/// Past this many, what other plants have told is forgotten.
const HEARD_MAX: usize = 100_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Its writer is no plant, and has not denied it.
    Writer,
    /// The plants on these links have denied it.
    Plants(BTreeSet<LinkId>),
    /// The plants on these links know that its writer has denied it.
    Gone(BTreeSet<LinkId>),
}

/// Whom a question is for.
#[derive(Debug, Clone, Copy)]
pub(super) enum Party {
    Tablet(WriterId),
    Plant,
}

#[derive(Default)]
struct Question {
    /// What has been asked and not answered.
    open: Option<Vec<Lack>>,
    /// A plant's answer, and those of its tips that this one has yet to admit.
    uncounted: Option<(Vec<bool>, Vec<ChainTip>)>,
    rest_ms: u64,
}

#[derive(Default)]
pub(super) struct Inquiry {
    doubts: BTreeMap<Lack, Doubt>,
    /// What other plants have asked about. This one may find that it lacks the same only later.
    heard: BTreeSet<(WriterId, Missing)>,
    plants: BTreeSet<LinkId>,
    questions: BTreeMap<LinkId, Question>,
}

impl Inquiry {
    /// These are the missing packs now. What is known of them stays.
    pub fn set_lacks<'a>(&mut self, lacks: impl Iterator<Item = &'a Lack>) {
        let fresh = |lack: &Lack| if lack.is_plants { Doubt::Plants(BTreeSet::new()) } else { Doubt::Writer };
        let known = |lack: &Lack| self.doubts.get(lack).cloned().unwrap_or_else(|| fresh(lack));
        self.doubts = lacks.map(|lack| (lack.clone(), known(lack))).collect();
    }

    pub fn doubt(&self, lack: &Lack) -> Option<&Doubt> {
        self.doubts.get(lack)
    }

    pub fn is_gone(&self, lack: &Lack) -> bool {
        matches!(self.doubts.get(lack), Some(Doubt::Gone(_)))
    }

    pub fn is_denied_by_writer(&self, lack: &Lack) -> bool {
        self.doubts.get(lack).is_some_and(|doubt| *doubt != Doubt::Writer)
    }

    /// Another plant asks about these, so their writers have denied them.
    pub fn on_asked(&mut self, packs: &[(WriterId, Missing)]) {
        if self.heard.len() > HEARD_MAX {
            self.heard.clear();
        }
        self.heard.extend(packs.iter().cloned());
    }

    pub fn is_empty(&self) -> bool {
        self.doubts.is_empty()
    }

    /// These are the links to plants now, and those for which `is_up` holds are all the links.
    pub fn set_links(&mut self, plants: BTreeSet<LinkId>, is_up: impl Fn(&LinkId) -> bool) {
        if !plants.is_subset(&self.plants) {
            for doubt in self.doubts.values_mut() {
                match doubt {
                    Doubt::Plants(denied) => denied.clear(),
                    Doubt::Gone(told) => told.retain(|link| plants.contains(link)),
                    Doubt::Writer => {}
                }
            }
            let to_plants = self.questions.iter_mut().filter(|(link, _)| self.plants.contains(link));
            to_plants.filter_map(|(_, question)| question.open.as_mut()).for_each(Vec::clear);
        }
        self.plants = plants;
        self.questions.retain(|link, _| is_up(link));
    }

    /// What to ask on this link now, if anything.
    pub fn question(&mut self, link: LinkId, party: Party, now_ms: u64) -> Option<Vec<(WriterId, Missing)>> {
        if self.questions.get(&link).is_some_and(|it| it.open.is_some() || now_ms < it.rest_ms) {
            return None;
        }
        let asked: Vec<_> = match party {
            Party::Tablet(writer) => {
                let what = Missing::Seal { writer: WriterId([0; 32]), tip: crate::level::FIRST_TIP };
                let theirs = self.doubts.range(Lack { writer, is_plants: false, what }..);
                let theirs = theirs.take_while(|(lack, _)| lack.writer == writer);
                theirs.filter(|(_, doubt)| **doubt == Doubt::Writer).take(ASKED_MAX).collect()
            }
            Party::Plant => {
                let is_open =
                    |doubt: &Doubt| matches!(doubt, Doubt::Plants(done) | Doubt::Gone(done) if !done.contains(&link));
                self.doubts.iter().filter(|(_, doubt)| is_open(doubt)).take(ASKED_MAX).collect()
            }
        };
        asked.first()?;
        self.questions.entry(link).or_default().open = Some(asked.iter().map(|(lack, _)| (*lack).clone()).collect());
        Some(asked.iter().map(|(lack, _)| (lack.writer, lack.what.clone())).collect())
    }

    pub fn is_asking(&self, link: LinkId) -> bool {
        self.questions.get(&link).is_some_and(|question| question.open.is_some())
    }

    pub fn on_plant_answer(&mut self, link: LinkId, denied: Vec<bool>, tips: Vec<ChainTip>) {
        self.questions.entry(link).and_modify(|question| question.uncounted = Some((denied, tips)));
    }

    /// Counts the answers of the plants whose tips are all in the log by now.
    pub fn count_plant_answers(&mut self, is_logged: impl Fn(ChainTip) -> bool, again_ms: u64) {
        let is_due = |(_, tips): &mut (_, Vec<_>)| {
            tips.retain(|tip| !is_logged(*tip));
            tips.is_empty()
        };
        let due = self.questions.iter_mut().filter_map(|(link, it)| Some((*link, it.uncounted.take_if(is_due)?.0)));
        for (link, denied) in Vec::from_iter(due) {
            self.on_answer(link, &denied, again_ms);
        }
    }

    /// `denied` says for each pack in the question whether the peer lacks it. It is asked about the others at `again_ms`.
    pub fn on_answer(&mut self, link: LinkId, denied: &[bool], again_ms: u64) {
        let Some(question) = self.questions.get_mut(&link) else { return };
        question.rest_ms = if denied.contains(&false) { again_ms } else { 0 };
        let is_plant = self.plants.contains(&link);
        for (lack, _) in question.open.take().into_iter().flatten().zip(denied).filter(|(_, denied)| **denied) {
            match self.doubts.get_mut(&lack) {
                Some(doubt @ Doubt::Writer) if !is_plant => *doubt = Doubt::Plants(BTreeSet::new()),
                Some(Doubt::Plants(done) | Doubt::Gone(done)) if is_plant => _ = done.insert(link),
                _ => {}
            }
        }
    }

    /// Draws what follows from the answers so far. `has_all_plants` says that no plant is without a link. A pack
    /// `may_be_unseen` if it may be where nobody has looked.
    pub fn conclude(
        &mut self,
        has_all_plants: bool,
        is_revoked: impl Fn(WriterId) -> bool,
        may_be_unseen: impl Fn(&Lack) -> bool,
    ) {
        for (lack, doubt) in &mut self.doubts {
            if *doubt == Doubt::Writer
                && (is_revoked(lack.writer) || self.heard.contains(&(lack.writer, lack.what.clone())))
            {
                *doubt = Doubt::Plants(BTreeSet::new());
            }
            if matches!(doubt, Doubt::Plants(denied) if has_all_plants && self.plants.is_subset(denied))
                && !may_be_unseen(lack)
            {
                *doubt = Doubt::Gone(self.plants.clone());
            }
        }
    }

    /// An operator says that what these writers lost is gone for good.
    pub fn give_up(&mut self, writers: &BTreeSet<WriterId>) {
        let theirs = self.doubts.iter_mut().filter(|(lack, _)| writers.contains(&lack.writer));
        let open = theirs.filter(|(_, doubt)| !matches!(doubt, Doubt::Gone(_)));
        open.for_each(|(_, doubt)| *doubt = Doubt::Gone(BTreeSet::new()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::PlanId;

    const TABLET: WriterId = WriterId([1; 32]);
    const NORTH: LinkId = LinkId(1);
    const SOUTH: LinkId = LinkId(2);
    const VISIT: LinkId = LinkId(3);

    fn about(is_plants: bool) -> (Inquiry, Lack) {
        let (mut inquiry, what) = (Inquiry::default(), Missing::Plan(PlanId([0; 32])));
        let lack = Lack { writer: TABLET, is_plants, what };
        inquiry.set_lacks([&lack].into_iter());
        inquiry.set_links([NORTH, SOUTH].into(), |_| true);
        (inquiry, lack)
    }

    fn deny(inquiry: &mut Inquiry, link: LinkId, party: Party) {
        assert_eq!(inquiry.question(link, party, 0).unwrap().len(), 1);
        inquiry.on_answer(link, &[true], 0);
    }

    fn is_gone(inquiry: &mut Inquiry, lack: &Lack) -> bool {
        inquiry.conclude(true, |_| false, |_| false);
        inquiry.is_gone(lack)
    }

    #[test]
    fn plants_are_asked_only_after_the_writer_and_all_must_deny() {
        let (mut inquiry, lack) = about(false);
        assert_eq!(inquiry.question(NORTH, Party::Plant, 0), None);
        assert_eq!(inquiry.question(VISIT, Party::Tablet(WriterId([0; 32])), 0), None);
        deny(&mut inquiry, VISIT, Party::Tablet(TABLET));
        deny(&mut inquiry, NORTH, Party::Plant);
        assert!(!is_gone(&mut inquiry, &lack));
        deny(&mut inquiry, SOUTH, Party::Plant);
        inquiry.conclude(false, |_| false, |_| false);
        inquiry.conclude(true, |_| false, |_| true);
        assert!(!inquiry.is_gone(&lack), "a plant has no link, or this one may have the pack");
        assert!(is_gone(&mut inquiry, &lack));
    }

    #[test]
    fn a_plant_that_comes_back_voids_the_denials_and_the_open_questions_from_before() {
        let (mut inquiry, lack) = about(true);
        deny(&mut inquiry, NORTH, Party::Plant);
        inquiry.question(SOUTH, Party::Plant, 0).unwrap();
        inquiry.set_links([NORTH, SOUTH, LinkId(4)].into(), |_| true);
        inquiry.on_answer(SOUTH, &[true], 0);
        deny(&mut inquiry, LinkId(4), Party::Plant);
        assert_eq!(inquiry.doubt(&lack), Some(&Doubt::Plants([LinkId(4)].into())));
    }

    #[test]
    fn a_peer_that_may_have_the_pack_is_asked_again_after_a_rest() {
        let (mut inquiry, _) = about(true);
        inquiry.question(NORTH, Party::Plant, 0).unwrap();
        assert_eq!(inquiry.question(NORTH, Party::Plant, 500), None, "one question at a time");
        inquiry.on_answer(NORTH, &[false], 100);
        assert_eq!(inquiry.question(NORTH, Party::Plant, 99), None);
        assert!(inquiry.question(NORTH, Party::Plant, 100).is_some());
    }
}
