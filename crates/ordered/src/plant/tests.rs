//! The scheduler's folded lanes, held to a plain [`Lane`] that is replayed afresh.

use super::bench::{Bench, Judged};
use super::folded::{DEFERRED_SUFFIXES_MAX, Moment, Unsettled};
use super::standing::{Standing, is_tablets};
use crate::{Answer, Plant, TickInput, WaitingOrder};
use fastrand::Rng;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_exchange::Admit;
use twinlaw_history::entry::Entry;
use twinlaw_history::*;
use twinlaw_laws::{parse_patches, reading, replay};
use twinlaw_replica::{Code, Options, Shared};
use twinlaw_store::{LogPosition, MemoryDisk, Source, Verified};

const PART: &str = "A";

struct Shift {
    rng: Rng,
    plant: Shared<Plant>,
    /// Two tablets, and then another plant.
    writers: Vec<Identity>,
    /// Every run that was written, whether or not the plant has it.
    written: Vec<Arc<Run>>,
    unsettled: Vec<Range<LogPosition>>,
    deferred: Vec<Arc<Verified>>,
    orders: u32,
}

fn ids(lane: &Lane) -> BTreeSet<EntryId> {
    lane.runs().iter().flat_map(|held| held.run.entries()).map(|(position, _)| position.id).collect()
}

fn are_twins(a: &Run, b: &Run) -> bool {
    (a.writer(), a.header_bytes()) == (b.writer(), b.header_bytes())
}

/// Whether `run` may have to wait for `earlier`, or bring it along. Runs settle whole, and after their twins.
fn rests_on(run: &Run, earlier: &Run) -> bool {
    are_twins(run, earlier) || run.parents().iter().any(|parent| earlier.count_through(*parent).is_some())
}

impl Shift {
    fn new(seed: u64, cache_bytes: usize) -> Shift {
        let root = Identity::found(SecretKey::from_seed([9; 32]));
        let enrol = |(role, seed)| root.enrol_with_secret(SecretKey::from_seed([seed; 32]), "node", role).unwrap();
        let mut writers: Vec<_> =
            [Role::Tablet, Role::Tablet, Role::Plant, Role::Plant].into_iter().zip(1..).map(enrol).collect();
        let identity = writers.pop().unwrap();
        let options = Options { cache_bytes, ..Options::new(&identity, seed) };
        let plant = Plant::open(Arc::new(MemoryDisk::new(seed)), identity, seed, options).unwrap();
        let plant = Shared::<Plant>::new(&Arc::new(plant)).unwrap();
        plant.set_ready(true);
        let (written, unsettled, deferred) = Default::default();
        Shift { rng: Rng::with_seed(seed), plant, writers, written, unsettled, deferred, orders: 0 }
    }

    fn logged(&self) -> Vec<(LogPosition, Arc<Run>)> {
        let snapshot = self.plant.store().snapshot();
        let places = snapshot.lane(PART, LogPosition::default()).unwrap();
        let runs = snapshot.load(PART, &places).unwrap();
        places.iter().map(|place| place.position).zip(runs.into_iter().map(Arc::new)).collect()
    }

    /// With the deferred runs, in the order in which they were written.
    fn widest(&self) -> Lane {
        let deferred: BTreeSet<_> =
            self.deferred.iter().flat_map(|suffix| suffix.runs(PART).unwrap()).map(|run| run.last()).collect();
        let mut runs: Vec<_> = self.logged().into_iter().map(|(_, run)| run).collect();
        runs.extend(self.written.iter().filter(|run| deferred.contains(&run.last())).cloned());
        runs.sort_by_key(|run| run.first_height());
        runs.into_iter().collect()
    }

    /// Mostly among the latest, and often in the middle of a run.
    fn some_entries(&mut self) -> Basis {
        let count = if self.written.is_empty() { 0 } else { self.rng.usize(..3) };
        let some = |_| {
            let run = &self.written[self.rng.usize(self.written.len().saturating_sub(8)..self.written.len())];
            let index = if is_tablets(run) && self.rng.bool() { self.rng.u32(..run.count()) } else { run.count() - 1 };
            run.entries().nth(index as usize).unwrap().0
        };
        (0..count).map(some).collect()
    }

