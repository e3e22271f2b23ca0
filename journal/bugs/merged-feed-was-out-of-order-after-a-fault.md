# A merged feed was out of order after a fault

- **Found by:** Comparing a feed's order with the hot row's, over 17,000 orders while coordinators and routers were paused and killed. No release had it.
- **How it showed:** A feed of the orders' store got ids that were drawn under the hot row out of order.
- **Cause:** Two. A batch is decided while the one before is still prepared, and barriers and coordinators finished a late one and those behind it in any order.
  And a careful batch passed its barriers before it had its rows, so it could finish ahead of whoever had them in between. A query meets a barrier of its own, and a feed none.
- **Fix:** A batch with a published share has a ranked serial, so whoever finishes it keeps the order of the decisions. A careful one passes that store's barrier again once it has its rows.
- **Test:** `test/finds/hot/merged-feed-is-out-of-order-after-a-late-batch.py`, for the first cause.
