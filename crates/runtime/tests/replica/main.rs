//! Replicas on disks in memory, with history carried between them by hand.

mod answers;
mod delivering;
mod excerpts;
mod export_files;
mod exports;
mod floor;
mod gauges;
mod journal;
mod loading;
mod losses;
mod lots;
mod no_room;
mod pending;
mod random;
mod reads;
mod recalls;
mod recording;
mod revocation;
mod sectors;
mod site;
mod slices;
mod spreading;
mod ticks;
mod trials;
mod verify;
mod wide_damage;
