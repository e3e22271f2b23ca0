# The dashboard misled in an outage

- **Found by:** an outside test in a browser, run by a model.
- **Showed as:** it blamed a flip for an outage's errors, forgot owners without the control members, showed unknown figures as none, hid its notice and a store's state off the screen, and repeated a raw dial error.
- **Cause:** each part took "no answer" for "nothing".
- **Fix:** a router ties no error to a flip while a store is down. The last known owners come from any one control member. The page says "unknown", keeps its notice in view, and stacks the stores in a narrow window.
- **Test:** `TestTheDashboardInABrowser`, and `test/finds/operator/outage-is-blamed-on-a-flip.py`. The two changes of layout have no test.
