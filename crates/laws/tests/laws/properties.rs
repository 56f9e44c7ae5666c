//! Properties of seeded random histories.

use crate::model::Model;
use crate::receipts::forge;
use crate::*;
use fastrand::Rng;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::entry::{Action, Body, Disposition, Entry, Law, Outcome, Receipt, Share, Voided};
use twinlaw_history::{Basis, EffectId, Header, Lane, OrderId, Position, Run, RunBuilder};
use twinlaw_laws::testing::{History, doubting};
use twinlaw_laws::{
    Archive, Lack, Lanes, Laws, Order, Past, Since, Sitting, State, ToDo, judge_by, reading, replay, replay_at, since,
    trail,
};

/// `LAWS_SEEDS=20000 cargo test --release` tries more.
fn seeds(count: u64) -> Range<u64> {
    0..std::env::var("LAWS_SEEDS").map_or(count, |count| count.parse().unwrap())
}

/// Every other one has all that schema 4 can state.
fn history(seed: u64, actions: usize) -> History {
    if seed.is_multiple_of(2) { History::random(seed, actions) } else { History::rich(seed, actions) }
}

fn lanes(whole: &Site) -> impl Iterator<Item = (&str, Arc<Lane>)> {
    whole.parts().map(|part| (part, whole.lane(part).unwrap()))
}

fn text(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap()
}

/// Cuts the lane's runs at random and folds the pieces in any order, causal or not. It reads the state on the way, so
/// that the kernel has totals to keep up, and keeps clones, so that it has data to share.
fn fold_anyhow(lane: &Lane, whole: &Site, rng: &mut Rng) -> State {
    let mut pieces = Vec::new();
    for held in lane.runs() {
        let cut = rng.u32(held.held..=held.run.count());
        pieces.extend([(&held.run, held.held..cut), (&held.run, cut..held.run.count())]);
    }
    match rng.u8(..3) {
        0 => pieces.reverse(),
        1 => rng.shuffle(&mut pieces),
        _ => pieces.chunks_mut(12).for_each(|nearby| rng.shuffle(nearby)),
    }
    let (mut state, mut clones) = (State::default(), Vec::new());
    for (run, range) in pieces {
        state.fold(run, range, &|id: &_| whole.plan(id)).unwrap();
        state.status();
        if rng.u8(..20) == 0 {
            clones.push((state.clone(), reading(&state, P, &Basis::default())));
        }
    }
    clones.into_iter().for_each(|(clone, then)| assert_eq!(reading(&clone, P, &Basis::default()), then));
    state
}

/// The same runs, each at a random time after its parents.
fn arrive_anyhow(lane: &Lane, rng: &mut Rng) -> Lane {
    let (mut waiting, mut arrived): (Vec<_>, _) =
        (lane.runs().iter().map(|held| held.run.clone()).collect(), Lane::default());
    while !waiting.is_empty() {
        let index = rng.usize(..waiting.len());
        if waiting[index].parents().iter().all(|parent| arrived.find(*parent).is_some()) {
            arrived.add(waiting.swap_remove(index));
        }
    }
    arrived
}

fn any_basis(lane: &Lane, rng: &mut Rng) -> Basis {
    let all: Vec<Position> =
        lane.runs().iter().flat_map(|held| held.run.entries()).map(|(position, _)| position).collect();
    (0..rng.usize(1..4)).map(|_| all[rng.usize(..all.len())]).collect()
}

#[test]
fn any_order_of_folding_or_arrival_gives_the_same_reading_and_trail() {
    for seed in seeds(150) {
        let (whole, mut rng) = (history(seed, 120).whole, Rng::with_seed(seed));
        for (part, lane) in lanes(&whole) {
            let expected = text(whole.reading_bytes(part));
            assert_eq!(
                text(reading(&fold_anyhow(&lane, &whole, &mut rng), part, &lane.heads())),
                expected,
                "seed {seed}"
            );
            let arrived = arrive_anyhow(&lane, &mut rng);
            let state = replay(&arrived, &|id: &_| whole.plan(id)).unwrap();
            assert_eq!(text(reading(&state, part, &arrived.heads())), expected, "seed {seed}");

            let lines = text(trail(&lane));
            assert_eq!(text(trail(&arrived)), lines, "seed {seed}");
            let lines = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
            let positions: Vec<_> = lines.map(|line| (line["height"].as_u64(), line["id"].to_string())).collect();
            assert!(positions.is_sorted_by(|a, b| a < b) && positions.len() as u64 == lane.entries(), "seed {seed}");
        }
    }
}

