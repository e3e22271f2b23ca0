# A copy rested nine times as long as it had been held up

- **Found by:** A study of why CI fails by chance. `TestAnyTableArrivesByteForByteWhenConfined` holds a chunk while it writes, and on a slow machine the copy then stood idle past the test's minute.
- **Showed as:** After one chunk was held for 14 s, nothing was copied for over 30 s, though the clients had gone.
- **Cause:** The throttle took a chunk's wall time for work, and fixed its rest by the share of that moment.
- **Fix:** What is left of a rest is charged anew whenever the share rises, so it ends when the clients leave. During a rest the share rises by 2% in each window, which ends any rest within 24 s.
- **Rejected:** Both of the simpler ways give way too little when chunks are slow because the disk is full of work. At a share of a tenth, the part of the time that the copy works is, by calculation:

  | A chunk takes | 1 s | 3 s | 10 s |
  | --- | --- | --- | --- |
  | A rest of 3 s at most | 25% | 50% | 77% |
  | The share rises in a rest as in any calm window | about 50% | 70% | 90% |
  | **It rises by 2% a window** | 14% | 20% | 34% |

- **Cost:** It was 10% for all three.
- **Test:** `test/finds/moves/copy-rests-nine-times-as-long-as-it-was-held-up.py`, and `TestARestFollowsTheShare` for both directions.
