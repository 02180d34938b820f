# A live import ended with status 0 and other values

Found by independent testing (model-run), and with inputs from public bug reports.

| Command on the source | Difference in Tercet |
|---|---|
| `SORT ... GET ... STORE` in a Valkey cluster | It stored a field that had expired, because Tercet's clock is stopped |
| `XTRIM` or `XADD` with `MINID ~` and `ACKED` or `DELREF` | It kept the entries, because Redis 8.8 replicates a trim that removes nothing |
| `JSON.NUMINCRBY` or `JSON.NUMMULTBY` on Valkey | `300.0` for `300`, or an exact product for a rounded one. `--verify` took `300.0` for `300` |
| A JSON path such as `$n` on Valkey | The member `$n` for `n` |
| `COPY key key DB 1` on Valkey | The copy was missing. Tercet's error passed, because any `COPY` may fail |

**Cause.** The list of commands whose replay can have another result lacked these.

**Fix.** The cut-over copies the keys of the first four again, and the last ends the import. `--verify` compares the types of numbers.

**Tests.** `sort_does_not_store_a_field_that_has_expired_on_the_source`, `trim_by_id_that_depends_on_consumer_groups_is_uncertain`, `only_commands_that_differ_are_uncertain`,
`documents_differ_by_the_type_of_a_number_but_not_by_the_order_of_members`, `refuses_writes_that_it_cannot_apply`

**Cost.** A cut-over from Valkey copies every document that had arithmetic during the import. The operand cannot narrow that, since the stored number can be a float.
