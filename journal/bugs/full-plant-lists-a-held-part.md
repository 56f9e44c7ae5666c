# A full plant lists a held part as released

The model that made a full plant refuse such a reading saw that its listings did not. A listing, or an answer of `uses`, that has a released part now gets the
reading's refusal, and so does any table with no frontier. The feed goes on, since it must still bring holds, and it names the part once that history is in.

Test: `cases/disk/full_plant_lists_a_held_part_as_released.py`.
