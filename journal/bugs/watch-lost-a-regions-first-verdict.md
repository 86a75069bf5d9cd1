# `watch` lost the verdict with which a region starts

- **Found by** a test of the project.
- **It showed** as one failure of the test below, on a loaded machine. The cause is by reading.
- **Cause.** If a zone's server was heard before a hub, the other zones' regions counted as new. Their older verdicts were then dropped if later ones existed by the time they were read.
- **Fix.** A region whose latest verdict is older than the start does not count as new.
- **Test.** `watch_goes_from_a_hub_to_a_zone_and_back_and_prints_each_verdict_once`, which meets it only by chance.
