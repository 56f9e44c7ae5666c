//! Recalls of lots and of a gauge's later values, and dry runs.

use super::Run;
use crate::check::demand;
use serde_json::{Value, json};
use twinlaw_history::entry::{Time, key_id};
use twinlaw_laws::{RECALLS, time_text};
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Filter, StatusChange, WaitingOrder};

/// A tablet whose clock is further behind than this is slow.
const SLOW_MS: i64 = 300_000;

/// The longest pause between two things that happen to a lot.
const PAUSE_MS: u64 = 600;

fn of_heat(kind: &str, heat: &str) -> Value {
    json!({"kind": kind, "having": {"heat": heat}, "text": "inclusions"})
}

fn revise(part: &str) -> Value {
    json!({"kind": "revise", "part": part, "revision": "1", "characteristics": []})
}

fn release(part: &str) -> Value {
    json!({"kind": "release", "part": part})
}

impl Run {
    /// Parts get a heat from tablets and from orders, before its recall and after, and plants are asked to release them.
    pub(super) fn recall_a_lot(&mut self) -> Option<()> {
        let (heat, plant) = (format!("H{}", self.progress), self.awake(self.plants.clone())?);
        let (top, first) = (format!("{heat}-top"), format!("{heat}-0"));
        let install = json!({"kind": "install", "part": first, "assembly": top});
        self.order_new(plant, vec![revise(&first), release(&first), revise(&top), install]);
        let (recalled_at, mut delay_ms) = (self.rng.u8(..5), 0);
        for turn in 0..8 {
            let heat = heat.clone();
            delay_ms += if self.rng.bool() { 0 } else { self.rng.u64(..PAUSE_MS) };
            self.later(delay_ms, move |run| _ = run.work_on_a_lot(&heat, turn == recalled_at));
        }
        Some(())
    }

