# A statement that executed itself ended the router

- **Found by** an outside test, run by a model.
- **How it showed.** Parse of `EXECUTE q` as `q`, and a Describe, overflowed the stack.
- **Cause.** Two functions called each other without a bound. To run it, one level was expanded, and the store got an `EXECUTE` of a name that it lacks.
- **Fix.** Both follow the chain in a loop. Running one that does not end gives `54001`.
- **Cost.** A chain of more than 200 is refused.
- **Test.** `clients/statement-that-executes-itself-ends-the-router.py`, and `TestRandomMessagesEndNoSession`.
