# A tab gave orders with an operator's token that nobody could see

**Found by** an independent test, run by a model. After signing in with such a token, anybody at the tab could order with an empty field. With a provisioner's token the page said "Connecting…" for good.

**Cause.** An empty field stood for the token that the page reads with, and nothing forgot that one. Only a 401 brought the prompt back, and a wrong role gets 403.

**Fix.** An order carries only the token that is entered for it, or none, as behind a proxy that signs people in. The header has *Sign out*. A 403 to a read asks for another token.

**Test.** "the token that the page reads with gives no order, and can be forgotten" and "a token that may not read is refused, and another is asked for".
