# A sound shift stayed tied to a stranded one

**Found by** seed 15214727 of the simulator. The tester `known`, a model, showed it on real processes.

**How it showed.** A file had one writer's shift inside another's long one, whose cause was lost. A carrier took the file. The sound shift
never showed at the plant, and every sync of the carrier got 503.

**Cause.** A carrier cut a file only at places where no shift was open.

**Fix.** Each shift is found by walking back along its chain from its last seal. Plants use the same cut. A parcel that an earlier release
left tied is cut at the next start.

**Test.** `a_carrier_delivers_a_sound_shift_from_inside_a_stranded_one`, in the simulator's `adopting.rs`.
`shifts_are_found_by_chain_whatever_lies_inside_them` has forks and repeated packs.

**Cost.** A file is refused if one of its shifts is invalid alone. Such a shift could never have passed between plants.
