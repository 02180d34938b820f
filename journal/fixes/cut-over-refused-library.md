# A refused cut-over left a library that the source later deleted

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** Each attempt removed only libraries that the source had at the start of the import.
- **Fix.** The importer remembers every library that it may have loaded.
- **Test.** `import::source_failures::removes_a_library_that_a_refused_cut_over_loaded`.
