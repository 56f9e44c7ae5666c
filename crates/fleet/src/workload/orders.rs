//! The orders that plants are given.
//!
//! Orders come in pairs, about a second apart at one plant, so that the second usually finds what it needs:
//! a hold and its lift, a disposition and a release. No order depends on an answer, so the load is an open loop.

use serde_json::{Value, json};

use super::inspection::GAUGES;
use super::random::pick;
use super::{Part, Workload};

/// The `ref` of the flag that the earlier history leaves open on a part.
pub const OPEN_FLAG: &str = "NC-1";
/// The earlier history puts every part at the first revision; live orders move it to one of the others.
pub const REVISIONS: [&str; 3] = ["A", "B", "C"];
/// Keys of live orders start with this, which tells them from the earlier history's.
pub const KEY_PREFIX: &str = "co-";
const PARTS_AN_ASSEMBLY: u32 = 20;

pub struct Order {
    pub key: String,
    pub due_us: i64,
    pub steps: Vec<Step>,
}

pub struct Step {
    pub part: Part,
    pub action: Action,
}

#[derive(Clone)]
pub enum Action {
    Revise { revision: usize },
    Hold { reference: String },
    Lift { reference: String },
    Dispose { verdict: &'static str },
    Void { gauge: &'static str },
    Release,
    Install { assembly: Part },
    Remove { assembly: Part },
}

impl Action {
    pub fn kind(&self) -> &'static str {
        match self {
            Action::Revise { .. } => "revise",
            Action::Hold { .. } => "hold",
            Action::Lift { .. } => "lift",
            Action::Dispose { .. } => "dispose",
            Action::Void { .. } => "void",
            Action::Release => "release",
            Action::Install { .. } => "install",
            Action::Remove { .. } => "remove",
        }
    }
}

impl Order {
    /// An order that holds a part which nothing else touches.
    pub fn marker(part: Part, due_us: i64) -> Order {
        let action = Action::Hold { reference: "H-1".into() };
        Order { key: format!("{KEY_PREFIX}{part}"), due_us, steps: vec![Step { part, action }] }
    }

    /// The lanes that the order is written in, each once.
    pub fn lanes(&self) -> Vec<Part> {
        let assemblies = self.steps.iter().filter_map(|step| match step.action {
            Action::Install { assembly } | Action::Remove { assembly } => Some(assembly),
            _ => None,
        });
        let mut lanes: Vec<Part> = self.steps.iter().map(|step| step.part).chain(assemblies).collect();
        lanes.sort_unstable();
        lanes.dedup();
        lanes
    }
}

impl Workload {
    /// A plant's orders during one shift change, by due time. Hold probes come on top of these.
    pub fn orders(&self, shift: u32, plant: u32) -> impl Iterator<Item = Order> {
        let count = self.order_count(plant);
        let rate = f64::from(count) / f64::from(self.shape.duration_s);
        let pairs_a_second = (rate / 2.0).ceil() as u32;
        let mut jitter = self.stream("order times", &[shift, plant]);
        let orders = (0..count).map(move |number| {
            let steps = match (number % 2, (number / 2).checked_sub(pairs_a_second)) {
                (0, _) => self.pair(shift, plant, number / 2).0,
                (_, Some(opened)) => self.pair(shift, plant, opened).1,
                // In the first second there is nothing to follow up yet.
                (_, None) => self.pair(shift, plant, count + number).0,
            };
            let offset_us = (f64::from(number) + jitter.f64()) / rate * 1e6;
            let due_us = self.shift_start_us(shift) + offset_us as i64;
            Order { key: format!("{KEY_PREFIX}{shift}-{plant}-{number}"), due_us, steps }
        });
        orders.take_while(move |order| self.shape.exists_at(plant, order.due_us))
    }

    fn order_count(&self, plant: u32) -> u32 {
        (f64::from(self.shape.order_rate) * self.share(plant) * f64::from(self.shape.duration_s)).round() as u32
    }

    /// The orders of one shift change at all plants, hold probes included.
    pub fn shift_orders(&self) -> u64 {
        let count = |plant| match self.shape.is_doomed(plant) {
            true => self.orders(0, plant).count() as u64,
            false => u64::from(self.order_count(plant)),
        };
        (0..self.shape.plants).map(count).sum::<u64>() + self.hold_probes(0).count() as u64
    }

