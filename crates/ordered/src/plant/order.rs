//! An order on its way in, and its answer on the way out.

use super::stream::{OrderStream, StreamLine};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use twinlaw_history::entry::limits::MAX_NAME_BYTES;
use twinlaw_history::entry::{Action, Outcome, Step, effect_id};
use twinlaw_history::{Basis, Hash, OrderId, Run, SealId, Tip, WriterId};
use twinlaw_laws::{Order, order_of};
use twinlaw_replica::replica::load_in_batches;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Missing, Snapshot};

/// The most bytes of JSON in one order.
pub const ORDER_BYTES_MAX: usize = 16 << 20;

/// What an order was sent under, and can be withdrawn while the order waits.
pub trait Authority: std::fmt::Debug + Send + Sync {
    /// A tick asks this once for all its orders under one authority, and so does the queue while they are held up. It must be
    /// quick. An error is each order's answer.
    fn check(&self) -> Result<()>;
}

/// What each authority has answered. It serves only for orders that came before it was made.
#[derive(Default)]
pub(crate) struct Authorities(Vec<(Arc<dyn Authority>, Result<()>)>);

impl Authorities {
    pub fn check(&mut self, order: &WaitingOrder) -> Result<()> {
        let Some(authority) = &order.authority else { return Ok(()) };
        let asked = self.0.iter().position(|(asked, _)| Arc::ptr_eq(asked, authority)).unwrap_or_else(|| {
            self.0.push((authority.clone(), authority.check()));
            self.0.len() - 1
        });
        self.0[asked].1.clone()
    }
}

/// A well-formed order that has no receipt yet. A clone is cheap.
#[derive(Debug, Clone)]
pub struct WaitingOrder {
    pub(super) order: Arc<Order>,
    pub(super) token_name: Arc<str>,
    size_bytes: usize,
    is_hold: bool,
    /// Of the parts that it names, and of any others on which it [takes a turn](WaitingOrder::take_turns_on), ascending.
    part_hashes: Arc<[u64]>,
    client: Option<Weak<()>>,
    authority: Option<Arc<dyn Authority>>,
    pub(crate) stream_line: Option<StreamLine>,
    /// A tick loads only a little for it, and otherwise answers [`Answer::Cold`].
    pub(super) is_unwarmed: bool,
    /// When it came, or came back from waiting for history or for its turn, by the steady clock.
    pub(crate) came_ms: u64,
    /// The plant made it itself.
    is_own: bool,
    /// How often this hold has given up waiting for the archive. From the first time on, it is written without that.
    pub unsighted_tries: u32,
    /// How often it has been judged outside a tick, and its parts have then changed before one could write it.
    pub lost_trials: u32,
}

pub(super) fn hash_of_part(part: &str) -> u64 {
    foldhash::quality::FixedState::default().hash_one(part)
}

fn ascending(hashes: impl Iterator<Item = u64>) -> Arc<[u64]> {
    let mut hashes = Vec::from_iter(hashes);
    hashes.sort_unstable();
    hashes.dedup();
    hashes.into()
}

impl WaitingOrder {
    /// `token_name` goes into the receipt, to show on whose authority the order came.
    pub fn parse(json: &[u8], token_name: &str) -> Result<WaitingOrder> {
        if json.len() > ORDER_BYTES_MAX {
            let detail = format!("an order has at most {ORDER_BYTES_MAX} bytes, not {}", json.len());
            return Err(Error::new(Code::TooLarge, detail));
        }
        if !(1..=MAX_NAME_BYTES).contains(&token_name.len()) {
            return Err(Error::new(Code::BadInput, format!("a token's name has 1 to {MAX_NAME_BYTES} bytes")));
        }
        let order = Order::parse(json)?;
        super::stamps::check_signatures(&order)?;
        Ok(WaitingOrder { is_own: false, ..WaitingOrder::new(order, token_name, json.len()) })
    }

    pub(super) fn new(order: Order, token_name: &str, size_bytes: usize) -> WaitingOrder {
        let part_hashes = ascending(order.parts().map(hash_of_part));
        let (is_hold, order, token_name) = (order.is_only_holds(), Arc::new(order), token_name.into());
        WaitingOrder {
            order,
            token_name,
            size_bytes,
            is_hold,
            part_hashes,
            client: None,
            authority: None,
            stream_line: None,
            is_unwarmed: false,
            came_ms: 0,
            is_own: true,
            unsighted_tries: 0,
            lost_trials: 0,
        }
    }

    /// The order is wanted for as long as `client` is not dropped.
    pub fn for_client(self, client: &Arc<()>) -> WaitingOrder {
        WaitingOrder { client: Some(Arc::downgrade(client)), ..self }
    }

