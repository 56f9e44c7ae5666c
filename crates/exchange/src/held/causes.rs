//! Fetching and holding the causes of deferred suffixes, so that none depends on another node's disk.
//!
//! A tablet has the ancestors of its runs, with proofs. A whole-history node that must defer a suffix asks for the
//! lanes in which it lacks something, and shelves them before it says that the suffix is saved. They are never
//! admitted: nearly always their packs come, and they are dropped. If not, see [`crate::held::orphans`].

use crate::download::Purpose;
use crate::held::leftovers::Leftovers;
use crate::held::room::Waiting;
use crate::held::support::{Lanes, survey};
use crate::message::{ChainTip, Want};
use crate::upload::Recipe;
use crate::{Class, Exchange, Host, LaneRequest, LinkId, Problem, source};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, Pack, Role, Tip, WriterId};
use twinlaw_store::{Error, Source, Spool, Verified};

/// The causes of a suffix with more lanes than this may cost as much as the suffix, so their packs get a moment first.
const FEW_LANES: usize = 256;
const GRACE_MS: u64 = 300;
/// After this long, every tablet that comes is asked once, and not only one that hands the suffix over.
const ASK_ALL_MS: u64 = 3_000;
const ASKING_ALL_MAX: usize = 4;
/// More than this are a backlog, as after a split, and a survey compares each with all others. So each look takes only a
/// sample of those that are first in their lines.
const LACKING_MAX: usize = 256;
const SAMPLE: usize = 32;
/// How soon a connected tablet is asked again for what it did not give.
const ASK_AGAIN_MS: u64 = 10_000;
/// Limits on the causes that one tablet is giving, and on all that are held.
const ANSWER_BYTES_MAX: u64 = 256 << 20;
const ANSWER_SUFFIXES_MAX: u64 = 1_024;
const HELD_BYTES_MAX: u64 = 1 << 30;

/// What is known of the causes of one waiting suffix.
#[derive(Debug, Clone, Default)]
pub(crate) struct Support {
    /// Each is in the log or on the shelf. This stays true for as long as the suffix waits.
    pub is_held: bool,
    /// The tablets that were asked, and when.
    asked_ms: BTreeMap<WriterId, u64>,
    /// Its own writer has answered without them, or has gone on in another branch, and so has lost its disk.
    pub writer_lacks: bool,
    /// Some cause is taken to be on no disk, and all else in the suffix has been adopted.
    pub is_given_up: bool,
    /// When to look again, without asking anyone.
    survey_ms: u64,
}

impl Support {
    /// A tablet may still bring the cause, which ends this.
    pub fn is_stranded(&self) -> bool {
        self.is_given_up && !self.is_held
    }
}

#[derive(Default)]
struct Asking {
    /// The chains that the tablet has handed over, and that were not in the log.
    writers: BTreeSet<WriterId>,
    /// The suffixes that it is being asked about.
    batch: Vec<ChainTip>,
    pages: Vec<Lanes>,
    answers: Vec<Spool>,
    /// Its last answer did not come whole, or could not be shelved.
    failed: bool,
}

#[derive(Default)]
pub(crate) struct Causes {
    /// Unsealed suffixes of lanes. Each has all the ancestors of its runs that the log lacked.
    pub held: BTreeMap<Hash, Arc<Verified>>,
    links: BTreeMap<LinkId, Asking>,
    /// Suffixes that have long lacked a cause.
    lacking: Vec<ChainTip>,
    /// Jobs that rely on `held`. Nothing is dropped from it meanwhile.
    jobs: usize,
    /// Dropped causes are leaving the shelf. A job that put the same ones meanwhile would lose them.
    pub dropping: bool,
    pub leftovers: Leftovers,
}

/// Whether a suffix from the shelf is causes, and not packs.
pub(crate) fn is_causes(host: &dyn Host, spool: &Spool) -> bool {
    let mut has_runs = false;
    let mut is_unsealed =
        |pack: Pack| pack.seal().is_none() && (has_runs || pack.skim(|_, _, _| has_runs = true).is_ok());
    let mut packs = spool.packs().map(|bytes| Pack::parse(bytes.ok()?, host.identity().fleet()).ok());
    packs.all(|pack| pack.is_some_and(&mut is_unsealed)) && has_runs
}

