# Scripts' stacks were outside the memory limits

- **Found by:** the project's own records.
- **Symptom:** by reading: 1,024 suspended scripts could each touch megabytes of stack.
- **Cause:** only the Lua heap and buffers were charged.
- **Fix:** a script that nests more than 16 C calls reserves its whole stack first.
- **Test:** `deep_recursion_through_c_functions_reserves_the_stack`.
- **Notes:** measuring the touched pages at each suspension comes too late, because a waiting script keeps them. The
  intermediate results of SUNION and the like are still not counted.
