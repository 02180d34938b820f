# Writes by a lexical range imported other members than the source had

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** With different scores, the result of ZREMRANGEBYLEX and ZRANGESTORE BYLEX depends on the data structure.
- **Fix.** The cut-over copies their keys again.
- **Test.** `import::import_values::cut_over_copies_results_of_ties_and_expired_fields`.
