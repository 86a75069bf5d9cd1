# A command outlived a killed controller

**Found by** an independent test of the controller, run by a model.

**How it showed** A slow `divert` ran on beside the standby's runs, and undid a later release.

**Cause** Only the controller's own code killed a run.

**Fix** A shell waits in each run's process group, on a pipe from the controller. When the pipe closes it kills the group.

**What did not work** I weighed the kernel's parent-death signal. It reaches the script, but not the `curl` that the script has started.

**Cost** One more process for each run, started after the run itself, and `/bin/sh` must exist. Not measured. A controller that dies between those two starts still leaves the run.

**Test** `a_run_and_its_children_die_with_a_controller_that_is_killed`.
