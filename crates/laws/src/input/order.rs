use super::object::Value;
use super::patch::instant;
use super::plan::{cut_out_plans, plan};
use super::stamp::{self, PEOPLE, from_text};
use super::{BadInput, Fault, Place, without_byte_order_mark};
use crate::state::{RECALLS, Withdrawal, ascending};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::{
    Action, Disposition, Plan, Resolved, STAMP_FIELD, Step, Suspect, Taken, Voided, key_id, order_id,
};
use twinlaw_history::{EntryId, Hash, KeyId, OrderId, PlanId};

const COMMON: &[&str] = &["kind", "part", "expect", "fields"];
const KINDS: &[(&str, &[&str])] = &[
    ("revise", &["revision", "characteristics", "demands", "needs"]),
    ("hold", &["ref", "text"]),
    ("lift", &["hold"]),
    ("dispose", &["finding", "verdict", "text"]),
    ("void", &["measurements", "gauge", "text"]),
    ("release", &["certificate"]),
    ("install", &["assembly"]),
    ("remove", &["assembly"]),
    ("clear", &["suffix", "text"]),
    ("recall", &["gauge", "since", "having", "stamp", "text"]),
    ("end-recall", &["gauge", "having", "text"]),
    ("resolve", &["taken", "entries", "recall", "ended", "text"]),
    ("stamp", &["stamp", "signature"]),
    ("grant", &["credential"]),
];

/// A well-formed order that is not yet judged.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Order {
    id: OrderId,
    key: String,
    by: String,
    steps: Vec<(String, Step)>,
    plans: BTreeMap<PlanId, Arc<Plan>>,
    min_copies: Option<u32>,
    min_sites: Option<u32>,
    allow_stale: bool,
}

