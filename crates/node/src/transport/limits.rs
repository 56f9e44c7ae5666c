//! What peers can make a node hold or wait for. `spec/limits.md` lists the main ones.

use std::time::Duration;

/// Open files that neither peers nor clients may take: those of the store, and the links that the node dials.
const OWN_FILES: usize = 192;

/// The connections that peers may have open, silent ones and links together. `files` is what the API's clients leave.
pub(super) fn sockets_within(files: usize) -> usize {
    files.saturating_sub(OWN_FILES).clamp(32, SILENT_CONNECTIONS + HANDSHAKES + 2 * LINKS_ACCEPTED)
}

/// While those are at their limit, a connection that has sent no hello for this long makes room.
pub const FEW_FILES_TIME: Duration = Duration::from_millis(750);
/// So does one that takes this long over the rest of its handshake, which needs a round trip.
pub const FEW_FILES_ANSWER_TIME: Duration = Duration::from_secs(2);

/// Links that peers have opened.
pub const LINKS_ACCEPTED: usize = 16_384;
/// Those of them that one key has opened.
pub const LINKS_PER_PEER: usize = 128;
/// Connections that have sent nothing yet, and handshakes in progress. Further ones wait in the kernel's backlog.
pub const SILENT_CONNECTIONS: usize = 8192;
pub const HANDSHAKES: usize = 1024;
/// While either kind is at its limit, one of that kind that is this old makes room.
pub const CROWDED_TIME: Duration = Duration::from_secs(3);
/// From dialling or accepting until the link is up.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Names that are being looked up, each on a thread.
pub const LOOKUPS: usize = 512;
/// Each of two plants' sockets carries a beat when it has carried nothing for once to twice this long, so that no firewall forgets it.
pub const BEAT_TIME: Duration = Duration::from_secs(2);
/// Their link ends if either socket brings nothing for this long, however busy the other is.
pub const SOCKET_SILENT_TIME: Duration = Duration::from_secs(10);
/// For sending what is queued once a link is closed.
pub const CLOSING_TIME: Duration = Duration::from_secs(3);
/// Bytes queued for the links of one peer. Past it, each may have only [`LINK_QUEUED_SHARE_BYTES`], or it is closed.
pub const LINK_QUEUED_BYTES: usize = 64 << 20;
/// Bytes queued for all links. Past it, the same holds.
pub const NODE_QUEUED_BYTES: usize = 1 << 30;
pub const LINK_QUEUED_SHARE_BYTES: usize = 1 << 20;
/// Bytes of messages that have begun on one peer's sockets of a kind, and are not yet handled. Past it they are not read.
pub const SOCKET_UNHANDLED_BYTES: usize = 16 << 20;
/// The same over all sockets, but for the plants' urgent ones, which bulk must never hold up.
pub const NODE_UNHANDLED_BYTES: usize = 256 << 20;
/// The most nodes behind one balancer that a plant can join through.
pub const BALANCED_NODES: usize = 128;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_leave_the_node_its_own_files_and_lose_nothing_under_the_sample_units_limit() {
        for files in [512, 2_048, 11_808] {
            assert_eq!(sockets_within(files) + OWN_FILES, files);
        }
        assert!(sockets_within(65_536 - 8_192) >= SILENT_CONNECTIONS + HANDSHAKES + LINKS_ACCEPTED);
    }
}
