//! What a caller is told when a request cannot be carried out.

use twinlaw_archive::{Cold, MaybeCold};
use twinlaw_exchange::{Deferral, Delay, Problem};
use twinlaw_history::{Invalid, Refusal};
use twinlaw_laws::JudgeError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// How long a caller should wait after a 503 that gives no time of its own.
const RETRY_AFTER_MS: u64 = 1000;

macro_rules! codes {
    ($($(#[$doc:meta])* $variant:ident = $status:literal $name:literal,)*) => {
        /// The kind of an [`Error`]. Its name and HTTP status never change.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Code {
            $($(#[$doc])* $variant,)*
        }

        impl Code {
            pub const ALL: &[Code] = &[$(Code::$variant),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Code::$variant => $name,)*
                }
            }

            pub fn status(self) -> u16 {
                match self {
                    $(Code::$variant => $status,)*
                }
            }
        }
    };
}

codes! {
    BadInput = 400 "bad-input",
    /// A patch was sent to a plant, or an order to a tablet.
    WrongRole = 400 "wrong-role",
    Unauthorized = 401 "unauthorized",
    Forbidden = 403 "forbidden",
    NoSuchCall = 404 "no-such-call",
    NoSuchPart = 404 "no-such-part",
    NoSuchPhoto = 404 "no-such-photo",
    WrongMethod = 405 "wrong-method",
    /// A request's body stopped coming.
    Stalled = 408 "stalled",
    /// A backup or a restore would overwrite something.
    Exists = 409 "exists",
    BasisNotHeld = 409 "basis-not-held",
    KeyReused = 409 "key-reused",
    /// A file has a row that may be an old one or a new one, and nothing says which.
    MayBeRecorded = 409 "may-be-recorded",
    /// A cursor from before the data folder was restored.
    StaleCursor = 409 "stale-cursor",
    /// Another process has the data folder.
    Locked = 409 "locked",
    /// A retirement at a plant that is not linked to over half of the plants that count.
    NoMajority = 409 "no-majority",
    /// A founding at a plant whose fleet may exist already.
    NeedsForce = 409 "needs-force",
    TooLarge = 413 "too-large",
    /// History that is not valid.
    Refused = 422 "refused",
    Unreachable = 502 "unreachable",
    /// History whose cause is missing.
    Deferred = 503 "deferred",
    CatchingUp = 503 "catching-up",
    Busy = 503 "busy",
    /// The fleet uses a schema that this build cannot read, so a failure may be hidden from it.
    ReleasesStopped = 503 "releases-stopped",
    /// A release at a plant that has not heard from over half of the fleet lately.
    OutOfTouch = 503 "out-of-touch",
    TooFewCopies = 503 "too-few-copies",
    /// It needs old history, and the archive has not given that.
    ArchiveStalled = 503 "archive-stalled",
    Stopping = 503 "stopping",
    /// A read, a write or an fsync failed.
    Storage = 503 "storage",
    Damaged = 503 "damaged",
    DiskFull = 507 "disk-full",
}

/// A stable code, and a detail that names the cause.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Error {
    kind: Code,
    detail: String,
    retry_after_ms: u64,
    unfetched: Option<Box<Cold>>,
    is_below_floor: bool,
}

impl Error {
    pub fn stamps_need_finalising() -> Error {
        let detail = "stamps, grants, needs and rework-verified need a finalised fleet, and this node has not heard that the fleet is: \
                      once every node is upgraded, run `twinlaw schema FLEET 6`, and sync";
        Error::new(Code::BadInput, detail)
    }

    pub fn new(kind: Code, detail: impl Into<String>) -> Self {
        Error { kind, detail: detail.into(), retry_after_ms: RETRY_AFTER_MS, unfetched: None, is_below_floor: false }
    }

    /// For a 503 whose cause is expected to last this long.
    pub fn lasting(self, duration_ms: u64) -> Self {
        Error { retry_after_ms: duration_ms.max(RETRY_AFTER_MS), ..self }
    }

    pub fn kind(&self) -> Code {
        self.kind
    }