fn shelve(host: &dyn Host, answers: Vec<Spool>) -> Result<Vec<Arc<Verified>>, Error> {
    let answers = answers.into_iter().filter(|answer| is_causes(host, answer));
    let causes = answers.map(|answer| host.store().verify(answer, Source::Peer).map(Arc::new));
    let causes = causes.collect::<Result<Vec<_>, _>>()?;
    host.store().shelf().put(&causes.iter().map(|it| &**it).collect::<Vec<_>>())?;
    Ok(causes)
}

fn lacks_support(waiting: &Waiting) -> bool {
    waiting.is_open() && !waiting.support.is_held
}

impl Causes {
    pub fn add_answer(&mut self, id: LinkId, answer: Spool) -> Result<(), Problem> {
        let held_bytes: u64 = self.held.values().map(|causes| causes.size_bytes() + causes.fact_bytes()).sum();
        let Some(Asking { answers, .. }) = self.links.get_mut(&id) else { return Ok(()) };
        let size_bytes = answer.len() + answers.iter().map(Spool::len).sum::<u64>();
        Error::check_limit("bytes of one tablet's causes", size_bytes, ANSWER_BYTES_MAX)
            .and(Error::check_limit("suffixes of one tablet's causes", answers.len() as u64 + 1, ANSWER_SUFFIXES_MAX))
            .and(Error::check_limit("bytes of held causes", held_bytes + size_bytes, HELD_BYTES_MAX))
            .map(|()| answers.push(answer))
            .map_err(|error| Problem::of_store(&error))
    }
}

impl Exchange {
    /// A tablet has handed over a tip of this chain that is not in the log.
    pub(crate) fn expect_causes(&mut self, id: LinkId, writer: WriterId) {
        if self.is_whole() && self.tablet_at(id).is_some() {
            self.held.causes.links.entry(id).or_default().writers.insert(writer);
        }
    }

    /// Whether the tablet on this link was asked for the causes of its chain through `tip`, and some are still lacking.
    pub(crate) fn was_left_unsupported(&self, id: LinkId, writer: WriterId, tip: Tip) -> bool {
        let Some(link) = self.links.get(&id) else { return false };
        let was_asked = |it: &Waiting| it.support.asked_ms.get(&link.peer.id()).is_some_and(|ms| *ms >= link.opened_ms);
        let mut lacking = self.held.room.line((writer, tip)).filter(|waiting| lacks_support(waiting)).peekable();
        lacking.peek().is_some() && lacking.all(was_asked)
    }

    /// Whether this node has all of the suffix that it can get from the tablet on this link, and that will not do.
    pub(crate) fn is_beyond_help(&self, id: LinkId, tip: ChainTip) -> bool {
        let has_answered = self.held.causes.links.get(&id).is_some_and(|asking| !asking.failed);
        has_answered && self.held.room.line(tip).all(|waiting| !waiting.is_open() || waiting.support.is_given_up)
    }

