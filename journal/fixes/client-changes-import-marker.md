# A client that wrote an import's marker could make a transaction execute twice

Found by independent testing (model-run), from reading the code. It also needs a lost reply.

**Cause.** A retry took any value of the marker other than its own ID for "not executed". A changed guard already ended the run.

**Fix.** A retry must find its own ID, or the value that its first attempt found. Otherwise the run fails.

**Test.** `transaction_is_not_repeated_after_a_client_has_changed_its_marker`

**Remains.** A client that deletes the marker of a slot's first transaction at that moment, and leaves the guard, is not noticed. It could change the imported keys as well.
