# A load that was repeated before a sync counted twice, or undid later work

**Found by** models, as a tester and as a developer.

**How it showed.** Each took a wipe or a restore. A grown log counted its old rows twice. A keyed replacement withdrew a later one. A keyed `again` of a dated sheet counted twice after a plain load of it, and so did an untimed sheet that `b026280d` had loaded.

**Cause.** A load's rows, withdrawals and nonce depend on what its tablet holds. The laws knew two loads for copies only by the nonce.

**Fix.** A load's runs state its key and which rows it would have left out, and [laws 5 do the comparison](../reloads.md) that the tablet could not.

A tester, a model, then found three faults in that fix. A replacement that was undone after the wipe left no value, since the law looked for replaced copies only under earlier births. And a wiped tablet that
loaded the wrong sheet again could not withdraw it under the old key. A repeat's withdrawal now counts for such a reload.
The worst came third: the law ignored `by`, so a second inspector's equal failure passed for the first, which was disposed of. Equal rows now have the same author, as they do at a tablet.
Two more followed. The law matched one row's failing maximum with another row's, so a tablet now claims no equal rows on a part whose new rows have further values. And a repeat by a slow clock took the lower birth and
voided the first call's withdrawals, so a replacement that found nothing to replace overrules none.

**Test.** `loading::reborn` among the replica's tests, the verifier's `test_reloads.py`, and `cases/upgrade/sheet_counts_once_across_an_upgrade.py`.

**Cost.** Each run of a load with untimed rows has one more id, of which 8 bytes do not compress. A folded lane takes 32 more bytes for each loaded value. A keyed replacement leaves a note on each part that it does not change.
