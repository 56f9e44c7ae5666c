# Laws 2 and schema 2

## The problem

Ordinary inputs left a bad or unverified part reading `released`. A bare value met a required line that had no limits. A value
under `Bore` was ignored where the plan had `bore`. Voiding the gauge of two samples out of three changed nothing. An old file brought
voided values back. Two installs across a split put two parts inside each other, and both read as in work. Version 0.1.0 was already
released, so its readings, receipts and exports had to keep their meaning.

Unless a figure is given, the options below were weighed on paper and not built.

## Where the number of the laws lives

| option | verdict |
| --- | --- |
| a field in each receipt | It costs up to four bytes an order, and an old build must still be told by the schema to refuse the run. |
| the run's schema is the number of the laws | Chosen. It costs nothing. A later change of the laws alone will need a new schema number, which is what keeps an old plant from judging such a receipt false. |
| write schema 2 only after the root's decree | An upgraded plant would have to read by laws 2 and judge by laws 1 until an operator fetched the root's key. It would release parts that then read as escapes at once. Old and new plants cannot talk anyway, so the decree would protect nobody. |

Tablets turned out to need no new bytes, so patches and joins stay in schema 1. An export's version is the laws that it is read by.
The first line of version 1 is not signed, so anybody could have changed a 2 to a 1 and made an escape read as released. Version 2
hashes the line into the statement.

One fold serves both laws. Evidence and decisions do not depend on the number, and `State::under` drops only what is derived. So
`laws=1` needs no second cache, and no stored thing but the catalogue of parts has to be made again.

## The rules

**Bare values.** The first rule made a value unjudged if any plan that it named, or one in force, required its line. A test then showed
that revising the line to be optional did not free the part, and that is the natural remedy for an upgraded fleet whose reference
dimensions were marked required. Only the plans in force now count for that.

An unjudged value makes an ended release an escape only if the release's own plan does not accept it. Otherwise a revision that
dropped a line would have made an escape of every part that was measured before its tablet had seen a plan. The model that asks the
graph found one disagreement here, at seed 85. Two copies of a retried release named different plans, and the kernel let either plan
excuse a value. Now each must.

**Voided samples.** A voided sample is demanded again whether it was voided by gauge or by id. A withdrawal demands nothing, which is
the way out for a sample that never existed. Values outside the plan are demanded again only after a gauge's void, and only if they had
limits or a verdict of their own, because a void by id is the cure for a mistyped characteristic.

**Dates.** Laws 1 never compared times. But nothing else tells an old file from a new measurement, since the tablet has seen the void
in both cases. The price is that a slow clock could void a good value. A tablet therefore dates an undated measurement no earlier than
the void that it has seen, and warns of a dated one.

**Recalls.** A release could have read the lane of recalls itself. Then every receipt would name that lane, and every export would
need it. Plants write voids into each lane instead, and users cannot, so a reading stays a function of its own lane.

## What a writer saw

| list | before | now |
| --- | --- | --- |
| reworks, answered one call at a time | ten times the reworks took 428 times the bytes | 9 times |
| an `untag` after 100,001 adds | 100,000 ids, and the tag stayed | one id for each life of a tablet that added it |

A field in each measurement for the reworks that it answers would have changed the importer's hottest loop. Instead a run's `seen` has
only the ids that its own measurements need, once the lane has more than 32.

For tags, counting the adds as a release counts its changes is wrong: two tablets that each add and remove a tag, apart, would leave it
on. True ancestry is exact, but needs the graph in every state. A life of a tablet writes one chain in a lane, so naming its last add is
exact too. It is not constant: if n lives add a tag and k then remove it without seeing each other, they write n times k ids.

## How it is checked

The model in the tests has both laws, and random histories mix plants of both. `vectors/before-laws-2` was written by version 0.1.0,
and the test `upgrading` opens its folders, backups, suffix file and exports.
