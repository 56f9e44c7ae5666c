# Enter opened another part, and a short page looked like the last

- **Found by:** A model that tested b026280d.
- **How it showed:** With "released" picked, Enter on the held X-7 opened X-70. At a plant with archives, eleven escapes came as pages of 7, 2 and 2, and a double click on "Next page" opened a part.
- **Cause:** The typed name was sought among the filtered parts. The list showed the API's pages as they came.
- **Fix:** The name is sought with no filter first. The list fills its page for up to a second and says if more may follow, and a row ignores a second click.
- **Test:** "Enter opens the part that was typed…" and "a list is filled from short pages…", in Chromium.
- **Cost:** One more call for an Enter on a name that is not whole.
