//! A fuzz target for each parser, with valid seeds. `README.md` says what each one checks.

mod disks;
mod ends;
mod eras;
mod exports;
mod files;
mod fixtures;
mod peer;
mod pieces;
mod stamps;
mod stencils;
mod suffixes;
mod text;
mod values;

pub struct Target {
    pub name: &'static str,
    /// Panics on a finding. `None` means that the input was refused.
    pub run: fn(&[u8]) -> Option<()>,
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "peer", run: peer::converse, seeds: peer::seeds },
    Target { name: "history", run: suffixes::history, seeds: suffixes::history_seeds },
    Target { name: "suffix", run: suffixes::file, seeds: suffixes::file_seeds },
    Target { name: "export", run: exports::open, seeds: exports::seeds },
    Target { name: "log", run: disks::records, seeds: disks::record_seeds },
    Target { name: "index", run: disks::index, seeds: disks::index_seeds },
    Target { name: "damage", run: disks::damage, seeds: disks::damage_seeds },
    Target { name: "ends", run: ends::file, seeds: ends::seeds },
    Target { name: "run", run: values::run, seeds: values::run_seeds },
    Target { name: "seal", run: stencils::seal, seeds: stencils::seal_seeds },
    Target { name: "stencil", run: stencils::expand, seeds: stencils::expand_seeds },
    Target { name: "era", run: eras::lane, seeds: eras::seeds },
    Target { name: "patches", run: text::patches, seeds: text::patch_seeds },
    Target { name: "order", run: text::order, seeds: text::order_seeds },
    Target { name: "order_lines", run: text::order_lines, seeds: text::order_lines_seeds },
    Target { name: "csv", run: |input| files::convert("a.csv", input), seeds: files::csv_seeds },
    Target { name: "qif", run: |input| files::convert("a.qif", input), seeds: files::qif_seeds },
    Target { name: "dfq", run: |input| files::convert("a.dfq", input), seeds: files::dfq_seeds },
    Target { name: "options", run: files::saved_options, seeds: files::saved_options_seeds },
    Target { name: "cbor", run: values::cbor, seeds: values::cbor_seeds },
    Target { name: "enrolment", run: values::enrolment, seeds: values::enrolment_seeds },
    Target { name: "stamp", run: stamps::stamp, seeds: stamps::stamp_seeds },
    Target { name: "to-sign", run: stamps::request, seeds: stamps::request_seeds },
    Target { name: "badge", run: stamps::badge, seeds: stamps::badge_seeds },
    Target { name: "strings", run: text::strings, seeds: text::string_seeds },
];
