# Customers' tokens

A customer may read its own attacks and traffic by the usual paths. No answer may name a router, another customer or another customer's attack, at a server or at a hub.

| option | for | against |
|---|---|---|
| Each handler checks the caller and removes fields | No extra request | Twelve handlers in two programs. Each field that is added later leaks until somebody removes it |
| A filter on each answer's JSON | One place | It cannot mend paging, or add an attack's mitigation |
| **A portal before the router, which makes its own requests and copies listed fields** | One file for servers and hubs. New paths and fields are hidden by default | One attack costs three inner requests |

The options were argued, and only the portal was built. Reading the handlers showed four leaks that a check of `attack.customer` would have left:

- A search's `next` is the last row that it looked at, which can be another customer's attack. The portal reads on to a whole page, and gives its own last row.
- Searches ignore case, and `acme` and `ACME` can be two customers. The portal compares exactly.
- A hub passes its caller's token to the zones, which refuse a customer the diversions. The portal's requests go with the hub's own token.
- A carpet can surround another customer's prefix, whose headers would be in its pcap. Servers now drop those as they arrive.

The test walks every operation in the OpenAPI document, so a new path is tested without being named.

Reports are put together by the command and by the page, from the portal's answers. A `/v1/report` would have had that logic once. But customers may have no further path, and a month of attacks would not be read within one request's time.
