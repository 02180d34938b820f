# Error codes of scripts hid those of an outage

- **Found by** independent testing as the studio (model-run).
- **Cause.** After 128 distinct codes no new one was counted, so the first UNKNOWNOUTCOME raised no alert.
- **Fix.** The codes that show outages are always counted.
- **Test.** `client_sessions::introspection::error_codes_of_scripts_do_not_hide_those_of_an_outage`.
