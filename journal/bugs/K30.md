# The token is logged if cleave's user may not hide it (open)

- **Found by:** The project's own records.
- **Showed as:** An adopted server that logs statements writes the token down, while cleave's user has only the four grants.
- **Cause:** Only a superuser, or a role that was granted it, may set `log_parameter_max_length`.
- **Fix:** None. Refusing such a server would stop clusters that run today. Where cleave may, it now hides parameters from `auto_explain` too.
- **Test:** `test/finds/access/token-shows-in-log-without-superuser.py`, which is expected to fail
- **Cost:** None.
