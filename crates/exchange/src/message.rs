//! What two nodes say to each other. `spec/protocol.md` describes the conversation.

use crate::spread::Route;
use crate::spread::holders::Cover;
use crate::spread::relay::Bundle;
use crate::spread::sites::Place;
use crate::tablet::Enclosed;
use crate::transfer::message::{End, Staged, Want};
use crate::watch::message::{Ending, Question, Response};
use crate::{Problem, Standing};
use bytes::Bytes;
use twinlaw_history::{Hash, PhotoId, Prefix, SealNumber, Tip, WriterId, cbor_enum, cbor_struct};
use twinlaw_store::Missing;

pub(crate) const PROTOCOL_VERSION: u64 = 5;
/// A message of this kind or a higher one is skipped by a node that does not know it, once that node has
/// answered the sender's hello. So a later build can offer more without a new version.
pub(crate) const FIRST_OPTIONAL_KIND: u64 = 128;

/// Numbers a transfer. The node that asks for it chooses the number.
pub(crate) type TransferId = u64;

/// One seal of one writer's chain.
pub(crate) type ChainTip = (WriterId, Tip);

/// The number of the seal before some packs of a chain. None if the chain begins with them.
pub(crate) type Floor = Option<SealNumber>;

#[derive(Debug, Clone)]
pub(crate) enum Message {
    /// The dialler's first message, and the listener's answer to it.
    Hello {
        version: u64,
        hello: Hello,
    },
    /// Ends the link with a reason.
    Bye(String),
    Ping {
        sent_ms: u64,
        ready: bool,
    },
    Pong {
        sent_ms: u64,
        ready: bool,
        /// The sender has quick round trips to some plant.
        quick: bool,
    },
    /// Where plants listen.
    Plants(Vec<(WriterId, String)>),
    /// The same for a tablet, with how far each is from the sender.
    Neighbours(crate::dial::Neighbours),
    /// From a plant to a tablet: why its disk has not taken history that another plant has, or none once it has.
    UnsavedHistory(Option<String>),
    /// Starts another comparison, unless the history hashes are equal.
    Probe(Hash),
    Compare {
        opening: bool,
        spans: Vec<Span>,
    },
    Offers(Vec<Offer>),
    /// The suffix of an offer in a tablet's next message, which may be its hello.
    Enclosed(Enclosed),
    /// The enclosed suffix that follows has only values that are known to pass.
    Passing,
    /// A small suffix, unasked. The receiver answers once it is durable there.
    Keep(crate::spread::relay::Parcel),
    /// What a neighbour in the tree has gathered for the receiver. With `up`, the sender hangs under the receiver.
    Relayed {
        up: bool,
        bundle: Bundle,
    },
    Route(Route),
    Place(Place),
    /// Why the sender, a plant, leaves its roles to others, or none once it takes them again.
    Unfit(Option<crate::Unfit>),
    /// The address of the sender's own end of the link. If the receiver sees another, something stands between them.
    Socket(String),
    /// The sender's pings have gone unanswered for a while, and it has heard nothing else from the receiver.
    Unheard,
    /// Means nothing. It opens a long link's windows before a shift needs them.
    Filler(Bytes),
    /// Asks a plant for its copies of these blocks of the archive.
    WantBlocks(Vec<Hash>),
    /// Some of them. A plant that has none says nothing.
    Blocks(Vec<Bytes>),
    /// The sender has got orders for these parts, which are only in the archive.
    Returning(Vec<String>),
    /// The sender has just read this era back whole from the places with these ids. With none, it begins to.
    ReadBack {
        era: twinlaw_archive::EraId,
        places: Vec<Hash>,
    },
    /// Asks which pack holds a cause.
    Need(Missing),
    Outcome {
        writer: WriterId,
        tip: Tip,
        outcome: Outcome,
    },
    Want {
        transfer: TransferId,
        want: Want,
        staged: Option<Staged>,
    },
    /// The transfer goes on after the bytes that the receiver had staged.
    Resumed(TransferId),
    /// Pieces of suffixes. The flag marks a suffix's last piece.
    Data {
        transfer: TransferId,
        pieces: Vec<(Bytes, bool)>,
    },
    /// The same, compressed.
    SqueezedData {
        transfer: TransferId,
        pieces: crate::transfer::Squeezed,
    },
    Credit {
        transfer: TransferId,
        bytes: u64,
    },
    End {
        transfer: TransferId,
        end: End,
    },
    Cancel(TransferId),
    /// About a work list, from the tablet that follows it.
    Question(Question),
    /// About a work list, from the node that serves it.
    Response(Response),
    /// In place of a plant's hello: the tablet is to make this sync with another plant at the same site.
    Referral {
        mate: WriterId,
        address: String,
    },
    /// How much the sender has to do, which tells the plants at its site.
    Load(crate::referral::Load),
    /// The sender has dealt with everything that the receiver held when the link opened.
    Level {
        entries: u64,
        problem: Option<Problem>,
        tips: Vec<ChainTip>,
    },
    /// The sender is a plant that is ready, and these are the tips of its own chain.
    Ready(Vec<Tip>),
    /// The sender has come to hold those tips, and now [vouches](Standing::vouches) for the receiver.
    Vouches,
    /// About history that is held and not admitted.
    Held(crate::held::Talk),
    /// The sender's whole roster. It has now named every plant that it knows of.
    Introduced(crate::roster::Telling),
    /// A message from the receiver of this one is arriving slowly.
    Receiving,
    /// The same, after a change.
    Roster(crate::roster::Telling),
    /// About the orders that must change hands before a plant begins or ceases to count.
    Handover(crate::roster::Talk),
    /// The next outcome for this tip says nothing of its photos. Another follows when the sender has fetched them.
    AwaitsPhotos {
        writer: WriterId,
        tip: Tip,
    },
    /// Asks a plant to fetch from the sender the photos that this chain cites.
    CopyPhotos {
        writer: WriterId,
        tip: Tip,
    },
    HoldsPhotos(crate::photo::Holding),
    /// A tablet names the photos of the packs that it is sending, so that the plant can ask for them at once.
    NamesPhotos(Vec<PhotoId>),
    /// Asks a plant to fetch these photos from the sender, and to say when it holds them.
    KeepPhotos(Vec<PhotoId>),
    /// The sender holds this chain through the tip, and all of its writer's photos but these.
    CopiedPhotos {
        writer: WriterId,
        tip: Tip,
        lacked: Vec<PhotoId>,
    },
    /// Asks a plant which ticks it holds now.
    Ask(crate::touch::Ask),
    Echo(crate::touch::Echo),
    /// How far some chains reach at the sender, which wants to show in its status whether the receiver is behind.
    Tally(crate::arrears::Tally),
    /// The sender now holds what this many more of the receiver's tallies name.
    Confirm(u64),
    /// Asks a plant what it holds now of these writers, or of all if none is named.
    Census {
        number: u64,
        of: Vec<WriterId>,
    },
    Inventory {
        number: u64,
        inventory: crate::census::Inventory,
    },
    /// All that the sender has to say of eras, in place of what it said before. Only the two runtimes read it.
    Eras(Bytes),
    /// A tablet asks a plant how long it has held the orders with these parts and ends.
    HowLong(Vec<(String, twinlaw_history::Position)>),
    /// One for each of those, or none where the sender lacks the order.
    Ages(Vec<Option<crate::ages::Age>>),
    /// The time by the sender's wall clock, in milliseconds.
    Clock(i64),
    /// The same, with how far behind that clock were those of the tablets whose work the sender offers.
    Lags {
        wall_ms: i64,
        lags: Vec<crate::ages::Lag>,
    },
    /// Asks a plant which of these it holds. A tablet is answered for that plant's sureties too.
    AreAssured {
        number: u64,
        things: Vec<crate::Thing>,
        /// Those that the tablet knows.
        plants: Vec<WriterId>,
    },
    Assured {
        number: u64,
        answers: Vec<bool>,
    },
    /// A tablet asks a plant on which parts its own chain has loads of files, beyond these seals.
    WhatWasLoaded(Vec<Tip>),
    Loaded(crate::follow::LoadedParts),
    /// A tablet tells a plant the version of its program.
    Version(String),
    /// Asks a plant for its build, and for its tablets' contacts.
    RollCall(u64),
    Presence {
        number: u64,
        presence: crate::contacts::Presence,
    },
}
cbor_enum!(Message, "a kind of message" {
    0 => Hello { version, hello },
    1 => Bye(reason),
    2 => Ping { sent_ms, ready },
    3 => Pong { sent_ms, ready, quick },
    4 => Plants(addresses),
    5 => Probe(hash),
    6 => Compare { opening, spans },
    7 => Offers(offers),
    8 => Keep(parcel),
    9 => Need(missing),
    110 => WantBlocks(hashes),
    111 => Blocks(copies),
    119 => Returning(parts),
    185 => ReadBack { era, places },
    10 => Outcome { writer, tip, outcome },
    11 => Enclosed(enclosed),
    150 => Passing,
    12 => Want { transfer, want, staged },
    13 => Resumed(transfer),
    14 => Data { transfer, pieces },
    151 => SqueezedData { transfer, pieces },
    15 => Credit { transfer, bytes },
    16 => End { transfer, end },
    17 => Cancel(transfer),
    50 => Question(question),
    51 => Response(response),
    54 => HowLong(runs),
    55 => Ages(ages),
    58 => Clock(wall_ms),
    59 => Lags { wall_ms, lags },
    90 => AreAssured { number, things, plants },
    91 => Assured { number, answers },
    96 => WhatWasLoaded(known),
    97 => Loaded(parts),
    52 => Referral { mate, address },
    53 => Load(load),
    56 => Neighbours(neighbours),
    57 => UnsavedHistory(reason),
    19 => Level { entries, problem, tips },
    20 => Ready(tips),
    21 => Vouches,
    22 => Introduced(listing),
    70 => Receiving,
    30 => Held(talk),
    40 => Roster(listing),
    43 => Handover(talk),
    60 => AwaitsPhotos { writer, tip },
    61 => CopyPhotos { writer, tip },
    62 => CopiedPhotos { writer, tip, lacked },
    23 => Relayed { up, bundle },
    24 => Route(route),
    25 => Place(place),
    170 => Unfit(cause),
    230 => Socket(address),
    231 => Unheard,
    26 => Filler(bytes),
    41 => Ask(ask),
    42 => Echo(echo),
    100 => Eras(word),
    80 => Tally(tally),
    81 => Confirm(tallies),
    82 => Census { number, of },
    83 => Inventory { number, inventory },
    128 => Version(version),
    129 => RollCall(number),
    130 => Presence { number, presence },
    140 => HoldsPhotos(holding),
    141 => KeepPhotos(photos),
    220 => NamesPhotos(photos),
});

