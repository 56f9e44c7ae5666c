//! A place that is only looked at.

use super::Place;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

/// Every write to it fails.
pub struct ReadOnly(pub Arc<dyn Place>);

impl fmt::Display for ReadOnly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Place for ReadOnly {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.0.get(name)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.0.get_ranges(ranges)
    }

    fn settle(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.0.list(folder, after)
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::Error::other("it has no sound copy of that"))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.put(name, bytes).map(|()| true)
    }

    fn address(&self) -> io::Result<String> {
        self.0.address()
    }

    fn arrived_bytes(&self) -> u64 {
        self.0.arrived_bytes()
    }

    fn takes_calls_at_once(&self) -> bool {
        self.0.takes_calls_at_once()
    }

    fn delay(&self) -> std::time::Duration {
        self.0.delay()
    }
}
