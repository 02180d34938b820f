# Deleted keys survived a flush while their slot moved

- **Found by:** independent testing of migration (model-run).
- **Cause:** A node that does not own a slot lists no key.
- **Fix:** A listing counts as complete only if it has the guard key.
- **Test:** None in the repository; the original reproduction passes.
- **Cost:** not measured.
