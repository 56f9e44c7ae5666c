//! Hands each message that comes to the part that deals with it.

use super::links::IS_REVOKED;
use crate::link::{NOT_OF_VERSION, encode, hello_version, is_optional, version_in};
use crate::message::{Message, PROTOCOL_VERSION};
use crate::roster::Talk;
use crate::{Channel, Exchange, LinkId};
use twinlaw_history::Role;
use twinlaw_history::cbor::{Codec, Reader};

impl Exchange {
    /// More of a message has come, which is taking long. Its sender is told, since its own pings wait behind it.
    pub fn receiving(&mut self, id: LinkId) {
        // It is no step of the conversation, so it adds no round trip.
        self.node.send_bytes(id, Channel::Urgent, encode(0, &Message::Receiving));
        self.node.links.entry(id).and_modify(|link| link.pulse.on_heard(self.node.now.steady_ms));
        self.downloads.on_progress(id, self.node.now.steady_ms);
    }

    pub fn received(&mut self, id: LinkId, bytes: &[u8]) {
        let Some(link) = self.node.links.get_mut(&id) else { return };
        link.pulse.on_heard(self.node.now.steady_ms);
        link.bytes_received += bytes.len() as u64 + 4;
        if let Some(theirs) = hello_version(bytes).filter(|theirs| *theirs != PROTOCOL_VERSION) {
            return self.refuse_version(id, theirs);
        }
        let mut r = Reader::new(bytes);
        match r.uint().and_then(|hops| Ok((hops, Message::decode(&mut r)?, r.finish()?))) {
            Ok((hops, mut message, ())) => {
                message.shorten_problem();
                link.hops = link.hops.max(hops.min(u32::MAX.into()));
                tracing::trace!(link = id.0, from = link.peer.name(), "{:.900}", format!("{message:?}"));
                if !message.is_heartbeat() {
                    self.node.end_rest();
                }
                self.handle(id, message);
            }
            Err(_) if link.greeted && is_optional(bytes) => {}
            Err(malformed) => self.close(id, &format!("{NOT_OF_VERSION}{PROTOCOL_VERSION}: {malformed}")),
        }
    }

    fn refuse_version(&mut self, id: LinkId, theirs: u64) {
        let (peer, me) = (self.node.links[&id].peer.name(), self.node.host.identity().enrolment().name());
        let reason = format!(
            "{peer} speaks protocol version {theirs} and {me} speaks version {PROTOCOL_VERSION}: upgrade the older"
        );
        self.note_refusal(Some(id), false, &reason);
        self.refuse(id, &reason);
    }

    pub(super) fn handle(&mut self, id: LinkId, message: Message) {
        if let Err(reason) = self.route(id, message) {
            self.close(id, reason);
        }
    }

