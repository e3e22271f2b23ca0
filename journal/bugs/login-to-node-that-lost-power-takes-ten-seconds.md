# A router waited 10 s for a store that was back after 4.5 s

- **Found by** an outside test under faults, run by a model, once, after a whole store had lost its power.
- **Cause.** The router had just sent a node the first message of a login, and the node's kernel had acknowledged it. The node came back and was elected, but knew nothing
  of that connection. The router had nothing more to send, so it was never told, and tried that node again only when the login timed out.
- **Fix.** A connection for the lease sends TCP keep-alives after 1 s of silence.
- **Test.** `TestNodeThatLosesPowerDuringALoginIsTriedAgainSoon`.