    pub fn code(&self) -> &'static str {
        self.kind.name()
    }

    pub fn status(&self) -> u16 {
        self.kind.status()
    }

    pub fn detail(&self) -> &str {
        &self.detail
    }

    /// What to [fetch](twinlaw_store::Store::fetch) from the archive before trying again, if that is all that is wrong.
    pub fn unfetched(&self) -> Option<&Cold> {
        self.unfetched.as_deref()
    }

    /// Whether the floor rose during a read, which has only to be done again.
    pub fn is_below_floor(&self) -> bool {
        self.is_below_floor
    }

    /// Whether the cause lies with the node, so that the same request may succeed later or at another.
    pub fn may_pass(&self) -> bool {
        self.status() >= 500
    }

    pub fn retry_after_ms(&self) -> Option<u64> {
        (self.kind.status() == 503).then_some(self.retry_after_ms)
    }

    /// For one of the node's own files, whose checksum held but whose content makes no sense.
    pub fn unreadable(what: &str, cause: impl std::fmt::Display) -> Self {
        Error::new(Code::Damaged, format!("{what} cannot be read: {cause}"))
    }

    /// For a fetch from the archive that has failed.
    pub fn archive_stalled(deferral: Deferral) -> Self {
        Error::new(Code::ArchiveStalled, deferral.reason)
    }
}

fn code_of(invalid: &Invalid) -> Code {
    if matches!(invalid, Invalid::TooLarge { .. }) { Code::TooLarge } else { Code::Refused }
}

impl From<JudgeError<Error>> for Error {
    fn from(error: JudgeError<Error>) -> Self {
        match error {
            JudgeError::Lanes(error) => error,
            too_large @ (JudgeError::TooLarge { .. } | JudgeError::TooWide) => {
                Error::new(Code::TooLarge, too_large.to_string())
            }
            not_held @ JudgeError::BasisNotHeld { .. } => Error::new(Code::BasisNotHeld, not_held.to_string()),
        }
    }
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Error::new(code_of(&invalid), invalid.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Error::new(code_of(&refusal.reason), refusal.to_string())
    }
}

impl From<twinlaw_laws::BadInput> for Error {
    fn from(input: twinlaw_laws::BadInput) -> Self {
        Error::new(if input.too_large { Code::TooLarge } else { Code::BadInput }, input.to_string())
    }
}

impl From<twinlaw_archive::Error> for Error {
    fn from(error: twinlaw_archive::Error) -> Self {
        twinlaw_store::Error::from(error).into()
    }
}

impl MaybeCold for Error {
    fn into_cold(mut self) -> Result<Cold> {
        self.unfetched.take().map(|cold| *cold).ok_or(self)
    }
}

impl From<twinlaw_store::Error> for Error {
    fn from(error: twinlaw_store::Error) -> Self {
        use twinlaw_store::Error as Store;
        let kind = match &error {
            Store::Refused(refusal) => code_of(&refusal.reason),
            Store::Missing(_) | Store::Undecreed(_) => Code::Deferred,
            Store::Cold(_) | Store::Archive(_) | Store::BelowFloor(_) => Code::ArchiveStalled,
            Store::Full(_) => Code::DiskFull,
            Store::Io(_) | Store::Floor(_) | Store::Twins { .. } => Code::Storage,
            Store::Damaged(_)
            | Store::Lost(_)
            | Store::Unreadable(_)
            | Store::IndexDamaged
            | Store::DamagedFile(_)
            | Store::Format(_) => Code::Damaged,
            Store::Limit { .. } => Code::TooLarge,
            Store::Locked(_) => Code::Locked,
        };
        let detail = error.to_string();
        Error {
            is_below_floor: matches!(error, Store::BelowFloor(_)),
            unfetched: if let Store::Cold(cold) = error { Some(cold.into()) } else { None },
            ..Error::new(kind, detail)
        }
    }
}

impl From<Error> for Deferral {
    fn from(error: Error) -> Deferral {
        let delay = match error.kind() {
            Code::DiskFull => Delay::DiskFull,
            Code::Storage => Delay::DiskFailed,
            Code::ArchiveStalled if error.unfetched().is_some() || error.is_below_floor() => Delay::Archive,
            _ => Delay::Other,
        };
        Deferral { delay, reason: error.to_string() }
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Error {
        let code = match problem {
            Problem::Deferred(_) => Code::Deferred,
            Problem::Refused(_) => Code::Refused,
            Problem::Unreachable(_) => Code::Unreachable,
        };
        Error::new(code, problem.to_string())
    }
}

impl From<twinlaw_files::Error> for Error {
    fn from(error: twinlaw_files::Error) -> Self {
        Error::new(Code::BadInput, error.to_string())
    }
}
