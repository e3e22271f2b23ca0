# Moves use up the databases connections

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Six following moves kept all 100 connections of a stock first store, so that nobody could log in.
- **Cause:** Each stream had eight workers whatever the server's size, and kept their connections for half an hour.
- **Fix:** The workers suit `max_connections`, an idle connection goes after 3 s, and `check` blocks a move that would take the streams past a third of a store's connections. Copies that run at once are not counted.
- **Test:** `operator/moves-use-up-the-databases-connections.py`
- **Cost:** A store with under 120 connections is copied by one worker. A flip's first drain opens its connections anew.