#[derive(Debug, Clone)]
pub(crate) struct Hello {
    /// New at each start, so a restart or a clone is told from a second link.
    pub start: u64,
    /// The history hash of a whole-history node; none from a work-list node.
    pub whole: Option<Hash>,
    /// From a tablet, a digest of its loose lanes, which it states in no other way. It is 0 with none.
    pub loose: u64,
    /// The link is for one exchange only.
    pub once: bool,
    /// To follow a [`Message::Referral`]. Only a tablet is.
    pub willing: crate::referral::Willing,
    /// It has a whole list to fetch from the receiver.
    pub is_new: bool,
    pub standing: Standing,
    pub plant: Option<Box<PlantHello>>,
    /// From a tablet that wants a newer [`Message::Neighbours`], the digest of the one that it has.
    pub neighbours: Option<u32>,
    pub offers: Vec<Offer>,
}
cbor_struct!(Hello { start, whole, loose, once, willing, is_new, standing, plant, neighbours, offers });

/// What only a plant tells another.
#[derive(Debug, Clone)]
pub(crate) struct PlantHello {
    pub listen: Option<String>,
    pub site: Option<String>,
    /// With this the receiver stamps its letters to the sender.
    pub stamp: crate::spread::letters::Stamp,
}
cbor_struct!(PlantHello { listen, site, stamp });

