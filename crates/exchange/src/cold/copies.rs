//! Copies of the archive's blocks, between plants. A copy is checked as the archive's own bytes are.

use super::{Fetcher, REQUEST_BLOCKS};
use crate::message::Message;
use crate::{Class, Host, LinkId, MESSAGE_BYTES_MAX, Node};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_archive::Blocks;
use twinlaw_history::Hash;

/// Past this many jobs of either kind, a message is dropped. Whoever lacks a block asks again.
const JOBS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Copying {
    giving: usize,
    taking: usize,
}

impl Fetcher {
    pub fn on_want(&mut self, node: &mut Node, link: LinkId, mut wanted: Vec<Hash>) {
        if self.copying.giving == JOBS_MAX {
            return;
        }
        self.copying.giving += 1;
        wanted.truncate(REQUEST_BLOCKS);
        let find = move |host: &dyn Host| {
            let (blocks, mut room_bytes) = (host.store().blocks(), MESSAGE_BYTES_MAX * 7 / 8);
            let fits = |copy: &Bytes| room_bytes.checked_sub(copy.len()).inspect(|left| room_bytes = *left).is_some();
            Vec::from_iter(wanted.into_iter().filter_map(|hash| blocks.copy(hash)).filter(fits))
        };
        node.job(Class::Blocking, find, move |it: &mut Self, node, copies| {
            it.copying.giving -= 1;
            if !copies.is_empty() {
                node.send(link, &Message::Blocks(copies));
            }
        });
    }

    pub fn on_copies(&mut self, node: &mut Node, copies: Vec<Bytes>) {
        if self.copying.taking == JOBS_MAX || self.wanted.is_empty() {
            return;
        }
        self.copying.taking += 1;
        let name = |_: &dyn Host| BTreeMap::from_iter(copies.into_iter().map(|copy| (Blocks::name_of(&copy), copy)));
        node.job(Class::Blocking, name, |it: &mut Self, node, copies| {
            let wanted = it.wanted.keys().filter_map(|block| Some((*block, copies.get(&block.hash())?.clone())));
            let wanted = Vec::from_iter(wanted);
            node.job(
                Class::Blocking,
                |host| host.store().blocks().accept(wanted),
                |it: &mut Self, node, fetched| {
                    it.copying.taking -= 1;
                    it.take(node, fetched);
                },
            );
        });
    }
}
