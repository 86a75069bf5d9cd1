# One server could hang a hub's change, or hide a chart

**Found by** an independent test, run by a model.

**How it showed** A server froze just before `prefixes add`, which hung for minutes. A server that had been down during an attack gave both hubs an empty chart. Readers that held all of a zone's streams locked a restarted hub out.

**Cause** The hub waited for one server as long as any answered, and took the first chart. Its stream counted as a reader's.

**Fix** The hub leaves a server that misses its reads while others answer, and takes the fullest chart. Its stream may use the places that are kept for controllers.

**What did not work** On paper, a timeout for each server: a large change rightly takes minutes.

**Cost** Each server is asked for a chart.

**Test** `a_change_passes_a_server_that_stands_still`, `a_chart_comes_from_a_server_that_has_it` and `crowds_lock_out_neither_probes_nor_a_controller_and_take_bounded_memory`.
