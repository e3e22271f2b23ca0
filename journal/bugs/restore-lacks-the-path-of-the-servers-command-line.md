# A restore lacked the path of the server's command line

- **Found by:** An outside test, by a model.
- **How it showed:** It stopped at a check whose function used a bare name.
- **Cause:** The server's `search_path` was read from its files alone.
- **Fix:** The backup asks a session that sets no path. If its role has one, it reads `postmaster.opts` too.
- **Test:** `backup/restore-lacks-the-path-of-the-servers-command-line.py`.
