//! The timers and thresholds of the exchange and the core, in one block.
//!
//! A timer decides only how soon something happens, never whether an answer is right. So each has a range, and the
//! simulator checks every promise with values drawn from all of the ranges, each without regard to the others. A time
//! that must follow from another is therefore computed from it, and a time that users are promised is a constant.

use std::ops::RangeInclusive;

/// Declares [`Tuning`] from lines of the form `name: default, lowest..=highest;`.
macro_rules! tuning {
    ($($(#[doc = $doc:literal])+ $name:ident: $default:literal, $sound:expr;)+) => {
        /// The timers of one node. Nodes of one fleet need not agree on them.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub struct Tuning {
            $($(#[doc = $doc])+ pub $name: u64,)+
        }

        impl Default for Tuning {
            fn default() -> Self {
                Tuning { $($name: $default,)+ }
            }
        }

        impl Tuning {
            /// Asks `choose` for the value of each timer.
            pub fn choose(mut choose: impl FnMut(Timer) -> u64) -> Self {
                Tuning {
                    $($name: choose(Timer {
                        name: stringify!($name),
                        default: $default,
                        sound: $sound,
                    }),)+
                }
            }
        }
    };
}

/// Describes one field of [`Tuning`].
#[derive(Debug, Clone)]
pub struct Timer {
    pub name: &'static str,
    pub default: u64,
    /// The values with which every promise is kept.
    pub sound: RangeInclusive<u64>,
}

tuning! {
    // The state machine.
    /// How often timeouts are looked at.
    sweep_ms: 50, 20..=150;
    /// How often timeouts are looked at just after a suffix was deferred.
    busy_sweep_ms: 10, 2..=20;
    /// How long a node has had only heartbeats before it rests, and wakes only for its next deadline.
    rest_after_ms: 2_000, 1_500..=4_000;
    /// How long the store's upkeep rests after an error.
    upkeep_retry_ms: 1_000, 100..=2_000;
    /// An archive that has not answered for this long is slow. Holds are then written without it.
    archive_slow_ms: 500, 50..=1_000;
    /// How long a read or an order waits for an archive that gives it nothing.
    archive_wait_ms: 10_000, 3_000..=20_000;
    /// A plant whose disk has left one call unanswered for this long, and ended no commit, is unfit.
    stall_ms: 2_000, 1_000..=8_000;
    /// How long a tick, or an import of ticks, is given to end before the next starts beside it.
    overlap_ms: 2, 1..=20;

    // Links.
    /// The wait before a peer is dialled again. It doubles with each failure.
    redial_first_ms: 100, 20..=400;
    /// The longest wait before a peer is dialled again.
    redial_max_ms: 2_000, 500..=3_000;
    /// The gap between pings to a tablet.
    tablet_ping_ms: 4_000, 4_000..=8_000;
    /// The same for a plant that dials an address where nobody answers.
    redial_plant_ms: 500, 200..=3_000;
    /// How long a tablet goes unserved by its own peers before it tries other plants.
    fallback_ms: 5_000, 1_000..=8_000;

    // Fetching and relaying.
    /// The least time between two messages of relayed ticks to one neighbour, and between two commits of them.
    relay_gather_ms: 4, 1..=40;
    /// The same at each step of the way for tablets' values that are known to pass, while nothing else is on its way.
    passing_gather_ms: 30, 1..=30;
    /// How long a keeper waits for the tree to bring a tick too, beyond three such gaps, before it relays that tick itself.
    relay_late_ms: 30, 0..=200;
    /// How long a plant may leave a ping unanswered, beyond its round trip, and still be chosen as a relay.
    relay_doubt_ms: 700, 100..=1_000;
    /// How long a suffix that a plant has only heard of is given to come by its route, before it is fetched.
    spare_ms: 400, 50..=1_000;
    /// The gap between comparisons with other plants.
    probe_ms: 300, 100..=600;
    /// How long a tick that a comparison found is given to arrive by itself.
    grace_ms: 250, 50..=500;
    /// How long a plant waits for a site mate to bring it more of a backlog, before it fetches from afar itself.
    backlog_patience_ms: 4_000, 200..=4_000;
    /// How often spreading suffixes are looked at when nothing has been heard of them.
    spreading_look_ms: 250, 50..=500;
    /// How long an order waits for the tree's reports on a shift, beyond two round trips, before each plant is asked.
    canvass_ms: 100, 20..=1_000;
    /// How long a sync waits for its second copy, beyond a round trip, before further plants are asked. It doubles each time.
    second_copy_ask_ms: 150, 20..=1_000;
    /// The longest that a sync waits for a plant in reach to take its second copy.
    second_copy_ms: 10_000, 500..=15_000;
    /// How often the nearest plant is asked about suffixes that no other plant is known to have.
    lone_ask_ms: 1_000, 200..=3_000;

    // History that is held but not admitted.
    /// How long a suffix waits on the shelf before it counts as stuck, and is copied to the other plants.
    stuck_ms: 1_000, 200..=3_000;
    /// The same for one that came from a plant which is still in reach.
    stuck_from_plant_ms: 20_000, 5_000..=30_000;
    /// The gap between looks at what is stuck.
    stuck_look_ms: 500, 100..=1_000;
    /// The wait before a peer that may have a missing pack is asked again, or a failed copy is fetched again.
    inquire_again_ms: 2_000, 500..=4_000;
    /// Each plant but the first waits from one to three times this before it adopts, so that mostly one adopts for all.
    adopt_stagger_ms: 1_500, 0..=3_000;
    /// How long the packs of a large suffix's causes are given to come, before its tablet is asked for their lanes.
    causes_grace_ms: 300, 0..=1_000;
    /// The wait before a connected tablet is asked again for lanes that it did not give. It doubles with each answer that tells nothing new, up to 256 times.
    causes_again_ms: 10_000, 2_000..=15_000;
    /// How long a tick that this plant is to keep waits for its cause before it is shelved.
    shelve_ms: 10, 0..=200;
    /// How soon the sender of a waiting tick is asked again for its cause.
    cause_ask_again_ms: 2_000, 200..=4_000;
    /// How long a tick waits for its cause before its sender is asked for that.
    cause_ask_ms: 80, 10..=300;
    /// How long a suffix that is only in memory waits for its cause before it is dropped.
    waiting_expiry_ms: 30_000, 2_000..=40_000;
    /// How soon a shelved suffix that could not be read is read again.
    reread_ms: 1_000, 100..=3_000;
    /// What is stuck is surveyed again after this long, even if no change was noticed.
    survey_again_ms: 60_000, 5_000..=60_000;

    // Starting, keepers and being in touch.
    /// How often a plant looks at which plants could keep its ticks.
    keepers_look_ms: 40, 10..=80;
    /// How often a keeper that has not answered is asked again, in case it missed the tick.
    keepers_ask_ms: 100, 40..=300;
    /// A keeper that has not answered for this long, beyond its round trip, is passed over if there are others.
    keeper_late_ms: 250, 100..=1_000;
    /// How often a plant asks others which ticks they hold, so that it stays in touch.
    touch_round_ms: 1_500, 700..=1_600;
    /// How old a link must be before a starting plant opens it again, to ask once more for its own ticks.
    own_refetch_ms: 5_000, 1_000..=8_000;
    /// How long a starting plant bears with a hello that has become outdated, before it asks for another.
    outdated_hello_ms: 1_500, 500..=3_000;

    // Tablets and photos.
    /// A connected tablet seals at most this often.
    seal_gap_ms: 200, 10..=500;
    /// The same while it has only values that are known to pass. Those may then gather four times, and all that is within 1.9 s.
    passing_gap_ms: 1_780, 10..=1_780;
    /// The least time from a plant's last tick to one that has only witnesses of connected tablets' seals.
    witness_gap_ms: 500, 0..=1_000;
    /// The least time between two saves of what a tablet has delivered.
    delivered_save_ms: 10_000, 500..=20_000;
    /// How soon a connected tablet offers again what no second plant has. It doubles while nothing happens.
    offer_again_ms: 3_000, 1_500..=4_000;
    /// How long another plant's request to copy photos waits for their pack.
    photo_question_ms: 60_000, 2_000..=60_000;
    /// How long a plant has to copy a photo before another is asked, and how long a holder may be away before it is made up for.
    photo_copy_ms: 2_000, 200..=4_000;
    /// How long the plant with a photo's second copy leaves it to the other to fill the archives.
    photo_turn_ms: 5_000, 100..=8_000;

    // Work lists.
    /// The least time between two requests of a connected tablet for what has changed on its list.
    list_refresh_ms: 200, 20..=400;
    /// The wait before a connected tablet asks again after a request has failed.
    list_retry_ms: 2_000, 200..=2_500;
    /// How long a tablet waits for the plant that it was referred to, beyond twice the time that the first plant took.
    referral_patience_ms: 500, 50..=2_000;

    // Eras.
    /// How often a plant with an archive looks at whether an era is due.
    era_look_ms: 250, 50..=1_000;
    /// How often it asks its archives whether they are there, and tries again what failed there.
    era_retry_ms: 2_000, 200..=3_000;
    /// How long the next plant in line waits for an era to be written or attested, before it does that itself.
    era_turn_ms: 15_000, 500..=15_000;
    /// For how long another plant's reading back of an era spares this one its own. Users are promised five minutes,
    /// of which the last is left for the reading, the word's way and the drop.
    read_back_ms: 240_000, 0..=240_000;

    // Thresholds, past which a plant works in another way. Low ones bring that on in a small fleet.
    /// A plant that is more ticks behind than this fetches them as one stream from one peer.
    lag_ticks: 4_000, 4..=4_000;
    /// A plant's chain that is more packs behind than this is not fetched alone for a tick's sake.
    pull_seals: 200, 1..=200;
    /// More suffixes than this on their way are a flood.
    flood_suffixes: 64, 0..=64;
    /// With more bytes than this spreading, no shift is sent unasked.
    flood_bytes: 6_291_456, 0..=33_554_432;
    /// Past this many suffixes that no other plant has, every later tick is taken to build on the next.
    lone_remembered: 256, 0..=256;
    /// Past this many of them, each also stands for the one before it in its chain.
    lone_separate: 4_096, 1..=4_096;
    /// A plant refers no tablet to a site mate while fewer syncs than this wait for it.
    referral_queue: 8, 1..=8;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_default_is_within_its_range() {
        let tuning = Tuning::choose(|timer| {
            assert!(timer.sound.contains(&timer.default), "{timer:?}");
            timer.default
        });
        assert_eq!(tuning, Tuning::default());
    }
}