    /// A new run, or a copy, a prefix or a twin of an earlier one.
    fn write(&mut self) -> Arc<Run> {
        let earlier =
            self.rng.choice(self.written.iter().rev().take(10).filter(|run| is_tablets(run)).collect::<Vec<_>>());
        let (mut run, is_join) = match earlier.cloned().filter(|_| self.rng.bool()) {
            Some(earlier) => {
                let mut run = RunBuilder::new(earlier.writer(), earlier.header());
                let shared = self.rng.usize(..=earlier.count() as usize);
                earlier.decoded().take(shared).for_each(|(entry, _)| _ = run.push(&entry));
                (run, false)
            }
            None => {
                let (writer, nonce) = ([0, 0, 0, 1, 1, 1, 2][self.rng.usize(..7)], [self.rng.u8(..2); 8]);
                let header = Header { part: PART.into(), nonce, parents: self.some_entries(), seen: Vec::new() };
                (RunBuilder::new(self.writers[writer].id(), &header), writer == 2)
            }
        };
        if is_join {
            run.push(&Entry::Join);
        }
        while !is_join && (run.count() == 0 || self.rng.usize(..5) < 3) {
            let patch = match self.rng.usize(..3) {
                0 => json!({ "kind": "measure", "part": PART, "characteristic": "C1", "verdict": "fail" }),
                _ => json!({ "kind": "count", "part": PART, "counter": "n", "delta": self.rng.u8(1..3) }),
            };
            let draft = parse_patches(patch.to_string().as_bytes()).unwrap().remove(0);
            run.push(&Entry::Patch(draft.patch(&Default::default(), Default::default())));
        }
        let run = Arc::new(run.finish().unwrap());
        self.written.push(run.clone());
        run
    }

    /// Each is a branch of its own in its writer's chain, so that only its parents can hold it back.
    fn suffix(&mut self, run: &Run) -> Arc<Verified> {
        let writer = self.writers.iter().find(|writer| writer.id() == run.writer()).unwrap();
        let unique = Witness::History { hash: Hash::default(), tips: Vec::new(), at_ms: self.rng.i64(0..1 << 40) };
        let packs = seal_suffix(writer, None, [Item::Witness(unique), Item::Run(run.clone())], false).unwrap();
        Arc::new(self.plant.store().verify_packs(&packs, Source::Peer).unwrap())
    }

    fn offer(&mut self, suffix: Arc<Verified>) {
        match self.plant.admit(std::slice::from_ref(&suffix)).unwrap().outcomes.remove(0) {
            Admit::Admitted { range, .. } => self.unsettled.extend(self.rng.bool().then_some(range)),
            Admit::Deferred(_) if self.deferred.len() == DEFERRED_SUFFIXES_MAX => {}
            Admit::Deferred(_) => self.deferred.push(suffix),
            other => panic!("{other:?}"),
        }
    }

    fn input(&self, orders: Vec<WaitingOrder>) -> TickInput {
        let (unsettled, deferred) = (self.unsettled.clone(), self.deferred.iter().cloned().collect());
        TickInput { orders, unsettled, deferred, ..TickInput::default() }
    }

    fn hold(&mut self, expect: &Basis) -> WaitingOrder {
        self.orders += 1;
        let step = json!({ "kind": "hold", "part": PART, "ref": "H", "text": "", "expect": expect.to_string() });
        let order: Value = json!({ "key": self.orders.to_string(), "by": "q", "steps": [step] });
        WaitingOrder::parse(order.to_string().as_bytes(), "api").unwrap()
    }