/// One node of the trie of tips.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Span {
    /// The first 16 bytes of each child's hash.
    Hashes { prefix: Prefix, children: Box<[u8; 256]> },
    /// All the sender's tips under the prefix. With `ask`, the receiver answers with those of its own that differ.
    Tips { prefix: Prefix, tips: Vec<ChainTip>, ask: bool },
}
cbor_enum!(Span, "a kind of span" { 0 => Hashes { prefix, children }, 1 => Tips { prefix, tips, ask } });

/// "I hold this chain through this tip, and will send it if you want it."
#[derive(Debug, Clone, Copy)]
pub(crate) struct Offer {
    pub writer: WriterId,
    pub tip: Tip,
    pub kind: OfferKind,
}
cbor_struct!(Offer { writer, tip, kind });

pub(crate) fn hand(writer: WriterId, tip: Tip) -> Offer {
    Offer { writer, tip, kind: OfferKind::Hand }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum OfferKind {
    /// It is still spreading, and the sender wants to hear when the receiver covers it.
    Announce,
    /// All these plants have it.
    Covered(Cover),
    /// It jumps the queue, because it is a tick or a tick waits for it.
    Hurry,
    /// A hand-over: the sender waits for an [`Outcome`].
    Hand,
    /// A root's tip in a hello. It is a hand-over that needs no outcome, since nearly always both ends have it.
    Root,
    /// A tablet's hand-over. It will send the packs above this floor, and the receiver must have them all.
    HandAbove(Floor),
}
cbor_enum!(OfferKind, "a kind of offer" { 0 => Announce, 1 => Covered(cover), 2 => Hurry, 3 => Hand, 4 => Root, 5 => HandAbove(floor) });

#[derive(Debug, Clone)]
pub(crate) enum Outcome {
    /// Admitted or known. `safe` is the latest seal up to this one that the sender knows two plants to hold.
    Held {
        safe: Option<Tip>,
    },
    /// On the shelf with no gap before it: carried by a tablet, or kept by a plant until a cause comes.
    Shelved(Option<Problem>),
    Problem(Problem),
    /// To a tablet: on a plant's shelf for good, since it adopts the runs of this branch without their seals.
    Adopting,
}
cbor_enum!(Outcome, "an outcome" { 0 => Held { safe }, 1 => Shelved(problem), 2 => Problem(problem), 3 => Adopting });

impl Message {
    /// Whether nodes send it even when nothing happens.
    pub fn is_heartbeat(&self) -> bool {
        matches!(
            self,
            Self::Ping { .. }
                | Self::Pong { .. }
                | Self::Probe(_)
                | Self::Ask { .. }
                | Self::Echo { .. }
                | Self::Handover(_)
        )
    }

    /// Cuts a peer's reason short. It is kept, shown, and repeated in answers that must fit in a message.
    pub fn shorten_problem(&mut self) {
        if let Message::End { end: End::Failed(problem), .. }
        | Message::Response(Response::End(Ending::Failed(problem)))
        | Message::Outcome { outcome: Outcome::Problem(problem) | Outcome::Shelved(Some(problem)), .. }
        | Message::Level { problem: Some(problem), .. } = self
        {
            let reason = problem.reason_mut();
            *reason = crate::status::shorten(reason);
        }
    }
}
