# A server that had missed a dead controller's reports was believed

**Found by** a review of an earlier fix, by a model.

**How it showed** The command and the page listed older routes, or none, while the router had them.

**Cause** Both took one server's answer, and a server cannot know what it has missed.

**Fix** Both take each controller's newest report of all the servers'. The page asks the others only while a controller is down or missing.

**What did not work** Nothing else was tried.

**Cost** The command reads the list from every server, and waits up to 2 s for one that hangs. One server's API still gives only what it has heard.

**Test** `the_command_lists_a_dead_controllers_routes_that_its_first_server_has_missed`, and the page's "of a controller that is down, the newest report that any server has is shown".
