# Mail greeted with a short host name

**Found by.** An independent test, run by a model.

**How it showed.** A server that wants a full name in EHLO refused every mail.

**Cause.** The library's default is the host name as it is.

**Fix.** A host whose name has no dot gives its address.

**Cost.** None.

**Test.** `a_host_with_a_short_name_greets_with_its_address`.
