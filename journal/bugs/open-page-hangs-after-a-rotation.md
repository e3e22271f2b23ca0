# An open page took its server for dead after `rotate-secret`

- **Found by:** Its first test in a browser.
- **Showed as:** "Does not answer (signal timed out)", for good.
- **Cause:** The browser held each request behind its prompt for a password, until the script gave that up.
- **Fix:** A script's request gets its `401` with no challenge, and the page says to load it again with the new password.
- **Cost:** None.
- **Test:** `TestAnOpenPageOverHTTPSFollowsAMoveAndARotation`.
