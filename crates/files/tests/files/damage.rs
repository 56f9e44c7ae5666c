use twinlaw_files::Options;

use crate::{alone, csv, dfq, for_part, qif};

#[test]
fn a_damaged_file_gives_patches_that_a_node_takes_or_an_error() {
    let dfq = format!("{}K0001/1 8.10\nK0014/1 S0\nK0004/1 2.3.2026/07:05\n8\x140\x0f20\x140\nK0014/0 S1\n", dfq::HEAD);
    let pieces =
        ["\"", ",", ";", "\n", "\r", "0", "9", "-", ".", "E", "/", "é", "\u{feff}", "\x0f", "\x14", "(", ")", ""];
    let mut random = fastrand::Rng::with_seed(1);
    for (name, text) in [("a.csv", csv::CLEAN.to_owned()), ("a.dfq", dfq), ("a.qif", qif::ordinary())] {
        // The first two are of other part numbers, so they need --rename.
        let renamed = |part| Options { rename: true, ..for_part(part) };
        let options = [renamed("P/{serial}"), renamed("P-{serial}"), for_part("PN-9/{serial}")];
        let mut read = [0; 3];
        for _ in 0..10_000 {
            let mut text = text.clone();
            for _ in 0..random.usize(1..4) {
                let start = text.floor_char_boundary(random.usize(..text.len()));
                let end = text.ceil_char_boundary(start + random.usize(..3));
                text.replace_range(start..end, random.choice(pieces).unwrap());
            }
            for (options, read) in options.iter().zip(&mut read) {
                let Ok(patches) = twinlaw_files::patches(name, text.as_bytes(), options, &alone) else { continue };
                *read += 1;
                let drafts = twinlaw_laws::parse_patches(patches.json_lines.as_bytes());
                assert_eq!(drafts.map(|drafts| drafts.len()).map_err(|error| error.to_string()), Ok(patches.count));
            }
        }
        assert!(read.iter().all(|&it| it > 100), "{name}: only {read:?} damaged files got as far as patches");
    }
}
