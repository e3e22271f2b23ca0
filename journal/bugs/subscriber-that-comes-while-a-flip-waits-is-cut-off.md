# A subscriber that came while a flip waited was cut off

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** it got no new slot, and no error.
- **Cause:** the slots were listed once, before the flip.
- **Fix:** the old owner lists them in the transaction that stops publishing. Each gets a copy of one hidden slot.
- **Test:** `test/finds/clients/subscriber-that-comes-while-a-flip-waits-is-cut-off.py`, and `clients/feed-changes-between-check-and-fence.py`, which stops the mover after its last check.
