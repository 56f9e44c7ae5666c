//! The closed vocabularies. Each word has a number in history and a name for users, and neither ever changes.

use crate::cbor::{Codec, Malformed, Reader, Writer};

macro_rules! words {
    ($($(#[$doc:meta])* $name:ident, $what:literal { $($number:literal $variant:ident $word:literal,)* })*) => {$(
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum $name {
            $($variant = $number,)*
        }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $word,)*
                }
            }

            pub fn from_name(name: &str) -> Option<Self> {
                Self::ALL.iter().copied().find(|word| word.name() == name)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(self.name())
            }
        }

        impl Codec for $name {
            fn encode(&self, w: &mut Writer<'_>) {
                w.uint(*self as u64);
            }

            #[inline]
            fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
                match r.uint()? {
                    $($number => Ok(Self::$variant),)*
                    _ => Err(r.expected($what)),
                }
            }
        }
    )*};
}

words! {
    /// What an inspector or a machine said of a measurement.
    Verdict, "a known verdict" {
        0 Pass "pass",
        1 Fail "fail",
    }

    /// The verdict of a `dispose`.
    Disposition, "a known disposition" {
        0 UseAsIs "use-as-is",
        1 Rework "rework",
        2 Repair "repair",
        3 Scrap "scrap",
        4 NoDefect "no-defect",
        5 ReworkVerified "rework-verified",
    }

    /// Why an order was rejected. `spec/laws.md` says when each applies.
    Reason, "a known reason" {
        0 Changed "changed",
        1 NoSuchHold "no-such-hold",
        2 NoSuchFinding "no-such-finding",
        3 NoSuchMeasurement "no-such-measurement",
        4 AmbiguousRef "ambiguous-ref",
        5 Scrapped "scrapped",
        6 Contested "contested",
        7 OpenHold "open-hold",
        8 OpenFinding "open-finding",
        9 NoRevision "no-revision",
        10 MissingMeasurement "missing-measurement",
        11 UnjudgedValue "unjudged-value",
        12 ComponentNotReleased "component-not-released",
        13 AlreadyInstalled "already-installed",
        14 NotInstalled "not-installed",
        15 Cycle "cycle",
        16 NoSuchRecall "no-such-recall",
        17 MismatchedField "mismatched-field",
        18 NothingInDoubt "nothing-in-doubt",
        19 RecallInDoubt "recall-in-doubt",
        20 MissingStamp "missing-stamp",
        21 StaleStamp "stale-stamp",
        22 SamePerson "same-person",
        23 NothingToVerify "nothing-to-verify",
    }

    /// When a `resolve` says that a patch was taken, against an order.
    Taken, "before or after" {
        0 Before "before",
        1 After "after",
    }
}

impl Disposition {
    /// Whether it calls for work on the part, which must then be checked.
    pub fn is_rework(self) -> bool {
        matches!(self, Disposition::Rework | Disposition::Repair)
    }

    /// Whether it accepts the part as something other than its drawing, or on a person's word alone. A revision's needs can guard it.
    pub fn is_guarded(self) -> bool {
        !matches!(self, Disposition::Rework | Disposition::Scrap)
    }
}
