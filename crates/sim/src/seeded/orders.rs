//! Orders of every kind, chosen from what a plant reads so that many are accepted.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::WriterId;
use twinlaw_history::entry::key_id;
use twinlaw_runtime::core::Core;
use twinlaw_runtime::{Code, Status};

const USUAL_ERRORS: &[Code] =
    &[Code::Stopping, Code::CatchingUp, Code::TooFewCopies, Code::Deferred, Code::BasisNotHeld];
/// A plant with no more orders than this to answer must take another.
const SHORT_QUEUE: usize = 256;
/// So must one that has had more for less than this long.
const BURST_MS: u64 = 500;

/// The orders that a plant has yet to answer.
#[derive(Default)]
pub(super) struct Unanswered {
    count: usize,
    long_since_ms: Option<u64>,
    /// The lists of keepers that the plant has had since it last had none to answer.
    lists: BTreeSet<Vec<WriterId>>,
    /// When it was last sent a hold on each part.
    holds_ms: BTreeMap<String, u64>,
    /// When it was sent which order.
    sent: Vec<(u64, usize)>,
}

fn steps_of(order: &Value) -> impl Iterator<Item = &Value> {
    order["steps"].as_array().into_iter().flatten()
}

impl Unanswered {
    fn add(&mut self, change: isize, now_ms: u64) {
        self.count = self.count.saturating_add_signed(change);
        self.long_since_ms = (self.count > SHORT_QUEUE).then(|| self.long_since_ms.unwrap_or(now_ms));
        if self.count == 0 {
            self.lists.clear();
        }
    }
}

impl Run {
    fn revision(&mut self, part: &str) -> Value {
        let (required, upper) = (self.one_in(4), self.rng.u8(2..4).to_string());
        let characteristics = json!([{"characteristic": "C1", "lower": "1", "upper": upper, "required": required}]);
        json!({"kind": "revise", "part": part, "revision": upper, "characteristics": characteristics})
    }

    pub(super) fn draw_step(&mut self, plant: NodeId) -> Value {
        let (part, other) = (self.draw_part(), self.draw_part());
        let reading = self.world.read(plant, &part).unwrap_or_default();
        let mut listed = |field: &str| {
            let item = self.rng.choice(reading[field].as_array()?)?;
            Some(item.get("ref").filter(|_| self.rng.bool()).unwrap_or(&item["id"]).clone())
        };
        let (revision, finding, hold) = (listed("revisions"), listed("open_findings"), listed("holds"));
        let verdicts = ["use-as-is", "use-as-is", "no-defect", "no-defect", "rework", "repair", "scrap"];
        let measured = self.rng.choice(&self.work.measurements).cloned();
        let mut step = match (self.rng.u8(..16), finding, hold, measured) {
            (0..12, ..) if revision.is_none() => self.revision(&part),
            (0, ..) => self.revision(&part),
            (1 | 15, ..) => {
                json!({"kind": "hold", "part": part, "ref": format!("H{}", self.rng.u8(..20)), "text": "wait"})
            }
            (2..7, Some(finding), ..) => {
                json!({"kind": "dispose", "part": part, "finding": finding, "verdict": self.pick(&verdicts)})
            }
            (2..10, _, Some(hold), _) => json!({"kind": "lift", "part": part, "hold": hold}),
            (10, ..) => {
                json!({"kind": "void", "part": part, "gauge": format!("G{}", self.rng.u8(..3)), "text": "drift"})
            }
            (11, _, _, Some((part, id))) => {
                return json!({"kind": "void", "part": part, "measurements": [id], "text": "slip"});
            }
            (12, ..) if part != other => json!({"kind": "install", "part": part, "assembly": other}),
            (13, ..) if part != other => {
                let assembly = reading["installed_in"][0]["assembly"].as_str().unwrap_or(&other);
                json!({"kind": "remove", "part": part, "assembly": assembly})
            }
            _ => json!({"kind": "release", "part": part}),
        };
        if reading["basis"].is_string() && self.one_in(8) {
            step["expect"] = reading["basis"].clone();
        }
        step
    }

