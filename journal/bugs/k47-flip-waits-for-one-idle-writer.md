# K47 flip waits for one idle writer

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A reversal waited for one idle transaction for as long as that lasted. On an overloaded machine a flip backed off until its
  command was ended.
- **Cause:** A flip had no way to give up.
- **Fix:** A flip is refused, with the reason, after 30 s behind the same writers, after 50 attempts, or after 5 min in which no drain was quick
  enough. It still waits for a backlog and for a store that is down.
- **Test:** `test/finds/moves/k47-flip-waits-for-one-idle-writer.py`, and the transcripts `idle_writer.txt` and `slow_drains.txt`.
- **Cost:** A flip behind a transaction of over 30 s has to be asked for again.
