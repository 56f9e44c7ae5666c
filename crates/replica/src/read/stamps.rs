//! What a part's plan needs stamped, what a person is asked to sign, and who has a warrant.

use super::no_such_part;
use crate::recall::awaited::once_recalled;
use crate::{At, Code, Error, Replica, Result};
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_history::Hash;
use twinlaw_history::entry::{Action, Credential, Meaning, Time, Unsigned};
use twinlaw_laws::{Occasion, PEOPLE, RECALLS, ShownNeed, State, Status, as_text, check_role, time_text};

/// The most stamps that are asked for at once.
pub const TO_SIGN_MAX: usize = 10_000;

/// Who is to stamp, and as what.
pub struct Signer<'a> {
    pub credential: &'a Credential,
    pub role: &'a str,
    /// For releases, if only one operation is stamped.
    pub operation: Option<&'a str>,
}

/// A stamp that lacks only its signature, with what its signer must be shown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ToSign {
    pub part: String,
    /// Goes back in the patch or the step.
    pub stamp: String,
    /// The 32 bytes to sign with Ed25519.
    pub digest: Hash,
    /// What the stamp says, and how the part stands, in English.
    pub summary: String,
    /// Reasons to think again.
    pub warnings: Vec<String>,
    /// Of the entries that the stamp vouches for.
    pub basis: String,
}

/// A warrant that is on the record. Times are in RFC 3339.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Warranted {
    pub person: String,
    pub from: String,
    pub until: String,
    pub roles: Vec<String>,
    pub key: String,
    /// None if a root gave the warrant.
    pub registrar: Option<String>,
    /// Its key or its registrar's is.
    pub withdrawn: bool,
    pub credential: String,
}

fn summary(state: &State, says: &Unsigned) -> String {
    let revisions = Vec::from_iter(state.revision_names()).join(", ");
    let (what, values) = match &says.meaning {
        Meaning::Release { operation: Some(it) } => {
            (format!("operation {it} is accepted"), state.values_of_operation(it))
        }
        Meaning::Release { .. } => ("the part may be released".to_owned(), state.values()),
        Meaning::Dispose { finding, verdict } => {
            (format!("finding {finding:.12} ({}) is {verdict}", state.finding_in_words(finding)), state.values())
        }
        Meaning::Revise { revision, plan, needs } => {
            let needs = needs.as_ref().map_or("which needs no stamps".to_owned(), |it| format!("which needs {it}"));
            (format!("its plan may become revision {revision:?} (plan {plan:.12}, {needs})"), state.values())
        }
    };
    let plural = if values == 1 { "" } else { "s" };
    format!("{what}; it reads {}, at revision {revisions}, with {values} value{plural}", state.status())
}

fn warnings(state: &State, says: &Unsigned) -> Vec<String> {
    let is_final = says.meaning == Meaning::Release { operation: None };
    let doubts = [
        (!state.has_need_of(says), format!("its plan does not ask for this stamp from {}", says.need())),
        (is_final && !state.open_findings().is_empty(), "it has an open finding".to_owned()),
        (
            is_final && !state.to_do().is_empty(),
            "it is not fully measured, and each further value makes the stamp stale".to_owned(),
        ),
        (state.status() == Status::Scrapped, "it is scrapped".to_owned()),
    ];
    doubts.into_iter().filter_map(|(applies, doubt)| applies.then_some(doubt)).collect()
}

impl Replica {
    fn recalls_held(&self) -> Result<State> {
        Ok(self.reader().state(RECALLS, None, |state, _| state.clone())?.unwrap_or_default())
    }

    /// How each need of a part's release stands. The latest also goes by withdrawals whose holds are not yet written.
    pub fn needs(&self, part: &str, at: &At, now_ms: i64) -> Result<Vec<ShownNeed>> {
        let recalls = if *at == At::Latest { self.recalls_held()? } else { State::default() };
        let (reader, now) = (self.reader_for(part, at)?, Time::saturating_from_unix_ms(now_ms));
        let show = |state: &State, _: &_| {
            let recalled = state.has_had_needs().then(|| once_recalled(&recalls, part, state)).flatten();
            recalled.as_ref().unwrap_or(state).needs(Occasion { fleet: reader.snapshot.fleet(), part, at: now })
        };
        reader.state(part, reader.basis(part, at)?.as_ref(), show)?.ok_or_else(|| no_such_part(part))
    }

