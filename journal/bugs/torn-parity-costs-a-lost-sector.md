# A power loss turned one lost sector into a loss

**Found by** the simulator, in one of 3,000 seeds with the theme `disks`.

**How it showed.** A plant lost one sector in the last page of its log. It lost power during its next commit, and then started without a pack that it had shown. It reported the loss.

**Cause.** A slot of parity is overwritten in place. The commit saw that the page disagreed with its slot, and remade it, but only in memory. The power loss then tore the slot, which was all that could restore the page.
The trace did not show the torn slot. A test of just those steps gives the same loss. Format 1 extends its slots by the same code.

**Fix.** The page is written back and synced before its slot is.

**Test.** `a_lost_sector_of_the_last_page_outlives_a_power_loss_that_tears_the_next_batchs_parity`, in the store's `heads.rs`.

**A second form.** A commit reads only the pages that it extends. If an earlier page of the same slot was lost and nothing had read it since, a torn slot made that wider damage too.
A head now has two places for each slot, and a new slot replaces the one that covers less. The test is `a_lost_sector_that_nothing_has_read_outlives_a_power_loss_that_tears_its_slot`.

**What is left (open).** Plain files, which tablets have, still overwrite their slots. The loss is reported. A spare could lie where the next stripe's slot will be, with no change of format.
But that takes 35 KB more for each file, on a disk that must seal when it is full.
