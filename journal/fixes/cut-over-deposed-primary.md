# An import cut over from a deposed primary

- **Found by:** independent testing of migration (model-run).
- **Cause:** Only that node was asked.
- **Fix:** A majority of the primaries must confirm each.
- **Test:** `refuses_the_cut_over_from_a_primary_that_the_others_do_not_confirm`.
- **Cost:** not measured.
