# A plant that passed for the first founded a second fleet

- **Found by:** Models that tested the founding.
- **How it showed:** A new plant with no `--peer` released over the fleet's hold. It had been enrolled first and started last, or came from a copy of the fleet's folder that passed for the original.
- **Cause:** Being enrolled first was taken for being alone. A folder with no mark was taken for an original, and the mark named only the folder, not its files.
- **Fix:** The fleet's folder has [an entry](hard-linked-root-passed-for-the-original.md) that is made anew for each plant, and notes its inode and time of birth. No older copy matches that, and an earlier release's folder has none.
  A plant notes where that folder is. If the first plant finds later plants listed there, it waits to meet one.
- **Test:** `first_enrolled_spare_founds_a_second_fleet.py`, `copy_of_an_earlier_root_enrols_a_founder.py` and `root_restored_in_place_enrols_a_founder.py` in `cases/members`.
- **Cost:** A first plant whose later plants are yet to run releases nothing and makes no era, until it meets one or has `--start-alone`. A test in `archive_commands.rs` ran one of four enrolled plants, and now gives that option.
- **Still open:** If `--start-alone` founded the fleet, the first plant can still found another in two ways. Each has a marked case, and the bytes of an ordinary founding.
  It cannot see the fleet's folder (`first_enrolled_spare_cannot_see_the_fleets_folder.py`), just as a fleet's only plant cannot whose root key is offline.
  Or it meets a new plant (`first_enrolled_spare_founds_with_a_new_plant.py`), just as any fleet's first plant does. A refusal would make each fleet that follows the operator's guide need `--start-alone`.