/// The later laws get more runs.
const SAMPLED_LAWS: [Laws; 7] = [Laws::One, Laws::Two, Laws::Two, Laws::Three, Laws::Three, Laws::Four, Laws::Five];

/// A state that has just been replayed is sifted, and one that has given a reading is folded in full.
#[test]
fn a_sifted_state_has_the_status_and_the_verdicts_of_a_folded_one() {
    for seed in seeds(375) {
        let whole = history(seed, 60).whole;
        let plans = |id: &_| whole.plan(id);
        for (part, lane) in lanes(&whole) {
            for basis in lane.runs().iter().map(|held| Basis::from_iter([held.run.last()])).chain([lane.heads()]) {
                let laws = SAMPLED_LAWS[seed as usize % SAMPLED_LAWS.len()];
                let fresh = || replay_at(&lane, &basis, &plans).unwrap().0.under(laws);
                let folded = fresh();
                reading(&folded, part, &basis);
                assert_eq!(fresh().status(), folded.status(), "seed {seed}");
                assert_eq!(fresh().status_and_tags(), folded.status_and_tags(), "seed {seed}");
                let entries = lane.runs().iter().flat_map(|held| held.run.entries()).step_by(7);
                let dispose =
                    |finding| order_on(part, Action::Dispose { finding, verdict: Disposition::Repair, text: None });
                let steps = entries.map(|(position, _)| dispose(position.id.to_string()));
                for step in steps.chain([order_on(part, RELEASE)]) {
                    assert_eq!(verdict(&step, fresh()), verdict(&step, folded.clone()), "seed {seed}: {step:?}");
                }
            }
        }
    }
}

/// Most random lanes soon have a correction or a void by id, and then cannot be sifted. So some seeds leave those out.
#[test]
fn a_sifting_that_is_kept_up_agrees_with_the_full_fold_after_every_run() {
    let stops_sifting = |run: &Run| {
        run.decoded().any(|(entry, _)| match entry {
            Entry::Patch(patch) => matches!(patch.body, Body::Correct(_)),
            Entry::Submission(it) => {
                it.steps.iter().any(|step| matches!(step.action, Action::Void { what: Voided::Measurements(_), .. }))
            }
            _ => false,
        })
    };
    for seed in seeds(400) {
        let (whole, mut rng) = (history(seed, 100).whole, Rng::with_seed(seed));
        let plans = |id: &_| whole.plan(id);
        for (part, lane) in lanes(&whole) {
            let lane = if seed % 5 < 2 { Arc::new(with_lies(&lane, &mut rng)) } else { lane };
            let mut runs: Vec<_> =
                lane.runs().iter().filter(|held| seed % 4 == 0 || !stops_sifting(&held.run)).collect();
            runs.sort_by_key(|held| held.run.first_height());
            if seed % 3 == 0 {
                runs.chunks_mut(6).for_each(|nearby| rng.shuffle(nearby));
            }
            let release = order_on(part, RELEASE);
            let answers = |state: &State| (state.status_and_tags(), verdict(&release, state.clone()));
            let (mut kept, mut full) = (State::default(), State::default());
            for (index, held) in runs.iter().enumerate() {
                let earlier = rng.bool().then(|| (kept.clone(), answers(&full)));
                let mut fresh = State::default();
                runs[..=index].iter().for_each(|held| fresh.fold_next(held, &plans).unwrap());
                kept.fold_next(held, &plans).unwrap();
                full.fold(&held.run, held.held..held.run.count(), &plans).unwrap();
                assert_eq!(answers(&kept), answers(&full), "seed {seed}");
                assert_eq!(answers(&fresh), answers(&full), "seed {seed}");
                // A state that once could not be sifted stays folded in full.
                if rng.u8(..8) == 0 {
                    kept = fresh;
                }
                earlier.into_iter().for_each(|(clone, then)| assert_eq!(answers(&clone), then, "seed {seed}"));
            }
        }
    }
}

const RELEASE: Action = Action::Release { certificate: None };

