# An owner without a controller session was hidden, and fenced by returns

- **Found by:** independent testing of the controllers and of client histories (model-run).
- **How it showed:** the status was `healthy`, and after a return the node answered TRYAGAIN for good.
- **Cause:** neither the status nor `return_slots` looked at the session.
- **Fix:** the status names such nodes, and returns wait for them. `/ready` still succeeds, or an outage of the controllers would empty every load balancer.
- **Test:** `owner_without_controller_session_is_reported_and_not_fenced_by_return`.
- **Cost:** Not measured.