    /// The hold probes of one shift change, each with the plant that takes it.
    pub fn hold_probes(&self, shift: u32) -> impl Iterator<Item = (u32, Order)> {
        let rate = self.shape.hold_probe_rate;
        let mut rng = self.stream("hold probes", &[shift]);
        let probes = (0..rate * self.shape.duration_s).map(move |number| {
            let offset_us = (f64::from(number) + rng.f64()) / f64::from(rate) * 1e6;
            let order = Order::marker(Part::HoldProbe { shift, number }, self.shift_start_us(shift) + offset_us as i64);
            (self.plant_at(rng.f64()), order)
        });
        probes.filter(|(plant, order)| self.shape.exists_at(*plant, order.due_us))
    }

    fn pair(&self, shift: u32, plant: u32, number: u32) -> (Vec<Step>, Vec<Step>) {
        let mut rng = self.stream("orders", &[shift, plant, number]);
        let mut parts = vec![self.in_or_before_shift(shift, self.popular_part(&mut rng), &mut rng)];
        let (first, second) = match rng.u32(..100) {
            kind @ 0..45 => {
                let another = self.in_shift(shift, self.popular_part(&mut rng));
                if kind < 5 && another != parts[0] {
                    parts.push(another);
                }
                let reference = format!("H-{shift}-{plant}-{number}");
                (Action::Hold { reference: reference.clone() }, Action::Lift { reference })
            }
            // A new part has no flag to dispose of, and needs a plan.
            45..74 if self.shape.new_parts && shift > 0 => (Action::Revise { revision: 0 }, Action::Release),
            45..74 => {
                let verdicts = ["use-as-is", "use-as-is", "use-as-is", "use-as-is", "no-defect", "rework", "repair"];
                (Action::Dispose { verdict: pick(&mut rng, &verdicts) }, Action::Release)
            }
            74 => {
                // Scrap is final. On a popular part it would make most later orders cheap rejections.
                parts = vec![self.in_shift(shift, self.ordinary_part(&mut rng))];
                (Action::Dispose { verdict: "scrap" }, Action::Release)
            }
            75..90 => {
                let assembly = Part::Assembly(rng.u32(..self.shape.parts().div_ceil(PARTS_AN_ASSEMBLY)));
                let assembly = self.in_shift(shift, assembly);
                (Action::Install { assembly }, Action::Remove { assembly })
            }
            90..95 => (Action::Revise { revision: rng.u32(1..REVISIONS.len() as u32) as usize }, Action::Release),
            _ => (Action::Void { gauge: pick(&mut rng, &GAUGES) }, Action::Release),
        };
        let steps = |action: Action| parts.iter().map(|&part| Step { part, action: action.clone() }).collect();
        (steps(first), steps(second))
    }

    /// The body of `POST /v1/orders`.
    pub fn order_json(&self, order: &Order) -> String {
        let steps: Vec<String> = order.steps.iter().map(|step| self.step_json(step)).collect();
        format!(r#"{{"key":{},"by":"quality-4","steps":[{}]}}"#, Value::from(&*order.key), steps.join(","))
    }

    fn step_json(&self, Step { part, action }: &Step) -> String {
        let mut step = match action {
            Action::Revise { revision } => {
                // The plan is 14 kB of JSON, so it is written once and spliced in.
                let (name, plan) = (REVISIONS[*revision], self.plan_json(part.family(), *revision));
                return format!(r#"{{"kind":"revise","part":"{part}","revision":"{name}","characteristics":{plan}}}"#);
            }
            Action::Hold { reference } => json!({"ref": reference, "text": "material certificate under review"}),
            Action::Lift { reference } => json!({"hold": reference}),
            Action::Dispose { verdict } => json!({"finding": OPEN_FLAG, "verdict": verdict}),
            Action::Void { gauge } => json!({"gauge": gauge, "text": "gauge out of calibration"}),
            Action::Release => json!({}),
            Action::Install { assembly } | Action::Remove { assembly } => json!({"assembly": assembly.to_string()}),
        };
        step["kind"] = action.kind().into();
        step["part"] = part.to_string().into();
        step.to_string()
    }
}