    /// The order gets no receipt once `authority` has been withdrawn.
    pub fn under(self, authority: Arc<dyn Authority>) -> WaitingOrder {
        WaitingOrder { authority: Some(authority), ..self }
    }

    /// The order is the line with this number in a stream. The lines must be submitted in turn.
    pub fn in_stream(self, stream: &Arc<OrderStream>, number: u64) -> WaitingOrder {
        let line = StreamLine { stream: stream.clone(), number, parts: self.part_hashes.clone() };
        WaitingOrder { stream_line: Some(line), ..self }
    }

    /// Makes it wait for the earlier orders on these parts too. It must not be in the queue.
    pub(crate) fn take_turns_on(&mut self, parts: Vec<u64>) {
        self.part_hashes = ascending(self.part_hashes.iter().copied().chain(parts));
    }

    /// Tells its stream that it has a receipt, or this refusal.
    pub(crate) fn close_line(&self, refusal: Option<&Error>) {
        self.stream_line.iter().for_each(|line| line.close(refusal));
    }

    /// Fails if it would pass an earlier line of its stream that has been refused, or dropped for want of a client.
    pub(super) fn check_line(&self) -> Result<()> {
        match &self.stream_line {
            Some(_) if self.is_abandoned() => Err(Error::new(Code::Stalled, "this order's stream has broken off")),
            Some(line) => line.awaited(self.part_hashes.iter().copied()).map(drop),
            None => Ok(()),
        }
    }

    pub(crate) fn came_at(self, came_ms: u64) -> WaitingOrder {
        WaitingOrder { came_ms, ..self }
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.client.as_ref().is_some_and(|client| client.strong_count() == 0)
    }

    /// A clone for a tick, which loads only a little for it unless it `is_warmed`.
    pub fn for_tick(&self, is_warmed: bool) -> WaitingOrder {
        WaitingOrder { is_unwarmed: !is_warmed, ..self.clone() }
    }

    pub(crate) fn part_hashes(&self) -> &[u64] {
        &self.part_hashes
    }

    /// The parts on which it takes its turn. A plant's own voids and holds neither wait for another order nor hold one up.
    pub(crate) fn lines(&self) -> &[u64] {
        if self.is_own { &[] } else { &self.part_hashes }
    }

    pub(crate) fn order(&self) -> &Order {
        &self.order
    }

    pub fn key(&self) -> &str {
        self.order.key()
    }

    pub fn id(&self) -> OrderId {
        self.order.id()
    }

    pub fn min_sites(&self) -> Option<u32> {
        self.order.min_sites()
    }

    pub fn min_copies(&self) -> Option<u32> {
        self.order.min_copies()
    }

    /// Whether all its steps are holds.
    pub fn is_hold(&self) -> bool {
        self.is_hold
    }

    /// Whether it is accepted whatever its parts' history is.
    pub(crate) fn is_plain_hold(&self) -> bool {
        self.is_hold && self.order.steps().all(|(_, step)| step.expect.is_none())
    }

    /// The size of its JSON.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The kind of each step, in order.
    pub fn kinds(&self) -> impl Iterator<Item = &'static str> {
        self.order.steps().map(|(_, step)| step.action.kind())
    }

    /// Whether it may be judged only by a plant that is in touch.
    pub(crate) fn needs_touch(&self) -> bool {
        self.releases() && !self.order.allow_stale()
    }

    pub fn releases(&self) -> bool {
        self.order.steps().any(|(_, step)| matches!(step.action, Action::Release { .. }))
    }
}

/// What a tick did with one order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    Decided(Decision),
    /// It has no receipt, and gets none from this tick. If it only needs a [fetch](Error::unfetched), it has kept its turn.
    Failed(Error),
    /// Runs that are still spreading would change its receipt. They are in these of the tick's unsettled ranges, by
    /// index, and in the deferred suffixes with these names.
    Waiting {
        unsettled: Vec<usize>,
        deferred: Vec<Hash>,
    },
    /// It is a release, and the plant may lack orders that the fleet has long had.
    OutOfTouch,
    /// Its lanes would take long to load, so it must be [warmed](crate::Plant::warm) first.
    Cold,
    /// The tick was full, or has not decided an earlier order on one of its parts.
    Later,
    /// Its verdict rests on the parts with these hashes, on which its stream has earlier lines that are undecided.
    Behind(Vec<u64>),
}

/// An order's receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Decision {
    #[serde(flatten)]
    pub answer: twinlaw_laws::Answer,
    pub tick: SealId,
    /// For each part that it was written to, the basis just after the receipt.
    pub bases: BTreeMap<String, String>,
    /// The chain and seal that hold the receipt. For a retry that is an earlier tick, perhaps another plant's.
    #[serde(skip)]
    pub writer: WriterId,
    #[serde(skip)]
    pub tip: Tip,
}

