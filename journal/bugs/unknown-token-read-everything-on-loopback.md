# On loopback, an unknown or revoked token read everything

**Found by** the list of known issues of 0.8.0.

**How it showed.** A customer whose token was revoked read all customers' attacks from then on.

**Cause.** A token that matched nothing was treated as no token, and on loopback reading needs none.

**Fix.** A token that is shown must be known. Otherwise the answer is 401, or 503 from a server that has yet to fetch the tokens. A
request with no token still reads on loopback, as the manual says.

**Test.** `a_token_that_is_shown_grants_nothing_unless_it_is_known_to_count`.
