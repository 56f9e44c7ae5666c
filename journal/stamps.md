# Stamps: proving who accepted a part

**Problem.** An order's `by` is any text, and a patch's signature is its tablet's. So the history proved which machine wrote a
release, and never which person accepted the part. An auditor asks for the second.

**Decision.** A person has a key, and the root or a registrar signs a warrant for it. A revision says which roles must stamp.
A stamp only adds reasons to reject an order, so no rule of status changed. [The manual](../docs/stamps.md) has the tasks, and
[stamp-laws.md](../docs/stamp-laws.md) has the bytes.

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

One side of a split may release a part under a revision that the other side has given needs. The status rules already make that
part worse in most such cases. For the rest, plants write the hold `twinlaw/stamp-missing`, from the sweep that looks for struck values.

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

`age` was the first thought. PKCS #8 with scrypt won, since `ed25519-dalek` already speaks it, and OpenSSL
can open it. The Python client's test signs with `openssl`. A node gives out the digest and takes back a signature,
so no node sees a key or a passphrase.

## Cost

A stamp is checked when a step asks for it, so a lane with no needs pays nothing.
