# Long paths cut the archive command off

- **Found by** adding a few words to that command.
- **How it showed.** No log was archived, and the shell reported a syntax error.
- **Cause.** PostgreSQL 15 keeps 1,023 bytes of it, and it named the node's directory four times.
- **Fix.** It runs a file in that directory. The name has `pgbackrest` in it, or a backup refuses to start.
- **Test.** Every test of the archive.
