# Changing the stores and the secret of a running cluster

## The problem

A process read its file once. Adding a store restarted every router, which disconnects its clients, and the secret could not be changed at all.

## Stores

Some twenty places sized a slice by the number of stores, several on the path of a point read.

| Option | Verdict |
| --- | --- |
| A second router in the same process, for new clients | Old sessions would never see the new store. |
| Room for a fixed number of stores | Every session would pay for all of them. |
| **State made on first use, and numbers that are never used twice** | Chosen. A lookup is one atomic load more than before. |

Processes poll the file, since whoever can copy it could signal them too, and would forget one. That is safe because an edit alone takes nothing away: a store leaves only when it is also off the roll.
A store's number now differs between routers, so the process ids in `pg_stat_activity` go by its place in the file.

## The secret

No two processes switch at the same moment, so it takes three steps: accept the new, use the new, drop the old. Each credential had its own obstacle.

| Credential | Obstacle | Rejected | Chosen |
| --- | --- | --- | --- |
| The system user's password | A role has only one. | A second role, which every check of ownership and every comparison of roles would have to know. Asking first which one works, which races with the change. | A login tries the older and then the newer. |
| The token | It also signed settings that last as long as a connection. | Keeping it for ever, which would leave the old secret able to pose as a router. | Stores accept two, and sign with a key of their own. |
| A node's trust in routers | OpenSSL looks a self-signed certificate up by its name. | Another name for each secret, which would break a rolling upgrade. | Routers show one that it has signed. |
| etcd's trust | It is read at the start. | Signing the new with the old, which revokes nothing. | The members rejoin in turn. |

In `secret-is-rotated.py` and `store-joins-and-leaves.py`, on two cores, about 2,000 and 1,800 orders across two stores had no error (one run each).