/// The part may be the lane of recalls, which no JSON can release.
fn order_on(part: &str, action: Action) -> Order {
    Order::of_a_plant("k".to_owned(), part, action)
}

/// The receipt of one step, if every lane had this state.
fn verdict(order: &Order, state: State) -> Receipt {
    struct Only(State);
    impl Lanes for Only {
        type Error = std::convert::Infallible;

        fn lane(&mut self, _: &str) -> Result<(State, Basis), Self::Error> {
            Ok((self.0.clone(), Basis::default()))
        }

        fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Self::Error> {
            unreachable!("no step expects a basis")
        }
    }
    let sitting = Sitting { fleet: Default::default(), at: Default::default(), token: "test", root: None };
    judge_by(state.laws(), order, &sitting, &mut Only(state)).unwrap().writes.remove(0).receipt
}

#[test]
fn what_a_writer_read_is_what_anyone_replays_at_that_basis() {
    for seed in seeds(150) {
        let history = history(seed, 120);
        for (site, part) in history.sites.iter().flat_map(|site| site.parts().map(move |part| (site, part))) {
            let lane = history.whole.lane(part).unwrap();
            let (state, heads) = replay_at(&lane, &site.heads(part), &|id: &_| history.whole.plan(id)).unwrap();
            assert_eq!(
                text(reading(&state.under(site.laws), part, &heads)),
                text(site.reading_bytes(part)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_state_that_trails_its_readers_gives_what_a_replay_does() {
    for seed in seeds(60) {
        let (whole, mut rng) = (history(seed, 120).whole, Rng::with_seed(seed));
        let plans = |id: &_| whole.plan(id);
        for (part, lane) in lanes(&whole) {
            let (mut past, mut tops) = (Past::default(), Vec::new());
            for _ in 0..20 {
                tops.truncate(if rng.u8(..4) == 0 { 0 } else { tops.len() });
                tops.extend(any_basis(&lane, &mut rng).positions().iter().take(1));
                let basis = tops.iter().copied().collect();
                let Some(way) = past.way_to(&lane, &basis) else {
                    tops.pop();
                    continue;
                };
                let (state, heads, kept) = way.go(&plans).unwrap();
                let (replayed, its_heads) = replay_at(&lane, &basis, &plans).unwrap();
                assert_eq!(
                    text(reading(&state, part, &heads)),
                    text(reading(&replayed, part, &its_heads)),
                    "seed {seed}"
                );
                past = kept;
            }
        }
    }
}

#[test]
fn a_read_that_is_a_little_behind_folds_little() {
    let (mut site, mut past, mut bases) = (revised(), Past::default(), Vec::new());
    site.record(&format!("{}\n", about_p(measure("1.5"))).repeat(5000));
    for round in 0..200 {
        site.accept(hold("H"));
        bases.push(site.heads(P));
        let way = past.way_to(&site.lane(P).unwrap(), &bases[round - round % 5 * (round % 2)]).unwrap();
        assert_eq!(way.entries() > 150, round == 0);
        past = way.go(&|id: &_| site.plan(id)).unwrap().2;
    }
}

#[test]
fn the_kernel_agrees_with_the_model() {
    let (mut statuses, mut reasons, mut contests) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for seed in seeds(500) {
        let (history, mut rng) = (History::random(seed, 70), Rng::with_seed(seed));
        let whole = &history.whole;
        reasons.extend(whole.log.iter().filter_map(|run| Answer::of(run)?.reason()));
        for (part, lane) in lanes(whole) {
            let models = Laws::ALL.map(|laws| Model::new(laws, &lane, &history));
            let model_of = |laws: Laws| &models[laws.number() as usize - 1];
            for basis in [lane.heads(), any_basis(&lane, &mut rng), any_basis(&lane, &mut rng)] {
                let (state, heads) = replay_at(&lane, &basis, &|id: &_| whole.plan(id)).unwrap();
                let state = state.under(SAMPLED_LAWS[rng.usize(..SAMPLED_LAWS.len())]);
                let model = model_of(state.laws());
                let reading: Value = serde_json::from_slice(&reading(&state, part, &heads)).unwrap();
                assert_eq!(Model::project(&reading), model.read(&basis), "seed {seed}, part {part}");
                statuses.insert(state.status());
                contests
                    .extend(reading["contests"].as_array().unwrap().iter().map(|contest| contest["kind"].to_string()));

                let expect = any_basis(&lane, &mut rng);
                assert_eq!(since(&lane, &basis, &expect), model.since(&basis, &expect), "seed {seed}");
            }
            assert_eq!(since(&lane, &lane.heads(), &lane.heads()), Since::Unchanged);
            for (laws, parents, reason) in lane.runs().iter().filter_map(|held| plain_release(&held.run)) {
                let own_reason = reason.filter(|reason| *reason != Reason::ComponentNotReleased);
                assert_eq!(own_reason, model_of(laws).release(parents), "seed {seed}, part {part}");
            }
        }
    }
    // The model knows no demands.
    let rich = (0..).flat_map(|seed| History::rich(seed, 70).whole.log).take(20_000);
    reasons.extend(rich.filter_map(|run| Answer::of(&run)?.reason()).find(|it| *it == Reason::MismatchedField));
    // The model knows of no doubts. The next test has those, and the Python verifier is their second reading.
    reasons.extend([Reason::NothingInDoubt, Reason::RecallInDoubt]);
    // Nor does it know of stamps, which have seeded histories of their own among the audit's exports.
    reasons.extend([Reason::MissingStamp, Reason::StaleStamp, Reason::SamePerson, Reason::NothingToVerify]);
    assert_eq!((statuses.len(), reasons.len(), contests.len()), (Status::ALL.len(), Reason::ALL.len(), 5));
}

#[test]
fn doubts_read_the_same_however_they_were_folded() {
    let mut met = BTreeSet::new();
    for seed in seeds(600) {
        let (whole, mut rng) = (doubting(seed, [1, 2].map(|id| site(id).writer), site(3).writer), Rng::with_seed(seed));
        let (lane, plans) = (whole.lane(P).unwrap(), |id: &_| whole.plan(id));
        let (mut kept, release) = (State::default(), order_on(P, RELEASE));
        for (index, held) in lane.runs().iter().enumerate() {
            kept.fold(&held.run, held.held..held.run.count(), &plans).unwrap();
            let mut fresh = State::default();
            lane.runs()[..=index].iter().for_each(|held| fresh.fold_next(held, &plans).unwrap());
            let answers = |state: &State| {
                (state.status(), verdict(&release, state.clone()), text(reading(state, P, &Basis::default())))
            };
            assert_eq!(answers(&fresh), answers(&kept), "seed {seed}");
            let contests = serde_json::from_str::<Value>(&answers(&kept).2).unwrap()["contests"].take();
            met.extend(contests.as_array().unwrap().iter().map(|it| it["kind"].as_str().unwrap().to_owned()));
            assert!(contests == json!([]) || kept.status() <= Status::Contested, "seed {seed}");
        }
        let expected = text(whole.reading_bytes(P));
        assert_eq!(text(reading(&fold_anyhow(&lane, &whole, &mut rng), P, &lane.heads())), expected, "seed {seed}");
        met.extend(whole.log.iter().filter_map(|run| Some(Answer::of(run)?.reason()?.name().to_owned())));
        met.extend(text(trail(&lane)).contains("\"doubts\":").then(|| "resolved".to_owned()));
    }
    for wanted in ["copies", "age", "resolved", "nothing-in-doubt", "recall-in-doubt"] {
        assert!(met.contains(wanted), "{wanted}");
    }
}

/// The laws, parents and reason of an order that is one release with no `expect`.
fn plain_release(run: &Run) -> Option<(Laws, &Basis, Option<Reason>)> {
    let mut is_plain = false;
    forge(run, |write| {
        is_plain = write.submission.share.is_none()
            && matches!(&write.submission.steps[..], [step] if step.expect.is_none() && matches!(step.action, Action::Release { .. }));
    })?;
    is_plain.then(|| (Laws::of(run), &run.header().parents, Answer::of(run).unwrap().reason()))
}

#[test]
fn false_references_change_nothing_about_the_order_of_folding() {
    for seed in seeds(150) {
        let (whole, mut rng) = (history(seed, 100).whole, Rng::with_seed(seed));
        for (part, lane) in lanes(&whole) {
            let lane = with_lies(&lane, &mut rng);
            let expected = text(reading(&replay(&lane, &|id: &_| whole.plan(id)).unwrap(), part, &lane.heads()));
            assert_eq!(
                text(reading(&fold_anyhow(&lane, &whole, &mut rng), part, &lane.heads())),
                expected,
                "seed {seed}"
            );
        }
    }
}

fn with_lies(lane: &Lane, rng: &mut Rng) -> Lane {
    let mut lane = lane.clone();
    let orders: Vec<_> = lane.runs().iter().filter_map(|held| Some(Answer::of(&held.run)?.order)).collect();
    for held in lane.runs().to_vec() {
        if let Some(lie) = (!orders.is_empty() && rng.bool()).then(|| lie(&held.run, &orders, &lane, rng)).flatten() {
            lane.add(Arc::new(lie));
        }
    }
    lane
}

/// A run like `run` that claims to have seen or replaced anything at all, and to be part of any order.
fn lie(run: &Run, orders: &[OrderId], lane: &Lane, rng: &mut Rng) -> Option<Run> {
    let effects = |rng: &mut Rng| -> Vec<EffectId> {
        let any = |_| twinlaw_history::entry::effect_id(&orders[rng.usize(..orders.len())], rng.u32(..2));
        (0..4).map(any).collect::<BTreeSet<_>>().into_iter().collect()
    };
    if run.summary().law == Law::Merge {
        // Most claim to be of one keyed call, so that patches of every kind are taken for copies.
        let mut mark = EffectId::default();
        mark.0[..8].copy_from_slice(&run.header().nonce);
        (mark.0[17], mark.0[23], mark.0[31]) = (rng.u8(..3) / 2, rng.u8(..2), rng.u8(..3));
        let seen = if rng.bool() { effects(rng) } else { run.header().seen.clone() };
        let seen = BTreeSet::from_iter(seen.into_iter().chain((rng.u8(..4) > 0).then_some(mark))).into_iter().collect();
        let mut lie = RunBuilder::in_schema(run.schema(), run.writer(), &Header { seen, ..run.header().clone() });
        run.decoded().for_each(|(entry, _)| _ = lie.push(&entry));
        return lie.finish().ok();
    }
    forge(run, |write| {
        let indexes = (0..write.submission.steps.len() as u32).collect();
        write.submission.share = Some(Share { order: orders[rng.usize(..orders.len())], indexes });
        for outcome in &mut write.receipt.outcomes {
            match outcome {
                Outcome::Revised { replaces, ends } | Outcome::Moved { replaces, ends } => {
                    (*replaces, *ends) = (effects(rng), effects(rng))
                }
                Outcome::Disposed { finding, replaces, .. } => {
                    (*finding, *replaces) = (any_basis(lane, rng).positions()[0].id, effects(rng))
                }
                Outcome::Released { replaces, revisions, covers, .. } => {
                    (*replaces, *revisions, *covers) = (effects(rng), effects(rng), effects(rng))
                }
                Outcome::Held { ended } => *ended = effects(rng),
                Outcome::Lifted { hold } => *hold = effects(rng)[0],
                Outcome::RecallEnded { recalls } => *recalls = effects(rng),
                Outcome::Voided | Outcome::Noted | Outcome::Resolved { .. } | Outcome::EndResolved { .. } => {}
            }
        }
    })
}

/// Random histories are short, and there a revision usually has everything weighed again.
#[test]
fn a_long_lane_that_is_kept_up_through_revisions_reads_as_a_replay_does() {
    for seed in seeds(30) {
        let (mut site, mut rng, mut ids) = (site(1), Rng::with_seed(seed), Vec::new());
        site.record(&format!("{}\n", about_p(with(measure("1"), "characteristic", "filler"))).repeat(200));
        for _ in 0..120 {
            let mut sometimes = |odds, value: Value| if rng.u8(..odds) == 0 { value } else { Value::Null };
            let number = || json!(format!("{}.0", fastrand::Rng::with_seed(seed ^ site.log.len() as u64).u8(..6)));
            let line = json!({
                "characteristic": "C1", "lower": sometimes(2, json!("0")), "upper": sometimes(2, number()),
                "required": sometimes(2, json!(false)), "unit": sometimes(3, json!("mm")),
            });
            let (value, verdict) = (sometimes(8, json!("")).is_null().then(number), sometimes(4, json!("pass")));
            let verdict = if value.is_none() { json!("pass") } else { verdict };
            let unit = sometimes(60, json!("in"));
            match rng.u8(..8) {
                0 => site.accept(json!({"kind": "revise", "revision": "A", "characteristics": []})),
                1..3 => site.accept(json!({"kind": "revise", "revision": "A", "characteristics": [line]})),
                3 if !ids.is_empty() => {
                    let target = ids[rng.usize(..ids.len())];
                    site.patch(
                        json!({"kind": "correct", "target": target, "text": "t", "value": value, "verdict": verdict}),
                    );
                }
                4 => site.open_findings().iter().take(1).for_each(|id| site.accept(dispose(id, "rework"))),
                _ => ids.push(site.patch(with(
                    with(with(measure(""), "value", value), "verdict", verdict),
                    "unit",
                    unit,
                ))),
            }
            let replayed = replay(&site.lane(P).unwrap(), &|id: &_| site.plan(id)).unwrap();
            assert_eq!(text(site.reading_bytes(P)), text(reading(&replayed, P, &site.heads(P))), "seed {seed}");
        }
    }
}

#[test]
fn rows_with_marks_are_sifted_only_while_none_has_a_copy() {
    for seed in seeds(2_000) {
        let (mut plant, mut rng) = (revised(), Rng::with_seed(seed));
        let mut tablets = [2, 3].map(|id| peer(&plant, id));
        for _ in 0..10 {
            let tablet = &mut tablets[rng.usize(..2)];
            match rng.u8(..8) {
                0 => plant.accept(revise(["2", "3"][rng.usize(..2)])),
                1 => plant.accept(json!({"kind": "void", "gauge": "G", "text": "dropped"})),
                2 => _ = plant.submit([release()]),
                3 => tablet.learn(&plant),
                _ => {
                    let value =
                        with(measure(["1.5", "1.50", "1.6", "2.5"][rng.usize(..4)]), "gauge", rng.choice(["G", "H"]));
                    tablet.row_mark = rng.u64(1..3);
                    let value = with(value, "source", ["a:2", "a:2 (08:04)", "b:3 (08:04)"][rng.usize(..3)]);
                    tablet.patch(with(
                        value,
                        "at",
                        ["2027-01-15T08:04:00Z", "2027-01-15T07:04:00Z"][rng.usize(..4) / 3],
                    ));
                    plant.learn(tablet);
                }
            }
            let sifted = replay(&Archive::lane(&plant, P).unwrap(), &|id: &_| plant.plan(id)).unwrap();
            assert_eq!(sifted.status(), plant.status(P), "seed {seed}");
        }
    }
}

#[test]
fn a_value_that_passes_ends_its_to_do_and_each_verdict_is_the_readings() {
    let mut done = BTreeSet::new();
    for seed in seeds(600) {
        let mut whole = history(seed, 60).whole;
        for part in Vec::from_iter(whole.parts().map(str::to_owned)) {
            let wanted = |site: &Site| site.state(&part).to_do().into_iter().filter(|it| it.why != Lack::Unjudged);
            for ToDo { characteristic, sample, why } in wanted(&whole) {
                let reading = whole.reading(&part);
                let mut lines = reading["revisions"][0]["characteristics"].as_array().into_iter().flatten();
                let lower =
                    lines.find(|it| it["characteristic"] == *characteristic).and_then(|it| it["lower"].as_str());
                let line = serde_json::json!({
                    "kind": "measure", "part": part, "characteristic": characteristic, "sample": sample,
                    "value": lower.unwrap_or("1"), "verdict": "pass",
                });
                let ids = whole.record(&line.to_string());
                let verdict = whole.state(&part).verdicts().of(&ids[0], None);
                let result = &whole.reading(&part)["measurements"][&characteristic]["result"];
                assert_eq!(*result, serde_json::json!(verdict), "seed {seed}: {line}");
                if result == "pass" {
                    let left = wanted(&whole).find(|it| it.characteristic == characteristic && it.sample == sample);
                    assert_eq!(left, None, "seed {seed}: {line}");
                    done.insert(why);
                }
            }
        }
    }
    assert_eq!(done.len(), 4, "{done:?}");
}
