# Sending a busy plant's tablets to its neighbours

**Problem.** The largest plant has a fifth of the tablets and a fifth of the orders, while the four others at its site each have a fiftieth. In a
storm it sets the time for the whole fleet.

| option | why not, or why |
| --- | --- |
| Give each tablet several addresses, and let it draw one | The owner has to do it, and to keep it up |
| Refer every tablet, in turn | A referral is a second handshake, about three round trips. At 30 ms that is a quarter of the goal for catch-up, paid also by tablets that would not have waited |
| Refer only the work list, and take the shift here | Not built. The busy plant would still check, save and first send on every shift, and the second link would need a way not to hand the shift over again |
| **Refer the whole sync, and only while syncs queue** | Chosen |

I measured what the third option would leave at the plant, in place of building it. In `work_lists`, a sync with no list and only 2,500 patches
costs the plant 4 to 5 ms, against 30 to 39 ms for an early list on the same loaded machine. A whole shift costs more to import, but the plant must do
that wherever the shift enters. So referring only the list would save most of the processor time. What it would not save is the plant's link: the
plant where a shift enters sends it to each of its mates.

The signal is the number of syncs that wait for the plant, and not its share of the tablets. It needs no knowledge of the fleet, and it is zero in a
quiet shift change, so nothing changes then. A download that waits only for its own slow link does not count.

One run each of `twinlaw fleet --plants 5 --tablets 100 --storm --largest-share 0.8 --patches 5000 --worklist-parts 400 --parts 20000 --duration-s 5
--order-rate 100`, on one machine at a load of about 90. The second build also had the smaller changes to [serving](compact-answers.md).

| | without | with referrals |
| --- | --- | --- |
| Catch-up, p99 | 3.74 s | 1.67 s |
| Saved, p99 | 360 ms | 557 ms |
| The largest plant's cores | 0.61 | 0.36 |
| Bytes that it sent | 30.7 MiB | 9.3 MiB |

**What it costs.** A referred tablet is saved later, by one handshake. It reads what the mate holds, which can be a moment behind the plant that it
asked, and the sync's answer names the mate for that reason. It also leaves with the mate's token, so its next sync at home is a first contact.

## A plant that is catching up

After a power loss, a tablet that came to the largest plant just after its restart waited 13 s for its list, until that plant had caught up. So such a plant now refers
every tablet that it may. A scripted test shows that, but on separate machines it is not enough: in three runs, 7 to 23 tablets still waited for 3 to 45 s.
Our guess, which we have not checked, is that a plant with both cores full measures round trips of over 6 ms to its mates, and so believes that it has none.
In the third run most of them waited almost exactly 30 s, which that does not explain.
