# Bugs of moves that are still open

Each has a script in `test/finds/moves` that is expected to fail.

| Script | What was considered |
| --- | --- |
| `direct-copy-of-old-store-is-silently-empty` (K1) | A bare `COPY TO` plans nothing and fires nothing. Row security would turn it into a query, which the seal refuses, but not for a superuser, and clients would see it in the first store's catalog. |
| `direct-setval-in-old-store-is-lost` (K2) | `setval` checks only a privilege and the range. Changing either in a placeholder shows in the catalog, and a superuser passes the first. |
| `index-build-never-ends-beside-frequent-ddl` (K46) | DDL that waits for the build holds its lock in the owner, and the application behind it. A concurrent build blocks DDL just the same. |
| `flip-rolls-back-slow-writers` (K64) | A writer that outlasts the 2 s can be neither waited for nor carried over. |
| `unlogged-sequence-fails-after-failover` (K72) | A standby keeps the sequence's initial page in its buffers, and the promotion copies the empty file. Waiting for the checkpoint would lengthen every failover. |

None of these was built: each was judged by reading.
