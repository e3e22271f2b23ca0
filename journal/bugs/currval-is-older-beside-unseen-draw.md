# currval was older beside a draw that the router did not see

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** A statement got the value from before its own dynamic SQL, computed name or temporary serial had drawn.
- **Cause.** The router wrote its own value in unless the statement named the sequence.
- **Fix.** It leaves such calls to the store, unless the statement inserts one plain row or the sequence is in another store. A cursor may not call either function.
- **Test.** `test/finds/hot/currval-is-older-beside-unseen-draw.py`.
- **Cost.** The store knows only what the transaction has drawn there, so some of these statements get 0A000.