    fn moment(&self, skips_patches: bool) -> Moment<'_> {
        let (snapshot, unsettled) = (self.plant.store().snapshot(), Unsettled::new(&self.unsettled));
        Moment { replica: &self.plant, snapshot, unsettled, budget: Default::default(), skips_patches }
    }

    /// Brings the lane up to date for an order that looks at no patch, and says whether any run is then unread.
    fn skim(&self) -> bool {
        let (moment, folded) = (self.moment(true), &self.plant.state().folded);
        folded.with(PART, &folded.handle(PART), |lane| {
            lane.refresh(PART, &moment).unwrap();
            assert_eq!(lane.widest(PART, &moment, &self.deferred).unwrap().unwrap().heads(), self.widest().heads());
            !lane.unread().is_empty()
        })
    }

    /// Checks both standings, and returns the settled part of the lane.
    fn check(&self) -> Lane {
        let (plant, logged) = (&self.plant, self.logged());
        let moment = self.moment(false);
        let (waits_for, settled, widest) =
            plant.state().folded.with(PART, &plant.state().folded.handle(PART), |lane| {
                let waits_for = lane.refresh(PART, &moment).unwrap();
                (
                    waits_for,
                    lane.settled().clone(),
                    lane.widest(PART, &moment, &self.deferred).unwrap().unwrap().clone(),
                )
            });
        let assert_same = |standing: &Standing, lane: &Lane| {
            let (state, heads) = (replay(lane, &|_: &PlanId| None).unwrap(), lane.heads());
            assert_eq!((standing.heads(), standing.state.entries()), (heads.clone(), lane.entries()));
            assert_eq!(reading(&standing.state, PART, &heads), reading(&state, PART, &heads));
        };
        assert_same(&widest, &self.widest());
        let whole: Lane = logged.iter().map(|(_, run)| run.clone()).collect();
        let lane = whole.at(&settled.heads()).unwrap();
        assert_same(&settled, &lane);
        assert_eq!(waits_for.is_empty(), lane.entries() == whole.entries());

        let is_spreading = |at: &LogPosition| self.unsettled.iter().any(|range| range.contains(at));
        let (mut may_wait, mut built_on, settled) = (Vec::<&Run>::new(), Vec::<&Run>::new(), ids(&lane));
        for (at, run) in &logged {
            if is_tablets(run) && (is_spreading(at) || may_wait.iter().any(|earlier| rests_on(run, earlier))) {
                may_wait.push(run);
            } else {
                assert!(settled.contains(&run.last().id), "a run waits for nothing");
            }
        }
        let mut may_settle = BTreeSet::new();
        for (at, run) in logged.iter().rev() {
            let is_built_on = !is_tablets(run) || built_on.iter().any(|later| rests_on(later, run));
            built_on.extend(is_built_on.then_some(&**run));
            may_settle.extend(run.entries().filter(|_| is_built_on || !is_spreading(at)).map(|(at, _)| at.id));
        }
        assert!(settled.is_subset(&may_settle), "a tick would build on what is spreading");
        lane
    }

    /// Reads the folded lane, which after an eviction is one that the scheduler has not used.
    fn read(&self) {
        let whole: Lane = self.logged().into_iter().map(|(_, run)| run).collect();
        let expected =
            (whole.entries() > 0).then(|| reading(&replay(&whole, &|_: &PlanId| None).unwrap(), PART, &whole.heads()));
        self.plant.state().folded.handle(PART);
        let found = self
            .plant
            .with_latest(PART, &self.plant.store().snapshot(), false, |it| reading(it.state, PART, &it.heads));
        assert_eq!(found.unwrap(), expected);
    }

    /// Sends a hold with an `expect`, and returns what became of it.
    fn tick(&mut self) -> &'static str {
        let (settled, widest) = (self.check(), self.widest());
        let whole: Lane = self.logged().into_iter().map(|(_, run)| run).collect();
        let bases = [settled.heads(), whole.heads(), widest.heads(), self.some_entries()];
        let expect = &bases[self.rng.usize(..bases.len())];
        // None if the lane lacks the basis.
        let is_unchanged = |lane: &Lane| {
            let before = ids(&lane.at(expect).ok()?);
            let has_effect = |run: &Run| {
                is_tablets(run) || twinlaw_laws::order_of(run).is_some_and(|(_, receipt)| receipt.rejection.is_none())
            };
            Some(lane.runs().iter().all(|held| !has_effect(&held.run) || before.contains(&held.run.last().id)))
        };
        let allowed: &[&str] = match (is_unchanged(&settled), is_unchanged(&widest)) {
            (Some(true), Some(true)) => &["accepted"],
            (Some(false), Some(false)) => &["changed"],
            (None, None) => &["not held"],
            // With part of the basis unsettled, a change may be found before that is.
            (None, Some(false)) => &["waiting", "changed"],
            _ => &["waiting"],
        };
        let order = self.hold(expect);
        let mut input = self.input(vec![order]);
        input.joins = vec![PART.into()];
        input.warmed.extend(self.rng.bool().then(|| Arc::new(self.plant.warm(&input))));
        let start = self.plant.store().snapshot().position();
        let gist = match self.plant.tick(input).unwrap().answers.remove(0) {
            Answer::Decided(decision) => decision.answer.reason().map_or("accepted", |reason| reason.name()),
            Answer::Waiting { .. } => "waiting",
            Answer::Failed(error) if error.kind() == Code::BasisNotHeld => "not held",
            other => panic!("{other:?}"),
        };
        assert!(allowed.contains(&gist), "{gist}, and not {allowed:?}");
        self.written.extend(self.logged().into_iter().filter(|(at, _)| *at >= start).map(|(_, run)| run));
        gist
    }
}

#[test]
fn a_folded_lane_agrees_with_a_replay() {
    let mut gists = BTreeSet::new();
    for seed in 0..100 {
        println!("seed {seed}");
        // The smaller cache drops the lane whenever another is used.
        let (mut shift, mut late) = (Shift::new(seed, [1 << 20, 4_000][seed as usize % 2]), Vec::new());
        for _ in 0..70 {
            match shift.rng.usize(..18) {
                0..6 => {
                    let run = shift.write();
                    let suffix = shift.suffix(&run);
                    if shift.rng.usize(..8) == 0 { late.push(suffix) } else { shift.offer(suffix) }
                }
                6 => late.drain(..).for_each(|suffix| shift.offer(suffix)),
                7 | 8 => std::mem::take(&mut shift.deferred).into_iter().for_each(|suffix| shift.offer(suffix)),
                9 => shift.unsettled.retain(|_| shift.rng.bool()),
                10 => shift.plant.state().folded.with("other", &shift.plant.state().folded.handle("other"), |_| {}),
                11 | 12 => _ = gists.insert(shift.tick()),
                13..16 => shift.read(),
                _ => drop(shift.check()),
            }
        }
    }
    assert_eq!(Vec::from_iter(gists), ["accepted", "changed", "not held", "waiting"]);
}

