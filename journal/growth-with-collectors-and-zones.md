# Growth with collectors and zones

## The question

How do the samples that are served grow with collectors and zones, and what gives way first at 100,000 routers?

One machine holds three collectors of 2 million samples a second and their generators, and so cannot show it. Collectors share nothing but their servers, so the smallest cluster that reaches 100,000 routers has 21 collectors of 5,000 routers each, nine servers and two hubs.
