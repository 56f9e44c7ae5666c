//! The plan of a `revise`. Thousands of parts get the same one, so a text that has been read lately is not read again.

use super::Fault;
use super::object::Value;
use foldhash::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Characteristic, Fields, Plan};
use twinlaw_history::{Domain, PlanId};

/// The encoded size of one plan.
const MAX_PLAN_BYTES: usize = 8 << 20;
/// The texts of the known plans together. With the plans, they take about three times as much.
const KNOWN_BYTES_MAX: usize = 8 << 20;
/// What a known plan takes whatever its text is.
const KNOWN_PLAN_BYTES: usize = 512;
/// A smaller order is quicker to read whole.
const CUT_ORDER_BYTES_MIN: usize = 512;

static KNOWN: LazyLock<Mutex<KnownPlans>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct KnownPlans {
    by_text: HashMap<Box<str>, (PlanId, Arc<Plan>)>,
    size_bytes: usize,
}

impl KnownPlans {
    /// Returns the plans that made room, which take a while to free.
    fn add(&mut self, text: &str, read: (PlanId, Arc<Plan>)) -> Option<KnownPlans> {
        let demands_bytes: usize = read.1.demands().iter().map(|(name, text)| name.len() + text.len()).sum();
        let size_bytes = Some(text.len() + demands_bytes + KNOWN_PLAN_BYTES).filter(|it| *it <= KNOWN_BYTES_MAX / 2)?;
        let forgotten = (self.size_bytes + size_bytes > KNOWN_BYTES_MAX).then(|| std::mem::take(self));
        self.size_bytes += size_bytes;
        self.by_text.insert(text.into(), read);
        forgotten
    }
}

/// An order with an empty list in place of each step's `characteristics`, and the text that each step had there.
/// None if the order is to be read as it is, which also names any fault.
pub(super) fn cut_out_plans(json: &[u8]) -> Option<(String, Vec<Option<&str>>)> {
    #[derive(serde::Deserialize)]
    struct Order<'a> {
        #[serde(borrow)]
        steps: Vec<Step<'a>>,
    }
    #[derive(serde::Deserialize)]
    struct Step<'a> {
        #[serde(borrow)]
        characteristics: Option<&'a serde_json::value::RawValue>,
    }
    let json = (json.len() >= CUT_ORDER_BYTES_MIN).then(|| str::from_utf8(json).ok())??;
    let Order { steps } = json.contains("characteristics").then(|| serde_json::from_str(json).ok())??;
    let texts = steps.iter().map(|step| step.characteristics.map(|it| it.get()).filter(|it| it.starts_with('[')));
    let (texts, mut rest, mut copied) = (Vec::from_iter(texts), String::new(), 0);
    for text in texts.iter().flatten() {
        let start = text.as_ptr().addr() - json.as_ptr().addr();
        rest.extend([&json[copied..start], "[]"]);
        copied = start + text.len();
    }
    Some((rest + &json[copied..], texts))
}

/// The plan with these `lines`, or with the `text` that was cut out in their place.
pub(super) fn plan(lines: &Value<'_>, text: Option<&str>, demands: Fields) -> Result<(PlanId, Arc<Plan>), Fault> {
    let Some(text) = text else { return read(lines, demands) };
    let known = || KNOWN.lock().expect("nothing panics under it");
    if let Some(same) = known().by_text.get(text).filter(|(_, plan)| *plan.demands() == demands) {
        return Ok(same.clone());
    }
    let lines = Value::parse(text.as_bytes()).map_err(|error| format!("malformed JSON: {error}"))?;
    let read = read(&lines, demands)?;
    let _forgotten = known().add(text, read.clone());
    Ok(read)
}

fn read(value: &Value<'_>, demands: Fields) -> Result<(PlanId, Arc<Plan>), Fault> {
    let lines = value.list()?.iter().enumerate();
    let lines =
        lines.map(|(index, line)| characteristic(line).map_err(|fault| fault.within(format_args!("[{index}]"))));
    let plan = Plan::new(lines.collect::<Result<_, _>>()?).map_err(|error| error.to_string())?.demanding(demands);
    match plan.to_cbor() {
        bytes if bytes.len() <= MAX_PLAN_BYTES => Ok((PlanId(Domain::Plan.hash(&bytes)), Arc::new(plan))),
        bytes => Err(Fault::too_large(format!("too long: {} bytes, and the limit is {MAX_PLAN_BYTES}", bytes.len()))),
    }
}

fn characteristic(value: &Value<'_>) -> Result<Characteristic, Fault> {
    let o = value.object()?;
    o.allow(
        &["characteristic", "nominal", "lower", "upper", "unit", "requirement", "required"],
        &["fields", "demands"],
    )?;
    Ok(Characteristic {
        name: o.required("characteristic", Value::name)?.to_owned(),
        required: o.optional("required", Value::bool)?.unwrap_or(true),
        lower: o.optional("lower", Value::decimal)?,
        upper: o.optional("upper", Value::decimal)?,
        unit: o.optional("unit", Value::label)?.map(str::to_owned),
        nominal: o.optional("nominal", Value::decimal)?,
        requirement: o.optional("requirement", Value::text)?.map(str::to_owned),
        fields: o.fields("fields")?,
        demands: o.fields("demands")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Order;

    #[test]
    fn a_plan_that_is_known_gives_the_same_order_and_other_demands_give_another() {
        let order = |(spaces, demands): (usize, &str)| {
            let space = " ".repeat(spaces);
            let lines =
                format!(r#"[{space}{{"characteristic":"bore","upper":"1","fields":{{"characteristics":"x"}}}}]"#);
            let step = format!(r#"{{"kind":"revise","part":"P","revision":"A","characteristics":{lines}{demands}}}"#);
            Order::parse(format!(r#"{{"key":"k","by":"q","steps":[{step}]}}"#).as_bytes()).unwrap()
        };
        let demands = r#","demands":{"operation":"20"}"#;
        let [first, again, demanding, whole, whole_demanding] =
            [(600, ""), (600, ""), (600, demands), (0, ""), (0, demands)].map(order);
        assert!(first == again && first == whole && demanding == whole_demanding && first.id() != demanding.id());
    }

    #[test]
    fn the_known_plans_stay_within_their_bound() {
        let mut known = KnownPlans::default();
        for size_bytes in (0..40).map(|step| step << 18) {
            known.add(&" ".repeat(size_bytes), (PlanId([0; 32]), Arc::default()));
            assert!((1..=KNOWN_BYTES_MAX).contains(&known.by_text.keys().map(|text| text.len() + 1).sum()));
        }
    }
}
