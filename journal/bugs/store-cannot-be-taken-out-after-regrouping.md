# A store could not be taken out after a regrouping

One of the two causes in [a store that held nothing could not be taken out](store-is-not-taken-out.md), which has the finder, the fix and the test.