    /// A stamp for each step, dated `now_ms`, for all that this node holds of the step's part.
    pub fn to_sign(&self, signer: &Signer<'_>, steps: &[(&str, &Action)], now_ms: i64) -> Result<Vec<ToSign>> {
        let (snapshot, recalls) = (self.store().snapshot(), self.recalls_held()?);
        if !snapshot.is_finalised() {
            return Err(Error::stamps_need_finalising());
        }
        if steps.len() > TO_SIGN_MAX {
            return Err(Error::new(
                Code::TooLarge,
                format!("stamp at most {TO_SIGN_MAX} parts at once, not {}", steps.len()),
            ));
        }
        let (fleet, at) = (snapshot.fleet(), Time::saturating_from_unix_ms(now_ms));
        [signer.role]
            .into_iter()
            .chain(signer.operation)
            .try_for_each(check_role)
            .map_err(|why| Error::new(Code::BadInput, why))?;
        self.touch_lanes(&snapshot, steps.iter().map(|(part, _)| *part).filter(|part| !self.is_folded(part)))?;
        let one = |&(part, action): &(&str, &Action)| {
            let doubts = [
                (
                    self.is_stale(part),
                    "this tablet may lack some of its history, which would make the stamp stale: follow it and sync",
                ),
                (
                    self.awaits_a_recall(part, true),
                    "it or a component is owed a hold or a void, and is worse than it reads",
                ),
            ];
            let make = |state: &State, basis: &twinlaw_history::Basis| {
                let meaning = state.meaning_of(action, signer.operation)?;
                let (credential, evidence) = (signer.credential.clone(), state.evidence_for(&meaning));
                let says = Unsigned { credential, role: signer.role.to_owned(), meaning, at, evidence };
                recalls.check_new_stamp(&says, Occasion { fleet, part, at })?;
                let doubts = doubts.iter().filter(|(applies, _)| *applies).map(|(_, doubt)| (*doubt).to_owned());
                Ok::<_, String>(ToSign {
                    part: part.to_owned(),
                    stamp: as_text(&says),
                    digest: Hash(says.digest(part)),
                    summary: summary(state, &says),
                    warnings: warnings(state, &says).into_iter().chain(doubts).collect(),
                    basis: basis.to_string(),
                })
            };
            let made =
                self.reader_for(part, &At::Latest)?.state(part, None, make)?.ok_or_else(|| no_such_part(part))?;
            made.map_err(|why| Error::new(Code::BadInput, format!("part {part:?} cannot be stamped: {why}")))
        };
        steps.iter().map(one).collect()
    }

    /// The sound warrants that `grant` steps have recorded, by person.
    pub fn people(&self) -> Result<Vec<Warranted>> {
        self.require_current()?;
        let (recalls, fleet) = (self.recalls_held()?, self.store().snapshot().fleet());
        let grants = self.reader().state(PEOPLE, None, |state, _| Vec::from_iter(state.grants().cloned()))?;
        let shown = grants.iter().flatten().filter(|credential| credential.check(fleet).is_ok()).map(|credential| {
            let holder = credential.holder();
            Warranted {
                person: holder.person.clone(),
                from: time_text(holder.from),
                until: time_text(credential.until()),
                roles: holder.roles.clone(),
                key: holder.key_text(),
                registrar: credential.warrants().nth_back(1).map(|registrar| registrar.person.clone()),
                withdrawn: recalls.check_not_withdrawn(credential).is_err(),
                credential: as_text(credential),
            }
        });
        Ok(Vec::from_iter(BTreeSet::from_iter(shown)))
    }
}
