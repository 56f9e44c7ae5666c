# A table wiped the file behind standard output

- **Found by:** A model that tested f2223b22.
- **How it showed:** `table --output - >> all.csv` truncated that file. A socket got nothing, and a closed pipe gave exit 1. Other commands made a file named `-`.
- **Cause:** The command opened /dev/stdout anew, with truncation.
- **Fix:** `output::save` writes `-` and /dev/stdout to the output that the process was given, for every command, and appends to any other stream.
- **Test:** `a_file_for_standard_output_follows_what_is_there…` in `crates/cli/tests/end_to_end/views.rs`.
- **Cost:** A file that is named `-` must be given as `./-`.
