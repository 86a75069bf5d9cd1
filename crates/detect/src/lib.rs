//! Baselines, scores and the rules that judge a cell.
