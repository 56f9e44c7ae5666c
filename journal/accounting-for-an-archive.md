# What is not accounted for is not sound

## The problem

Models, as testers, showed three ways in which something with lost history passed for whole. In each, a check gave the benefit of the doubt to a thing that it could not explain.

- A copy of a former archive was put at the mount point of a share that alone had a hold. A rebuilt plant released the part.
- A line of eras had no certificate, because `b026280d` kept none or because `lines/0000000001` was deleted. `archive verify` passed, and an escape exported as `released`.
- A wiped tablet of the first two releases passed `verify` and `backup`.

## The rule

| what | before | now |
| --- | --- | --- |
| An archive at a path for which another id is listed | Trusted if it was in use at any path with as late an era | Needs `archive accept`, unless the listed one is among the plant's other archives |
| A manifest that no certificate leads to | Not looked for | Fails `verify` and `export` if it forks from the latest line and is not merged |
| A folder with no store and no `first-start` | Failed only at a plant, or if it had spare files | Fails `verify` and `backup` |

The first and the last only delete a condition. Their cost is one `accept` after mounting an archive at a lost one's path, and that an unused tablet of the first two releases fails `backup`.

## Finding a line with no certificate

Objects are named by their hashes, so a listing does not say which are manifests.

| option | cost | verdict |
| --- | --- | --- |
| Read every known manifest, and subtract the objects that those list | A manifest has every node's chain, so up to 10 MB for each era | Too much for an export |
| Take the known manifests' ids from the directories, and read the first byte of each other object | One request for each object | Chosen |
| Search only in `verify`, and give `export` the option `--line` | None for an export | An export alone would still read an escape as `released`, in silence |

So an export searches too. From a local folder on a busy machine, one run each, before 16 folders were searched at once:

| further objects | export | with `--no-search` |
| --- | --- | --- |
| 0 | 0.15 s | 0.06 s |
| 20,000 | 0.33 s | 0.05 s |
| 100,000 | 0.76 s | 0.06 s |

From a stand-in for S3 that answers after 30 ms, with a debug build on a busy machine and one run each, an export took 2.1 s with 24 objects and 5.4 s with 10,000 more.
With `--no-search` it took 0.8 s. That is 3,000 objects a second. A full-size fleet makes about 380,000 eras a year, of six objects or more, so each year adds about 13 minutes.
That is an open bug. A list of the objects that are known to be no manifests would leave only the listing, but some plant would have to keep that list in the archive.
`--no-search` is for an operator whose `verify` has passed.

An export does not merge such a line unasked, since no plant has signed for it. It refuses, and names the `--line` to add.
A line that only goes on from the latest era is named, and passes `verify`: each era is such a line until it is attested, so a running fleet would nearly always fail.
But lost certificates look the same, so an export refuses if such a line adds a decree, or adds to the recalls or to any lane in the export.
At first only the part's own lane counted, and a tester exported an assembly without the hold on its component.

A `verify` that fails for good with no remedy would soon be ignored. So `archive rescue` writes the line as a suffix file. `receive` checks that file as it does any other, the
plants put its history into their next era, and `verify` passes again. Signing a certificate for the line by hand was turned down, since a certificate says that plants have checked an era.

## A rebuilt plant

At first only the commands searched, and the manual said to run `verify` before a rebuild. A model, as tester, removed the last certificates from both archives.
`verify` passed with a note, and the rebuilt plant read an escape as `released`.

| option | verdict |
| --- | --- |
| Every starting plant searches | A plant that joins a running fleet would list the whole archive for nothing. |
| Refuse until an operator runs `rescue` and `receive` | An era that was never attested is common after a crash, so most rebuilds would need those steps. |
| Search only when no plant vouches, and merge what is found | Chosen. The merge checks each pack's signature, as `receive` does, and the plant signs nothing for the line. |

The plant searches 4,096 objects in each round. A small archive is done before the plant is ready. With a larger one the plant takes holds meanwhile, under the doubt that it already
had for a share that is not mounted. The search keeps its progress through failures, and begins again when another archive appears, or after a restart.

The first draft searched as soon as the plant had every certified era. A wiped plant then searched in the moment before a running plant vouched for it, and read 1,195 times
from an old fleet's archive where it read 560 times from a young one's. So the search now waits until nothing else keeps the plant from being ready.

At first the survivors of a split did not search. [They do now](searching-after-a-loss.md).

## Tests

The simulator's `stray_lines` and `a_copy_of_a_former_archive_does_not_pass_for_the_share_that_took_its_place`, `cases/archive/earlier_releases_rival_line_is_left_out_of_an_export.py`,
and `a_tablet_that_has_lost_its_store_gives_no_empty_backup`.
