# Check blocked a cascade beside a notification

- **Found by:** An outside trial of real applications, run by a model.
- **How it showed:** A delete that notifies and cascades to the group blocked the flip, and worked after `--force`.
- **Cause:** Every table of a notifying statement was recorded as unable to prepare.
- **Fix:** One that only a cascade reaches is not, unless its own triggers may notify.
- **Test:** `user/check-blocks-a-cascade-beside-a-notify.py`.
