# The fault harness made few flips, and ended early (K85, K50)

- **Found by** audits of the harness on busy machines.
- **How it showed.** Half of its moves were refused, and no failed command failed the run. Two runs ended when a healthy router was blamed for a probe that timed out, and one when no router reached a crash point.
- **Cause.** Its direct writers came back after 2 s, which a slow check outlasted. With no group moved, no cut was ever taken. All probes of readiness ran in turn under one limit of 2 s, so the blame fell on whichever came as that ran out. A fault "in a flip" was timed from the command's start, and waited for one only 5 s.
- **Fix.** The writers stay away until the move has left its check. A command that fails with no fault, or for a direct client, fails the run. A round that is aimed at a flip waits until a store shows a hold. Probes run at once, and get longer after a timeout.
- **One more.** A muted router once stalled all checkouts for 3.3 s. The round before had killed the other router, and no client had yet gone back to it. Clients are now recalled after each round.
- **Test.** `TestOnlyAFaultExcusesAFailedCommand`, and `TestChaos`. The early ends were not reproduced: their causes are from reading.
- **Cost.** None.
