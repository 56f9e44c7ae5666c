# A full plant gave its room for holds to another program

**Found by** a model that tested `b026280d`. Seed 41014478 of the theme `eras` showed a plant with an archive that had no reserve left.

**How it showed.** Beside a program that kept writing, a plant took 13 holds and refused the rest.

**Cause.** The first hold on a full disk gave the whole reserve to the file system, and so did each start. The plant's own index and downloads could then take it too.

**Fix.** [The reserve shrinks by what one commit needs](../room-for-holds.md), when that commit finds no room.

**Test.** `filling::a_program_that_keeps_writing_gets_none_of_the_room_for_holds_nor_does_a_restart_give_it_any`, and `cases/disk/plant_gives_its_room_for_holds_away.py`.
The test of the zeros ahead of a log measured the reserve as free room. It now adds what is still reserved, and its assertion is the same.
The test that empties a running tablet's store failed once because a file was gone before it could remove it. It now allows that for a draft.

**Cost.** One more indirect call for each use of a file.