impl Order {
    /// The kinds of step that users can write.
    pub fn step_kinds() -> impl Iterator<Item = &'static str> {
        KINDS.iter().map(|(kind, _)| *kind)
    }

    pub fn parse(json: &[u8]) -> Result<Order, BadInput> {
        let of_order = |fault: Fault| fault.at(Place::Order);
        let json = without_byte_order_mark(json);
        let cut = cut_out_plans(json);
        let (json, plan_texts) = cut.as_ref().map_or((json, &[][..]), |(rest, texts)| (rest.as_bytes(), texts));
        let value = Value::parse(json);
        let value = value.map_err(|error| of_order(format!("malformed JSON: {error}").into()))?;
        let (order, steps) = Order::without_steps(&value).map_err(of_order)?;
        order.with_steps(steps, plan_texts)
    }

    /// `plan_texts` has the text of each step's plan, where that was cut out.
    pub(super) fn with_steps(mut self, steps: &[Value<'_>], plan_texts: &[Option<&str>]) -> Result<Order, BadInput> {
        for (index, value) in steps.iter().enumerate() {
            self.push(value, plan_texts.get(index).copied().flatten()).map_err(|fault| fault.at(Place::Step(index)))?;
        }
        self.id = order_id(&self.key, &self.by, self.steps());
        Ok(self)
    }

    /// An order made without JSON. The caller keeps to the format's limits, gives at least one step, leaves each
    /// step's own `part` as `None`, and gives the plan of each `revise` under its true id.
    pub fn new(
        key: String,
        by: String,
        steps: Vec<(String, Step)>,
        plans: impl IntoIterator<Item = (PlanId, Arc<Plan>)>,
    ) -> Order {
        let id = order_id(&key, &by, steps.iter().map(|(part, step)| (part.as_str(), step)));
        Order {
            id,
            key,
            by,
            steps,
            plans: plans.into_iter().collect(),
            min_copies: None,
            min_sites: None,
            allow_stale: false,
        }
    }

    /// An order of one step that a plant gives itself, such as a `piece` or the `void` of a recall.
    pub fn of_a_plant(key: String, part: &str, action: Action) -> Order {
        Order::new(key, "twinlaw".into(), vec![(part.to_owned(), Step::new(action))], [])
    }

    /// The hash of its key, `by` and steps. How the JSON was laid out, `min_copies`, `min_sites` and `allow_stale` make no difference.
    pub fn id(&self) -> OrderId {
        self.id
    }

    pub fn key(&self) -> &str {
        &self.key
    }

    pub fn key_id(&self) -> KeyId {
        key_id(&self.key)
    }

    pub fn by(&self) -> &str {
        &self.by
    }

    pub fn min_copies(&self) -> Option<u32> {
        self.min_copies
    }

    pub fn min_sites(&self) -> Option<u32> {
        self.min_sites
    }

    /// Whether a plant that is out of touch with the fleet may judge its releases all the same.
    pub fn allow_stale(&self) -> bool {
        self.allow_stale
    }

    /// Each step with its part. There is at least one.
    pub fn steps(&self) -> impl ExactSizeIterator<Item = (&str, &Step)> {
        self.steps.iter().map(|(part, step)| (part.as_str(), step))
    }

    /// The parts and assemblies that it names, ascending. Judging it may read and write others too.
    pub fn parts(&self) -> impl ExactSizeIterator<Item = &str> {
        ascending(self.steps().flat_map(|(part, step)| [part].into_iter().chain(step.action.assembly())))
    }

    /// Whether it has only holds, which never wait for other orders.
    pub fn is_only_holds(&self) -> bool {
        self.steps().all(|(_, step)| matches!(step.action, Action::Hold { .. }))
    }

    /// The plans that its runs will cite, whatever the verdict. A plan's blob is its `to_cbor()`.
    pub fn plans(&self) -> impl ExactSizeIterator<Item = (&PlanId, &Arc<Plan>)> {
        self.plans.iter()
    }

    pub fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        self.plans.get(id).cloned()
    }

    fn without_steps<'a>(value: &'a Value<'a>) -> Result<(Order, &'a [Value<'a>]), Fault> {
        let o = value.object()?;
        o.allow(&["key", "by", "steps", "min_copies", "min_sites", "allow_stale"], &[])?;
        let copies = |value: &Value<'_>| {
            let copies = value.integer().ok().and_then(|copies| u32::try_from(copies).ok());
            copies.filter(|copies| *copies > 0).ok_or_else(|| "expected a whole number, 1 or more".into())
        };
        let order = Order {
            id: OrderId::default(),
            key: o.required("key", Value::name)?.to_owned(),
            by: o.required("by", Value::name)?.to_owned(),
            steps: Vec::new(),
            plans: BTreeMap::new(),
            min_copies: o.optional("min_copies", copies)?,
            min_sites: o.optional("min_sites", copies)?,
            allow_stale: o.optional("allow_stale", Value::bool)?.unwrap_or(false),
        };
        Ok((order, o.required("steps", filled_list)?))
    }

    fn push(&mut self, value: &Value<'_>, plan_text: Option<&str>) -> Result<(), Fault> {
        let o = value.object()?;
        let name = |key| o.required(key, Value::name).map(str::to_owned);
        let text = || o.required("text", Value::text).map(str::to_owned);
        let action = match o.kind(KINDS, COMMON)? {
            "revise" => {
                let (revision, demands) = (name("revision")?, o.fields("demands")?);
                let (id, plan) = o.required("characteristics", |lines| plan(lines, plan_text, demands))?;
                self.plans.insert(id, plan);
                Action::Revise { revision, plan: id, needs: o.optional("needs", stamp::needs)? }
            }
            "hold" => Action::Hold { reference: name("ref")?, text: text()? },
            "lift" => Action::Lift { hold: name("hold")? },
            "dispose" => Action::Dispose {
                finding: name("finding")?,
                verdict: o.required("verdict", |value| value.word(Disposition::ALL, Disposition::name))?,
                text: o.optional("text", Value::text)?.map(str::to_owned),
            },
            "void" => Action::Void {
                what: match (o.optional("measurements", entry_ids)?, o.optional("gauge", Value::name)?) {
                    (Some(ids), None) => Voided::Measurements(ids),
                    (None, Some(gauge)) => Voided::Gauge(gauge.to_owned()),
                    _ => return Err("a void needs either \"measurements\" or \"gauge\"".into()),
                },
                text: text()?,
            },
            "release" => Action::Release { certificate: o.optional("certificate", Value::label)?.map(str::to_owned) },
            "install" => Action::Install { assembly: o.required("assembly", Value::part)?.to_owned() },
            "remove" => Action::Remove { assembly: name("assembly")? },
            "clear" => Action::Clear { suffix: o.required("suffix", |it| it.parsed("id", str::parse))?, text: text()? },
            "resolve" => Action::Resolve { what: resolved(value)?, text: text()? },
            "stamp" => Action::Stamp(stamp::stamp(o)?),
            "grant" => Action::Grant(o.required("credential", |it| it.parsed("credential", from_text))?),
            "recall" if o.optional("stamp", Ok)?.is_some() => {
                o.allow(&["stamp", "since", "text"], COMMON)?;
                let Hash(key) = o.required("stamp", |it| it.parsed("key", str::parse))?;
                let withdrawal = Withdrawal { key, since: o.optional("since", |it| it.parsed("time", instant))? };
                Action::Recall { of: Suspect::Lot(withdrawal.lot()), since: None, text: text()? }
            }
            "recall" => match (suspect(value)?, o.optional("since", |it| it.parsed("time", instant))?) {
                (Suspect::Lot(_), Some(_)) => {
                    return Err("only the recall of a gauge or of a stamp can have \"since\"".into());
                }
                (of, since) => Action::Recall { of, since, text: text()? },
            },
            _ => Action::EndRecall { of: suspect(value)?, text: text()? },
        };
        let part = match action {
            Action::Recall { .. } | Action::EndRecall { .. } | Action::Resolve { what: Resolved::End { .. }, .. } => {
                match o.optional("part", Value::name)? {
                    None | Some(RECALLS) => RECALLS.to_owned(),
                    Some(_) => return Err("a recall covers every part, so it takes no \"part\"".into()),
                }
            }
            Action::Grant(_) => match o.optional("part", Value::name)? {
                None | Some(PEOPLE) => PEOPLE.to_owned(),
                Some(_) => return Err("a grant is about a person, so it takes no \"part\"".into()),
            },
            // The lane of recalls can have a stuck suffix, and whatever an earlier release let users write there.
            Action::Clear { .. } | Action::Lift { .. } | Action::Dispose { .. } | Action::Remove { .. } => {
                name("part")?
            }
            _ => o.required("part", Value::part)?.to_owned(),
        };
        let expect = o.optional("expect", |value| value.parsed("basis", str::parse))?;
        self.steps.push((part, Step { action, part: None, expect, fields: o.fields("fields")? }));
        Ok(())
    }
}

