# L302: A node whose disk hung left listings and changes unanswered for 110 s

Found by: a tester, from a lead of the sweep of 0.8.0.

**Showed.** With one follower's data folder frozen, that node answered no listing or change for 100 s, and `backup` blamed the catalog after 130 s.

**Cause.** The catalog's copy is saved on its loop, and so are the timers that end a request after 8 s.

**Fix.** `CatalogRunner` looks at the loop each second from outside. Once it has been stuck for 15 s, or has failed, every waiting request gets a 503 that names the cause. One that had not been sent by then is never sent.

**Test.** `HungCatalogTest`.

**Cost.** The first requests of a hang still wait for up to 16 s, since a slow disk may need that long.
