# The token is logged if cleave's user may not hide it

- **Found by:** The project's own records.
- **Showed as:** An adopted server that logs statements writes the token down, while cleave's user has only the four grants.
- **Cause:** Only a superuser, or a role that was granted it, may set `log_parameter_max_length`.
- **Fix:** Until that user is a superuser, routers send the token in the spare bits of four `float8` NaNs, in binary, and `cleave.unmask` reads it back. A log shows `{NaN,NaN,NaN,NaN}`. The first write of the token is a `COPY`.
  Refusing such a server would stop clusters that run today. A key for each connection would be logged in its place, and be good while that lasts.
- **Test:** `test/finds/access/token-shows-in-log-without-superuser.py`
- **Cost:** One more function call wherever the token is sent to such a store.
