# A prepared time constant followed later settings

- **Found by** an outside test of clients, run by a model.
- **How it showed.** It changed after `SET TimeZone`.
- **Cause.** A store parsed the text again.
- **Fix.** When those settings first differ, the router reads each time constant under the old ones and writes it out exactly. A write whose settings change between Bind and Execute is refused.
- **Test.** `test/finds/clients/prepared-time-constant-follows-later-settings.py`, and "prepared constants" in `TestSessionsKeepTheirOwnState`.
- **Also.** Refusing the statement was rejected, since applications that set a zone for each request would fail.
