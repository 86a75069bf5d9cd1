# A stream that fell behind while it had no lease then read clear on old ones

**Found by** an independent test of the readers, run by a model.

**How it showed** `watch` began while all was unknown, its link grew 4 s slow, and it showed clear for 4 s into an alarm. The controller and the page share the rule.

**Cause** Stamps with no lease were ignored, so the first with a lease set the floor 4 s late. The reader's right clock was then pulled back to it.

**Fix** Until the first lease, stamps are followed apart. They show the lag, so the reader leaves a stream that is 500 ms behind, and the lag widens the band in which its own clock is believed.

**What did not work** Raising the floor by those stamps would leave a stream unknown for good after a server's clock was an hour ahead, which a shared case forbids.

**Cost** None.

**Test** The shared case "nor one whose stream fell behind while it had no lease".
