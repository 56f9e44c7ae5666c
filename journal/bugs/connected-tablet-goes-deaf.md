# A tablet with two links to a plant stopped hearing of changes

**Found by** the tester `tablets`, a model.

**How it showed.** One of two links to one plant broke. The tablet read a held part as released from then on, and said that it was level.

**Cause.** A plant tells of changes on the link that asked last, and nothing made the tablet ask on the other.

**Fix.** When a standing link ends, the tablet asks again on its other links to that peer.

**Test.** `a_tablet_with_two_links_to_a_plant_hears_of_changes_whichever_ends`, in the simulator's `connected.rs`.

**Cost.** One request.
