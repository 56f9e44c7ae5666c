# A hub's mates fetched a backlog one and a half times

## The problem

After a split of 120 s on the reference fleet, two hubs had their backlog 22 s later. Their mates needed 28 to over 50 s, and two [never caught up](bugs/wanted-ticks-pass-for-a-flood.md).

A scripted test has a site of four catch up on 150 shifts, with 2,400 ticks on top of them, while its plants are paused in turn. The hub was sent 100% of the log, and its mates 145 to 162%.

## Three causes

A mate follows a plant that is itself catching up, at many times the usual rate.

| cause | change |
| --- | --- |
| A stream ran to the end of its chains as they were when it began. Its last ticks built on shifts that the comparison had not shown, so they were verified, deferred and fetched again. | A long catch-up ends where the last tip of its comparison lies in the sender's log. |
| The hub announced each shift of the backlog. Its mates took those for a flood and left them out of the stream, whose ticks then lacked them. | A plant announces no shift that comes in its own catch-up. |
| A peer that moves during a comparison can make a stream fall a little short. Each such stream counted as a failure, and after three the waits doubled. | A stream that brings over half of what it was for never leads to a wait. |

In that test each plant is now sent 99 or 100%. Without the first change the mates get 110 to 130%, and without the second 114 to 145%. The third is from reading, and makes no difference there.
Virtual time has no cost for verifying, so it shows no gain in speed.

On the reference fleet at `2c3b80fb`, one checked run converged in 24.7 s, where earlier ones on other machines took 31 s, or never did. That build has other changes too.

## What is left

A hub took 208 MB in about 15 s over one link with a round trip of 150 ms, which is near what Linux's default send buffer allows. Fetching the shifts over other links first would save about 3 s, and was not built.

## At full size, the limit is now the hubs' cores

A later build split ten plants of the reference fleet off for 120 s. Every answer was right, but **converging took 37 s,** against a target of 15. That is one run, on other machines than the 24.7 s.
Most of the ten had half a core or more idle, which first suggested round trips or windows. Their samples for each second say otherwise.

| plant | its cores after the split had ended |
| --- | --- |
| The two that seem to have fetched the backlog from afar | Full for about 20 and 30 s. Checking and committing got about 0.45 of a core, and their ordinary work and their mates took the rest. |
| Most of their mates | About 1.4 busy. They import at their hub's pace. |
| Three mates at one site | The same, but they also paused for 3 to 5 s at a time. We did not find out why. |
| One mate on a slow machine | Full throughout. It ended the run. |

The backlog takes each plant about 9 to 14 core-seconds, in a flat profile. So 15 s needs about a whole core for it at a hub, which would have to come from that plant's orders. Nothing was changed.
