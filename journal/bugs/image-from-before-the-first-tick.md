# An image from before a plant's first tick starts without its order

**Open.** [The guarantees](../../docs/guarantees.md#keepers) list this case.

**Found by** the simulator, at seed 120049036 with no theme, in 50,000 new seeds at a4ed042. The seed fails at 17f1268 too. Seed 130096232 showed the case again at 1045e98.

**How it showed.** Of four plants, one was copied before it was first ready. Two others got its first list and an order. It and one of those two were put back to images, and the other was cut off.
It heard the image and the plant that had never had the list, and started without the order.

**Cause.** It has no tick, finds no list, and has the consent of over half of the others. So it joins.

**Why it is not fixed.** In one history, the plant has answered an order, and it and a keeper go back to images. In the other, both were only stopped at the moment of those images, and the last plant has died.
All disks in reach have the same bytes. To wait in the first history is to wait in the second, and then no plant could join beside a dead one. No change to the product was tried.

**Test.** `founding::an_image_from_before_the_first_tick_waits_though_images_have_taken_its_first_list_from_keepers`, which is marked as expected to fail. It also demands that the order comes back.
Two scripts with four plants did not show the case, so it has five.

**The check.** The simulator's `keepers` has no excuse for this case, and was given none. So the seed still fails, and a rare new one may.
