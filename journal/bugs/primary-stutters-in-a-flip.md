# A primary that stutters in a flip leaves P5 no slack

- **Found by:** a fault run, by a model.
- **Showed as:** three of 2,888 orders took 2.01 s.
- **Cause:** a waking renews the leases, so the promotion comes after 1.3 s. The rest was not traced.
- **Fix:** none yet. See [slow nodes](../slow-node.md#a-primary-that-is-lost-at-peak-load).
- **Test:** `test/finds/sale/primary-stutters-in-a-flip.py`.
