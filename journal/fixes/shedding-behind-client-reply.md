# Shedding dropped writes behind CLIENT REPLY

- **Found by:** independent testing (model-run).
- **Symptom:** 222 of 479 writes between `CLIENT REPLY OFF` and `ON` were not executed, and the client got its final OK.
- **Cause:** the decision to shed preceded the parsing of the input, and CLIENT REPLY then suppressed the refusal.
- **Fix:** an input that contains CLIENT REPLY is not shed. Any other suppressed refusal of a write, apart from MOVED, closes the connection.
- **Test:** `overloaded_node_executes_the_writes_behind_client_reply`, `suppressed_refusal_of_a_write_closes_the_connection`.
- **Cost:** a refused input is parsed twice.
