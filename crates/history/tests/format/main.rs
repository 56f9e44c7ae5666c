//! Holds format version 1 to `spec/format.md`, against outside implementations and slow models where there are any.

mod cbor;
mod enrolments;
mod fixtures;
mod frontiers;
mod hostile;
mod lanes;
mod merkle;
mod packs;
mod proofs;
mod runs;
mod stencils;
