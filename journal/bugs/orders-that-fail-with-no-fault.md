# Orders that still get 40001 with no fault (N67, N70; open)

- **Found by:** The project's own records. Each now has a script, and one PostgreSQL places all those orders.

| Script in `test/finds` | Cause | Why it stays |
| --- | --- | --- |
| `sale/burst-of-holders-is-refused-after-a-split.py` | [A crowd](../crowds.md) of holders is refused after 1.3 s. Of 123 orders, 55 were. | The control is the other choice: none failed, and 72 of 128 took over 2 s, the slowest 6.6 s. No flip can drain such a queue within P5. Before any move, nobody is refused for that. |
| `hot/unqueued-writer-fails-an-open-order.py` | A direct client, stored code and an insert that runs at once wait only for PostgreSQL's own locks. | To take those for each open order is the convoy that deferral is there to avoid. Inserts that run could claim their keys in the queue, but only where the text shows them. That was not built. |
