# Stamps: proving who accepted a part

**Problem.** An order's `by` is any text, and a patch's signature is its tablet's. So the history proved which machine wrote a
release, and never which person accepted the part. An auditor asks for the second.

**Decision.** A person has a key, and the root or a registrar signs a warrant for it. A revision says which roles must stamp.
A stamp only adds reasons to reject an order, so no rule of status changed. [The manual](../docs/stamps.md) has the tasks, and
[stamp-laws.md](../spec/stamp-laws.md) has the bytes.

## What a stamp vouches for

| option | why it lost or won |
| --- | --- |
| The part alone | A stamp would outlive a later failing value. |
| A basis, with "nothing new since" decided by ancestry | Each check would walk the lane. An order that is retried after a split has two copies with different ancestors, so one stamp could be fresh for one copy only. |
| The stamp's date against the values' dates | Tablets' clocks decide nothing anywhere else. |
| **A hash of the ids of the values and changes** | A check reads only the folded state. It gives the same answer in any order of arrival, after a restore, and for a lane that comes from an archive. |

The price is that a stamp for an operation goes stale at any value with no `operation` field, since such a value may belong to it.

## Where the needs live

The first design put `needs` in the plan. But a plan has its own id and travels apart from the lane, so a node could hold a
revision and not yet know its needs. They are in the `revise` step, which has a new kind only if it has needs.

Three ways to shed them had to be closed:

- **A later revision.** The `revise` list may not be empty, and its stamp names the new revision, plan and needs.
- **A concurrent revision.** A step must meet the needs of every standing revision.
- **A receipt of schema 5.** The first draft applied the rules under laws 6 only, so a dishonest plant could have written its
  release under schema 5. The rules now hold under every number of the laws. No older history has needs, so none changes.

A plant that is cut off may dispose of a finding before it has heard of the needs, or accept a stamp before it has heard of the
withdrawal. If the part then reads `released`, plants write the hold `twinlaw/stamp-missing`, from the sweep that looks for struck values.

## Withdrawal

| option | why it lost or won |
| --- | --- |
| A decree of the root | It needs the root's key at every lost badge, and would not find the parts. |
| A new kind of recall | The lane of recalls would be of schema 6, and every old tablet would stop syncing. |
| **The recall of a lot, with the field `twinlaw/stamp`** | The search of archives, the holds after a split and the lists were all there. Old tablets read it. |

The thief of a badge chooses a stamp's date. So `--since` spares only a stamp that a plant had before that time, by a witness or a
receipt. For the same reason a warrant's end is held against the first receipt that shows the stamp. A tablet's stamp that no order
has used lapses with its warrant, and is simply made again.

A withdrawn stamp also taints what it allowed. A release checks the stamps of the standing dispositions again, and the lift of a
withdrawal's hold asks again for a revision that the withdrawn key let through.

## What a reading shows

Folding checks no signature, or each tablet could make every node verify its junk. So a receipt lists the stamps that it relied on,
a verifier checks those when it judges the receipt again, and a reading shows no others. `work` and `needs` check unlisted stamps on
demand, and are views and not readings.

## The badge

`age` was the first thought. PKCS #8 with scrypt won, since it brings fewer crates, and OpenSSL can open it. The Python client's test
signs with `openssl`. A node gives out the digest and takes back a signature, so no node's API sees a key or a passphrase.

## What a tester found

A model that wrote none of this crossed stamps with splits, archives, clocks, retries and old tablets on real processes. `cases/stamps` keeps its crossings. Three got through:

| what happened | cause | rule now |
| --- | --- | --- |
| A part read `released` with one person in two roles. | The lift of a part that is not released asks only for the withdrawn roles. The other side of a split had released it, and the sweep looked at each need alone. | The sweep shares out each check, as a release does. |
| A release was accepted on a revision that a withdrawn key had let through, and was held only afterwards. | Only a lift had those checks, and it came before the revision was heard of. | A release has them too, so the sweep now uses a release's checks. |
| `José Ruiz` and `JOSÉ RUIZ` were two people, as were two encodings of the `é`. | Names were compared by their bytes. | Names go by the firm form that gauges already had. |

The sweep also gave a false hold. A lift's stamp backed a need only while it was fresh, so the next passing value held the part again. To trust every lift would let out a part that the other side of a split
released on more evidence, and times cannot show which came first. So the sweep asks the lane whether the lift descends from the release, and only for a part that would otherwise be held.

## Cost

The aim was that a fleet with no stamps pays nothing, and that a shift with a stamp on every part costs a plant at most 15% more.
Each shift here has 400 parts and 50,000 values. The machine had a load of about 80 on 32 cores, so plain and stamped shifts took turns.

| median, for one shift | plain | stamped | more | measured by |
| --- | --- | --- | --- | --- |
| CPU of the plant that takes it | 78 ms (69 to 109) | 86 ms (64 to 123) | 10% | `benchmark/stamped_shift.py`, 15 shifts |
| CPU of that plant for the 400 releases | 612 ms (458 to 775) | 776 ms (596 to 973) | 27% | the same |
| bytes that the tablet sends | 213 kB | 287 kB | 35% | the same |
| verifying and admitting alone | 5.4 ms | 7.2 ms | 32% | the case `stamped` of `crates/runtime/benches/replica.rs`, 20 shifts |
| the index and the catalogue alone | 50 ms | 62 ms | 23% | the same |

So the whole process met the aim for CPU, but by less than the noise: a second plant even measured 21% *less* with stamps. The work on one
thread, with no network or disk, missed the aim. So did the bytes. The extra time for a shift has no hot spot. Each part has a
second run, and the catalogue has a term for each key of the credential. A stamped release also checks a signature, and hashes the ids of the values.

With no stamps, `laws_speed` gave the same times before and after: 14.9 and 14.6 µs for a release, and 15.2 and 15.7 µs to fold a part.

**A wrong guess.** A mock stamp had compressed to 105 bytes, and the first real ones took 220. Each sat beside its part's values, so each
frame of four parts had its own copy of the credential. A tablet now seals a shift's stamps together, and one takes 184 bytes. The signature,
the evidence and the parent's id are 128 of those, and do not compress.

**Not tried.** A stamp could join its part's open run, if that run were of schema 6 from the start. That would save the second run and
the parent's id, but the values would no longer have the lowest schema that can state them. A tick could also check its releases' signatures in one batch.
