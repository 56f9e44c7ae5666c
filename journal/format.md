# The stored format

Format version 1 can never change once history is written in it, so each choice here had to be right before there was a
fleet to test it on. [spec/format.md](../spec/format.md) is the result.

The figures are from `experiments/frame-sizes` (`cargo run --release`, and `--bin decoders`): one generated reference
shift of 50,000 measurements, each run with one parent and one revision seen, zstd level 3. Sizes are exact. Times are from
one run on one core of an AMD EPYC that other builds were loading, so read them as ratios.

## A CBOR reader of our own

Ids are hashes of bytes. If two spellings of one value were both accepted, two nodes could hold "the same" entry under
two ids. So the reader must refuse every spelling but one, and it runs on every patch of every import.

| option | 23 in two bytes, an indefinite array | ns a patch |
| --- | --- | --- |
| minicbor, only skipping over each entry | accepts both | 113 |
| cbor-core, decoding to its value tree | refuses both | 547 |
| our own reader, with every rule of the schema | refuses both | 12 |

The comparison flatters ours: its scan has a path made for ordinary measurements, and the libraries are general. But it
shows the choice. minicbor would have needed a second pass to check the form, and that pass is most of a reader. cbor-core
is strict, but at 547 ns it alone would cap a core below 2 million patches a second. The
subset that we need, with no maps, tags or floats, takes under 150 lines to read.

The risk in writing a parser is being wrong alone. So cbor-core is the oracle in the tests: the two must agree on every
input of one or two bytes, and on each flipped bit of random values.

## Frames that are nodes of the Merkle tree

Serving a work list takes single runs out of packs, each with a Merkle path. The first design stored every leaf beside
frames of about 64 kB, so that a path needs no other frame. But a leaf is 32 bytes that cannot be compressed, for every run.

Instead, a frame holds exactly the items under one node of the tree, and the head stores that node's hash. The path inside
the frame comes from the frame, which had to be decoded anyway, and the rest from the head. The price is that frames
hold a power of two of items, so they are between half full and full.

Bytes a patch, as aligned frames / as free frames with stored leaves, and then microseconds to take one run out of the
aligned pack with its proof (the median of 301, parsing the head each time):

| frames of at most | 400 runs | 4,999 runs | 49,878 runs |
| --- | --- | --- | --- |
| 4 KiB | 12.06 / 12.06, 110 | 19.21 / 19.79, 310 | 88.44 / 114.11, 818 |
| 16 KiB | 10.01 / 10.14, 66 | 15.45 / 17.98, 96 | 79.90 / 110.61, 236 |
| **32 KiB** | 8.96 / 8.94, **57** | 14.82 / 17.75, **79** | 78.91 / 110.43, **190** |
| 64 KiB | 8.44 / 8.56, 78 | 14.59 / 17.77, 103 | 78.61 / 110.43, 241 |
| 256 KiB | 8.25 / 8.55, 347 | 14.91 / 18.27, 410 | 78.88 / 110.88, 824 |
| 8 MiB | 8.89 / -, 5,048 | 16.06 / -, 7,916 | 79.59 / -, 14,221 |

- On the reference shift alignment gains nothing: the half-empty frames cost what the leaves would have. It pays where runs
  are short, which is the shape that hurts: 17% at ten patches a run, and 29% at one.
- Small frames are not faster. Below 32 KiB the head grows, and parsing it and hashing it into the root costs more than
  the frame. A node that caches heads would see less of this.
- Large frames do not even compress better past 256 KiB.

32 KiB was the quickest in all three shapes. 64 KiB would save 6% of the reference shift's bytes, for a third more time a
run. No id covers the framing, so this can be changed at any time.

## The writer is outside the run's bytes

An entry's id must commit to its writer, and the first design had the writer's id in each header. Now it is hashed in
front of the run, and stored once, in the seal.

It looks like a saving of 32 bytes a run, and is not: zstd removes the repeats. With the writer in each run the three
shapes take 8.98, 14.88 and 79.13 B a patch, against 8.96, 14.82 and 78.91. It stays for another reason. A pack cannot
hold a run that names another writer than its sealer, so there is no such mismatch to check for, or to forget to.

## `seen` is in the header

A measurement must name the revision and the reworks that its writer saw, or a reading would have to ask about ancestry. In
each patch, that is a 32-byte id to hash and check 125 times a run. A tablet starts a new run whenever its lane changes, so
the list is the same for a whole run, and it went in the header.

