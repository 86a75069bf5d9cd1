# The first example of `guards` took a customer's protection away

**Found by** an independent test of the manual, run by a model.

**How it showed** It proposed a list from the table alone, and then replaced the list in use with it.

**Cause** The example left out `--prefixes`. The update named only the first 12 prefixes that it removed.

**Fix** The example gives the list in use. An update, and `apply`, name every prefix that they remove.

**What did not work** Nothing else was tried.

**Cost** A long line when many go.

**Test** `an_update_names_every_prefix_that_it_leaves_unprotected`.