impl Decision {
    pub(super) fn new<'a>(
        answer: twinlaw_laws::Answer,
        runs: impl IntoIterator<Item = &'a Run>,
        writer: WriterId,
        tip: Tip,
    ) -> Decision {
        let basis = |run: &Run| (run.part().to_owned(), Basis::from_iter([run.last()]).to_string());
        Decision { answer, tick: tip.id, bases: runs.into_iter().map(basis).collect(), writer, tip }
    }

    /// The receipt that the store has for `order`. An order takes effect if any plant accepted it, so such a receipt
    /// goes before one that rejected it.
    pub(crate) fn stored(snapshot: &Snapshot, order: &Order) -> Result<Option<Decision>> {
        let runs = snapshot.orders(order.key_id(), order.parts())?;
        let answers = runs.iter().filter_map(|(run, proof)| Some((twinlaw_laws::Answer::of(run)?, run, proof)));
        let copies: Vec<_> = answers.filter(|(answer, ..)| answer.order == order.id()).collect();
        // A plant decides an order once in a life, though a long tick fills several packs.
        let origin = |run: &Run| (run.writer(), run.header().nonce);
        let mut written = BTreeMap::<_, BTreeSet<_>>::new();
        copies.iter().for_each(|(_, run, _)| _ = written.entry(origin(run)).or_default().insert(run.part()));
        // An adoption may have brought only some lanes of an order.
        let parts = || order.steps().flat_map(|(part, step)| [part].into_iter().chain(step.action.assembly()));
        let mut lost: BTreeMap<_, _> = written
            .iter()
            .map(|(by, held)| (*by, parts().find(|part| !held.contains(part)).map(str::to_owned)))
            .collect();
        for (_, run, proof) in &copies {
            let has_its_tick =
                proof.as_ref().map_or(Ok(false), |it| snapshot.holds_seal(run.writer(), it.seal.tip()).known())?;
            if !has_its_tick && lost[&origin(run)].is_none() {
                let left =
                    assemblies_left(snapshot, run)?.into_iter().find(|it| !written[&origin(run)].contains(&**it));
                lost.insert(origin(run), left);
            }
        }
        let best = copies.iter().min_by_key(|(answer, run, _)| (!answer.is_accepted(), lost[&origin(run)].is_some()));
        let Some((answer, first, proof)) = best else {
            return if runs.is_empty() { Ok(None) } else { Err(key_reused(order)) };
        };
        if let Some(part) = &lost[&origin(first)] {
            let detail = format!(
                "this order was decided in a tick that has not come, and its receipt for part {part:?} is not held: \
                 if that tick is lost, read the parts, and send what remains to be done under a new key"
            );
            return Err(Error::new(Code::Deferred, detail));
        }
        // An adopted receipt is held under its adopter's seal, and its proof names the tick that it was written in.
        let receipt = Missing::Entry { part: first.part().to_owned(), position: first.last() };
        let (writer, tip) =
            snapshot.holder(&receipt)?.ok_or_else(|| Error::unreadable("a receipt", "it has no seal"))?;
        let siblings = copies.iter().map(|(_, run, _)| *run).filter(|run| origin(run) == origin(first));
        let tick = proof.as_ref().map_or(tip.id, |proof| proof.seal.id());
        Ok(Some(Decision { tick, ..Decision::new(answer.clone(), siblings, writer, tip) }))
    }
}

/// The assemblies of the installs that a run's moves replace. The order is written there too, though no step names them.
pub(super) fn assemblies_left(snapshot: &Snapshot, run: &Run) -> Result<BTreeSet<String>> {
    let (part, mut replaced, mut assemblies) = (run.part(), BTreeSet::new(), BTreeSet::new());
    let is_own = |step: &Step| step.part.as_ref().is_none_or(|it| it == part);
    if let Some((submission, receipt)) = order_of(run) {
        for (step, outcome) in submission.steps.iter().zip(receipt.outcomes) {
            if let (true, Outcome::Moved { replaces, .. }) = (is_own(step), outcome) {
                replaced.extend(replaces);
            }
        }
    }
    if !replaced.is_empty() {
        load_in_batches(snapshot, part, &snapshot.lane(part, Default::default())?, |_, earlier| {
            let Some((submission, _)) = order_of(&earlier) else { return Ok(()) };
            let order = submission.order_id(part);
            for (index, step) in submission.indexed_steps() {
                if let (true, Action::Install { assembly }) =
                    (replaced.contains(&effect_id(&order, index)), &step.action)
                {
                    assemblies.insert(assembly.clone());
                }
            }
            Ok(())
        })?;
    }
    Ok(assemblies)
}

pub(super) fn key_reused(order: &Order) -> Error {
    Error::new(Code::KeyReused, format!("key {:?} was already used for another order", order.key()))
}
