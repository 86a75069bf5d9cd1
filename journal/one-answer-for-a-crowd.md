# One answer for a crowd

## The problem

With 10,000 open attacks and as many routes, the operators' page loads two lists of 8.8 and 2.9 MB. Each request made its own, in one queue with no bound. Forty pages that loaded at once waited 3 to 12 s, and gave up after 1.5 s. The server went on working for those that had left, so then nobody got an answer.

## The design

Requests for the same list join a **round** that has not begun. So no answer is older than its request, and a list is still never behind a verdict that was shown before it was asked for. A round is compressed once, and its bytes count once against the API's memory.
