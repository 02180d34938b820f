//! Messages and sans-IO state machines of the replicated log.
