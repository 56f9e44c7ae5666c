//! What clients can make a node hold or wait for. `spec/limits.md` lists those that a client can meet.

use std::time::Duration;

/// Open connections, if that is at most half of the limit on open files. Further ones wait in the kernel's backlog.
pub const CONNECTIONS: usize = 8192;
/// While connections or memory for answers are short, a client that does nothing for once or twice this makes room.
pub const CROWDED_TIME: Duration = Duration::from_secs(2);
/// While connections are short, so does one whose body has come more slowly than this.
pub const CROWDED_BODY_BYTES_A_SECOND: u64 = 4 << 10;
/// For a connection to send its next request. Strangers on the network get far less than this machine's own clients.
pub const LOCAL_IDLE_TIME: Duration = Duration::from_secs(3600);
pub const REMOTE_IDLE_TIME: Duration = Duration::from_secs(60);
/// For the next bytes of a body, and for a TLS handshake.
pub const STALL_TIME: Duration = Duration::from_secs(30);
/// For requests in progress when the node stops, and for the next bytes of a body that was refused.
pub const FINISHING_TIME: Duration = Duration::from_secs(5);
/// For all of a body that was refused.
pub const REFUSED_BODY_TIME: Duration = Duration::from_secs(3600);

/// A work list or a frontier. Patches and orders have the runtime's limits, and a suffix goes to disk as it comes.
pub const JSON_BYTES: usize = 64 << 20;
/// All bodies in memory together.
pub const BODIES_BYTES: usize = 512 << 20;
/// Each request may hold this much outside [`BODIES_BYTES`], so that large uploads never shut out an order.
pub const FREE_BODY_BYTES: usize = 16 << 10;
/// Once this much of a body has come, its buffer gets room for all of it.
pub const GROWING_BODY_BYTES: usize = 2 << 20;

/// All answers to reads that wait to be sent, but for those of at most [`FREE_ANSWER_BYTES`].
pub const ANSWERS_BYTES: usize = 512 << 20;
pub const FREE_ANSWER_BYTES: usize = 32 << 10;

/// Streams of orders that are open at once.
pub const ORDER_STREAMS: usize = 32;
/// The orders that they have taken and not answered, and their bytes. Each stream has an equal share, or else one order.
pub const STREAMED_ORDERS: usize = 4096;
pub const STREAMED_BYTES: usize = 4 << 20;
/// A stream ends once orders of this many bytes have been refused for now. The plant remembers their parts until then.
pub const STREAM_REFUSED_BYTES: usize = 4 << 20;

/// Threads for each kind of blocking work.
pub const READ_THREADS: usize = 8;
pub const RECALL_THREADS: usize = 4;
pub const WRITE_THREADS: usize = 4;
pub const STATUS_THREADS: usize = 2;
/// Requests that wait for one kind's threads.
pub const QUEUED_REQUESTS: usize = 4096;

/// Requests that wait for history to arrive, and how long each may.
pub const WAITING_REQUESTS: usize = 4096;
pub const WAIT_MS: u64 = 30_000;
/// Parts in one page of changes, or of a listing.
pub const PAGE_PARTS: usize = 10_000;
pub const PAGE_PARTS_DEFAULT: usize = 1000;
/// Parts that one request asks the uses of. It is the most steps that an order can have.
pub const USES_PARTS: usize = 100_000;
/// Photos in one question about which are held.
pub const PHOTO_IDS: usize = 10_000;
/// Runs in one page of a graph.
pub const GRAPH_PAGE: usize = 1000;
pub const GRAPH_PAGE_DEFAULT: usize = 100;
/// A trail is made and sent in pieces of about this size.
pub const TRAIL_PIECE_BYTES: usize = 1 << 20;
/// Tables that are being sent, and the most threads that they share.
pub const TABLES: usize = 4;
pub const TABLE_THREADS: usize = 16;
