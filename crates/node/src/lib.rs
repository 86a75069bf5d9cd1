//! A server's logic: findings in, verdicts and statuses out.
