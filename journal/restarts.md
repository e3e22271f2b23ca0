# Restarts and cuts that no client should feel

## A router that is stopped

It closed its listener and cut every idle client off. A pool finds that out with its next statement, so 12 enqueues of a job queue failed with `57P01`.

| Option | Verdict |
| --- | --- |
| Close each session between two transactions | What it did. The protocol has no way to ask a client to leave, so a statement can always cross the goodbye. |
| Close the listener, and serve on | Cancel requests and other routers use that address too. |
| Take logins to the end | A pool with a list of hosts would retire its connections onto the same router. |
| **Fail `/readyz`, take logins for 5 s, then refuse them with `57P03`, and serve on for `drain`** | Chosen. A balancer has 5 s to notice, and libpq, pgx and JDBC try the next host after that code. It ends early once the last client has gone. |

It does not wait while no other router is ready, since refusing logins would then be an outage. That also covers stopping a whole cluster, and an upgrade of format. `SIGINT` skips the wait, as in PostgreSQL, and `dev stop` sends it.

## A router that is cut off

It already failed its clients' work after 1.3 s without an answer from any server. Now `/readyz` and the login say so too.

In a zone that is cut off, its own node still answered. Taking a lapsed lease for the sign would turn every router away whenever the first store is down, while other stores serve.
So a store is in reach if half of its machines accept or refuse a connection. A paused or stopped server passes that test, and only the network fails it.
Cut off with the primary, under one writer, it turned in 1.57-1.61 s (three runs).

A router with no work reads its stores every 3 s. `/readyz` has it read at once, without taking a lease, so the answer turns about 1.3 s after the first probe that follows the cut.

## A slow statement

A join's plan was kept under its whole text, so a `traceparent`, which differs each time, had it compiled each time, and the rewritten statement lost the comment.
Comments are now split off before the plan is looked up, and follow each fetch and the final statement.

With `log_slow`, the places that can wait add their time to the statement's trace. Without it each costs one test of a pointer. Reads that are sent in one pipeline are not traced.

## An RSA-PSS key

Such a certificate needs the signature schemes `rsa_pss_pss_*`, which Go's TLS lacks, and the scheme is part of the handshake's transcript, so no signer can stand in.
Serving a self-signed certificate in its place would fail each client that verifies. So the router refuses to start, and says why.
