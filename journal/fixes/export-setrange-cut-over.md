# An export's cut-over ignored a SETRANGE of 8 bytes at offset 8

- **Found by** independent testing of the operator's tools (model-run), before any release.
- **Cause.** The fix in [cut-over-pfcount.md](cut-over-pfcount.md) recognized PFCOUNT's write by its form alone.
- **Fix.** Such a write is ignored only if its key is a HyperLogLog.
- **Test.** `import::export_cut_over::setrange_that_resembles_pfcount_prevents_a_cut_over`.
