# The token showed in a message to a client

- **Found by:** An outside test of access, run by a model.
- **Showed as:** A deferred trigger turned `debug_print_plan` on, and the plan of the router's next call had the token.
- **Cause:** The router does not read settings back after deferred triggers.
- **Fix:** It turns off the two settings that print parameters whenever it has fired those.
- **Test:** `test/finds/access/token-shows-in-client-message.py`
- **Cost:** None.
