//! Fetching a retired part as soon as any plant gets an order for it.
//!
//! That order's tick also has other orders. If the other plants fetched only once it came, all those would wait for the archive.

use super::Fetcher;
use crate::message::Message;
use crate::{Class, Host, Node};
use std::collections::BTreeSet;

/// With this many reads under way, further parts gather for the next.
const READS_MAX: usize = 16;
/// Past this many, a part is fetched only when it is needed. Their names fit in one message.
const PARTS_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Returning {
    /// Those of this plant's own orders, and those that other plants have named.
    own: BTreeSet<String>,
    named: BTreeSet<String>,
    reads: usize,
}

impl Fetcher {
    pub fn on_order<'a>(&mut self, node: &Node, parts: impl Iterator<Item = &'a str>) {
        let (log, own) = (node.view(), &mut self.returning.own);
        // Whatever fails here fails again in the tick, where it is answered.
        let has_retired = |part: &&str| {
            matches!(log.may_be_old(part), Ok(true))
                && matches!(log.lane(part, log.floor_position()).as_deref(), Ok([]))
        };
        own.extend(parts.take(PARTS_MAX - own.len()).filter(has_retired).map(str::to_owned));
    }

    pub fn on_returning(&mut self, parts: Vec<String>) {
        let named = &mut self.returning.named;
        named.extend(parts.into_iter().take(PARTS_MAX - named.len()));
    }

    pub(super) fn fetch_returning(&mut self, node: &mut Node) {
        let Returning { own, named, reads } = &mut self.returning;
        if *reads == READS_MAX || (own.is_empty() && named.is_empty()) {
            return;
        }
        if !own.is_empty() {
            node.send_to_plants(&Message::Returning(own.iter().cloned().collect()));
        }
        named.append(own);
        let parts = std::mem::take(named);
        if node.view().floor().is_some() && !node.is_archive_down() {
            *reads += 1;
            let touch = move |host: &dyn Host| {
                drop(host.touch_lanes(&host.store().snapshot(), &Vec::from_iter(parts.iter().map(String::as_str))));
            };
            node.read(Class::Urgent, touch, |it: &mut Self, _, ()| it.returning.reads -= 1);
        }
    }
}
