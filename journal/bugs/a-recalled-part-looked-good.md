# A recalled part looked good until its hold was written

- **Found by:** A model that tested b026280d.
- **How it showed:** With both archives away, a part of a recalled heat showed a green "released" for six minutes.
- **Cause:** A reading goes by the part's lane, and the hold could not be written there.
- **Fix:** Before a latest reading, a node pays the lane what its recalls call for, in memory. If the status gets worse, each view says so beside the reading. Lists at a plant say that a recall is under way.
- **Test:** "a part is not green at a node that holds its recall…", in Chromium. It uses a tablet, where the wait is certain.
- **Cost:** Each latest reading also looks at the lane of recalls.
