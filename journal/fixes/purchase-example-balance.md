# The purchase example granted an item without a charge

- **Found by:** independent testing of clients (model-run).
- **Symptom:** with a balance of `100.0`, each request added an item and then failed.
- **Cause:** `tonumber` accepts forms that DECRBY refuses.
- **Fix:** the script validates the balance before its first write.
- **Test:** `purchase_example_grants_nothing_if_the_balance_is_not_an_integer`.
