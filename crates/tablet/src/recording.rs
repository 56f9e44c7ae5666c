//! Patches. They go through the same parser as those of the HTTP API, so both take and refuse the same.

use crate::error::bad;
use crate::{Result, Tablet, TabletError};
use base64::{Engine, engine::general_purpose::STANDARD};
use serde::{Serialize, Serializer};
use std::collections::{BTreeMap, HashMap};
use std::time::{SystemTime, UNIX_EPOCH};
pub use twinlaw_runtime::{Concern, Verdict};

/// Gives each kind its own fields, and then those that all have. A field that is absent is left out of the JSON, since a key
/// is known by those bytes, and must be so after a later version has added a field.
macro_rules! patches {
    ($(
        #[doc = $doc:literal]
        $kind:ident { $($name:ident: $type:ty),*; $($(#[$more:meta])* $optional:ident: $inner:ty),* }
    )*) => {
        /// One thing that a tablet records. A decimal is text such as `12.700`, so that it keeps its digits.
        #[derive(Debug, Clone, Serialize, uniffi::Enum)]
        #[serde(tag = "kind", rename_all = "lowercase")]
        pub enum Patch {$(
            #[doc = $doc]
            $kind {
                part: String,
                $($name: $type,)*
                $($(#[$more])* #[uniffi(default = None)] #[serde(skip_serializing_if = "Option::is_none")] $optional: Option<$inner>,)*
                /// The inspector.
                #[uniffi(default = None)] #[serde(skip_serializing_if = "Option::is_none")]
                by: Option<String>,
                /// Leave it out for what is taken just now.
                #[uniffi(default = None)] #[serde(rename = "at", skip_serializing_if = "Option::is_none")]
                taken: Option<Taken>,
                #[uniffi(default = None)] #[serde(skip_serializing_if = "Option::is_none")]
                source: Option<String>,
                /// What it belongs to, such as a lot or an operation.
                #[uniffi(default = None)] #[serde(serialize_with = "sorted", skip_serializing_if = "Option::is_none")]
                fields: Option<HashMap<String, String>>,
            },
        )*}
    };
}

patches! {
    /// A measurement. It needs a `value`, `passed` or both.
    Measure {
        characteristic: String;
        value: String,
        unit: String,
        gauge: String,
        sample: String,
        /// The inspector's own verdict.
        #[serde(rename = "verdict", serialize_with = "verdict")]
        passed: bool,
        lower: String,
        upper: String,
        /// It is one more value of another measurement in the same call.
        further: Further
    }
    /// A defect. It stops a release until an order disposes of it.
    Flag {
        code: String, text: String;
        characteristic: String,
        severity: String,
        #[serde(rename = "ref")]
        reference: String,
        attachment: Attachment
    }
    /// A remark or a photo.
    Note { text: String; attachment: Attachment }
    /// Adds a tag.
    Tag { tag: String; }
    /// Removes a tag.
    Untag { tag: String; }
    /// Adds to a counter.
    Count { counter: String, delta: i64; }
    /// Changes the measurement whose id is `target`. With neither a `value` nor `passed`, it withdraws that for good.
    Correct {
        target: String, text: String;
        value: String,
        #[serde(rename = "verdict", serialize_with = "verdict")]
        passed: bool
    }
}

#[derive(Debug, Clone, Copy, Serialize, uniffi::Enum)]
#[serde(rename_all = "lowercase")]
pub enum Further {
    /// The next measurement, once more for a further gauge that it rests on.
    Gauge,
    /// An extreme of the measurement before it.
    Value,
}

/// When an earlier value was taken.
#[derive(Debug, Clone, Copy, uniffi::Enum)]
pub enum Taken {
    At {
        time: SystemTime,
    },
    Unknown,
    /// At an unknown time after the part's reworks.
    AfterRework,
}

impl Serialize for Taken {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match *self {
            // The bindings pass signed seconds and unsigned nanoseconds, so the second before 1970 arrives as the one after.
            Taken::At { time }
                if time.duration_since(UNIX_EPOCH).is_ok_and(|it| it.as_secs() == 0 && !it.is_zero()) =>
            {
                Err(serde::ser::Error::custom("a time within a second of the start of 1970 must be a whole second"))
            }
            Taken::At { time } => to.collect_str(&jiff::Timestamp::try_from(time).map_err(serde::ser::Error::custom)?),
            Taken::Unknown => to.serialize_str("unknown"),
            Taken::AfterRework => to.serialize_str("after-rework"),
        }
    }
}

#[derive(Debug, Clone, Serialize, uniffi::Record)]
pub struct Attachment {
    pub name: String,
    #[serde(rename = "type")]
    pub media_type: String,
    #[serde(rename = "base64", serialize_with = "base64")]
    pub content: Vec<u8>,
}

fn base64<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&STANDARD.encode(bytes))
}

fn verdict<S: Serializer>(passed: &Option<bool>, to: S) -> Result<S::Ok, S::Error> {
    passed.map(|passed| if passed { "pass" } else { "fail" }).serialize(to)
}

fn sorted<S: Serializer>(fields: &Option<HashMap<String, String>>, to: S) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(fields.iter().flatten()).serialize(to)
}

/// What a value comes to, by the plans that the tablet holds. It is the first of these that applies.
#[uniffi::remote(Enum)]
pub enum Verdict {
    Fail,
    /// It does not count, as after a recall of its gauge.
    Void,
    /// It states another text for a field than the plan demands.
    Mismatched,
    /// It is not known to follow the rework that waits for it.
    Early,
    Pass,
    /// It has neither limits nor a verdict, and needs one of them.
    Unjudged,
    /// It has neither, and the plan does not require it.
    Reference,
}

/// A value that fails, or is void, mismatched or early.
#[uniffi::remote(Record)]
pub struct Concern {
    /// Its place among the ids.
    pub index: u32,
    pub verdict: Verdict,
    pub part: String,
    /// None for a correction of a value that the tablet does not hold.
    pub characteristic: Option<String>,
    pub sample: Option<String>,
    pub value: Option<String>,
    /// The limits that it breaks, or else the plan's, or else its own.
    pub lower: Option<String>,
    pub upper: Option<String>,
    /// The same in English.
    pub detail: String,
}

#[derive(Debug, Clone, PartialEq, uniffi::Record)]
pub struct Recorded {
    /// One for each patch, in order.
    pub ids: Vec<String>,
    /// One for each id. A patch that is no value has none.
    pub verdicts: Vec<Option<Verdict>>,
    pub concerns: Vec<Concern>,
    /// Up to 100 likely mistakes, such as an unknown part.
    pub warnings: Vec<String>,
    /// The call had been made before, so nothing new was saved.
    pub repeated: bool,
}

impl From<twinlaw_runtime::Recorded> for Recorded {
    fn from(
        twinlaw_runtime::Recorded { ids, verdicts, concerns, warnings, repeated }: twinlaw_runtime::Recorded,
    ) -> Self {
        Recorded { ids: ids.iter().map(ToString::to_string).collect(), verdicts, concerns, warnings, repeated }
    }
}

#[uniffi::export]
impl Tablet {
    /// Saves all of the patches or none. Once it returns, they survive a crash or a flat battery.
    ///
    /// A call with the `key` and the patches of an earlier one saves nothing. So with a key, any failed call is safe to repeat.
    #[uniffi::method(default(key))]
    pub fn record(&self, patches: Vec<Patch>, key: Option<String>) -> Result<Recorded, TabletError> {
        let mut json_lines = Vec::new();
        for patch in patches {
            serde_json::to_writer(&mut json_lines, &patch).map_err(bad("a patch"))?;
            json_lines.push(b'\n');
        }
        self.host.call(|open| open.runtime.record(&json_lines, key.as_deref())).map(Recorded::from)
    }
}
