//! The replay kernel that plants, tablets and auditors share. It has no I/O, clock or randomness.
//!
//! - JSON comes in through [`parse_patches`] and [`Order::parse`].
//! - The merge law is [`State::fold`]: a state is a function of the set of entries folded into it.
//! - The ordered law is [`judge`], and [`Rejudge`] holds stored receipts to it.
//! - JSON goes out through [`reading`] and [`trail`], and tables through [`rows`].
//!
//! `spec/laws.md` and `spec/stamp-laws.md` give every rule and every schema.

mod ancestry;
mod deep;
mod input;
mod ordered;
mod originals;
mod output;
mod past;
pub mod rows;
mod state;
#[cfg(feature = "testing")]
pub mod testing;
mod version;

pub use ancestry::{PASSING_KEY, Since, since};
pub use deep::{Deep, deep};
pub use input::instant;
pub use input::{
    BadInput, Bearing, Concern, Draft, Heard, News, Order, Place, TurningPoint, Verdict, Verdicts, Warning,
    mark_as_keyed, mark_as_loaded, meet_recalls, parse_patches, seen_for,
};
pub use input::{PEOPLE, SigningRequest, as_text, check_role, check_sound, from_text, stamp_json};
pub use ordered::{Answer, Archive, Check, JudgeError, Judgement, LaneWrite, Lanes, Rejudge, Sitting, judge, judge_by};
pub use ordered::{Rehearsal, Turn, explain, rehearse, turn_of};
pub use originals::{FileToNote, Original, is_an_originals_mark, keeps_original, originals};
pub use output::{graph, json_value, reading, time_text, trail, trail_after, trail_lines};
pub use past::{Past, Way};
pub use state::{
    Birth, Ground, Lack, Life, LocalName, MissingPlan, Moved, Plans, RECALLS, REVOCATION, Recall, ReplayError, Round,
    STAND_IN, State, Stated, Status, ToDo, VALUE_STAND_IN, Zone, end_mark, is_of_a_load, is_of_a_revocation, order_of,
    place_in_call, replay, replay_at,
};
pub use state::{CLOCK_TOLERANCE_MS, NeedState, Occasion, ShownNeed, ShownStamp, UNSTAMPED_HOLD, Withdrawal};
pub use state::{LoadOption, Loading, OWED_KEY, REPLACED, RowTime, STRUCK_HOLD};
pub use version::{Laws, UnknownLaws};
