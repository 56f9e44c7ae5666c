//! People with badges.

use super::Site;
use crate::State;
use serde_json::{Value, json};
use twinlaw_history::entry::{Credential, Meaning, Stamp, Time, Unsigned, Warrant};
use twinlaw_history::{Identity, SecretKey};

/// A key with its credential.
#[derive(Debug, Clone)]
pub struct Person {
    pub key: SecretKey,
    pub credential: Credential,
}

/// A warrant that runs from 2020 until 2040.
pub fn warrant(seed: u8, person: &str, roles: &[&str]) -> Warrant {
    let [from, until] = [1_577_836_800_000, 2_208_988_800_000].map(Time::saturating_from_unix_ms);
    let roles = crate::state::ascending(roles.iter().map(|role| (*role).to_owned())).collect();
    Warrant { key: SecretKey::from_seed([seed; 32]).public(), person: person.to_owned(), roles, from, until }
}

impl Person {
    /// `seed` is that of the warrant's key.
    pub fn warranted_by(root: &Identity, seed: u8, warrant: Warrant) -> Person {
        let credential = Credential::from_root(root, warrant).expect("a warrant within the limits");
        Person { key: SecretKey::from_seed([seed; 32]), credential }
    }

    /// As a registrar.
    pub fn grant(&self, seed: u8, warrant: Warrant) -> Person {
        let credential = self.credential.grant(&self.key, warrant).expect("a warrant within the limits");
        Person { key: SecretKey::from_seed([seed; 32]), credential }
    }

    /// A stamp that is fresh in `state`.
    pub fn stamp(&self, (part, state): (&str, &State), role: &str, meaning: Meaning, at: Time) -> Stamp {
        let (credential, evidence) = (self.credential.clone(), state.evidence_for(&meaning));
        Unsigned { credential, role: role.to_owned(), meaning, at, evidence }.sign(part, &self.key)
    }

    /// The same for all that a site holds, at its time.
    pub fn stamp_at(&self, site: &Site, part: &str, role: &str, meaning: Meaning) -> Stamp {
        self.stamp((part, &site.state(part)), role, meaning, site.now())
    }
}

/// What a stamp for a `revise` or a `release` step means.
pub fn meaning_of(step: &Value) -> Meaning {
    let order = crate::Order::parse(json!({"key": "k", "by": "b", "steps": [step]}).to_string().as_bytes());
    match order.expect("a well-formed step").steps().next().map(|(_, step)| step.action.clone()) {
        Some(twinlaw_history::entry::Action::Revise { revision, plan, needs }) => {
            Meaning::Revise { revision, plan, needs }
        }
        _ => Meaning::Release { operation: None },
    }
}
