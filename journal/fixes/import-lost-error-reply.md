# An import succeeded after the reply with an error was lost

- **Found by:** review of the code (model-run).
- **Cause:** The marker proves only the commit.
- **Fix:** Duplicates are found beforehand, values are decoded locally, and the cut-over copies the keys of such commands again.
- **Test:** None in the repository; the original reproduction passes.
- **Cost:** not measured.
