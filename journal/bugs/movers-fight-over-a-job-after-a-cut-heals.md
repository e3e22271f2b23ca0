# Movers fight over a job after a cut heals

- **Found by:** An outside test.
- **How it showed:** Two movers broke each other's relay 41 times, and a flip took 22 s.
- **Cause:** TCP kept the returning mover from the control members for about as long as the cut had lasted. Meanwhile it took the stream back each time that it lost it.
- **Fix:** A connection to a control member is given up after 3 s without an acknowledgment. A mover whose lock has lapsed takes no stream back from another.
- **Test:** `record/movers-fight-over-a-job-after-a-cut-heals.py`.
