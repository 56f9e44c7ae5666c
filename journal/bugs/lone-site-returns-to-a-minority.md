# A site that had gone on alone returned to a minority

**Found by** the tester `t-starts2`, a model.

**How it showed.** A plant that had retired all others linked to one cut-off plant of three. Both released over a hold that the other two had.

**Cause.** The fix of [a retired plant's return](retired-plant-returns-to-a-minority.md) marked plants as new, and asked for half of the rest. Undoing the site's retirements marked every plant as new, so the rest was empty.

**Fix.** A return leaves the sets of plants that counted before it, on both sides. They are part of the roster, so they are saved and passed on with the return. Being in touch takes half of each, until half of it has been heard since.

**Test.** `in_touch::counting::sites_that_went_on_alone_make_no_half_of_the_minority_to_which_they_return`.

**Cost.** The roster's note and its two messages have a second field. If a site dies within a second or two of its return, releases wait until it is back or retired.

**What else was tried.** Marking only the plants that had been seen retired leaves the returning site itself with an empty rest. No mark on single plants can name the other side's set.
