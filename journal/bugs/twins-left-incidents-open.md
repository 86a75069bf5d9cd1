# Twins left incidents open

**Found by** an independent tester.

**How it showed** Nine incidents that the younger controller had opened during the older's cut never ended. After a lost folder, each twin waited for the other to resolve. A twin that started late ended one incident under two names.

**Cause** The younger left every end to the older, which had never had those incidents. An adopted incident was reported like one's own. A late twin named an incident after the first attack that it saw.

**Fix** A notifier ends what it has told alone, and the older adopts that if the younger dies. Reports say what is only adopted. A new incident takes the name that a twin has for its flood.

**Test** The last three tests of `notify/tests/twins.rs`.
