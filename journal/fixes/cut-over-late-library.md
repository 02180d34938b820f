# A FUNCTION LOAD during a cut-over was lost

- **Found by:** independent testing of migration (model-run).
- **Cause:** Libraries were read once.
- **Fix:** A change of them refuses the cut-over.
- **Test:** `refuses_the_cut_over_while_libraries_change`.
- **Cost:** not measured.