#[test]
fn a_lane_that_left_runs_unread_agrees_with_a_replay_whatever_comes_next() {
    let mut skimmed = 0;
    for seed in 0..300 {
        println!("seed {seed}");
        let mut shift = Shift::new(seed, 1 << 20);
        while shift.written.len() < 4 {
            let run = shift.write();
            if run.parents() == Vec::from_iter(shift.logged().last().map(|(_, run)| run.last())) {
                let suffix = shift.suffix(&run);
                shift.offer(suffix);
            }
            shift.written = shift.logged().into_iter().map(|(_, run)| run).collect();
        }
        shift.unsettled.retain(|_| seed % 4 == 0);
        for _ in 0..shift.rng.usize(1..6) {
            skimmed += usize::from(shift.rng.usize(..4) > 0 && shift.skim());
            let run = shift.write();
            let suffix = shift.suffix(&run);
            if shift.rng.usize(..4) == 0 { shift.deferred.push(suffix) } else { shift.offer(suffix) }
        }
        if seed % 3 == 0 {
            shift.read();
        }
        shift.check();
    }
    assert!(skimmed > 100, "{skimmed}");
}

#[test]
fn a_trial_run_during_a_tick_hides_no_deferred_patch_from_it() {
    let mut shift = Shift::new(1, 1 << 20);
    while shift.deferred.is_empty() {
        let run = shift.write();
        if is_tablets(&run) && !run.parents().is_empty() {
            let suffix = shift.suffix(&run);
            shift.offer(suffix);
        }
    }
    let order = shift.hold(&Basis::default());
    let input = shift.input(Vec::new());
    let mut bench = Bench::new(&shift.plant, &input, shift.plant.store().snapshot(), Default::default());
    assert!(matches!(bench.judge(&order), Ok(Judged::Waits { .. })));
    // It was given its input before the suffix came.
    shift.plant.warm(&TickInput { orders: vec![order.clone()], ..TickInput::default() });
    assert!(matches!(bench.judge(&order), Ok(Judged::Waits { .. })));
}

#[test]
fn an_order_that_is_refused_now_may_be_retried_if_it_has_a_receipt() {
    let shift = Shift::new(1, 128 << 10);
    let order = |key: &str, text: String| {
        let order = json!({ "key": key, "by": "q", "steps": [{ "kind": "end-recall", "gauge": "G", "text": text }] });
        WaitingOrder::parse(order.to_string().as_bytes(), "api").unwrap()
    };
    let refusal = |order: &WaitingOrder| shift.plant.check_order(order).err().map(|error| error.kind());
    for (key, bytes, code) in [("k", 1025, Code::TooLarge), ("twinlaw/recall/1", 1, Code::BadInput)] {
        let [first, other] = ["x", "y"].map(|letter| order(key, letter.repeat(bytes)));
        assert_eq!(refusal(&first), Some(code));
        // A tick takes it, as an earlier release did.
        shift.plant.tick(shift.input(vec![first.clone()])).unwrap();
        assert_eq!([refusal(&first), refusal(&other)], [None, Some(code)]);
    }
}

#[test]
fn a_large_lane_of_few_runs_is_not_folded_again_for_each_order() {
    let mut shift = Shift::new(1, 128 << 10);
    let header = Header { part: PART.into(), nonce: [0; 8], parents: Basis::default(), seen: Vec::new() };
    let mut run = RunBuilder::new(shift.writers[0].id(), &header);
    let patch = json!({ "kind": "measure", "part": PART, "characteristic": "C1", "value": "1.5" });
    let draft = parse_patches(patch.to_string().as_bytes()).unwrap().remove(0);
    (0..2_000).for_each(|_| _ = run.push(&Entry::Patch(draft.patch(&Default::default(), Default::default()))));
    let suffix = shift.suffix(&run.finish().unwrap());
    shift.offer(suffix);
    shift.unsettled.clear();
    shift.check();
    shift.read();
    let (lanes, size_bytes) = shift.plant.state().folded.load();
    assert_eq!(lanes, 1);
    assert!((100_000..500_000).contains(&size_bytes), "{size_bytes} is more than short lanes have, and no giant");
}
