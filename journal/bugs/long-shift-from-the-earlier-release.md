# A long backlog from 0.1.0 was refused for good

The tester `known`, a model, had 0.1.0 acknowledge 1.2 GB of notes that compress well. After the upgrade every sync got 422, and so did a file.

Release 0.1.0 sealed a backlog of any length as one shift. Later code allowed 1 GiB before compression for each shift, and 16 GiB for a suffix.

A shift now has no limit of its own. The limit of 1 GiB stays for a stretch of unsealed or repeated packs. The test is
`a_long_shift_may_expand_further_than_unsealed_or_repeated_packs`.

An enrolled device can make a plant unpack 16 GiB in one shift, as it already could in sixteen. A shift of 0.1.0 that is past the limits of a whole suffix is still refused.
