# EVALSHA got NOSCRIPT after a forwarded EVAL

- **Found by** reading the project's own records, and reproduced by independent testing (model-run).
- **Symptom.** 40 of 40 pipelines with EVAL for one owner and EVALSHA for another failed.
- **Cause.** The second owner gets the script from the controllers, a commit later.
- **Fix.** The forwarding node caches the script, and for 1 s sends its source in place of the digest. A script is still lost if
  its node crashes before the controllers have it, since EVAL must not depend on them.
- **Tests.** `script_store::forwarded_script_is_known_to_the_rest_of_its_pipeline`;
  `script_survives_a_crash_of_its_node_before_the_controllers_have_it` is an expected failure.
