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

Four more excuses were wider than their promises:

| what was excused | what it takes now | what the record cannot show |
| --- | --- | --- |
| `archive-stalled`, and a hold that builds on nothing, if one archive failed | Both fail, or the other has rotted. One that is gone also explains the 503 of a plant with a new or restored disk. | Whether the rot hit that very part |
| `own orders` at every plant, beside any clone of a plant | The clone is of that plant, or of a keeper that its statuses name. | A list of keepers that came and went between two statuses |
| Every carried shift of a writer with one stranded suffix | The stranded suffixes name the shift's parts, and have entries enough for all that they excuse. | The parts of a suffix past the 20 that a status names |
| `too-few-copies`, for any call | The order or the dry run asked for copies or sites. | |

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

A later tester's runs had two more, and in both the product was right:

- **`turns`, seed 92101.** A hold's client hung up after 2 s and sent it again. A release had come between, and the plant rightly kept the hold first.
  A retry now has the turn of an unanswered try at the same process, if that try is a hold or had only just hung up when the receipt was written.
- **`P1 photos`, seed 92103.** A tablet delivered two photos and let go of them. Then all seven plants went back to copies that were begun before that sync had ended.
  The check knew only of tablets that lose their disks. A letting go now counts too, if the two plants that it takes have lost the photo, and so has each plant that the tablet had synced with.
  A lost patch has no such excuse, since no run has needed one.

One guess was wrong: that a wiped plant never gives 409 for a basis that had spread. It does so while it catches up, which is true and is no answer about the part.

Laws 5 recall a lot in any case of letters. So the load's part in lower case must now be held, and the part that must be spared has a longer text.

Only named sites count now, and the first check of that demanded two sites in a fleet of one. A tablet now refuses a cursor that has missed a part's leaving and its letting go.
No watched tablet ever changed its list, so the load now also follows the feed of one that does, every 4 s. It also sends dry runs that ask for more sites than there are, which must be refused.
