# CREATE EXTENSION took half a minute in mid-move

- **Found by:** An outside test of DDL, run by a model.
- **How it showed:** With five tables moving, `CREATE EXTENSION btree_gist` took 30 s on a busy machine, and 1 s after the move. Other DDL waited behind it.
- **Cause:** Each of its script's 470 commands had the capture look at every moving table again.
- **Fix:** A script's commands on functions, operators and casts do not. The command that runs the script does, once, at its end. It now takes 5 s there.
- **Test:** `TestAnExtensionsScriptDoesNotReviewEveryTableForEachCommand`.
- **Cost:** None.
