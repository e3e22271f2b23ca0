# Orders that were shown an id failed on starved cores

- **Found by:** The project's own records: a split that ran 14 s behind failed 2 of 12,000 orders with no fault.
- **How it showed:** With a whole cluster of 12 nodes and 384 clients on three cores, the three blind checkouts failed 605 orders in a minute, with `40001` at `COMMIT`.
- **Cause:** Each refusal was logged with its reason. Of 665, 657 were tickets that others had stopped waiting for after 1 s, although no client paused: the cluster's own steps had used that second up. 212 of those had already come to commit. Seven were passed by a holder that had waited 0.5 s, and one had drawn twice.
- **Fix:** The wait for a ticket is at least 32 times what batches have lately needed to get ready, up to 5 s, and a holder's grows by half as much. No client has a part in that measure, so on a healthy cluster nothing changes. A ticket that has come to commit is waited for up to 5 s, unless it meets a lock or lacks a store.
- **Since:** A split on six cores ran 27 s behind and failed no order. Nor did one on a busy machine that was offered 2,000 a second, placed 1,500 and fell 12 s behind.
  On three cores, an earlier form of the fix still failed 117, most of them behind the holders of a cold start that took 25 s to clear. An order can outlast any bound, and then gets `40001`, as the manual says.
- **Test:** The transcripts `slow_stores_lengthen_a_tickets_time` and `a_ticket_that_commits_is_waited_for`.
- **Cost:** While the stores are that slow, an order that is left open holds its rows up for as much as 5 s.
- **What failed:** Having routers report the time of each rehearsal, and adding that to the ticket's. 221 orders still failed, since most of the time goes in waiting for a core, in the router and in the client.
