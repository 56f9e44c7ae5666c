//! Stamps. The person's key is opened for one call, and the tablet's folder never has it.

use crate::error::bad;
use crate::reading::time;
use crate::{Recorded, Result, Tablet, TabletError};
use serde::Deserialize;
use std::time::SystemTime;
use twinlaw_badge::Badge;
use twinlaw_history::entry::{Action, Disposition, Unsigned};
pub use twinlaw_laws::{NeedState, ShownNeed, ShownStamp};
use twinlaw_runtime::{Signer, wall_ms};

/// How a need stands.
#[uniffi::remote(Enum)]
pub enum NeedState {
    Met,
    Missing,
    /// The part has changed since the stamp.
    Stale,
    Withdrawn,
    /// The warrant ran out before any receipt showed the stamp, or the stamp's time has not come.
    Expired,
    /// Each need of its list has a stamp, but one person would have to fill two roles.
    SamePerson,
}

/// One stamp that a release needs, with the sound stamps that come nearest to meeting it.
#[uniffi::remote(Record)]
pub struct ShownNeed {
    /// A role, perhaps with `@` and an operation.
    pub need: String,
    /// `release`, `dispose` or `revise`.
    pub means: String,
    pub finding: Option<String>,
    pub verdict: Option<String>,
    pub state: NeedState,
    pub stamps: Vec<ShownStamp>,
}

/// Times are in RFC 3339. `from` and `until` are those of the person's warrant.
#[uniffi::remote(Record)]
pub struct ShownStamp {
    pub id: String,
    pub person: String,
    pub key: String,
    pub at: String,
    pub from: String,
    pub until: String,
}

/// The roles that must stamp each kind of step.
#[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
pub struct Needs {
    pub release: Vec<String>,
    pub dispose: Vec<String>,
    pub revise: Vec<String>,
}

/// A stamp in a reading or a trail. Only one in a reading is known to be sound.
#[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
pub struct Stamp {
    pub id: String,
    pub role: String,
    /// `release`, `dispose` or `revise`.
    pub means: String,
    pub operation: Option<String>,
    pub finding: Option<String>,
    pub verdict: Option<String>,
    pub revision: Option<String>,
    #[serde(default, deserialize_with = "time")]
    pub at: Option<SystemTime>,
    /// The signer's is the last.
    pub warrants: Vec<Warrant>,
    #[serde(default)]
    pub withdrawn: bool,
}

#[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
pub struct Warrant {
    pub person: String,
    pub key: String,
    pub roles: Vec<String>,
    /// In RFC 3339.
    pub from: String,
    pub until: String,
}

/// What a person agrees to.
#[derive(Debug, Clone, uniffi::Enum)]
pub enum Stamped {
    Release {
        part: String,
        /// Only this operation, for a need such as `inspector@20`.
        #[uniffi(default = None)]
        operation: Option<String>,
    },
    /// `finding` is an id or a flag's ref, and `verdict` a word such as `use-as-is`.
    Dispose { part: String, finding: String, verdict: String },
}

/// A stamp that lacks only its signature. Show its summary and warnings before asking for the passphrase.
#[derive(Debug, Clone, uniffi::Record)]
pub struct ToSign {
    pub part: String,
    pub summary: String,
    pub warnings: Vec<String>,
    pub stamp: String,
}

/// Makes the text of a new badge's file. A registrar then warrants that file with `twinlaw grant`.
#[uniffi::export]
pub fn make_badge(passphrase: &str) -> Result<String, TabletError> {
    Ok(Badge::new(passphrase).map_err(bad("the badge"))?.to_string())
}

/// Whose badge this is, and for which roles. It needs no passphrase, and proves nothing.
#[uniffi::export]
pub fn warrant_of(badge: &str) -> Result<Warrant, TabletError> {
    let badge = Badge::parse(badge).map_err(bad("the badge"))?;
    let it = badge.credential().map_err(bad("the badge"))?.holder();
    let [from, until] = [it.from, it.until].map(twinlaw_laws::time_text);
    Ok(Warrant { person: it.person.clone(), key: it.key_text(), roles: it.roles.clone(), from, until })
}

#[uniffi::export]
impl Tablet {
    /// Prepares stamps for all that the tablet holds of these parts. `badge` is the text of a badge's file. It saves nothing.
    pub fn to_sign(&self, badge: &str, role: &str, stamped: Vec<Stamped>) -> Result<Vec<ToSign>, TabletError> {
        let badge = Badge::parse(badge).map_err(bad("the badge"))?;
        let (credential, mut all) = (badge.credential().map_err(bad("the badge"))?, Vec::new());
        for it in stamped {
            let (part, operation, action) = match it {
                Stamped::Release { part, operation } => (part, operation, Action::Release { certificate: None }),
                Stamped::Dispose { part, finding, verdict } => {
                    let verdict =
                        Disposition::from_name(&verdict).ok_or("no such disposition").map_err(bad(&verdict))?;
                    (part, None, Action::Dispose { finding, verdict, text: None })
                }
            };
            let signer = Signer { credential, role, operation: operation.as_deref() };
            let made =
                self.host.read(|open| open.runtime.replica().to_sign(&signer, &[(&part, &action)], wall_ms()))?;
            all.extend(made.into_iter().map(|it| ToSign {
                part: it.part,
                summary: it.summary,
                warnings: it.warnings,
                stamp: it.stamp,
            }));
        }
        Ok(all)
    }

    /// Signs and saves all of the stamps or none, within 5 minutes of `to_sign`. A stamp that is saved twice counts once.
    pub fn stamp(&self, badge: &str, passphrase: &str, stamps: Vec<ToSign>) -> Result<Recorded, TabletError> {
        let key = Badge::parse(badge).and_then(|badge| badge.unlock(passphrase)).map_err(bad("the badge"))?;
        let mut json_lines = String::new();
        for ToSign { part, stamp, .. } in stamps {
            let says: Unsigned = twinlaw_laws::from_text(&stamp).map_err(bad("a stamp"))?;
            let by = says.credential.holder().person.clone();
            let mut patch = twinlaw_badge::signed(&part, says, &key);
            patch["by"] = by.into();
            json_lines += &format!("{patch}\n");
        }
        self.host.call(|open| open.runtime.record(json_lines.as_bytes(), None)).map(Recorded::from)
    }
}
