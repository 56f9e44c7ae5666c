# Showing a million entries in a browser

## The problem

A part's page must draw its history, and a busy part's trail is 395 MB for a million entries. The node built all of that in
memory before it sent a byte, so neither the browser nor a plant with 2 GiB could afford the obvious design of fetching the
trail and drawing it.

## What was chosen

**The graph's unit is the run.** `/v1/graph` gives a page of runs, with their parents as row numbers. Paging the trail alone
would not do: by position, 200 concurrent shifts are interleaved line by line, so no page holds a whole run to fold. That was
reasoned, not built.

**Opening a run needs no call of its own.** Under a run's last entry, everything at or above its first height is in that run,
since its parents are all lower. So the trail at that basis, after a height, is exactly a page of the run.

**Only the writers on a page get lanes**, so the width does not depend on the fleet. The first version kept lanes 13 pixels
apart so that each could be named. With 24 writers in a window of 1,280 pixels that left four characters for a row's text, so
lanes now close up and lose their names. It also gave a join as much room as an order, and a busy part opened on a screen of
nothing but joins. Both showed only in screenshots; the tests passed.

## The trail

One plant, a million measurements by 200 tablets, a release build, three requests each. The machine had 32 cores and a load
of about 100, so CPU time is the steadier figure. The SHA-256 of the trail was the same before and after.

| | whole in memory | in pieces of 1 MiB |
| --- | --- | --- |
| wall time | 2.7, 8.9, 7.2 s | 2.4, 2.3, 2.1 s |
| the node's CPU time | 2.35, 2.86, 2.92 s | 1.94, 1.61, 1.66 s |
| first byte | 2.3 to 8.5 s | 7 to 16 ms |
| the node's peak memory | 853 MB | 116 MB |

The guess was that writing JSON cost most of a reported 10 µs a line. It cost under 3 µs of CPU in all; the slow runs spent
the rest not running, which fits faulting in hundreds of megabytes on a busy machine, though that was not isolated. The second
column also compares keys as bytes where UTF-16 cannot differ, and writes ids without the formatter. The profile is now flat:
the largest entry, writing the JSON tree, is 13%. A hand-ordered writer for measurements might halve the rest, at the price
of a second copy of the trail's schema, and was not built.

## The pages

`node tests/speed.js` in `crates/node/web`, on the same loaded machine, in headless Chromium. Each figure is the median of
five, and includes the driver's round trips. The first load follows a restart of the node.

| | 288 entries | a million, with 10,000 open findings |
| --- | --- | --- |
| load the page (first) | 251 ms (376) | 279 ms (784) |
| open a run | 51 ms | 37 ms |
| read at the last run but one | 98 ms | 617 ms |

A reading at an earlier basis is folded afresh, which is the last figure. A graph's page sorts all of the lane's runs; that
was measured with 223 runs, and not with hundreds of thousands.

## One truth in every view

A status belongs to one lane, so an assembly with a cracked component read as plainly `released` in `read`, Form 3, listings and the
pages. Putting components into the status was ruled out, since a reading must follow from its own lane. Each view now makes a deep
read if the part has components, and prints the worst one beside the status. A listing does that only for released assemblies, which the
catalogue knows by a count of components, and it walks a page's assemblies together so that each lane is read once.

The page had judged values again in JavaScript, against the plan alone. That is how a value that failed its own limits showed green.
It now takes `result` and `failing` from the reading, and compares limits only to choose the words.

A node that hung left a page looking current, because a request with no answer never fails. Aborting after a few seconds would break
slow readings of long lanes. So the page shows a notice after 5 s and goes on waiting. The test stops the node with SIGSTOP.
