//! Runs a vantage for each router, and reports to the judges.
