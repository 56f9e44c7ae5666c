# What it took to let plants drop history

**Problem.** Dropping was to stay off until 10,000 seeds of the theme `eras` passed, and every planted bug was caught. At `5b76fa73`, eleven of 11,500 seeds failed, and `leaping-with-one-copy` was missed.
Fifty commits later the first 3,000 or so passed, which showed nothing: a seed is another run after any change. So the eleven were traced at the old commit.

## The eleven

| seeds | cause | fix |
| --- | --- | --- |
| 503, 9386 | A plant chose a floor above its checkpoint, was refused, and never tried a lower one. | The choice stops at the checkpoint. |
| 5742, 6164 | Two plants wrote one era's number at once, and both eras were attested. Plants dropped onto the loser within milliseconds, and then all leapt together. | A floor rests on the last two eras only once all in reach name the same one. Ready plants take turns to leap. |
| 8911 | A plant was paused for 4.8 s, and counted that as the archive's silence. | A pause moves the clocks of fetches, as it does those of links. |
| 7074, 8753 | An answer waited for a block, so it left after the tablet's last word had come. It was counted as an answer to that word. | That word counts no hop, since nothing answers it. |
| 1246, 3362, 3426 | A late ping changed a plant's view of its site, and it declared that in a tick. Eras had no part in it. | `b54004d8` and its forerunner had mended it. |
| 4536 | Both plants had clones, and each pair kept its own line of eras. | The check was wrong. |

## Turns

Each plant names one of those that must leap, and a plant leaps once all in its reach name it. So every plant has heard of a leap before it begins, and waits up to a minute for that plant.
A plain timer by rank lost, since it guesses how long a leap takes. A plant that is not ready serves nobody, and waits for no turn.

## A wrong fix

For 4536, plants first took certificates from their clones. Two of the next 4,000 seeds then had three copies of one plant, each writing eras and making the others leap, without end.
Separate lines are each whole and true, and cost one leap when a clone stops. So that change was taken back.

## The checks' excuses

| excuse | now |
| --- | --- |
| Three syncs before the measured one, at any plant with a floor | Only where a stalled job can outlast `archive_slow_ms`. With none at all, one seed in 500 failed, by design: a sync does not wait for a slow archive. |
| An eighth of the budget may be in no era | Some plant must also lack less than the smallest era. |
| A second question about photos | Kept, but its stated reason was false. A plant asks a whole-history tablet for all lacking photos at every sync. |
| A plant need not agree with its clone | Two plants that both have clones need not agree. |
| None | An order may make way for a hold when an overloaded plant's fetch is slow. Convergence now also waits for each leap that is due. |

Two faults now aim at leaps. One keeps a plant away while a place is dead, and caught `leaping-with-one-copy` within 70 seeds. The other splits a large fleet so that both sides drop, and catches `leaping-out-of-turn` within 300.

## The sweep

Of the seeds 200,000 to 210,199, all but one passed, with 500,000 drops and 6,600 leaps. In 208,527 both plants had lost their disks, and one rightly leapt to history that only the archive had, just as the ending read from it.
All fourteen planted bugs were caught. `dropping-with-one-copy` took 692 seeds, and no other over 300.