    pub(super) fn order(&mut self) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        let count = if self.one_in(5) { self.rng.usize(2..4) } else { 1 };
        let steps = (0..count).map(|_| self.draw_step(plant)).collect();
        self.order_new(plant, steps);
        Some(())
    }

    pub(super) fn order_new(&mut self, plant: NodeId, steps: Vec<Value>) {
        let mut order = json!({"steps": steps});
        if self.one_in(10) {
            order["min_copies"] = json!(self.rng.u8(2..4));
        }
        if order["min_copies"].is_number() && self.rng.bool() {
            order["min_sites"] = json!(self.rng.u8(1..4));
        }
        if steps.iter().any(|step| step["kind"] == "release") && self.one_in(8) {
            order["allow_stale"] = json!(true);
        }
        self.order_as_is(plant, order);
    }

    /// Gives it a key and a sender, and no options.
    pub(super) fn order_as_is(&mut self, plant: NodeId, mut order: Value) {
        (order["key"], order["by"]) = (json!(self.work.orders.len().to_string()), json!("quality"));
        self.work.orders.push(order);
        self.send_order(plant, self.work.orders.len() - 1);
    }

    pub(super) fn clear_suffix(&mut self) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        let pending = self.world.begin(plant, Core::status);
        self.when(plant, pending, move |run, status| match status {
            Ok(status) => run.clear_one_of(plant, &status),
            Err(error) => run.check.check_error(plant, &error, &[Code::Stopping]),
        });
        Some(())
    }

    /// An order clears one of the suffixes that the plant cannot read, for one part, and another tries to release that.
    pub(super) fn clear_one_of(&mut self, plant: NodeId, status: &Status) {
        let unread =
            Vec::from_iter(status.exchange.deferred.iter().chain(&status.exchange.stranded).filter(|it| it.durable));
        let Some(suffix) = self.pick(&unread) else { return };
        let Some(part) = self.pick(&suffix.parts) else { return };
        self.check.add_clear(plant, &suffix.id, &part);
        self.order_as_is(
            plant,
            json!({"steps": [{"kind": "clear", "part": part, "suffix": suffix.id, "text": "lost"}]}),
        );
        let (other, delay_ms) = (self.plants[self.rng.usize(..self.plants.len())], self.rng.u64(..2_000));
        if part != twinlaw_laws::RECALLS {
            self.later(delay_ms, move |run| run.order_release(other, &part));
        }
    }

    /// Only a failure or a hold can stand in the way of this release.
    pub(super) fn order_release(&mut self, plant: NodeId, part: &str) {
        let revise = json!({"kind": "revise", "part": part, "revision": "1", "characteristics": []});
        self.order_as_is(plant, json!({"steps": [revise, {"kind": "release", "part": part}]}));
    }

    /// Most often the latest, which its first plant may not have answered yet.
    pub(super) fn order_again(&mut self) -> Option<()> {
        let (plant, latest) = (self.pick(&self.plants.clone())?, self.work.orders.len().checked_sub(1)?);
        let index = if self.rng.bool() { latest } else { self.rng.usize(..=latest) };
        self.send_order(plant, index);
        Some(())
    }

    /// Whether a long queue has stood at the plant, while it was slowed or faults left it no quorum of its keepers.
    fn is_held_up(&self, plant: NodeId) -> bool {
        let Some(since_ms) = self.work.unanswered.get(&plant).and_then(|it| it.long_since_ms) else { return false };
        let is_sound = |other: &&NodeId| {
            !self.world.is_slowed(**other) && self.check.reach.is_unparted_since(plant, **other, since_ms)
        };
        let sound = Vec::from_iter(self.plants.iter().filter(is_sound).map(|it| self.world.identity(*it).id()));
        let lacks_quorum = |list: &Vec<_>| {
            let quorum = if list.len() < 3 { list.len().min(1) } else { 2 };
            list.iter().filter(|keeper| sound.contains(keeper)).count() < quorum
        };
        self.world.now_ms() >= since_ms + BURST_MS
            && (self.world.is_slowed(plant) || self.work.unanswered[&plant].lists.iter().any(lacks_quorum))
    }

    fn has_hold_behind(&self, plant: NodeId, index: usize, sent_ms: u64) -> bool {
        let parts = steps_of(&self.work.orders[index]).flat_map(|step| [&step["part"], &step["assembly"]]);
        parts.filter_map(|part| self.work.unanswered[&plant].holds_ms.get(part.as_str()?)).any(|ms| *ms >= sent_ms)
    }

    /// Whether an order that needs no touch came behind this one a second ago or more, at any remove.
    fn is_in_the_way(&self, plant: NodeId, turn: usize) -> bool {
        let mut blocked = BTreeSet::new();
        self.work.unanswered[&plant].sent[turn..].iter().any(|(sent_ms, index)| {
            let order = &self.work.orders[*index];
            let recalls = steps_of(order).any(|step| step["kind"] == "recall" || step["kind"] == "end-recall");
            let named =
                || steps_of(order).flat_map(|step| [&step["part"], &step["assembly"]]).filter_map(Value::as_str);
            let parts = || named().chain(recalls.then_some(twinlaw_laws::RECALLS));
            let is_behind = blocked.is_empty() || parts().any(|part| blocked.contains(part));
            blocked.extend(parts().filter(|_| is_behind));
            let needs_touch = steps_of(order).any(|step| step["kind"] == "release") && order["allow_stale"] != true;
            is_behind && !needs_touch && sent_ms + 990 <= self.world.now_ms()
        })
    }

    fn send_order(&mut self, plant: NodeId, index: usize) {
        tracing::info!(ms = self.world.now_ms(), "{plant} gets {}", self.work.orders[index]);
        let (key, sent_ms) = (key_id(&index.to_string()), self.world.now_ms());
        self.check.add_order(key, &self.work.orders[index], sent_ms);
        let pending = self.world.begin_order(plant, &self.work.orders[index].to_string());
        let is_hold =
            self.work.orders[index]["steps"].as_array().is_some_and(|it| it.iter().all(|it| it["kind"] == "hold"));
        let may_be_busy = !is_hold && self.is_held_up(plant);
        let doubts = self.check.doubts_of_stamps(&self.world, plant, &self.work.orders[index]);
        let unanswered = self.work.unanswered.entry(plant).or_default();
        unanswered.add(1, sent_ms);
        let turn = unanswered.sent.len();
        unanswered.sent.push((sent_ms, index));
        let holds = steps_of(&self.work.orders[index]).filter(|step| step["kind"] == "hold");
        unanswered.holds_ms.extend(holds.filter_map(|step| Some((step["part"].as_str()?.to_owned(), sent_ms))));
        if self.world.is_running(plant) {
            let log = self.world.replica(plant).store().snapshot();
            unanswered.lists.extend(log.keepers(self.world.identity(plant).id()).map(<[_]>::to_vec));
        }
        self.when(plant, pending, move |run, answer| {
            run.work.unanswered.entry(plant).or_default().add(-1, run.world.now_ms());
            tracing::info!(ms = run.world.now_ms(), "{plant} answers order {index}: {answer:?}");
            match answer {
                Ok(answer) => {
                    run.check.on_order_answered(plant, key, sent_ms, &answer);
                    run.maybe_strike(plant);
                }
                Err(error) if error.kind() == Code::OutOfTouch => {
                    let is_in_the_way = run.is_in_the_way(plant, turn);
                    run.check.check_out_of_touch(
                        plant,
                        key,
                        sent_ms,
                        run.world.now_ms(),
                        is_in_the_way,
                        error.detail(),
                    );
                }
                Err(error) if error.kind() == Code::Busy && may_be_busy => {}
                Err(error) if error.kind() == Code::BadInput => {
                    let later = run.check.doubts_of_stamps(&run.world, plant, &run.work.orders[index]);
                    run.check.check_refusal_of_a_stamp(plant, &error, &[doubts, later].concat());
                }
                Err(error)
                    if !is_hold
                        && run.has_made_way_for_a_hold(plant, sent_ms, &error)
                        && run.has_hold_behind(plant, index, sent_ms) => {}
                Err(error) => {
                    let is_plain = is_hold && steps_of(&run.work.orders[index]).all(|step| step["expect"].is_null());
                    demand!("P8", !is_plain || error.kind() != Code::ArchiveStalled, "{plant} refused a hold: {error}");
                    run.check.check_error(plant, &error, USUAL_ERRORS);
                }
            }
        });
    }

    /// A tablet hands over a large suffix with a failure, and the plant is asked for a release while it spreads.
    pub(super) fn race_release(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.awake(self.plants.clone())?);
        let part = format!("R{}", self.progress);
        let mut patches = self.bulk(&part);
        patches.push(self.failure(&part));
        self.record_new(tablet, patches, Vec::new());
        self.awake([tablet])?;
        self.sync(tablet, plant);
        let (steps, timing) = (vec![self.revision(&part), json!({"kind": "release", "part": part})], self.world.timing);
        let delay_ms = self.rng.u64(..12 * (timing.latency_ms + timing.jitter_ms + timing.job_ms));
        self.later(delay_ms, move |run| run.order_new(plant, steps));
        Some(())
    }
}
