# An idle feed fed itself

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** a reader that takes messages got 1,000 of cleave's a second.
- **Cause:** each write that confirms a part of the stream is an event, which needs another.
- **Fix:** a stream that keeps up is confirmed ten times a second at most.
- **Test:** `test/finds/clients/idle-feed-feeds-itself.py`.
- **Cost:** an event can come 100 ms later.
