# A plant that has just joined misjudges its site

[The check from outside](../promises-from-outside.md) found two faults of plants with no `--site`. Both took a lack of knowledge for knowledge.

**It knew of no other site.** "The fleet has several sites" was computed as "some plant is apart from this one". A plant with no measurements was apart from nobody, so it waited for no second site and `min_copies` implied none.
The fleet now has several sites if any two plants are apart. A plant that cannot place itself asks two plants that stand apart, since one of them must be elsewhere. Refusing such orders would also have been right, but needlessly so.
It also read the sites only at its next look, up to 40 ms after it took its first order.

**A slow mate passed for another site.** Eight even round trips were believed after 1.2 s, which a full queue can imitate, and 48 uneven ones after 34 s, which any starved machine can.

| option | why, or why not |
| --- | --- |
| A plant with no mate is never a site of its own | Always safe, but a company with one plant in each town would never get `sites: 2`. |
| Subtract the time that a ping waits inside each machine | The delay in those runs was in a proxy, which neither end can see. |
| Compare its round trips to two known sites | A slow mate adds the same to each, and so does a far plant whose line leads through that site. |
| **Never believe uneven round trips, and believe even ones quickly only if both ends are quick to some mate** | Chosen. A new site of several plants is found in 1.2 s as before, and a plant that stands alone in 30 s. |

Round trips through a broker no longer count as distance either, since the broker may be the one that is far. And an idle plant now corrects a wrong distance at once. It used to wait for its next order, so other plants went on counting it as a site.
Declaring every finding at once failed the check that an idle fleet writes nothing, so what takes 30 s or a lucky ping is taken up just before the next order. Using it at once and declaring it later was not enough, since it could change the keepers (seed 1285).

A mate whose line is evenly slow for over half a minute from its first start still passes for another site, until its first quick round trip. Nothing that can be measured tells it from one.
