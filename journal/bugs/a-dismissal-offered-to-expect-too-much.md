# A dismissal offered to expect too much, or too briefly

**Found by** an independent tester, in a browser.

**How it showed** The dialog for an attack that had ended had *Expect* ticked, even for memcached, and did not say that the routes would not return. Its row also replaced a standing one, with seven days and a lower ceiling.

**Cause** The dialog treated every attack as an open one, and did not read the rows that stand.

**Fix** *Expect* is ticked only while the flood is open. The row starts from the standing one's time and ceilings.

**Test** `crates/page/tests/dismissals.test.js`.