    fn route(&mut self, id: LinkId, message: Message) -> Result<(), &'static str> {
        let can_speak = self.can_speak();
        let Some(link) = self.node.links.get_mut(&id) else { return Ok(()) };
        if let Message::Bye(reason) = &message {
            if let Some(theirs) = version_in(reason).filter(|theirs| *theirs != PROTOCOL_VERSION) {
                self.refuse_version(id, theirs);
                return Ok(());
            }
            // Whoever has no hello for this node will have none soon.
            link.is_refused = !link.greeted;
            let reason = crate::status::shorten(reason);
            let own = self.node.host.identity().enrolment().name();
            if link.peer.role() == Role::Plant && reason.strip_suffix(IS_REVOKED) == Some(own) {
                let plant = link.peer.id();
                if self.node.role == Role::Tablet {
                    self.fallback.on_revoked();
                    self.carrier.set_problem(crate::Problem::Refused(reason.clone()));
                } else {
                    self.told.on_told(&mut self.node, plant);
                    let tablets = self.node.link_ids(|link| link.peer.role() == Role::Tablet);
                    tablets.into_iter().for_each(|id| self.close_if_revoked(id));
                }
            }
            self.hang_up(id, &format!("the peer said: {reason}"));
            return Ok(());
        }
        if matches!(message, Message::Receiving) {
            self.downloads.on_progress(id, self.node.now.steady_ms);
            return Ok(());
        }
        if link.is_referred {
            return Ok(());
        }
        let Some(message) = link.hold_if_early(message, can_speak)? else { return Ok(()) };
        let both_whole = link.peer_whole && *self.node.list == crate::WorkList::All;
        match message {
            Message::Hello { hello, .. } if !link.greeted => self.on_hello(id, hello),
            Message::Hello { .. } | Message::Bye(_) | Message::Receiving => return Err("one hello was expected"),
            Message::Referral { mate, address } => self.on_referral(id, mate, address)?,
            Message::Enclosed(enclosed) if enclosed.is_small() => link.enclosed = Some(enclosed),
            Message::Enclosed(_) => return Err("an enclosed suffix is too large"),
            _ if !link.greeted => return Err("a hello was expected"),
            Message::Passing => link.encloses_passes = true,
            Message::Ping { sent_ms, ready } => {
                link.peer_ready = ready;
                let (ready, quick) = (self.node.host.is_ready(), self.is_quick());
                self.node.send(id, &Message::Pong { sent_ms, ready, quick });
            }
            Message::Pong { sent_ms, ready, quick } => {
                link.peer_ready = ready;
                self.on_pong(id, sent_ms, ready && self.node.host.is_ready(), quick && self.is_quick());
            }
            Message::Plants(addresses) => self.dialler.on_plants(&self.node, id, addresses),
            Message::Neighbours(told) if (self.node.role, link.peer.role()) == (Role::Tablet, Role::Plant) => {
                self.carrier.meet(self.fallback.plants().chain(told.plants.iter().map(|it| it.plant)));
                self.fallback.on_neighbours(&mut self.node, id, told)
            }
            Message::Neighbours(_) => return Err("only a plant tells a tablet of its neighbours"),
            Message::UnsavedHistory(reason) => self.on_unsaved_history(id, reason)?,
            Message::Unfit(cause) => self.on_unfit(id, cause),
            Message::Socket(theirs) => {
                link.silence.is_indirect = link.ends.addresses.as_ref().is_none_or(|[_, seen]| *seen != theirs)
            }
            Message::Unheard if link.mesh => self.on_unheard(id),
            Message::Probe(hash) if both_whole => self.on_history_hash(id, hash, false),
            Message::Compare { opening, spans } if both_whole => self.on_compare(id, opening, spans)?,
            Message::Keep(parcel) if link.mesh => self.on_keep(id, parcel),
            Message::Relayed { up, bundle } if link.mesh => self.on_relayed(id, up, bundle),
            Message::Route(route) if link.mesh => self.on_route(id, route),
            Message::Filler(_) if link.mesh => {}
            Message::WantBlocks(hashes) if link.mesh => self.cold.on_want(&mut self.node, id, hashes),
            Message::Blocks(copies) if link.mesh => self.cold.on_copies(&mut self.node, copies),
            Message::Returning(parts) if link.mesh => self.cold.on_returning(parts),
            Message::Place(place) if link.mesh => self.on_place(id, place),
            Message::Load(load) if link.mesh => self.loads.on_report(id, load),
            Message::Introduced(listing) if link.mesh => {
                link.vouch.introduced = true;
                self.roster.on_listing(id, link.peer.id(), &listing);
            }
            Message::Vouches if link.mesh => link.vouch.theirs.vouches = true,
            Message::Ready(tips) if link.mesh => self.vouching.on_peer_ready(id, tips)?,
            Message::Roster(listing) if link.mesh => self.roster.on_listing(id, link.peer.id(), &listing),
            Message::Handover(Talk::WhichPlants) => {}
            Message::Handover(talk) if link.mesh => self.roster.on_talk(id, link.peer.id(), talk),
            Message::CopyPhotos { writer, tip } if link.mesh => {
                self.photos.on_copy_photos(&mut self.node, id, (writer, tip))
            }
            Message::CopiedPhotos { writer, tip, lacked } if link.mesh => {
                self.on_photos_copied(id, (writer, tip), lacked)
            }
            Message::HoldsPhotos(word) if link.mesh => self.photos.on_word(&self.node, id, word),
            Message::KeepPhotos(photos) if link.mesh => self.on_keep_photos(id, photos),
            Message::NamesPhotos(photos) => self.on_photos_named(id, photos),
            Message::AwaitsPhotos { writer, tip } => self.carrier.on_awaits_photos(id, (writer, tip)),
            Message::Ask(ask) if link.mesh => self.touch.iter_mut().for_each(|touch| touch.on_ask(id, ask)),
            Message::Echo(echo) if !echo.is_empty() && self.roster.has_an_old_disk(id) => {}
            Message::Echo(echo) if link.mesh => {
                _ = self.touch.as_mut().map(|it| it.on_echo(id, echo, self.node.now_ms()))
            }
            Message::Tally(tally) if link.mesh => self.arrears.as_mut().map_or(Ok(()), |it| it.on_tally(id, tally))?,
            Message::Confirm(count) if link.mesh => self.arrears.iter_mut().for_each(|it| it.on_confirmed(id, count)),
            Message::ReadBack { era, places } if link.mesh => self.node.notify(crate::Notice::ReadBack(era, places)),
            Message::Eras(word) if link.mesh => {
                let plant = (link.peer.id(), link.peer_start);
                self.node.notify(crate::Notice::Eras(plant, word));
            }
            Message::Census { number, of } if link.mesh => self.on_census(id, number, &of),
            Message::Inventory { number, inventory } if link.mesh => {
                self.censuses.on_inventory(number, link.peer.id(), inventory)
            }
            Message::Version(version) => {
                self.node.link(id).inspect(|link| self.contacts.on_version(&self.node, link, &version));
            }
            Message::RollCall(number) if link.mesh => self.on_roll_call(id, number),
            Message::Presence { number, presence } if link.mesh => {
                self.roll_calls.on_presence(&mut self.node, id, number, presence)
            }
            Message::Probe(_)
            | Message::Unheard
            | Message::RollCall(_)
            | Message::Presence { .. }
            | Message::Census { .. }
            | Message::Inventory { .. }
            | Message::Tally(_)
            | Message::Eras(_)
            | Message::Confirm(_)
            | Message::Ask(_)
            | Message::Echo(_)
            | Message::Roster(_)
            | Message::Handover(_)
            | Message::HoldsPhotos(_)
            | Message::KeepPhotos(_)
            | Message::CopyPhotos { .. }
            | Message::CopiedPhotos { .. }
            | Message::Compare { .. }
            | Message::Keep(_)
            | Message::Relayed { .. }
            | Message::Route(_)
            | Message::WantBlocks(_)
            | Message::Blocks(_)
            | Message::Returning(_)
            | Message::ReadBack { .. }
            | Message::Place(_)
            | Message::Filler(_)
            | Message::Ready(_)
            | Message::Vouches
            | Message::Load(_)
            | Message::Introduced(_) => {
                return Err("this message is not for this kind of link");
            }
            Message::Offers(offers) => {
                offers.into_iter().for_each(|offer| self.on_offer(id, offer));
                self.take_enclosed(id);
            }
            Message::Held(talk) => self.on_talk(id, talk)?,
            Message::Need(missing) => self.needs.on_need(&mut self.node, id, missing),
            Message::Outcome { writer, tip, outcome } => self.on_outcome(id, writer, tip, outcome),
            Message::Question(question) => {
                let whole = self.watches.assemble(&mut self.node, id, question)?;
                let due = whole.and_then(|question| self.put_off_question(id, question));
                due.map_or(Ok(()), |question| self.on_question(id, question))?
            }
            Message::Response(response) => self.follower.on_response(&mut self.node, id, response)?,
            Message::Want { transfer, want, staged } => self.on_want(id, transfer, want, staged)?,
            Message::HowLong(runs) => self.telling.on_question(&mut self.node, id, runs)?,
            Message::Clock(wall_ms) => {
                self.asking.check_clock(&mut self.node, id, wall_ms);
                self.telling.lags.check_clock(&mut self.node, id, wall_ms);
            }
            Message::Lags { wall_ms, lags } => self.telling.lags.on_lags(&mut self.node, id, wall_ms, lags),
            Message::Ages(ages) => self.asking.on_answer(&mut self.node, id, ages)?,
            Message::AreAssured { .. } if self.node.role != Role::Plant => return Err("only a plant gives assurance"),
            Message::AreAssured { number, things, plants } => self.assuring.on_question(
                &mut self.node,
                (&self.roster, &self.held, &self.photos.holders),
                id,
                number,
                things,
                &plants,
            )?,
            Message::Assured { number, answers } if link.mesh => {
                self.assuring.on_answer(&mut self.node, Some(id), number, &answers)
            }
            Message::Assured { number, answers } => {
                let carried = self.seeking.on_answer(&mut self.node, id, number, &answers)?;
                carried.into_iter().for_each(|(writer, safe)| self.held.release(writer, safe));
            }
            Message::WhatWasLoaded(known) => self.tell_what_was_loaded(id, known)?,
            Message::Loaded(parts) => self.follower.on_loaded_parts(&mut self.node, id, parts),
            Message::Resumed(transfer) => self.downloads.on_resumed(id, transfer),
            Message::Data { transfer, pieces } => self.on_data(id, transfer, pieces)?,
            Message::SqueezedData { transfer, pieces } => {
                let pieces = pieces
                    .expand()
                    .filter(|_| link.mesh)
                    .ok_or("compressed pieces are malformed, or not from a plant")?;
                self.on_data(id, transfer, pieces)?
            }
            Message::Credit { transfer, bytes } => self.uploads.on_credit(id, transfer, bytes),
            Message::End { transfer, end } => self.on_end(id, transfer, end),
            Message::Cancel(transfer) => self.uploads.remove(id, transfer),
            Message::Level { entries, problem, tips } => self.on_level(id, entries, problem, tips),
        }
        Ok(())
    }
}
