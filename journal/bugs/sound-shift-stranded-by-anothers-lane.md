# A sound shift was stranded because its causes came with another shift's lane

**Found by** the tester `adoption`, a model, as a lead from reading. A scripted simulation then showed it.

**How it showed.** A tablet gave a restored plant two lanes. One had a run of a stranded shift. The other had two lost orders with a sound
shift between them. The sound shift was called stranded too, and waited for an operator.

**Cause.** A survey says what rests on what by whole suffixes, and credits a cause to the first that has it. So whatever needed any of those
lanes seemed to rest on the stranded shift, and was never tried.

**Fix.** A tablet's shift whose direct causes are all here is tried whatever it seems to rest on. The try goes run by run, and adopts a shift
only if all of it can be read and no shift before it in its chain is left out.

**Test.** `a_sound_shift_is_not_stranded_by_another_whose_lane_came_with_its_causes`, in the simulator's `adopting.rs`.

**Cost.** Such shifts are read once more after each survey. The status may call one stranded for a moment before it is adopted.
