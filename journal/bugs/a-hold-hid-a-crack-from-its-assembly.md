# A hold hid a crack from its assembly

- **Found by:** A model that tested b026280d.
- **How it showed:** After a hold on a cracked component or its sub-assembly, the views of the assembly said only "held".
- **Cause:** They showed only the worst status, and `held` outranks `nonconforming`.
- **Fix:** A deep reading marks such a part with `open_finding`, and a listed component has `open_finding_in`.
- **Test:** "a hold on a cracked component…", in Chromium.
- **Cost:** None.
