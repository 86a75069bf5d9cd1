# A long prefix list never reached the controller

**Found by** a check of large answers on real processes, by a model.

**How it showed** With 450,000 prefixes of customers with long names, a controller with a policy for a customer mitigated nothing. Each route waited with "the prefix list has not been read". That `cluster.toml` had 9 MB, a seventh of its limit. A million prefixes with names of 30 letters would do the same.

**Cause** A reader took answers of up to 64 MiB, as large as the file may be. But the file names a customer once, and the answer does so for each prefix.

**Fix** The reader's limit is 32 times the file's, which is more than any list or roster can grow by.

**What did not work** On paper, pages: the list must be of one revision, so a reader would have to start over at each change, and the roster would need them too.

**Cost** Something that is no server, and that a reader is pointed at, can make it hold 2 GiB.

**Test** `a_prefix_list_reaches_a_reader_though_its_answer_is_larger_than_any_file`. On real processes, a roster of 100,000 routers (30 MB) reached six readers at once, and 200,000 prefixes with names of 128 letters a controller.
