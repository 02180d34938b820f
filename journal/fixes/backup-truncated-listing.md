# One interrupted S3 listing ended a restore or a starting backup

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** status 1 with "Error getting list response body" when a proxy closed the connection in a response.
- **Cause:** the S3 client repeats requests and resumes objects, but not the body of a listing.
- **Fix:** such a listing is repeated up to five times.
- **Test:** `truncated_listing_is_repeated`.
