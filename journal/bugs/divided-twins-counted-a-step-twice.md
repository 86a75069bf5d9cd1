# Divided twins counted a step twice

**Found by** an independent tester.

**How it showed** When twins' routers were divided between them, the step of the change was stored at up to 1.75 times the truth.

**Cause** Each collector's open step held all the routers' samples up to the change, and was stated as that of its remaining routers.

**Fix** A collector that loses a busy router gives up its open steps. That step is then not known, also when a busy router is merely removed.

**Test** `no_step_counts_a_router_twice_when_twins_divide_their_routers`.
