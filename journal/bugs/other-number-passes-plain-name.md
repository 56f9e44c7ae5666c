# Another part number passed under a name with no digit

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. A file of `HOUSING` was recorded under `BRACKET-{serial}`, because only names and numbers with digits were compared.

Whatever stands before the serial is now compared, without regard to case. `a_name_with_no_digits_is_held_to_the_files_part_number` shows it. A name that is only a serial has nothing to compare.
