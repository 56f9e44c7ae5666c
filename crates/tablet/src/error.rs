//! Why a call failed.

use twinlaw_runtime::folder::FolderError;
use twinlaw_runtime::{Blown, Code};

pub type Result<T, E = TabletError> = std::result::Result<T, E>;

/// Declares a variant for each of these [`Code`]s.
macro_rules! errors {
    ($(#[doc = $doc:literal] $code:ident,)*) => {
        /// Its message names the cause.
        #[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, uniffi::Error)]
        #[uniffi(flat_error)]
        pub enum TabletError {
            $(#[doc = $doc] #[error("{0}")] $code(String),)*
            /// The folder has no enrolment yet.
            #[error("{0}")]
            NotEnrolled(String),
            /// The library has a bug. The tablet opens its data again by itself, and the call may or may not have taken effect.
            #[error("{0}")]
            Bug(String),
        }

        impl From<twinlaw_runtime::Error> for TabletError {
            fn from(error: twinlaw_runtime::Error) -> Self {
                match error.kind() {
                    $(Code::$code => TabletError::$code(error.to_string()),)*
                    // The rest are those of plants and of the HTTP API.
                    _ => TabletError::Bug(format!("{error} ({})", error.code())),
                }
            }
        }
    };
}

errors! {
    /// An argument, a patch or a file is malformed. Nothing was saved.
    BadInput,
    /// The input is past a limit. Nothing was saved.
    TooLarge,
    /// The folder or the enrolment is a plant's.
    WrongRole,
    /// The tablet holds no history of the part.
    NoSuchPart,
    /// The tablet lacks the photo, and no linked peer gave it.
    NoSuchPhoto,
    /// The tablet lacks an entry that the call needs.
    BasisNotHeld,
    /// The key was used for other content.
    KeyReused,
    /// A row of the file may be an old one or a new one. Ask the inspector, and load it again with a mode.
    MayBeRecorded,
    /// The folder is enrolled already.
    Exists,
    /// Another tablet or process has the folder open.
    Locked,
    /// This tablet or its peer refused the other's history.
    Refused,
    /// No peer could be reached, or the link ended early.
    Unreachable,
    /// History waits for its cause. A later sync may bring that.
    Deferred,
    /// The tablet is opening its data again, and that is taking long.
    Busy,
    /// The tablet has stopped, or began to open its data again. A call that was under way may have taken effect.
    Stopping,
    /// A read or a write of the disk failed.
    Storage,
    /// What the call needs is damaged on the disk. The tablet mends what it can by itself.
    Damaged,
    /// The disk has no room. Nothing was saved.
    DiskFull,
}

impl From<FolderError> for TabletError {
    fn from(error: FolderError) -> Self {
        match error {
            FolderError::NotEnrolled(path) => TabletError::NotEnrolled(format!("{} has no enrolment", path.display())),
            error => twinlaw_runtime::Error::from(error).into(),
        }
    }
}

impl From<Blown> for TabletError {
    fn from(blown: Blown) -> Self {
        TabletError::Bug(blown.to_string())
    }
}

/// For `map_err`: says that the argument `what` is malformed.
pub(crate) fn bad<E: std::fmt::Display>(what: &str) -> impl Fn(E) -> TabletError {
    move |cause| TabletError::BadInput(format!("{what}: {cause}"))
}
