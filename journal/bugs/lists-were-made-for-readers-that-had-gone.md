# Lists were made for readers that had gone

**Found by** an independent tester.

**How it showed** With 10,000 open attacks, forty readers asked a server on one core for the list, and asked again after 1.5 s with no answer, as the page does. Soon nobody got one, and the server answered no list for long after they had all gone.

**Cause** Each request made its own list, in a queue with no bound. A connection may close its sending half and still be answered, so no request ended with its client.

**Fix** [Requests share a list](../one-answer-for-a-crowd.md), and a `GET` that has taken a second is dropped once its client has stopped sending. The forty now got 527 lists in 20 s and gave up 12 times, and the next request after them was answered at once.

**Cost** A probe that closes its sending half gets 503 for an answer that takes over a second.

**Tests** `a_read_is_given_up_once_its_client_has_gone_and_a_change_never`, `a_crowd_shares_a_few_rounds_a_second_and_no_answer_is_older_than_its_request`.
