# A refused file stopped no part

**Who found it.** A model that listed the weakened promises.

**How it showed.** A file with a failing value was refused for an unknown column. Nobody loaded it again, and the part was released.

**Cause.** A file is saved whole or not at all, and only history can stop a release.

**Fix.** [Flags stand in](../stand-ins.md) for the failures until the file is loaded.

**Test.** `loading/refused.rs` in the runtime's tests, and `cases/files/refused_file_stops_its_failing_part.py`.

**Cost.** The trail keeps a flag and its withdrawal for each failure. A refusal reads the lanes of the file's parts.
