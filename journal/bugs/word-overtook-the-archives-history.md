# A plant with no archive was ready before it had what the archive had

- **Symptom:** A new plant with no archive had waited for a rebuilt plant's share. Once the share was back, the new plant read `in-work` for a held part.
- **Cause:** The rebuilt plant's word that it waits no longer overtook the history that it had merged. The test looked every 100 ms, and so nearly always missed that moment.
- **Fix:** That word ends the link, and the wait lasts until the plant has caught up on a new one.
- **Not chosen:** Naming the history in the word would need a field that `cb3e7c20` cannot read.
- **Test:** `eras::a_plant_with_no_archive_is_not_ready_until_it_has_what_the_awaited_archive_had` reads at the very step at which the plant is ready.
