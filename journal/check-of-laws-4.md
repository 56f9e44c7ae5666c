# An independent check of laws 4

A model that wrote none of laws 4 held them against their rules, on real processes. The findings are model-labelled.

## What was tried

Each history was exported, and the node, `replay` and the Python verifier gave the same bytes. For histories that `7f7db13` wrote, `laws=3` gave that release's bytes.

| about | histories |
| --- | --- |
| The age of an order | A rework, a void, a revision, a recall's end and an install, with a value from before and one from after. Each at one plant, through a second, through one that was down, after a restart, a restore and an upgrade of the plant, and at a new, a killed and a restored tablet. |
| Copies | The same orders, with and without `at`, after two restores, written by this build and by `7f7db13` |
| An end of laws 2 | A part, an answered rework and an assembly, upgraded at once and by way of `7f7db13`; a value that came through a second plant |
| Ties by `source`, numbered corrections, damaged journals | Tablets of all three earlier releases. The attached patches were recorded again. |

## What was found

| finding | cause | fix |
| --- | --- | --- |
| A repeat made an escape after a looser revision, with or without `at`. | Copies pooled every order but a revision, so the restored copy failed the old plan. | Copies name the latest revisions that they follow. No tablet holds a date against a revision, so the laws do: otherwise a second load of an old file would clear its finding. |
| A value from the time of a split made a false escape, and so did one after a plant's restore. | A plant dated each order from when it got it, even its own that came back. | [Only a new order of its own is dated exactly.](ages-of-orders.md#another-plants-order) |
| A future-dated value that came through another plant supported a release once the recall's end was confirmed. | The ending plant writes no witness for it, and a lane gets only one open void. | [Its log and the other plant's witness must agree.](which-came-first.md#values-that-were-held-before-an-old-end) |
| Copies of a dated flag made a contest. | Flags were never pooled. | They are, unless the date may be from before the release ended. |
| With 18 corrections of one value, a clone and damage, an earlier correction could win. | A keyed correction listed only 16 others. | It listed 256, and now [lists all](bugs/later-correction-loses-after-damage.md#whole-lists). |
| The page of a doubt did not name the value. | | It does. |

An undated value whose gauge has a cut-off is still not pooled. That is right, since it has no `at`.

## Rewritten tests

| checked | verdict |
| --- | --- |
| The cases `repeat_after_a_second_restore_…`, `file_from_before_a_sync_…`, `earlier_slow_clock_…`, `earlier_future_date_…`, `earlier_recall_was_slow_…`, `restored_plant_doubts_…`, `split_at_an_earlier_recalls_end_…`, `earlier_tablets_correction_…`, `earlier_journal_…` (three), `twin_after_a_batch_…` with the two that it took in, and `one_node_at_a_time`; `upgrading.rs`; the laws' `findings.rs` and `results.rs` | Each demands its row's outcome. |
| The laws' `recalls.rs` | It had lost the value that comes after a lane's open void, which was the third finding. The case `relayed_future_date_outlives_an_earlier_recall` has it. |
| The laws' `properties.rs` | The model's test counted two reasons as met that it never meets. `doubts_read_the_same_however_they_were_folded` demands both, and the verifier judges those histories again. |
