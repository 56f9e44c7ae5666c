# Room for holds

A plant with no archive deletes nothing, so its disk fills. It then refused every order, and a bad part could not be stopped. Plants have the same history and often the same disks, so they fill on the same day.

| option | why not |
| --- | --- |
| Refuse all but holds below some free room | Another program can take that room. |
| Keep a file, give it back for each hold that fails, and take it again at once, as a tablet does to seal | A shift that waits for room takes it in between, and so do the zeros ahead of the log. The hold also reaches no other full plant. |
| Keep a file. Give it back for good when the disk is nearly full, and from then on refuse by kind. | Built first. A program that kept writing took it all, after 13 holds. |
| Allocate the reserve to the end of the log's last file | A commit may also need parity, a new file or a manifest, and undoing a batch cuts that file. |
| Keep a file. When a write of the log finds no room, shrink the file by a page and try again. Refuse by kind before each commit. | Chosen |

The store's `Reserving` does that under every file, and knows by a file's name which share it may use. So no caller has to guess how much a commit needs. Another program can win only the page
that is free for a moment. A second share serves what must be written before anything is freed: a plant's checkpoint and floor, and a tablet's next log.

Other plants' history may use half of the reserve. If all plants are full, that is nearly all holds. If only this one is, they soon use their half, and the rest stays for its own holds.
A hold that builds on a shift is admitted only with it, so shifts may use the first quarter.

The reserve is 4 MiB, since it must also fit beside a budget of 32 MiB. It costs one `fstatvfs` for each tick and each import. A start may use all of it for recovery.

The forecast is the free room over the log's mean growth since the plant became ready. A shorter window would swing between each shift change and the quiet hours after it. It leaves out the index, so it is a little too long.

The first test failed because the simulator's disks never told a node how much room was left. So no seed had run any code that asks. They now tell.