    /// Asks the tablet on this link for causes, if there are any to ask for. True until they are on the shelf.
    pub(crate) fn awaits_causes(&mut self, id: LinkId) -> bool {
        let (Some(tablet), false) = (self.tablet_at(id), self.held.room.is_empty()) else { return false };
        let (link, now_ms, asking) = (&self.links[&id], self.now.steady_ms, self.held.causes.links.get(&id));
        if asking.is_some_and(|asking| !asking.batch.is_empty()) {
            return true;
        }
        // A whole-history tablet has the causes' packs. Any other is asked at once, in case it does not come again.
        if !link.greeted || link.opening.comparing || (link.peer_whole && link.opening.owed > 0) {
            return false;
        }
        let asked_ms = |waiting: &Waiting| waiting.support.asked_ms.get(&tablet).copied();
        let is_due =
            |waiting: &Waiting| asked_ms(waiting).is_none_or(|ms| ms < link.opened_ms || ms + ASK_AGAIN_MS < now_ms);
        let handed =
            asking.into_iter().flat_map(|asking| &asking.writers).flat_map(|writer| self.held.room.of(*writer));
        let mut batch: BTreeMap<_, _> = handed.filter(|(_, it)| lacks_support(it) && is_due(it)).collect();
        let under_way = || self.held.causes.links.values().filter(|asking| !asking.batch.is_empty()).count();
        if !self.held.causes.lacking.is_empty() && under_way() < ASKING_ALL_MAX {
            let lacking = self.held.causes.lacking.iter().filter_map(|key| Some((key, self.held.room.get(key)?)));
            batch.extend(lacking.filter(|(_, it)| lacks_support(it) && asked_ms(it).is_none()));
        }
        let is_early = |it: &&Waiting| now_ms < it.since_ms + GRACE_MS && it.suffix().parts().nth(FEW_LANES).is_some();
        if batch.is_empty() || batch.values().any(is_early) || self.held.causes.dropping {
            return !batch.is_empty();
        }
        let batch: Vec<_> = batch.into_keys().copied().collect();
        self.held.causes.links.entry(id).or_default().batch = batch.clone();
        self.survey(batch, Vec::new(), move |exchange, pages| {
            let Some(asking) = exchange.held.causes.links.get_mut(&id) else { return };
            (asking.failed, asking.pages) = (pages.is_none(), pages.unwrap_or_default());
            exchange.on_causes_fetched(id, None);
        });
        true
    }

    /// Shelves `answers`, and notes which of `batch` have all their causes. `then` gets the lanes that the others lack,
    /// or none after an error.
    fn survey(
        &mut self,
        batch: Vec<ChainTip>,
        answers: Vec<Spool>,
        then: impl FnOnce(&mut Exchange, Option<Vec<Lanes>>) + Send + 'static,
    ) {
        let suffix = |key: ChainTip| Some((key, self.held.room.get(&key)?.suffix().clone()));
        let (keys, suffixes): (Vec<_>, Vec<_>) = batch.into_iter().filter_map(suffix).unzip();
        let supported = self.held.room.all().filter(|(_, waiting)| waiting.is_open() && waiting.support.is_held);
        let mut holders: Vec<_> =
            self.held.causes.held.values().chain(supported.map(|(_, it)| it.suffix())).cloned().collect();
        let work = move |host: &dyn Host| match shelve(host, answers) {
            Ok(new) => {
                holders.extend(new.iter().cloned());
                (new, survey(host, &suffixes, holders))
            }
            Err(error) => (Vec::new(), Err(error)),
        };
        self.held.causes.jobs += 1;
        self.job(Class::Heavy, work, move |exchange, (new, survey)| {
            exchange.held.causes.jobs -= 1;
            new.into_iter().for_each(|causes| exchange.hold_causes(causes));
            let survey = survey.inspect_err(|error| tracing::warn!(%error, "a suffix's causes cannot be held")).ok();
            for (key, is_held) in keys.iter().zip(survey.iter().flat_map(|survey| &survey.supported)) {
                exchange.held.room.get_mut(key).into_iter().for_each(|waiting| waiting.support.is_held |= is_held);
            }
            then(exchange, survey.map(|survey| survey.lacking));
        });
    }

    /// Ticks are judged against causes too, so a plant releases no part while they show a failure for it.
    pub(crate) fn hold_causes(&mut self, causes: Arc<Verified>) {
        if !self.is_whole() {
            // The work list changed meanwhile, and a work-list tablet admits lanes.
            self.reread(causes.id());
        } else if !self.held.causes.held.contains_key(&causes.id()) {
            self.held.room.by_part.add(&causes);
            self.held.causes.held.insert(causes.id(), causes);
        }
    }

    /// Asks for the next page of lanes, or shelves what has come.
    pub(crate) fn on_causes_fetched(&mut self, id: LinkId, problem: Option<Problem>) {
        let Some(asking) = self.held.causes.links.get_mut(&id) else { return };
        problem
            .iter()
            .for_each(|problem| tracing::warn!(%problem, "a tablet did not give the causes it was asked for"));
        asking.failed |= problem.is_some();
        if let Some(page) = asking.pages.pop().filter(|_| problem.is_none() && self.links.contains_key(&id)) {
            self.download(id, Want::Causes(page), Purpose::Causes);
            return;
        }
        let (batch, answers) = (asking.batch.clone(), std::mem::take(&mut asking.answers));
        match answers.is_empty() {
            true => self.end_asking(id),
            false => self.survey(batch, answers, move |exchange, lacking| {
                exchange.held.causes.links.entry(id).and_modify(|asking| asking.failed |= lacking.is_none());
                exchange.end_asking(id);
            }),
        }
    }

