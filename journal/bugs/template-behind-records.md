# Templates behind records were never learned

**Found by** an independent test of the exports, run by a model.

**How it showed.** An exporter that adds its templates to the datagram that it is filling read unknown for good, and its floods were missed. 0.4.0 read it.

**Cause.** A datagram that belonged to no session was refused whole if its first set held records. RFC 3954 and RFC 7011 allow sets in any order.

**Fix.** It is refused only if all its sets hold records. Otherwise it begins a session.

**Cost.** The headers of such a datagram's sets are read once more.

**Test.** `templates_behind_records_begin_a_session` in `crates/flow/tests/all/sessions.rs`.
