# The arguments of `redis.call` had no limit

- **Found by:** independent testing of scripts (model-run).
- **Symptom:** one string, passed thousands of times, was copied for each argument.
- **Cause:** only the heap and the replies were counted.
- **Fix:** the arguments count towards the script's memory, and may have 1 GiB.
- **Test:** `limits_arguments_that_repeat_a_string`.
