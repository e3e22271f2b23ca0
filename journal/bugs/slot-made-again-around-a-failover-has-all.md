# A slot that was made again around a failover was said to have all

- **Found by:** a reading of the code, by a model, and then reproduced.
- **Showed as:** its reader lacked events, and `cleave feeds` said that it had all.
- **Cause:** `cleave.slots` noted where a slot began only when its name was new. A slot that was gone and back between two looks kept the old note.
- **Fix:** the note is renewed for a slot that begins after the last primary's had been read, or that lacks the mark which the flip left in its statistics.
- **Test:** `test/finds/clients/slot-made-again-around-a-failover-has-all.py`.
- **Cost:** if the same node is elected again, a slot that was read far within the last second can be taken for lost.
