# The wall and its lists could not be read in a campaign

Independent testers found these in Chromium, on real clusters of 0.8.0. `crates/page/tests/wall.test.js` has a test for each. All of those fail without the fixes.

| how it showed | cause | fix |
|---|---|---|
| With seven attacks and one unconfirmed flood, the tiles were 0 to 6 px high | The three lists could take 125% of the height, and the tiles had no least height | The tiles keep 7.5 em a row, up to half of the screen. The lists share the rest by weight, and none is taller than its rows |
| 10.12.5.80 broke into "10.12.5.8" and "0" | `overflow-wrap: anywhere` on every cell let a table squeeze any column to one letter | Only columns of typed text may break inside a word. A fact with a long word takes a whole row |
| A printed report had no column headings | A4 is narrower than 800 px, so it got the phone's cards, and tables had no `thead` | The cards are for screens only, and tables have a `thead` |
| "All traffic" headed the attacks | The section's id was that of a form | Its own id, and a heading for the attacks |
| On a phone, the skip and the low tiles led to the middle of their target | `focus()` centres a tall element | One function focuses an element and shows its top. Paging uses it too |
| Back returned to a search's first page | The page's number was not in the history | It is in the entry's state |
| After a campaign, a customer's filter hid the next attack | A filter outlived its rows | It goes with the last of them |
| `customer:NAME queued` and a router's name found nothing | All that followed `customer:` was the name | The longest listed name that fits is meant, and the rest are words |
| 300 small claims hid a large unconfirmed flood | A search showed one page of 100, newest first | It has pages, and shows each router's largest first |

## Wrong answers on the same screens

| how it showed | fix |
|---|---|
| One router's claim of 80 Gbit/s put its customer on top, with no mark | Customers rank by the sure size, and each size is marked if it is a quarter above that. *Routers* names a router that shows over twice a flood's sure size |
| A flood through two regions had both regions' size, one region's vectors, ports, start and notes, and counted twice | The facts and the customers' list go by the flood's row |
| Renewing expected traffic of 300 days and 1.5 Mbit/s gave 7 days and 2 Mbit/s | The form starts from the row as it stands |
| After a sign-out, Back showed live data in a tab that had been away | A broadcast reaches only tabs that are listening. Now a sign-out changes a stored item, which each tab compares when it is shown |

## What stays

A tab at another server's address stays signed in. Browsers keep each origin's storage apart, and partition a frame's storage by the page around it, so no script of one address can reach the other's tab. Only state at the servers could, and a token is shared by many screens. Revoking the token ends all tabs.
