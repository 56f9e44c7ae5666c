#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../../store/tests/store/writers.rs"]
mod writers;

use crate::*;
use std::cell::Cell;
use std::sync::Arc;
use twinlaw_history::{Pack, Role};
use writers::{Author, root};

thread_local! {
    /// This thread stands for a build that compresses differently.
    pub(crate) static IS_OTHER_BUILD: Cell<bool> = const { Cell::new(false) };
}

fn finish(mut era: EraWriter<'_>, packs: &[Pack]) -> Result<Manifest> {
    packs.iter().try_for_each(|pack| era.push(pack, 0))?;
    era.finish(Standing::default())
}

#[test]
fn another_builds_era_is_written_again_to_the_byte_and_only_from_its_own_packs() {
    let (place, mut tablet) = (Arc::new(MemoryPlace::new(1)), Author::new(Role::Tablet, 1));
    let shape = Shape { node_bytes: 600, page_bytes: 9_000, volume_block_bytes: 500, object_bytes: 2_000 };
    let (archive, mut previous) = (Archive::new(vec![place.clone()]), None);
    let mut unfinished = 0;
    for era in 0..20 {
        // In format 3, the runs of the last pack are copied, and the others are not.
        let packs = [(0, 55), (55, 55), (110, 10)].map(|(first, count)| {
            let serials = 100 * era + first..100 * era + first + count;
            let runs = Vec::from_iter(serials.map(|serial| tablet.patches(&format!("SN-{serial:04}-7"), &[], 2)));
            tablet.seal(runs)
        });
        let format = if era < 10 { Format::Second } else { Format::Third };
        let begin = || EraWriter::new(&archive, root().fleet(), previous.as_ref(), shape, format);
        let write = || finish(begin(), &packs).unwrap();
        IS_OTHER_BUILD.set(true);
        let (theirs, objects) = (write(), place.objects());
        IS_OTHER_BUILD.set(false);
        let again = |packs| finish(EraWriter::again(&archive, previous.as_ref(), &theirs).unwrap(), packs).unwrap();
        assert_eq!(again(&packs).id(), theirs.id());
        let expecting = finish(EraWriter::expecting(&archive, previous.as_ref(), &theirs), &packs);
        assert!(matches!(expecting, Err(Error::Differs)) && place.objects() == objects);
        assert_ne!(write().id(), theirs.id());
        let swapped = [1, 0, 2].map(|index| packs[index].clone());
        assert_ne!(again(&swapped).id(), theirs.id());
        unfinished += theirs.content.merging.len();
        previous = Some(theirs);
    }
    assert!(unfinished >= 2 && previous.unwrap().content.spans.len() == 6, "merges take several eras, and end");
}
