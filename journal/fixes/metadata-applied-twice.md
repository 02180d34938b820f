# A repeated change of users, settings or functions undid a later one

- **Found by:** independent testing of the control plane (model-run).
- **Symptom:** a deleted user returned after another node had lost a controller's answer.
- **Cause:** the repeated swap got `RevisionMismatch`, which was taken as "not applied".
- **Fix:** a mismatch after a change of session gives `UNKNOWNOUTCOME`.
- **Test:** `change_whose_answer_was_lost_does_not_undo_a_later_one`.
