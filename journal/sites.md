# Sites: an order outlives its building, and a building starts by itself

**Problem.** All four keepers of a plant were its nearest, so they shared its building. With 20 plants at four sites, a site that was cut off for 20 s and then destroyed lost 9,218 orders that said `copies` of 3 or 4.
After a power cut with one machine dead, the other four refused even holds. And a site whose machines stopped 3 s apart had moved its keepers elsewhere, and could not start without its link.
[The manual](../spec/sites.md) has today's rules.

## The two wishes pull apart

An order is safe if its copies are far away, and a site starts alone if they are near. So the two were separated. Keepers stay at the site and are what a start hears. The copy elsewhere is extra, and only the receipt waits for it.

| option | why not |
| --- | --- |
| Put half of the keepers elsewhere | No site could start or count copies with its link down. On paper. |
| Keep a quorum of two, and let a start with one dead keeper hear the other sites instead | An order from a time with no link is on mates only, and one snapshot beside the dead one would hide it. On paper. |
| A quorum of three in every fleet of five | A fleet with one site would lose its copies with two dead plants, and gains nothing that it was promised. |
| **Three of four, with at least three mates** | Chosen. Whichever keeper is silent, two that had each tick are heard, which is what a start went by before. |

The fourth keeper may be elsewhere. A site of exactly four then keeps its copies with one machine dead, and a site of five with two that died in turn. One keeper elsewhere is only the one that a start can do without, so the link is not needed.

The quorum is written in the list. An old disk must know which rule its list was counted under, and the length of the list does not say.

## What counts as a copy elsewhere

A keeper counts once a tick is on its shelf. A plant elsewhere counts only once the tick is in its log, since the tick's causes may be at the burning site alone. A keeper that answers on raw bytes can stay as it is,
but a plant elsewhere must then also know that it has the causes.

## Finding sites

The tree already groups plants by round trip, but afresh on each link. A mate that was slow at one start would have passed for another site, and `sites: 2` would have been false. So each plant declares whom it has ever found near
and whom only far, and two groups are apart only on such evidence. That record rides with the list of keepers, which the store already keeps for each plant and each branch, so it needed no new state there.

The new item was first given kind 8. A published vector uses 8 as its unknown kind, and its reason for refusal changed, so the item is kind 9.

## What the second site costs

Fifteen real plants of a debug build at three sites, on one busy machine, with a sync of 0.5 ms. One client sent 150 holds in turn to one plant. The runs without the wait gave all plants one `--site`. The two took turns, three times each.

| round trip to the nearest other site | without the wait, median / p99 in ms | with it |
| --- | --- | --- |
| 30 ms | 10 / 24, 13 / 32, 12 / 32 | 42 / 60, 42 / 54, 45 / 60 |
| 60 ms | 12 / 45, 13 / 23, 13 / 27 | 73 / 91, 73 / 88, 76 / 90 |

So it costs the round trip, and little else. Every receipt with the wait said `sites: 2`. A tick now goes straight to up to six plants, where it went to three. What that costs at the reference load has not been measured.

## Wrong guesses

- **That the questions to silent keepers needed no change.** They were repeated 50 ms after each tick, which is now the usual wait, and keepers that had not been asked were marked late. An answer now knows whether it waits for keepers or only for a site.
- **That a site can be declared at once.** An idle fleet then changed its history hash at the upgrade. A fleet of one unnamed site now declares it with its next order.
- **That eight slow round trips show a distance.** On a starved machine, a new plant passed for a fourth site for 16 s, and 150 receipts said `sites: 4`. Load makes round trips uneven and distance does not, so five of the eight must now be
  about as quick as the quickest, or it takes 48. The kernel's own round trip would ignore load, but any proxy or broker hides the distance from it.
- **That a quorum and one spare still spares a busy plant.** With a quorum of three that is the whole list. The spare is now left out if it is busy.
