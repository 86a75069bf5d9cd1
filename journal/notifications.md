# Telling people

## The problem

A carrier's engineer, played by a model, could reach Slack or PagerDuty only through Alertmanager or a script of their own. A plain webhook gets every verdict, so a campaign on 3,000 hosts would have been thousands of messages.

## Decisions

**It shares nothing with the plan.** The first design made each service an output, beside Alertmanager. That would have reused the retries, but put a campaign's sorting and the services' state on the thread that decides routes.
So notifications have their own thread, their own streams and their own file. The price is a second pair of streams, which was not measured. A test has a service that never answers, and the route and all other messages still arrive.

**A first message waits 2 s.** Without that, the first eight victims of a campaign each get a message before anyone knows of the rest. In a storm of 3,000 hosts all are recorded in about a second, and a real controller sent one message for them.

**A campaign must hide nothing.** Alertmanager's groups had taught that: a group that was already firing hid a far larger flood. So a flood of twice the size of any before it leaves the campaign, and smaller newcomers are reported when it closes.
Unconfirmed floods are summed up apart, or one liar could keep a campaign open and put every real attack into it.

| case, in virtual time | messages |
|---|---|
| 3,000 attacks at once, and their ends | 2 |
| A flood that hops every 15 s for an hour | 23 |

**A campaign's members are not saved.** With 100,000 of them, each message would rewrite megabytes. After a restart, they are the open floods that had begun by the campaign's last member.

**No client libraries for the services.** Each is one POST of a few fields. Mail is `lettre`, and templates are `minijinja`, which escapes values as JSON.

## What a review found

An independent review, run by a model, found four bugs.

| bug | fix, and the option not taken |
|---|---|
| An error page echoed the secret URL into the log and `/v1/diversions`. | Only a few known reasons are quoted. Redacting would have kept more, but an echo can be cut or encoded in any way. The webhook and Alertmanager outputs never read an answer's text. |
| One refused recipient lost the mail for all. | A refused mail is sent again to those whom the server accepts. `lettre`'s partial mode alone would have hidden a misspelt address for ever. |
| A customer's name could add a field to a form. | Values are percent-encoded, once. |
| A flood on whole links ranked as 0 bit/s, so a campaign of nine small attacks hid it. | It ranks first. Giving it the largest size would have kept every later flood from standing out. |

## What the services' documents asked for

No real service was tried. The mocks hold the messages to these.

| source | what follows from it |
|---|---|
| PagerDuty's `developer-docs`, on the Events API v2 | 400 is not retried, but 429 and 5xx are. A trigger on an open alert only adds a log entry, so the severity is part of the `dedup_key` |
| Microsoft's `msteams-docs`, on incoming webhooks | An Adaptive Card in `attachments`, 28 KB at most, and 100 messages an hour. Connectors report throttling in the body of a 200 |
| Microsoft's page on text in Adaptive Cards | A `RichTextBlock` reads no Markdown, so a customer's name stays text |
| Slack's pages on rate limits and text objects | One message a second, and 3,000 characters in a text |

## Two controllers

Each sent every message. A lock in the ledger would have put an order on each message's path. Instead a controller's report has a digest of each `[notify]` table, and how many messages wait.
The younger of two keeps its messages unsent, and drops one after three further reports of the older with nothing waiting. A failure then repeats a few messages, and loses none.
