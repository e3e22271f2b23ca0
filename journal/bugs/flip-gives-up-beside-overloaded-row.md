# A flip gave up beside an overloaded row

- **Found by:** A load of locking checkouts at six times what their rows serve, run by a model.
- **The rest** is in [crowds](../crowds.md).
- **Test:** `test/finds/sale/flip-gives-up-beside-overloaded-row.py`.
