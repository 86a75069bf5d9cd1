# A reload to another receiver stranded the routes at the first

**Found by** an independent test of the controller, run by a model.

**How it showed** An output's `socket` was changed with a blackhole in force. The old router kept it.

**Cause** Only the name and the neighbor were compared.

**Fix** Each route is saved with a digest of its receiver, and rules that change that are refused until the output is drained. `give_up` names an output whose receiver is gone.

**What did not work** Nothing else was tried.

**Cost** Changing a command's `args`, or a secret in a URL, now needs a drain or `give_up`. A route that 0.4 saved is taken to be at the receiver of the first start.

**Test** `an_output_with_routes_leads_elsewhere_only_once_its_receiver_is_given_up`.
