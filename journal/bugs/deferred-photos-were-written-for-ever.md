# A deferred shift's photos were saved again and again

- **Found by:** A model that tested plants with archives under stress.
- **How it showed:** An idle plant with deferred shifts wrote their photos to its log at 15 MiB a second, dropped them, and wrote them again.
- **Cause:** Each rise of the floor tries every waiting suffix again. A suffix that still lacked its cause was then held as if it were new, which
  admits its photos. Admission knows a photo only while that is in the log, so the photos were logged again, and that raised the floor.
- **Fix:** A retry only tries the commit. At a start, a suffix from the shelf has its photos admitted only if the store knows that it lacks one.
  Asking the archive about every new photo would also have ended the loop, but would make each shift with a photo wait for a fetch.
- **Left:** When the cause does come, the shift's own commit logs its dropped photos once more, as it does any old photo that is cited again.
- **Test:** `the_photo_of_a_deferred_shift_is_saved_once_however_often_the_floor_rises_or_its_plant_starts` in the simulator.
