//! A folder within a folder: the files whose names begin alike.

use super::{Disk, File};
use bytes::Bytes;
use std::io;
use std::sync::Arc;

pub(crate) struct Prefixed {
    disk: Arc<dyn Disk>,
    prefix: &'static str,
}

impl Prefixed {
    pub fn new(disk: Arc<dyn Disk>, prefix: &'static str) -> Prefixed {
        Prefixed { disk, prefix }
    }

    fn full(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Disk for Prefixed {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.full(name))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(&self.full(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.full(from), &self.full(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&self.full(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| name.strip_prefix(self.prefix)).map(str::to_owned).collect())
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.disk.map(&self.full(name))
    }
}
