# Reads that wait

**Problem.** Catch-up time is shown by reads that wait for a basis, and some 300 of them are pending at a plant that commits
hundreds of times a second. Waking each one at each commit would cost the product of the two.

Waking only those whose part moved is the obvious answer, and was not built. It needs the list of each commit's parts,
which is 50,000 names for one shift of another shape, and a second path for a tablet's journal.

**Choice.** After a commit, one job asks of every waiter whether its basis is held, which is one index lookup. Then it
rests for 20 times as long as it took, at least 2 ms and at most 50. So the cost follows the number of waiters, and not
the rate of commits.

One plant's CPU, as a share of one core, in two runs on an overloaded machine:

| waiting reads | with no commits | under 1,000 orders a second |
| --- | --- | --- |
| 0 | 0%, 0% | 22%, 23% |
| 300 | 0%, 0.5% | 24%, 27% |
| 3,000 | 0%, 0.5% | 34%, 42% |

At 3,000 the cap on the rest takes over, and the cost passes a twentieth of a core. The price at any size is that an answer
can be up to 50 ms late. These waiters were for parts with no history, on a small index; a large one was not tried.

## Resting by count, not by time

The rest was 20 times the *wall* time of the last look. On a busy plant that time is mostly a wait for a core, so one look that lost
2.5 ms earned the whole rest of 50 ms, even with three waiters. That is a third of the goal for a hold. Each look also went from the commit
to a task, to a blocking thread and back.

Now one thread sleeps until a commit and looks at once. It rests 20 µs for each waiter, and not at all below 50 waiters. It ends when nobody waits.

This was reasoned from the code, and the gain is not shown. Three pairs of runs with two plants gave p99s for holds of 98, 147 and 127 ms before, and
123, 88 and 121 ms after, on a machine so loaded that receipts alone took over 100 ms. The table above was not measured again.