fn filled_list<'a>(value: &'a Value<'a>) -> Result<&'a [Value<'a>], Fault> {
    Some(value.list()?).filter(|list| !list.is_empty()).ok_or_else(|| "it must not be empty".into())
}

fn entry_ids(value: &Value<'_>) -> Result<Vec<EntryId>, Fault> {
    let ids: Result<Vec<_>, _> = filled_list(value)?.iter().map(|id| id.parsed("id", str::parse)).collect();
    Ok(ascending(ids?).collect())
}

fn suspect(step: &Value<'_>) -> Result<Suspect, Fault> {
    let o = step.object()?;
    match (o.optional("gauge", Value::name)?, o.optional("having", Value::sought_fields)?) {
        (Some(gauge), None) => Ok(Suspect::Gauge(gauge.to_owned())),
        (None, Some(lot)) if lot.get(STAMP_FIELD).is_some() => Err(
            "to withdraw a key's stamps, give it as \"stamp\". A withdrawal never ends: give the person a new badge"
                .into(),
        ),
        (None, Some(lot)) => Ok(Suspect::Lot(lot)),
        _ => Err(r#"a recall needs either "gauge", or "having" with fields such as {"heat": "H-9"}"#.into()),
    }
}

fn resolved(step: &Value<'_>) -> Result<Resolved, Fault> {
    let o = step.object()?;
    let taken = o.optional("taken", |value| value.word(Taken::ALL, Taken::name))?;
    let recall = o.optional("recall", |value| value.parsed("id", str::parse))?;
    match (taken, o.optional("entries", entry_ids)?, recall, o.optional("ended", |it| it.parsed("time", instant))?) {
        (Some(taken), entries, None, None) => Ok(Resolved::Patches { taken, entries: entries.unwrap_or_default() }),
        (None, None, Some(recall), ended) => Ok(Resolved::End { recall, ended }),
        _ => {
            Err("a resolve needs either \"taken\", perhaps with \"entries\", or \"recall\", perhaps with \"ended\""
                .into())
        }
    }
}
