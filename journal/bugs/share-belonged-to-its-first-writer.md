# A share belonged to the first plant that wrote to it

- **Found by:** A model that ran each plant as another user, as the operator's guide leads to.
- **How it showed:** No era was made once the plant that had made the share's folders was down.
- **Cause:** New folders got their maker's mask, so the plants' common group could not write there.
- **Fix:** Folders take the group and the rights of the share's own folder, and files take its group and its rights to read. A plant also adds
  those rights to each old folder of its own that it writes through. Another mask in the sample unit would have mended only plants that use that unit, and would have opened their data folders too.
- **Test:** `folders_and_files_take_the_rights_of_the_share` in `archive`.
