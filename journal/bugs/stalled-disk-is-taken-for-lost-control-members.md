# A stalled disk was taken for lost control members

- **Found by:** An outside test, whose disk stalled by chance.
- **Showed as:** Commands failed after 10 s with "the control members do not answer; start a majority of them", while all three were running.
- **Cause:** A call had 10 s, and each attempt 1 s. So a write that took over a second could never succeed.
- **Fix:** Attempts double in length, up to 8 s, each time that every member has missed one. After 10 s a call goes on, for up to two minutes, while a majority still lists its members from memory.
- **Cost:** Members that all run, but cannot reach each other, keep a command for those two minutes.
- **Test:** `test/finds/core/stalled-disk-is-taken-for-lost-control-members.py` freezes their file system.
