# `inspect` read records by the file's last template

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** An exporter with no rate restarted with its fields in another order, and the first half of the file was misread.

**Cause.** A datagram that lacked a rate was decoded again at the end of the file.

**Fix.** Records are decoded at once, and only their rate waits. Sets with no template are read as soon as one comes.

**Cost.** None.

**Test.** `crates/inspect/tests/files.rs`: `records_are_read_by_the_template_that_was_in_force`.
