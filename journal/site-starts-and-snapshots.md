# A site that starts by itself, and snapshots

**Problem.** At 7f7db13, a start missed an order only if snapshots had taken it from every keeper that had it. [Large sites](sites.md) then did without any one keeper, whoever else was out of reach.
So two snapshots beside one dead or wiped keeper hid an order that 35 plants elsewhere still had. Yet such a site must start after a power cut, with one machine dead or with its link down.

## No rule keeps the old promise to the letter

P has the mates A, B, C and D.

1. The site's link fails, and then its power. D does not come back, and the link does. Nothing is missing, and P must start.
2. The link fails at the same moment, and snapshots of P, A, B and C are taken where the power failed before. P answers a hold with copies, as a site that is cut off must. D dies, the four are put back, and the link returns.

Every disk that P can hear is the same in both, also at the other sites. So P starts in the second too, while its keeper D has the hold. A larger quorum does not help, since all four keepers had it.
With the link down, the same holds for an order that is left only at other sites.

Only `copies: 1` for every order of a site that is cut off would keep the letter. That would withdraw a promise and save no order.

## The rule that gives up least

A start now leaves the rule of 7f7db13 only in the two cases in which it must: it has heard every plant but one, or every plant of its site. A wiped keeper is never done without.
So an order is missed only if every copy in the fleet is gone but the one on a dead machine, or every copy at the site while the link is down. A test visits each fate of each keeper, a mate and a plant elsewhere, with each set of holders.

| option | why not |
| --- | --- |
| Also demand that the plants elsewhere have not restarted | Then an order with two sites could never be missed. But one restart anywhere during the outage would stop the site. |
| Name two plants elsewhere in the list, and hear only those | A second dead plant would then seldom matter. But each change of them would need a handover, and a site that loses both could not choose others. |

**The cost.** A site of five used to start with one machine dead *and* its link down, or beside a second dead plant elsewhere. It now waits for one of the two, or for `retire`, as 7f7db13 did.
Two tests had demanded such a start. They now demand less, with one fault at a time, and a new one demands the wait. A model that had not written the change checked it.

## Orders with two sites

The same pair of histories exists for an order with `sites: 2`. Let the snapshots be taken, the order reach another site, and the link fail before the site is put back. Each plant of the site then has the bytes
of a power cut with no link. If the link is up and the one plant elsewhere with the order is dead, they have the bytes of a power cut beside one dead plant. The site must start in both.
`cases/members/snapshots_of_a_site_hide_an_order.py` shows the first.