    fn work_on_a_lot(&mut self, heat: &str, recalls_it: bool) -> Option<()> {
        let (plant, part) = (self.awake(self.plants.clone())?, format!("{heat}-{}", self.rng.u8(..2)));
        let mut steps = vec![revise(&part), release(&part)];
        match self.rng.u8(..16) {
            _ if recalls_it => steps = vec![of_heat("recall", heat)],
            0..6 => {
                let tablet = self.awake(self.tablets.clone())?;
                let value =
                    json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "1", "verdict": "pass"});
                let mut patch =
                    if self.rng.bool() { value } else { json!({"kind": "note", "part": part, "text": "forged"}) };
                patch["fields"] = json!({"heat": heat});
                self.record_new(tablet, vec![patch], Vec::new());
                return self.rng.bool().then(|| self.sync_if_awake(tablet, plant));
            }
            6..9 => steps[self.rng.usize(..2)]["fields"] = json!({"heat": heat}),
            9..12 => steps = vec![release(&format!("{heat}-top"))],
            12 => steps = vec![of_heat("end-recall", heat)],
            _ => {}
        }
        self.order_new(plant, steps);
        Some(())
    }

    /// In a calm fleet, a gauge is recalled since a time. A tablet that has heard of that then dates a new value earlier.
    pub(super) fn recall_since_with_a_slow_tablet(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.awake(self.plants.clone())?);
        let (since_ms, time) = (self.world.wall_ms(plant) - 60_000, |ms| time_text(Time::saturating_from_unix_ms(ms)));
        let value = |name: &str, at_ms: Option<i64>| json!({"kind": "measure", "part": "since", "characteristic": name, "value": "1", "gauge": "since", "at": at_ms.map(time)});
        let recall = json!({"kind": "recall", "gauge": "since", "since": time(since_ms), "text": "dropped"});
        self.order_as_is(plant, json!({"steps": [recall]}));
        self.converge();
        let heard = self.world.read(tablet, twinlaw_laws::RECALLS).ok()?;
        heard["recalls"].as_array()?.iter().find(|recall| recall["gauge"] == "since")?;
        self.world.overlook_clock_of(tablet);
        self.world.jump_clock(tablet, since_ms - 3_600_000 - self.world.wall_ms(tablet));
        let values = vec![value("older", Some(since_ms - 1)), value("later", Some(since_ms)), value("slow", None)];
        self.record_call(tablet, values, Vec::new(), false);
        self.converge();
        self.go_quiet();
        let reading = self.world.read(plant, "since").ok()?;
        let counting = Vec::from_iter(reading["measurements"].as_object()?.keys());
        // No node can tell a slow tablet from a fast plant. A recall spares nothing that a tablet dates after such a check.
        let may_seem_slow = self.world.lag_ms_max(tablet) > SLOW_MS;
        if may_seem_slow && counting.is_empty() {
            self.check.tally.add("excused: older values that were voided, since their tablet had seemed slow", 1);
            return Some(());
        }
        demand!("recalls", counting == ["older"], "{plant} counts {counting:?} after a recall since a time");
        self.check.tally.add("recalls since a time checked", 1);
        Some(())
    }

    /// In a calm fleet, an order does what its dry run said.
    pub(super) fn order_after_a_dry_run(&mut self) -> Option<()> {
        self.go_quiet();
        let plant = self.awake(self.plants.clone())?;
        let adopted = self.check.runs_adopted_at(plant);
        let recalled =
            Vec::from_iter(self.work.orders.iter().filter_map(|it| it["steps"][0]["having"]["heat"].as_str()));
        let kind = if self.rng.bool() { "recall" } else { "end-recall" };
        let steps = match (self.rng.u8(..3), self.rng.choice(recalled)) {
            (0, Some(heat)) => vec![of_heat(kind, heat)],
            (0 | 1, _) => vec![json!({"kind": kind, "gauge": format!("G{}", self.rng.u8(..3)), "text": "dropped"})],
            _ => (0..self.rng.u8(1..4)).map(|_| self.draw_step(plant)).collect(),
        };
        let (key, before) = (self.work.orders.len().to_string(), self.world.statuses(plant, &Filter::default()));
        let order = json!({"key": key, "by": "quality", "steps": steps});
        let waiting = WaitingOrder::parse(order.to_string().as_bytes(), "sim").expect("a well-formed order");
        let begun = self.world.fetching(plant, |it| it.as_plant().begin_dry_run(&waiting, self.world.wall_ms(plant)));
        let (mut foreseen, mut rest) = begun.expect("a healthy plant reads");
        while let Some(next) = rest {
            let share;
            (share, rest) =
                self.world.fetching(plant, |it| it.as_plant().share_dry_run(&next)).expect("a healthy plant reads");
            let reached = self.world.fetching(plant, |it| it.as_plant().continue_dry_run(&share));
            foreseen = foreseen.with([reached.expect("a healthy plant reads")]);
        }
        self.order_as_is(plant, order);
        self.converge();
        let disturbed = self.check.parts_since_adoption(plant, adopted);
        if steps.iter().filter_map(|step| step["part"].as_str()).chain([RECALLS]).any(|it| disturbed.contains(it)) {
            self.check.tally.add("excused: dry runs whose parts changed after an adoption", 1);
            return None;
        }
        let is_accepted = self.check.verdict_at(plant, key_id(&key))?;
        demand!("dry runs", foreseen.blockers.is_empty() == is_accepted, "order {key} belies {foreseen:?}");
        let after = self.world.statuses(plant, &Filter::default()).into_iter().filter(|_| is_accepted);
        let changes = after.map(|(part, to)| StatusChange { from: before.get(&part).copied(), part, to });
        let changes = Vec::from_iter(changes.filter(|it| it.from != Some(it.to) && !disturbed.contains(&it.part)));
        foreseen.changes.retain(|it| !disturbed.contains(&it.part));
        demand!("dry runs", foreseen.changes == changes, "order {key} made {changes:?}, and not {foreseen:?}");
        self.check.tally.add("changes that a dry run foresaw", changes.len());
        Some(())
    }
}
