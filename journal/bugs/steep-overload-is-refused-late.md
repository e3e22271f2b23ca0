# A steep overload is refused late (open)

- **Found by:** The project's own records (K73), tried with a proxy that delayed all traffic to the stores.
- **How it shows:** With three times the load that its pool could serve, a router refused nothing for about 10 s, and clients waited up to 7.8 s. It recovered within 2 s of the overload's end.
- **Cause:** A queue begins to shed only when it serves a client that came after it had stood for 3 s. The steeper the overload, the later that is.
- **Tried, and not yet kept:** Shedding when it serves any client that has waited 0.5 s, once it has stood for 3.5 s. The script's first refusal then came after 4.1 s and not 11.5.
  It could also refuse clients behind one long burst or failover, and has not met those tests.
- **Test:** `test/finds/sale/steep-overload-is-refused-late.py`, expected to fail by a race.
