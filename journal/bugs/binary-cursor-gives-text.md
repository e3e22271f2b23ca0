# A `BINARY` cursor gave text

- **Found by** an outside test of SQL, run by a model.
- **How it showed.** A simple `FETCH` returned digits, which a client decoded as another number.
- **Cause.** The router sends it by the extended protocol, whose Bind chooses the format.
- **Fix.** It asks for binary then.
- **Left.** By reading, not for a cursor that dynamic SQL has declared.
- **Test.** `test/finds/sql/binary-cursor-gives-text.py`.
- **Cost.** None.
