# Runs, an outbox and one fold
