//! Stamps, credentials and needs as users send them, and the checks of the node that first records one.

use super::object::{Object, Value, quoted};
use super::{BadInput, Fault, Order, Place, without_byte_order_mark};
use crate::state::{CLOCK_TOLERANCE_MS, Occasion, ascending};
use crate::{State, time_text};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use twinlaw_history::FleetId;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::limits::{MAX_NEEDS, MAX_ROLE_BYTES};
use twinlaw_history::entry::{Credential, Needs, Stamp, Time, Unsigned, Unsound};

/// The lane that has the fleet's grants.
pub const PEOPLE: &str = "twinlaw/people";

/// A credential or an unsigned stamp as text: its CBOR in URL-safe base64.
pub fn as_text(value: &impl Codec) -> String {
    URL_SAFE_NO_PAD.encode(value.to_cbor())
}

pub fn from_text<T: Codec>(text: &str) -> Result<T, &'static str> {
    let bytes = URL_SAFE_NO_PAD.decode(text).ok();
    bytes.and_then(|bytes| T::from_cbor(&bytes).ok()).ok_or("copy it whole from where twinlaw gave it")
}

/// A stamp as a patch or a step.
pub fn stamp_json(part: &str, stamp: &Stamp) -> serde_json::Value {
    serde_json::json!({"kind": "stamp", "part": part, "stamp": as_text(&stamp.says), "signature": hex::encode(stamp.signature)})
}

/// A person's call for stamps to sign.
#[derive(Debug, Clone)]
pub struct SigningRequest {
    pub credential: Credential,
    pub role: String,
    pub operation: Option<String>,
    /// Only its steps mean anything.
    pub order: Order,
}

impl SigningRequest {
    pub fn parse(json: &[u8]) -> Result<SigningRequest, BadInput> {
        let value = Value::parse(without_byte_order_mark(json));
        let value = value.map_err(|error| Fault::from(format!("malformed JSON: {error}")).at(Place::Request))?;
        let head = || {
            let o = value.object()?;
            o.allow(&["credential", "role", "operation", "steps"], &[])?;
            let credential = o.required("credential", |it| it.parsed("credential", from_text))?;
            Ok((
                credential,
                o.required("role", Value::name)?,
                o.optional("operation", Value::name)?,
                o.required("steps", Value::list)?,
            ))
        };
        let (credential, role, operation, steps) = head().map_err(|fault: Fault| fault.at(Place::Request))?;
        let order = Order::new(String::new(), String::new(), Vec::new(), []).with_steps(steps, &[])?;
        Ok(SigningRequest { credential, role: role.to_owned(), operation: operation.map(str::to_owned), order })
    }
}

/// Of a patch or a step.
pub(super) fn stamp(o: Object<'_>) -> Result<Box<Stamp>, Fault> {
    let signature = |text: &str| hex::FromHex::from_hex(text).map_err(|_| "expected 128 hexadecimal digits");
    Ok(Box::new(Stamp {
        says: o.required("stamp", |value| value.parsed("stamp", from_text))?,
        signature: o.required("signature", |value| value.parsed("signature", signature))?,
    }))
}

/// Checks the name of a role or of an operation. Spaces at its ends would make a need that looks like another.
pub fn check_role(name: &str) -> Result<(), String> {
    match (1..=MAX_ROLE_BYTES).contains(&name.len()) && name.trim() == name && !name.contains('@') {
        true => Ok(()),
        false => {
            Err(format!("{} must have 1 to {MAX_ROLE_BYTES} bytes, with no @ and no space at an end", quoted(name)))
        }
    }
}

/// Each list must be given, so that nobody leaves a way round the others by oversight.
pub(super) fn needs(value: &Value<'_>) -> Result<Box<Needs>, Fault> {
    let o = value.object()?;
    o.allow(&["release", "dispose", "revise"], &[])?;
    let list = |key: &str| {
        let need = |value: &Value<'_>| {
            let need = value.string()?;
            need.splitn(if key == "release" { 2 } else { 1 }, '@').try_for_each(check_role)?;
            Ok(need.to_owned())
        };
        let listed = o.optional(key, |value| {
            let typed = value.list()?.iter().map(need).collect::<Result<Vec<_>, Fault>>()?;
            match Vec::from_iter(ascending(typed.iter().cloned())) {
                all if all.len() > MAX_NEEDS => {
                    Err(Fault::too_large(format!("too long: the limit is {MAX_NEEDS} needs")))
                }
                all if all.len() < typed.len() => Err("a need is listed twice: for two people, name two roles".into()),
                all => Ok(all),
            }
        });
        listed?.ok_or_else(|| Fault::from(format!("missing field {key:?}: list the roles that must stamp a {key}")))
    };
    match (Needs { release: list("release")?, dispose: list("dispose")?, revise: list("revise")? }) {
        needs if needs.revise.is_empty() => {
            Err("\"revise\" must name a role, or anyone could replace the plan by one with no needs".into())
        }
        needs => Ok(Box::new(needs)),
    }
}

fn explain(unsound: Unsound, at: Time) -> String {
    match unsound {
        Unsound::OutOfDate(it) => {
            let [at, from, until] = [at, it.from, it.until].map(time_text);
            format!("the warrant of {:?} runs from {from} until {until}, and the time is {at}", it.person)
        }
        other => other.to_string(),
    }
}

/// Says why a stamp is not sound.
pub fn check_sound(stamp: &Stamp, fleet: FleetId, part: &str) -> Result<(), String> {
    stamp.check(fleet, part).map_err(|unsound| explain(unsound, stamp.says.at))
}

/// These are for the state of [`RECALLS`](crate::RECALLS). Each says why a node refuses to record something.
impl State {
    /// All but the stamp's own signature, which [`check_sound`] checks.
    pub fn check_new_stamp(
        &self,
        says: &Unsigned,
        Occasion { fleet, at: now, .. }: Occasion<'_>,
    ) -> Result<(), String> {
        if (says.at.unix_ms() - now.unix_ms()).abs() > CLOCK_TOLERANCE_MS {
            let [at, now] = [says.at, now].map(time_text);
            return Err(format!("it is dated {at}, which is over 5 minutes from this node's time, {now}: stamp again"));
        }
        for at in [says.at, now] {
            says.credential.allows(fleet, &says.role, at).map_err(|unsound| explain(unsound, at))?;
        }
        self.check_not_withdrawn(&says.credential)
    }

    pub fn check_not_withdrawn(&self, credential: &Credential) -> Result<(), String> {
        match self.withdrawals_of(credential).next() {
            Some((recall, it)) => Err(format!("the key {} is withdrawn: {}", hex::encode(it.key), quoted(recall.text))),
            None => Ok(()),
        }
    }
}
