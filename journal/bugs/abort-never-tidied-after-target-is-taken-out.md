# An abort was never tidied up once its target was taken out

One of the two causes in [a store that held nothing could not be taken out](store-is-not-taken-out.md), which has the finder, the fix and the test.
