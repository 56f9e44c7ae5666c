//! The states of a suffix that waits for a cause.

/// How far a waiting suffix has got. At any stage it is admitted, and leaves, as soon as its causes are in the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its sender still has it, so it may be dropped.
    InMemory,
    /// It is on the shelf, but some of its causes may not be.
    Shelved,
    /// So is each of its causes that the log lacks, at least as a loose run.
    Supported,
    /// One of its causes is on no plant, nor with its writer. Only another tablet or an operator can help it.
    Stranded,
    /// The log has all its runs, though not its pack. It stays, so that nobody need hand it over again.
    Adopted,
}
