# Notes that compress well blocked a work list

The tester `t-operator`, a model, had a tablet follow parts with 1.2 GB of notes, under 1 MB as a suffix. Every sync got 422, and the tablet read nothing of its list.

The limit for one shift, 1 GiB before compression, was applied to the whole answer. An answer now has the limit of a whole suffix, 16 GiB.

The tester's script passes. The test is `an_answer_may_expand_further_than_a_stretch_of_unsealed_packs`. A peer can make a tablet that asks it unpack up to 16 GiB.
