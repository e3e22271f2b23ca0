# A release missed a borrowed type after a comment

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** Every insert failed afterwards.
- **Cause:** [The first fix](release-breaks-triggers-that-borrow-a-type.md) knew neither comments nor `CAST`.
- **Fix:** It knows both.
- **Test:** `teams/release-misses-a-borrowed-type-after-a-comment.py`. The tester's form also wanted a direct insert to work, but a direct client is refused another store's row type before any release.
- **Cost:** None.
