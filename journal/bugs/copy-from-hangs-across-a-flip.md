# `COPY FROM` hung if a flip passed it

- **Found by:** `test/finds/core/id-given-twice-by-temporary-staging-table.py`, once, on saturated cores. The router's stacks showed it waiting for data that it had never asked for.
- **Cause:** An answer that a flip may have overtaken [gathers until its statement ends](function-streams-old-copy-after-flip.md). That also kept back the request for the rows.
- **Fix:** The request is sent in any case. It comes before the statement has read anything.
- **Test:** None forces it.
