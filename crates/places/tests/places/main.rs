//! Every server here is a stand-in on loopback. `.ci/run s3` runs real plants against a real one.

mod buckets;
mod hanging;
mod server;
