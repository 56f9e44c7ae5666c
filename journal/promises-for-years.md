# The promises of eras, budgets and lots, checked from outside

A model that wrote none of the product extended [promises/](../promises) from the manual and `/openapi.json`. It read the product's source only to follow up a failure.
[The check before this one](promises-from-outside.md) came before the new scheduler, the relay's beat, eras, tablets' budgets and recalls by lot.

## The new promises

| the manual's promise | how it is checked |
| --- | --- |
| [Every archived part](../spec/archive.md) can be read, ordered on and exported. A bad archive costs only time. | Photos turn a 32 MiB plant's log over in about 10 s. Parts rest for 25 s and are then asked for through six views. All the older checks apply too. |
| An old order's retry gets its first answer | It is retried at any plant, and must leave no later receipt. |
| Holds and new parts need no archive | Both archives vanish, or lie about half of their objects, for 14 s or more. |
| `mend` makes each archive whole | Files rot for good, each in one archive. In the end each archive must verify by itself. |
| A plant that leaps keeps what the era lacks | A plant works alone for 28 s, and may be killed as it leaps. |
| [A tablet that lets go](../spec/disks.md#a-tablets-disk-budget) loses nothing, counts keys and files once, and shows no such part as new | Flagged parts are let go of, and then viewed, patched, repeated, loaded again and followed again. |
| [No plant that holds a lot's recall](../spec/recalls.md#recalling-a-lot) releases its parts | Releases are tried at any plant, also of an assembly, just after a late patch, and in the very order that states the field. |
| A dry run writes nothing | The real order then uses the same key with other content. |

Each of the 15 new checks catches the violation that `planted.py` plants for it.

## The runs

Two or three ran at once on four cores, which builds shared. The builds were release builds. Where the checker was at fault, it was mended.

| build | seeds | outcome |
| --- | --- | --- |
| Before the mends below | 82000 `power`, 82002 `site-loss`, 82003 `failing-disks`, 82004 `shift-change`, 82005 `slow-disks`, 82006 `restores`, 82007 `lost-cause`, 82008 `site-power`, 82009 `everything`, 82010 `members`, 82050 `mixed` | Held |
| | 82001 `power-and-loss` | A paused plant died of SIGHUP as the run's shell was ended. All else held. |
| | 82102 `lots` | Held, but for checker fault 2 |
| | 82051 `counting`, 82100 `eras`, 82101 `budgets`, 82103 `budgets-power`, 82104 `years` | **Broken** |
| After the first mends | 82012 `wide`, 82013 `clones`, 82014 `rollback`, 82015 `webbed`, 82016 `stolen`, 82017 `sectors`, 82018 `long-split`, 82019 `counting`, 82113 `budgets-power` | Held, the first two after checker fault 4 |
| | 82120, with eras and lots. In a round that is not kept, every cache was deleted before the archives vanished. | Held |
| | 82110 `eras-power`, 82111 `years` | **Broken** |
| | 82112 `budgets` | Not judged |

No run of `eras`, `eras-power` or `years` in this table is clean.

## What was broken

No judged run lost anything that was promised, or gave a wrong reading or verdict.

| seed | what clients saw | cause |
| --- | --- | --- |
| 82100, 82104 | After plants had dropped history, most tablets could never sync again: `a cause is missing`. A restart of every node did not help, and a wiped tablet synced. | A work list's answer left out archived runs that the tablet lacked. |
| 82110 | A plant began a leap, hung for 120 s and exited. | A link that was slow to close kept the store open. 53 leaps of a small plant did not show that. |
| 82101, 82103, 82104 | `/v1/known` said that a part which the tablet had let go of has no history. | That call did not ask what was let go of. |
| 82111 | Four plain holds got `archive-stalled` at a cut-off plant, 45 s after its wipe, while both archives were gone. | This check did not find it. Each hold wanted a page of a book. |
| 82110, 82111 | A sync with nothing missing cost 1.8 to 2.4 kB. In 82111 the tablet kept 35 carried shifts, also after a restart and 15 syncs with sound plants. | Perhaps no plant vouches for carried packs that it has dropped. |
| 82104, 82111 | A sync succeeded, and a part that had joined the list before it was still refused as let go of. | In 82104, the list changed during overlapping syncs. The cause in 82111 is not known. |
| 82100, 82104 | A frontier and two dry runs got `archive-stalled` beside sound archives. | The read raced with a drop. |
| 82100 | A read with `wait_ms` got 409 at once. | Probably, a cold look ended the wait. |

**Tablets stall on a starved machine.** With a load average of 160 to 180 on 32 cores, some tablets answered no read for a minute or more, while plants on the same cores answered every one.
So 82051 did not come to rest in time, a backup in 82112 took over 90 s, and some tablets' `verify` took over 40 s in 82100 and 82110.
A tablet's pools run at a niceness of up to 17 with no warden. Nobody has confirmed that this is the cause.

## Played again after the mends

Two seeds were played again, side by side on four cores under a load average of 145. Neither is clean, and 82110 was not played again.

- **82100** lost nothing that was promised and gave no wrong answer. No read raced with a drop or failed to wait. But one recovery took over 25 s, two releases had no answer in 45 s, and an idle sync cost 1,226 bytes.
  The fleet did not come to rest: tablets' syncs timed out, and a shift lay deferred for up to 270 s. In the end its status said that its causes were held and that it awaited nobody, and the final trail has patches of it.
- **82104** was not judged, since a tablet's backup took over 90 s. Before that, two of eight recoveries had taken over 25 s.

## The checker's own faults

1. It demanded that a tablet's new patch builds on all that the tablet had shown of a part, also after letting go of it. It also took a 409 for a basis of such a part as a loss.
2. It did not expect a lot's hold on a part whose field was stated only by a rejected release. The laws say so.
3. Its files lacked `one_serial`, its list of errors lacked `may-be-recorded`, and its archive commands lacked `--fleet`.
4. A release may now get `out-of-touch` early, if another order has waited 1 s behind it. The check demands such an order, which did wait, linked to the release by parts in the order of their sending.
5. In 82110 a release seemed to pass a hold that was sent 2 s earlier. No call to any node had ended in those 2 s, so the checker itself had stopped. It no longer collects garbage while it plays.

## Not checked

Caches gave nearly every old part while the archives were dead, so few calls were refused, and only two holds built on nothing.
Nor were these checked: S3, a slow archive, an archive that is replaced by an empty one, `--start-alone` from an archive, `archive export`, tables, and `since` in a gauge's recall.
