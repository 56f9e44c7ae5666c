//! Fetching what a retired part's run needs as soon as any plant gets an order for it.
//!
//! That order's tick also has other orders. If the other plants fetched only once it came, all those would wait for the archive.
//! They need only the lane's heads, and nothing at all if they still have the ends of its dropped runs.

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
        let (own, named) = (std::mem::take(own), std::mem::take(named));
        if node.view().floor().is_none() {
            return;
        }
        *reads += 1;
        // Plants drop the same history, so the others most likely have the ends that this one has.
        let find_unlisted = move |host: &dyn Host| {
            let held = host.store().snapshot();
            let unlisted =
                [&own, &named].map(|it| Vec::from_iter(it.iter().filter(|it| !held.has_dropped_ends(it)).cloned()));
            (own, unlisted)
        };
        node.job(Class::Urgent, find_unlisted, |it: &mut Self, node, (own, [told, named])| {
            if !told.is_empty() {
                node.send_to_plants(&Message::Returning(told));
            }
            if (own.is_empty() && named.is_empty()) || node.is_archive_down() {
                return it.returning.reads -= 1;
            }
            let touch = move |host: &dyn Host| {
                let held = host.store().snapshot();
                drop((
                    host.touch_lanes(&held, &Vec::from_iter(own.iter().map(String::as_str))),
                    held.touch_heads(&named),
                ));
            };
            node.read(Class::Urgent, touch, |it: &mut Self, _, ()| it.returning.reads -= 1);
        });
    }
}
