# A steep overload was refused late

- **Found by:** The project's own records (K73), tried with a proxy that delayed all traffic to the stores.
- **How it showed:** With three times the load that its pool could serve, a router refused nothing for about 10 s, and clients waited up to 7.8 s. It recovered within 2 s of the overload's end.
- **Cause:** A queue began to shed only when it served a client that came after it had stood for 3 s. The steeper the overload, the later that was.
- **Fix:** It sheds when it serves any client that has waited 0.5 s, once it has stood for 3.5 s.
- **Test:** None now, since [a queue that moves refuses nobody](steep-overload-waits-its-turn.md).
- **Cost:** Behind one burst that takes over 3.5 s to serve, newcomers are refused until it is through. Those of the burst keep their places.