| runs in the shift | B a patch | with an empty `seen` |
| --- | --- | --- |
| 400 | 8.96 | 8.68 |
| 4,999 | 14.82 | 11.05 |
| 49,878 | 78.91 | 43.31 |

That is about 35 B a run, since effect ids differ from part to part and do not compress. It is 3% on the reference shift,
and nearly doubles one patch a part, where it is as dear as the parent. We accepted that for readings that are a plain
function of a set. A later pack encoding could leave out a `seen` that follows from the parents, with no change of ids.

## One form of pack

Ticks, shifts, lanes for tablets, exports and adoptions are all packs of items. A lane is a pack with no seal, whose runs
bring their own proofs. An adoption is the same items under a plant's seal. A message type for each would have been a little
smaller, but each would have had its own parser, limits and fuzzing, and an export would have had to be converted to be
adopted. As it is, a tablet logs a lane as it came, and an export's suffix goes to `twinlaw adopt` untouched.

## Revocation has no part in vouching

A run needs no proof if a proven run by the same writer descends from it. It seemed that a stolen key should not be able
to vouch, and we tried two rules.

1. *A seal past a revocation vouches for nothing.* But a lane carries one seal and no chain. The thief can sign a new seal
   with a low number, on a fork, and the receiver cannot tell it from a trusted one.
2. *A revoked writer vouches for nothing.* This made validity depend on what a node had heard, so adoptions needed an
   exception. And it lost access to data. A plant burns; another adopts its ticks from a tablet, which had a proof for only
   the last; the operator revokes the burnt plant. Now no node anywhere can prove the earlier ticks. With real processes,
   the part could no longer be exported, and a tablet that followed it could not sync.

The second rule also stopped nothing: a thief who can sign one seal can sign one for each run. So any proof vouches. Senders
still include each proof that they hold for a revoked writer, and a replay counts a run without one as past the revocation.
Only a node that holds the whole chain can tell a thief's fork from trusted seals, and plants void what is on it by orders.

## What a sceptical reading found

These were in the first version of the code, and were mended before any history was stored:

- That a first pack starts with its enrolment was checked only when the enrolment was needed. A node that already knew
  the writer accepted a pack that others refused.
- Nothing bounded the items in a frame. A tiny pack could decode to a million items before any signature was checked.
- Copies of one enrolment compress to nothing, and each bought its signature checks.
- The zstd library reads on through further frames and skips skippable ones, where another decoder may stop. A stored frame
  is now exactly one.

The second verifier, written from the docs alone, then found two more by trying files on both:

- Clones of a running plant can give one submission two receipts. A basis or a parent that named the submission took in
  whichever receipt had arrived last, so one set of entries had two readings. Taking in *every* receipt mends a basis, but
  not a parent: a twin that came late would change what an earlier entry descends from. No honest writer has a submission
  among its heads, so such a parent is now invalid.
- A frame could declare a window of 2 GiB, which libzstd accepts on 64-bit machines and is built to refuse on 32-bit ones.
  The format now has its own limit.

Parents in the middle of runs once [cost their square](bugs/parents-inside-runs-take-their-square.md).

## Roots

**A receipt's `root`** was the highest seal number of any root. After a successor, "1" could mean either root's first seal,
and an export that lacked the successor's revocation looked complete. Naming a tip would add 35 B to every receipt. It is now
the sum of the roots' highest numbers, which takes no more bytes and is the same with one root. A successor's folder holds all
earlier packs in order, so while only the newest root is used, the sum names a prefix of them.

**Revoking a root** is not in version 1, and needs no bytes reserved. We checked that a later version can add it:

- It would be a third kind of decree, in a successor's chain: the retired root, its last trusted seal, and the writers that it
  enrolled and that stay trusted. Every enrolment already carries its issuers, so a node can tell whom that shuts out.
- It would act as revoking each other such writer does: links are refused, and plants answer with orders. No revocation changes
  what is valid or what a basis reads as, so no stored pack, id or reading changes.
- A build of version 1 refuses a pack with an unknown kind of decree, and does not go on as if it had not come. So it needs the same
  order as a new schema: upgrade the plants first.
- A thief with the old key could make a successor too, and retire the honest one. Settling that needs a decree, made before
  the theft, that names the next key's hash. It can be added in the same way, but protects only from then on.

Until then, a stolen root key means a new fleet.
