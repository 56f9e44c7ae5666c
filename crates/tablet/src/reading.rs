//! Readings. Each is taken from the canonical JSON that every node gives, so an app shows just what an auditor would see.

use crate::error::bad;
use crate::{Component, EntryKind, Needs, PartStatus, Result, Stamp, Tablet, TabletError, Verdict};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use std::collections::HashMap;
use std::time::SystemTime;
use twinlaw_files::{SEQUENCE, plan_order};
use twinlaw_runtime::At;

/// In tests these refuse a field that they lack, so that none is forgotten when the laws gain one.
macro_rules! records {
    ($($record:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
        #[cfg_attr(test, serde(deny_unknown_fields))]
        $record
    )*};
}

records! {
    /// A part's state. `spec/laws.md` gives the rule for each field.
    pub struct Reading {
        pub part: String,
        pub status: PartStatus,
        /// A bad component at any depth. Show it with the status. A reading at a basis has none.
        #[serde(skip)]
        pub unreleased_component: Option<Component>,
        /// The part is not followed, or has joined the list since the last sync. So the reading may be of any age. Or
        /// else this tablet holds a recall that will make the status worse, once a plant has written it into the part.
        #[serde(skip)]
        pub stale: bool,
        /// Names the entries that were read. Any node gives the same reading at it.
        pub basis: String,
        pub history_hash: String,
        pub entries: u64,
        pub laws: u32,
        pub revisions: Vec<Revision>,
        /// By characteristic.
        pub measurements: HashMap<String, Measured>,
        pub open_findings: Vec<Finding>,
        pub holds: Vec<Hold>,
        pub releases: Vec<Release>,
        pub contests: Vec<Contest>,
        pub tags: Vec<String>,
        /// Each total in decimal digits, since it may not fit 64 bits.
        pub counters: HashMap<String, String>,
        pub installed_in: Vec<String>,
        pub components: Vec<String>,
        pub scrapped: Vec<String>,
        pub scrapped_findings: Vec<Finding>,
        pub unjudged: Vec<String>,
        #[serde(default)]
        pub mismatched: Vec<Mismatch>,
        /// By characteristic.
        pub voided: HashMap<String, Voided>,
        pub voided_gauges: Vec<VoidedGauge>,
        pub recalls: Vec<Recall>,
        pub pieces: Vec<Piece>,
        pub cleared: Vec<String>,
        #[serde(default)]
        pub fields: HashMap<String, Vec<String>>,
        #[serde(default)]
        pub fields_left_out: HashMap<String, u64>,
        /// Those that its accepted orders rest on.
        #[serde(default)]
        #[uniffi(default)]
        pub stamps: Vec<Stamp>,
    }

    pub struct Revision {
        pub id: String,
        pub revision: String,
        pub plan: String,
        /// In the plan's order: by the field `sequence` of its lines, and else by name, with C2 before C10.
        pub characteristics: Vec<Characteristic>,
        #[serde(default)]
        pub fields: HashMap<String, String>,
        /// What the fields of a value must be, if it states them.
        #[serde(default)]
        pub demands: HashMap<String, String>,
        /// With none, no stamp is required.
        #[uniffi(default)]
        pub needs: Option<Needs>,
    }

    /// One line of a plan. Its limits are absolute and inclusive.
    pub struct Characteristic {
        pub characteristic: String,
        pub required: bool,
        pub nominal: Option<String>,
        pub lower: Option<String>,
        pub upper: Option<String>,
        pub unit: Option<String>,
        pub requirement: Option<String>,
        #[serde(default)]
        pub fields: HashMap<String, String>,
        /// What the fields of a value must be, if it states them.
        #[serde(default)]
        pub demands: HashMap<String, String>,
    }

    /// The last measurement of a characteristic, and totals over all that count.
    pub struct Measured {
        pub id: String,
        pub result: Verdict,
        pub value: Option<String>,
        /// The inspector's own verdict.
        #[serde(default, rename = "verdict", deserialize_with = "passed")]
        pub passed: Option<bool>,
        pub unit: Option<String>,
        pub sample: Option<String>,
        pub lower: Option<String>,
        pub upper: Option<String>,
        #[serde(default)]
        pub fields: HashMap<String, String>,
        pub count: u32,
        pub failing: u32,
        pub min: Option<String>,
        pub max: Option<String>,
        /// A release would still be rejected for want of a value.
        #[serde(default)]
        pub incomplete: bool,
    }

    /// A flag, or a value that fails.
    pub struct Finding {
        pub id: String,
        pub height: u64,
        pub kind: EntryKind,
        pub characteristic: Option<String>,
        pub sample: Option<String>,
        pub value: Option<String>,
        /// The inspector's own verdict.
        #[serde(default, rename = "verdict", deserialize_with = "passed")]
        pub passed: Option<bool>,
        pub unit: Option<String>,
        pub lower: Option<String>,
        pub upper: Option<String>,
        #[serde(default)]
        pub breaks: Vec<Broken>,
        pub target: Option<String>,
        pub code: Option<String>,
        pub text: Option<String>,
        #[serde(rename = "ref")]
        pub reference: Option<String>,
        pub severity: Option<String>,
        pub dispositions: Vec<Disposition>,
        #[serde(default)]
        pub fields: HashMap<String, String>,
    }

    /// The limits or the unit that a value breaks, of one plan or of its own.
    pub struct Broken {
        pub lower: Option<String>,
        pub upper: Option<String>,
        pub unit: Option<String>,
        pub plan: Option<String>,
    }

    pub struct Disposition {
        pub id: String,
        pub verdict: Disposal,
    }

    pub struct Hold {
        pub id: String,
        #[serde(rename = "ref")]
        pub reference: String,
        pub text: String,
        #[serde(default)]
        pub fields: HashMap<String, String>,
    }

    pub struct Release {
        pub id: String,
        pub certificate: Option<String>,
        pub ended: bool,
        pub revisions: Vec<String>,
        pub unmeasured: Vec<String>,
        pub unjudged: Vec<String>,
        #[serde(default)]
        pub fields: HashMap<String, String>,
    }

    pub struct Contest {
        pub kind: String,
        pub finding: Option<String>,
        pub sides: Vec<String>,
        #[serde(default)]
        pub entries: Vec<String>,
    }

    pub struct Mismatch {
        pub characteristic: String,
        pub field: String,
        pub stated: String,
        pub demanded: String,
    }

    pub struct Voided {
        pub count: u32,
        pub samples: Vec<String>,
        #[serde(default)]
        pub no_sample: bool,
    }

    pub struct VoidedGauge {
        pub gauge: String,
        #[serde(deserialize_with = "time")]
        pub before: Option<SystemTime>,
        #[serde(default, deserialize_with = "time")]
        pub since: Option<SystemTime>,
        pub recalled: bool,
        pub text: String,
    }

    pub struct Recall {
        pub id: String,
        pub gauge: Option<String>,
        /// The fields of a recalled lot.
        #[serde(default)]
        pub having: HashMap<String, String>,
        #[serde(default, deserialize_with = "time")]
        pub since: Option<SystemTime>,
        pub text: String,
        #[serde(deserialize_with = "time")]
        pub ended: Option<SystemTime>,
    }

    pub struct Piece {
        pub run: String,
        pub writer: String,
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize, uniffi::Enum)]
#[serde(rename_all = "kebab-case")]
pub enum Disposal {
    UseAsIs,
    Rework,
    Repair,
    Scrap,
    NoDefect,
}

