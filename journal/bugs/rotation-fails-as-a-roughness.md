# A negative rotation failed as a roughness

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** -0.05 failed `Rotation Rz` with the limit 0.1.
- **Cause:** [A fix](instruments-code-for-no-reading.md) took any name with `Ra` or `Rz` for a roughness.
- **Fix:** Only a callout such as `Rz 6.3`, or the bare name `Ra`, is one.
- **Test:** [negative_rotation_fails_as_a_roughness](../../cases/files/negative_rotation_fails_as_a_roughness.py). Each failed before the fix.
- **Cost:** None known.
