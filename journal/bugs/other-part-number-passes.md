# A file of another part number passed under a name with no slash

A model that tested the file readers found it. A file of PN-999 with no serial released PN-48213-SN-7.

With no serial in the file, only a slash showed where the part number ends.

Now an `SN` shows it too, and a name that starts with `PN` must hold the number. `a_name_with_no_slash_may_show_its_part_number_too` shows it.

A name such as `48213-7` may be a serial alone, and is still not compared.
