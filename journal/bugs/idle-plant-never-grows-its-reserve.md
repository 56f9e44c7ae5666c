# An idle plant that started on a full disk gets no room for holds (open)

- **Found by:** A model that tested [the growth of the reserve](reserve-stayed-small-after-a-full-start.md).
- **How it showed:** The disk had room for 30 s in which no order came, and filled again. The plant then lacked the fleet's holds.
- **Cause:** Only a commit looks whether the reserve can grow.
- **Fix:** None was tried, for lack of time.
- **Test:** `cases/disk/idle_plant_never_grows_its_reserve.py`, marked.
