# A part of the drops passed for all

**Found by** an independent tester.

**How it showed** A cell's only collector was down for half of a flood. The report gave 4.0 GB of 11.8 as "known".

**Cause** It summed the known steps, and was null only if none was known. Steps that lacked at the end were not even in the list.

**Fix** The known steps must cover nine tenths of the attack's time, as a step needs nine tenths of the routers. Any lacking step would have been simpler, but one lost second would then blank an hour's attack.

**Test** `a_sum_of_bytes_without_any_run_of_its_steps_is_nearly_unchanged_or_unknown`.