    fn end_asking(&mut self, id: LinkId) {
        let tablet = self.tablet_at(id);
        let Some(asking) = self.held.causes.links.get_mut(&id) else { return };
        for key in std::mem::take(&mut asking.batch) {
            let Some((tablet, Waiting { support, .. })) = tablet.zip(self.held.room.get_mut(&key)) else { continue };
            support.asked_ms.insert(tablet, self.now.steady_ms);
            support.writer_lacks |= tablet == key.0 && !asking.failed && !support.is_held;
        }
        self.owed.stir(id);
    }

    /// Lets links go on that were held up by a grace, or whose suffixes have been admitted meanwhile.
    pub(crate) fn sweep_askings(&mut self) {
        self.held.causes.links.retain(|id, asking| {
            let waits = |writer: &WriterId| self.held.room.of(*writer).next().is_some();
            if !asking.batch.is_empty() || asking.writers.iter().any(waits) {
                self.owed.stir(*id);
            }
            asking.writers.retain(|writer| waits(writer) || self.owed.has(*writer, *id));
            !asking.batch.is_empty() || (!asking.writers.is_empty() && self.links.contains_key(id))
        });
    }

    /// Looks again at the suffixes that have long lacked a cause, and drops the causes that none needs.
    pub(crate) fn tend_causes(&mut self) {
        let now_ms = self.now.steady_ms;
        let if_old = |(key, it): (&ChainTip, &Waiting)| {
            (lacks_support(it) && now_ms >= it.since_ms + ASK_ALL_MS).then_some(*key)
        };
        self.held.causes.lacking = self.held.room.all().filter_map(if_old).collect();
        if self.held.causes.lacking.len() > LACKING_MAX {
            self.held.causes.lacking = self.rng.choose_multiple(self.held.room.heads().filter_map(if_old), SAMPLE);
        }
        if !self.held.causes.lacking.is_empty() {
            self.link_ids(|link| !link.mesh).into_iter().for_each(|id| self.owed.stir(id));
        }
        if self.held.causes.jobs > 0 || self.held.causes.dropping || !self.has_started() {
            return;
        }
        let mut due = self.held.causes.lacking.clone();
        due.retain(|key| {
            let Waiting { support, since_ms, .. } = self.held.room.get_mut(key).expect("it was just listed");
            let is_due = now_ms >= support.survey_ms;
            support.survey_ms = if is_due { now_ms + (now_ms - *since_ms) / 4 } else { support.survey_ms };
            is_due
        });
        if self.held.causes.links.values().all(|asking| asking.batch.is_empty()) {
            self.drop_causes();
        }
        if !due.is_empty() {
            self.survey(due, Vec::new(), |_, _| {});
        }
    }

    /// The answer to a want of causes: the lanes in the log, and any that a whole-history tablet holds as causes itself.
    pub(crate) fn causes_for(&self, lanes: Lanes) -> Recipe {
        let lanes: BTreeMap<_, _> = lanes.into_iter().filter(|_| self.role == Role::Tablet).collect();
        let held = self.held.causes.held.values().filter(|causes| lanes.keys().any(|part| causes.touches(part)));
        let (host, held): (_, Vec<_>) = (self.host.clone(), held.map(|causes| causes.id()).collect());
        let request = |(part, theirs)| LaneRequest { part, theirs, ..LaneRequest::default() };
        let requests: Vec<_> = lanes.into_iter().map(request).collect();
        Box::new(move || match host.excerpt(&host.store().snapshot(), &requests, &mut Default::default()) {
            Ok((spool, _unproven)) => {
                Box::new(source::spool(Arc::new(spool)).chain(source::shelf(host.clone(), held.clone())))
            }
            Err(reason) => Box::new(std::iter::once(Err(std::io::Error::other(reason).into()))),
        })
    }
}
