# PFCOUNT made both tools refuse every cut-over

- **Found by:** independent testing of migration (model-run).
- **Cause:** It writes its cached count.
- **Fix:** That write is applied and not counted.
- **Test:** `pfcount_does_not_prevent_a_cut_over`.
- **Cost:** not measured.
