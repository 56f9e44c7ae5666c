# A plant that started on a full disk never got its room for holds

**Found by** the simulator, as `leaving` 919200042 and 919200388. A model traced it.

**How it showed.** A plant's disk was full at its start, had room for a long time, and filled again. The plant then lacked a hold that another plant was given.

**Cause.** On a small disk the reserve is a sixteenth of the room, and its size was fixed at the start. A copy of a folder has no reserve from an earlier start to go by.

**Fix.** Until the reserve has its full size, each commit looks whether the free room allows a larger one. That goes for the room for drops too.

**Test.** `a_plant_that_started_on_a_full_disk_keeps_room_for_holds_once_it_has_room`, in the simulator's `filling.rs`.

**Cost.** One more question to the file system for each commit, only while the reserve is below its full size.
