# An insert into an unlogged GiST index never ended after a clean restart

- **Found by:** a model that read PostgreSQL's start-up, to see whether unlogged files could be carried to another node. It then reproduced it on a store of one node.
- **How it showed:** After `SIGTERM` and a start, an insert of 2,000 rows into a table of 50,000 was still running when the script gave up, 30 s later.
- **Cause:** Such an index stamps its pages from a counter, which PostgreSQL resets at every recovery, and a node always starts with one. A child then seems to have been split since its parent was read, however often that is read again.
- **Fix:** Before the files are kept, every page gets the stamps of a freshly built index, and its checksum again. A page whose checksum was wrong is left alone.
- **Test:** `TestUnloggedRowsOutliveTheirPrimary` in `internal/node`.
- **Cost:** One pass over each such index at a clean restart.
