# An order that waited through a step of a move ran with its old plan

- **Found by:** A sale with triggers and policies, at three times what its row could serve.
- **Showed as:** 209 orders got `40001`, "the router does not know yet that it enforces foreign key".
- **Cause:** They had been planned, and then waited in a hot row's line while `move` converted that key.
- **Fix:** A statement that has asked the queue for anything is planned again if the catalog has changed since.
- **Cost:** None.
- **Test:** `test/finds/hot/order-that-outwaits-a-move-has-an-old-plan.py`
