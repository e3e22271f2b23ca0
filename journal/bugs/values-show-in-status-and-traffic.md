# Values showed in status and traffic

- **Found by** an outside test of access, run by a model.
- **How it showed.** Constants written `N'...'`, `U&'...'` or `X'...'`.
- **Cause.** A statement's shape kept them, as its plan's key must.
- **Fix.** The shape hides them, and numbers such as `0x1F`.
- **Test.** `test/finds/access/values-show-in-status-and-traffic.py`.
