# One recipient, or a slow server, cost the others' mail

**Found by.** An independent test, run by a model.

**How it showed.** A deferred recipient never got its mail. One refused with 504 stopped all mail. A server that took 12 s got the first mail without end.

**Cause.** All recipients shared one queue and one outcome, and `timeout_s` covered the whole dialogue.

**Fix.** Each recipient has its own notifier. `timeout_s` covers the connection and the login, and the mail itself has ten minutes.

**Cost.** A connection for each recipient. A server that hangs after the greeting is noticed only after ten minutes.

**Test.** `a_refused_recipient_is_reported_and_costs_the_others_nothing`.
