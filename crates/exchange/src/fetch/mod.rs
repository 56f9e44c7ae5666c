//! Getting the history that did not come unasked.

pub(crate) mod compare;
mod lag;
mod pull;
mod stream;
mod wants;

pub(crate) use stream::{Behind, Repair};
pub(crate) use wants::{Haste, Wants};
