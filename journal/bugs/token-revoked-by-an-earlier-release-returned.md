# A token that 0.6.0 had revoked came back with `--replace`

**Found by** an independent test, run by a model.

**How it showed** After the upgrade, an older copy of the folder was applied with `--replace`, and the revoked operator ordered a blackhole.

**Cause** `[revoked]` starts empty, since earlier releases kept only a revoked token's name.

**Fix** A file that does not descend from the revision in force gives a known name a token only after one that is in force. Tokens are listed oldest first, so that one is newer.

**What did not work** Sending the tokens of the folder's base would miss a copy that was taken between `token add` and `apply`. The first fix also refused a bare file that revoked a token and issued another, as an independent test found. Such a file lists that revocation, which now shows it to be newer.

**Cost** A bare `PUT` can no longer issue a token to a name whose tokens an earlier release revoked.

**Test** `a_file_of_unknown_age_gives_a_known_name_only_newer_tokens`.
