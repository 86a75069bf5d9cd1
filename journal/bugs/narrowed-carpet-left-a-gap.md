# A carpet that narrowed to a thin flood left it with no name for seconds

**Found by** a search of generated carpets, run by a model.

**How it showed** A carpet of 2 million packets a second stopped, and 20,000 to 120,000 went on to one host or /24. In most of 96 such scenes some victim was under no attack, often for 2 to 9 s. 0.6.0 had promised otherwise.

**Cause** A carpet ended 2 s after it had released the part, however many samples the part still lacked. If the part was under the carpet's own lasting rate, it was not even released first. Thin samples were reviewed together only every 9.6 s.

**Fix** A carpet keeps each router's latest samples that no narrower flood has taken. Its end waits for up to 14.4 s while those have half of a host's limit, beyond what is usual or explained. After its rate has halved, its samples are reviewed together each time.

**What did not work** We first asked the keys of the released parts whether they were close to a name. That left most of the gaps: a key needs samples of its own to say so, and a judge is sent those later still. A wait of 9.6 s left gaps of up to 5 s, since the part's window only begins with its release.

**Cost** A carpet that eases to between half of a host's floor and half of its own stays open 12 s longer. So does one with no baseline over a service of its class. Their ends have the same dates.

**Test** `so_has_a_flood_that_is_left_of_it_and_takes_seconds_to_name`.