/// A receipt has another kind of verdict under the same name.
pub(crate) fn passed<'de, D: Deserializer<'de>>(from: D) -> Result<Option<bool>, D::Error> {
    Ok(Option::<&str>::deserialize(from)?.map(|verdict| matches!(verdict, "pass" | "accepted")))
}

pub(crate) fn time<'de, D: Deserializer<'de>>(from: D) -> Result<Option<SystemTime>, D::Error> {
    let time = Option::<&str>::deserialize(from)?.map(str::parse::<jiff::Timestamp>).transpose();
    time.map_err(D::Error::custom)?.map(SystemTime::try_from).transpose().map_err(D::Error::custom)
}

pub(crate) fn typed<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    serde_json::from_slice(json).map_err(|cause| TabletError::Bug(format!("an answer does not fit its type: {cause}")))
}

impl Characteristic {
    fn place(&self) -> (Option<&str>, &str) {
        (self.fields.get(SEQUENCE).map(String::as_str), &self.characteristic)
    }
}

#[uniffi::export]
impl Tablet {
    /// The part as it stands on this tablet, or as it stood at the `basis` of an earlier reading.
    #[uniffi::method(default(basis))]
    pub fn reading(&self, part: &str, basis: Option<String>) -> Result<Reading, TabletError> {
        let at = basis.map_or(Ok(At::Latest), |basis| basis.parse().map(At::Basis)).map_err(bad("the basis"))?;
        let is_stale = self.host.read(|open| {
            let replica = open.runtime.replica();
            Ok(replica.is_stale(part) || (at == At::Latest && replica.awaits_a_recall(part, true)))
        })?;
        let mut reading: Reading = typed(&self.host.read(|open| open.runtime.replica().reading(part, &at))?)?;
        for Revision { characteristics, .. } in &mut reading.revisions {
            characteristics.sort_by(|a, b| plan_order(a.place(), b.place()));
        }
        reading.stale = is_stale;
        if at == At::Latest && !reading.components.is_empty() {
            reading.unreleased_component = self.work(part.to_owned())?.unreleased_component;
        }
        if at == At::Latest && !reading.stale {
            reading.stale = self.note_as_current(part, reading.status, &reading.unreleased_component)?;
        }
        Ok(reading)
    }
}
