# Seven seeds of `cb3e7c20`, and a second reading of the checkers

A sweep of 2,700 themed seeds from 610000000 left seven failures, and none reported a loss or a wrong reading. A model that had written none of the code traced each with a build of `cb3e7c20`.
It also traced the seeds that `open_seeds.rs` had marked. That file is gone, since each change made its seeds other runs. Each fix has a scripted test that failed without it.

## The product was wrong

| seed | cause | fix |
| --- | --- | --- |
| `disks` 053 | A plant's disk failed for 32 s and was mended. The plant then wrote ticks, but rested for 26 s before it fetched what it lacked. So a handover outlasted the 10 s that a retirement waits. | Any commit cuts the rests of a failed disk to 4 s. A full disk keeps its long rests, since a small write proves no room. |
| `eras` 246 | The only plant at a second site was asked whether it had a seal 20 eras deep. Its look-up could not wait, so it got one block further every 500 ms, and the question lapsed after 2 s. The carrier never heard of a second copy. | That look-up now waits for its blocks in a job. |
| `budgets` 021 | A tablet followed a part with many tiny photos. Its next log had each photo in a pack of its own, and the estimate took those packs' headers for room to free. So it copied its log and closed its links every 700 ms. | A successor that is hardly smaller is thrown away. |
| `budgets` 7700752 | A tablet had imported a plant's file and let go of shifts. That fits [a known bug](bugs/start-drops-the-copy-of-a-shift-that-went.md), though the trace does not name the pack. | The start keeps the copy. |

Two first guesses were wrong or too small:

- For `disks` 053, shortening the rest changed nothing. The link had a second back-off of up to 30 s, which blamed the sender for the receiver's disk. It no longer does.
- For `budgets` 021, the first guess was that an empty shift exceeded an eighth of the tiny budget, and was replaced by another for ever. A test showed that loop at a budget of 1 KiB, and it is fixed.
  But the seed's empty shift had 144 B against a bound of 512 B. The photos in its questions gave the real cause away. `budgets` 7700318 had the same symptoms.

## The simulator was wrong

| seed | cause | state |
| --- | --- | --- |
| `eras` 122 | The operator did not know one wording of a status that asks for `--start-alone`. | Mended. The checker still demands that no plant has kept its disk. |
| `clones` 086 | Both plants of two ran twice. The release went to a process that does not count, whose refusal said to stop one of the two. | The new P9 allows that only while half of the plants may have no seat. |
| `leaving` 098 | Four plants of nine had left, and a fifth was wiped during a handover. Four are no majority of nine, but the checker counted four of the five that stay. | The checker is unchanged. The answer said that no operator was needed, which was false, and it is reworded. |
| `sites` 298 | With 40 ms of jitter, a plant first had a round trip of 1 ms to a mate after 170 s. It declared that mate in one tick. It does so on purpose, since counts of sites rest on it. | The checker is unchanged, and still forbids any tick in a quiet fleet. `clones` 5326 had the same symptoms. |
| `budgets` 7711317 | One plant of three left, and the other two lost their disks and forgot it. A carrier had met it, so they assured the carrier of nothing. The manual says to revoke such a plant, and the simulator's operator only tried to retire it. | The operator is unchanged. A scripted test shows that a revocation ends the wait. |

[A second reader](second-reading-of-the-simulator.md#three-seeds-of-cb3e7c20) has confirmed the last three rows.

`leaving` 7700331 and `clones` 7710189 waited for an operator after half of their plants had lost their seats, which is now the rule.

## The checkers after the new founding

- The check that `found --force` was needed took the seats from the plants' statuses. One wiped plant of twelve would have excused a fleet that wrongly stopped counting. If all plants had met before the first loss, half must now really be harmed.
- `prompt` skipped its release at a process that does not count, in about one seed of eight with clones. It now sends the release to the process that counts.
- A test of plants that have forgotten another passed only because its restored plants no longer counted. It now founds the fleet first.
- No seed was ever finalised. A third now start so, and others are finalised midway. P2 compares readings under each number of the laws.
- No checker knows the hold for struck values, or calls `revoke`'s census. Those rules have tests of their own.

## The sweep

Just after the new founding, 20 of 150 seeds of `clones` failed. In the twelve that were traced, an order or a carrier had been sent to a process that does not count.
With the changes above, none of 1,110 new seeds from 730000000 failed. They were 360 plain ones, 45 each of `eras` and `sites`, 30 of `beats`, and 90 of each other theme.
That is too few to meet a fault as rare as these seven, which came once in about 400 themed seeds.
