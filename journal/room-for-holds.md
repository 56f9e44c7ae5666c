# Room for holds

A plant with no archive deletes nothing, so its disk fills. It then refused every order, and a bad part could not be stopped. Plants have the same history and often the same disks, so they fill on the same day.

| option | why not |
| --- | --- |
| Refuse all but holds below some free room | Another program can take that room. |
| Keep a file, give it back for each hold that fails, and take it again at once, as a tablet does to seal | A shift that waits for room takes it in between, and so do the zeros ahead of the log. The hold also reaches no other full plant. |
| Keep a file. Give it back for good when the disk is nearly full, and from then on refuse by kind. | Chosen |

Other plants' ticks may use half of the reserve. If all plants are full, those are nearly all holds. If only this one is, they soon use their half, and the rest stays for its own holds.
A hold that builds on a shift which a full plant has refused is not admitted there.

The reserve is 4 MiB, since it must also fit beside a budget of 32 MiB. It costs one `fstatvfs` for each tick and each import. A start gives it back first, since recovery may need the room.

The forecast is the free room over the log's mean growth since the plant became ready. A shorter window would swing between each shift change and the quiet hours after it. It leaves out the index, so it is a little too long.

The first test failed because the simulator's disks never told a node how much room was left. So no seed had run any code that asks. They now tell.
