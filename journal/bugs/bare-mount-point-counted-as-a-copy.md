# A wiped plant took a bare mount point for a copy

A model that tested `b026280d` found it. The plant gave the empty folder an id, and dropped history that one archive had.

**Cause.** Only a note in the lost store said that the path had been an archive.

**Fix.** A plant gives ids only while it is ready and its fleet has no era. A plant that is rebuilt beside a bare folder takes holds, but no releases until that folder has been heard.

**Test.** `eras::a_wiped_plant_takes_no_bare_mount_point_for_a_copy`, `eras::a_rebuilt_plant_releases_nothing_until_an_empty_folder_has_been_mounted`.

**Cost.** A further archive must be filled with `mend`. Until the folder is heard, a read can lack a hold that only that share has.

**Later.** A model that tested the fix found three more ways to such a release: a new plant that joined the rebuilt one, a restore under other paths, and a second place with an id and no era. A plant in doubt now vouches for nobody, and the other two wait.
