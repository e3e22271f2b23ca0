# A sequence that was born in a flip was used up

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A partitioned table with a serial column was created in a moving group, and committed between a hand-over and its take-over. Every insert then got `2200H`.
- **Cause:** That DDL has no table to capture and locks no member, so it did not enter the group. The follower used up its copy of the sequence, and the hand-over had no value for it.
- **Fix:** DDL enters each moving group that it gives a member.
- **Test:** `TestAFlipWaitsForANewSequenceOfItsGroup`.
- **Cost:** Such DDL gets `40001` while a flip's fence is up.
