# Orders took more than their preview named

**Found by** an independent tester, in a browser.

**How it showed** A diversion at a full budget took an open attack's route, with a green notice. A blackhole mistyped as a /16 hit three customers with no question. A release ended its prefix's manual orders and the proposals inside it, unnamed.

**Cause** Only a release had a preview, and the command and the page each filtered it.

**Fix** [One preview](../one-preview.md), worked out and worded by the server.

**Test** `server/src/api/preview/tests.rs`, `a_report_names_just_the_route_that_the_next_order_takes`, and `crates/page/tests/previews.test.js`.
