# A power loss turned one lost sector into a loss

**Found by** the simulator, in one of 3,000 seeds with the theme `disks`.

**How it showed.** A plant lost one sector in the last page of its log. It lost power during its next commit, and then started without a pack that it had shown. It reported the loss.

**Cause.** A slot of parity is overwritten in place. The commit saw that the page disagreed with its slot, and remade it, but only in memory. The power loss then tore the slot, which was all that could restore the page.
The trace did not show the torn slot. A test of just those steps gives the same loss. Format 1 extends its slots by the same code.

**Fix.** The page is written back and synced before its slot is.

**Test.** `a_lost_sector_of_the_last_page_outlives_a_power_loss_that_tears_the_next_batchs_parity`, in the store's `heads.rs`.

**A second form.** A commit reads only the pages that it extends. If an earlier page of the same slot was lost and nothing had read it since, a torn slot made that wider damage too.
A head now has two places for each slot, and a new slot replaces the one that covers less. The test is `a_lost_sector_that_nothing_has_read_outlives_a_power_loss_that_tears_its_slot`.

**Plain files.** Tablets have those, and they overwrote their slots too. A slot's second place is now where the next stripe's slot will be, so the format is the same.
The test is `a_lost_sector_of_a_journal_outlives_a_power_loss_that_tears_its_slot`, in the store's `parity.rs`.

**Cost.** 35 KB for each plain file, and two more syncs whenever a stripe of 2 MiB fills over several batches. A disk with under 1 MiB free makes no new second place, since a full tablet must still seal.

**A changed test.** `a_last_batch_that_had_no_room_for_its_parity_is_not_lost_in_silence` now starts with little room. Otherwise the second place had made room for the batch's parity, and the batch was restored. Its assertion is the same.
