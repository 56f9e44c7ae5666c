# A tablet took half an order from another

**Found by** the tester `tablets`, a model.

**How it showed.** One order held two parts. A tablet that followed both synced with one that followed only the first, and showed the hold there while
the second read released.

**Cause.** A tablet answered a work list from whatever lanes it had. A run does not say which other lanes its pack writes to.

**Fix.** A tablet knows for which list it has all of each tick and shift. If that does not cover the asker's list, it names the runs that are in no
pack which it has whole, and the asker takes the answer only if it has those already. That holds for shifts too.

**Test.** The simulator's `delivery/between_tablets.rs`.

**Cost.** A sync between tablets whose lists overlap gets 503 if one has newer fetched history of a shared part and does not cover the other's list.
Packs are still carried. A new message, and a field in saved tokens, so each tablet makes one first contact after the upgrade.

**Also tried, or left.** Deciding at the sender was dropped, because a locator does not show exactly what the asker has. A part that is put on a list
still shows what the tablet last had of it until the next sync with a plant.
