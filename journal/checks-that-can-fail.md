# Checks that can fail

A model that tested `b026280d` planted six faults in a clean record, and `promises/check.py` still said that all its checks held.
`planted.py` had planted one violation for each check, always far from that check's excuses. `planted_excuses.py` now plants them just beside the excuses.

## What passed, and why

| fault | cause | now |
| --- | --- | --- |
| A receipt with three copies is gone. | Any receipt of the same order would do. | Each basis of the answer must be in the final history. |
| A tablet shows a release that nobody wrote. | A tablet that ever lost its disk was excused of all that it had shown. | Each plant that it synced with later must be lost too, and the entry needs an author. The status must follow from the reading's own fields. |
| One plant lacks a photo. | The excuse for a destroyed photo did not ask whether it was destroyed. | All plants have it or none. |
| A feed gives no changes. | A row from the listing passed if its status was the last one. | The feed must give each part that changed after the listing. |
| A plant gives 404 at a basis that it has shown. | Only a 409 was judged. | A 404 at a basis is always wrong. |
| A retry gives another reason. | Only the verdict was compared. | So are the key, the reason and the step. |

The other excuses were read in the same way. These had passed too, and are now reported:

- A receipt is lost, though its keepers went back to copies from after it.
- A photo is lost that its tablet had delivered before it was revoked.
- A deep read, the feed or a whole receipt names a basis that nobody wrote.
- A plant calls a component not held, or denies a part's trail.
- Plants differ on whether a part exists at a frontier.
- A ready plant with a new disk denies a basis that had spread.
- A tablet whose list changes shows half an order on parts that are current.
- A tablet that once let go forgets a part at any later start.

Three excuses are still wider than their promises. One failed archive excuses `archive-stalled`. Any clone of a plant excuses `own orders` at every plant.
One stranded shift excuses every carried shift of its writer.

## False alarms

| alarm | the check now |
| --- | --- |
| A tablet is killed between letting go and logging that. | The names of its log files show how often it let go in that boot. No other start excuses anything. |
| A call is under way while its tablet lets go (seed 91002). | For parts off the list, the call is judged as of the letting go. |
| The clone of a tablet whose list changes | It is judged like its origin, on the parts that a plant has served since they joined the list. |
| A plant starts again to cut its log while it is asked for its frontier. | It is asked again within the same 25 s, and `asked again` demands the cause of each error. |
| A client hangs up while its plant is paused. | Its order counts as waiting until the plant is woken. |
| The simulator compares a dry run with its order across an adoption. | Any adoption had come to skip the whole comparison. Now only the parts with entries from then on are left out, unless the order is about one of them or the recalls are one. |

Only the second was seen in a record here. The others were mended from their reports and from the code.

One guess was wrong: that a wiped plant never gives 409 for a basis that had spread. It does so while it catches up, which is true and is no answer about the part.

Laws 5 recall a lot in any case of letters. So the load's part in lower case must now be held, and the part that must be spared has a longer text.
