# A control member stayed without a vote (K44)

- **Found by** a test on a busy machine, once.
- **How it showed.** One member had no vote for three minutes while the other two worked. That run left no cause. A member whose peers take 1.1 s to answer shows the same, without end.
- **Cause.** The steps of a join were given more time after each timeout, but the search for a working majority, which precedes each, always had 1 s.
- **Fix.** A search that most of the others answer too late counts as a timeout too, and searches stretch with the rest.
- **Test.** `TestAMemberGetsAVoteFromOthersThatAreSlowToAnswer`, which gives up after two minutes without the fix.
- **Cost.** A member that was cut off from the others can take up to 8 s to notice their return.
