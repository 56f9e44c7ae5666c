# A reload hid a failure that an earlier release had dropped

A model that tested the file readers found it. The load exited 0 with "already recorded", and the failure was nowhere.

A known key was taken to mean that everything was recorded, but a key covers only what the first readers took.

With a known key, `record` now compares each patch with the part's trail, and refuses if one is missing. A time that differs only gives a warning if no recall could miss the value. `a_history_shows_what_a_second_load_would_add_or_change` shows it.

A script that loads a whole folder again gets exit 1 for such files.
