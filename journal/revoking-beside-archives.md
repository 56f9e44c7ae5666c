# Revoking beside archives, and after a theft

## The problem

A revocation trusts what its plant holds of a device, and the plants void the rest for good. So work that only an archive has must be fetched first.

`cb3e7c20` tried to keep `revoke` working while an archive was away. It worked out whether that archive could have an era that no plant had: it hashed the
members and their disks, noted when each archive had last answered, and counted restarts. Each of three fixes added a flag to the plants' word on eras.
Models, as testers, still found three ways to void archived work, and two refusals with no cause:

- A fleet's only plant was put back by a snapshot while its archives were away.
- A survivor was given `--archive` before the shares were mounted, and took the bare mount points for new archives.
- A plant with no `--archive` had never met a plant with one.
- `revoke` was refused beside three plants with no archive, and for good once the only plant with one was retired.

## The options

| option | why not, or why |
| --- | --- |
| More flags | A snapshot leaves the same bytes as a restart, so no flag ends the first case. |
| A new decree that holds unseen work, and voids nothing | A tablet of an earlier release cannot read a new kind of decree, and would then miss every later revocation. |
| Refuse unless each archive answers | Chosen. `--last-seal` needs no archive, so a stolen tablet can still be shut out during an outage. |

## The rule

- A plant with archives makes a round of them after the census has begun. Each must answer, and the plant must hold every era that they show.
- A plant with none refuses unless it can rule out an era. It cannot if another plant has an archive, or if it has ever heard of an era.
- A plant that cannot rule out an era takes no empty folder for a new archive.

The first draft stopped there, and left the third case open. A plant that is cut off cannot know what options the others were restarted with.
But a census finds an era's history at the era's signers, and an era needs three. So an unheard era matters only once three plants are lost, and the plant refuses then too.

Counting every plant that ever left would refuse for good in an old fleet with no archive, and operators would learn to give `--allow-stale` always.
So a revoked plant does not count: its revocation is the operator's written answer for its history. A fleet with no archive that loses a site of four needs
`--allow-stale` for two of the four revocations, and for none after those.

This deleted `departures.rs`, the note `archives-heard`, the review of who has given up archives, and the meaning of three flags. The flags stay in the word, always
false, since `cb3e7c20` reads a word of fixed layout. False makes that release refuse more, and never less.

**Cost.** Every `revoke` and `frontier` waits for one round of the archives, and for up to 10 s if an era is still to be merged.

## What is left, as a limit

Every plant that knew of an era loses its disk, and starts again with no `--archive`. Two histories then give the plants the same bytes and options:

1. The fleet had archives, and a tablet's shift is only there. `revoke` must refuse.
2. The fleet never had an archive, and that shift was lost with the disks. `revoke` must pass.

A refusal is possible: a plant could refuse whenever it has no archive and its fleet was once founded by force. The first draft of this page said that nothing could end that,
which is wrong, since `--last-seal` and `--allow-stale` end each refusal. But the second fleet has no archive to mount, and unlike a lost plant, a lost disk has no revocation that
answers for it. So that fleet would need one of those options for ever, and both also skip the census of its running plants. Only an operator's word that there is no archive
could end the refusal for good. The first fleet's operator has given just that word, by leaving out `--archive` and running `found --force`, which is how an archive is given up.

## `--since`

A model that played an operator had a stolen tablet deliver a forged value. The manual said that `/v1/chain` lists the seals for `--last-seal`, and it gives only the tips.
So the choice was to trust the thief, or to void the tablet's whole life.

A list of seals would not have helped, since a seal has no time and the thief sets the tablet's clock. The plants' witnesses have a time that the thief cannot set, and
the log and the eras already index them by writer and seal number. `--since` searches back from each tip, twice as far each time, so it reads about twice the witnesses since the theft.

- A tablet's witness does not count, since a thief may have a second tablet. Nor does a revoked plant's, beyond its last trusted seal.
- The census asks for all that each plant holds, since the witnesses are in the plants' own chains.
- It refuses a time in the future, and one before any witness. Either is probably mistyped, and would trust the thief or void everything.
- It refuses if the plant has deferred or adopted history of the device, which no witness dates. The refusal names the `--last-seal` to give.
