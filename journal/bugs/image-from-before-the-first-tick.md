# An image from before a plant's first tick starts without its order

**Found by** the simulator, at seed 120049036 with no theme, in 50,000 new seeds at a4ed042. The seed fails at 17f1268 too. Seed 130096232 showed the case again at 1045e98.

**How it showed.** Of four plants, one was copied before it was first ready. Two others got its first list and an order. It and one of those two were put back to images, and the other was cut off.
It heard the image and the plant that had never had the list, and started without the order.

**Cause.** It has no tick, finds no list, and has the consent of over half of the others. So it joins.

**Fix.** A plant with no tick and no list of keepers waits for every plant that counts. A replacement finds its predecessor's list, so its own first list now follows that one, as any later list would.

**Cost.** No plant joins beside a dead one until that is retired. All disks in reach have the same bytes in both stories, so nothing cheaper exists.

**Test.** `founding::an_image_from_before_the_first_tick_waits_though_images_have_taken_its_first_list_from_keepers`. Two scripts with four plants did not show the case, so it has five.
