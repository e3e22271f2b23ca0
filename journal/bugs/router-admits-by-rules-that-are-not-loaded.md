# A router admitted clients that `pg_hba.conf` rejects

- **Found by** the project's own records, and then by trying it.
- **How it showed.** With the four documented grants, a rejected address got in. It also did after an edit that was not loaded, and after a reload that failed on a misspelt `reject`.
- **Cause.** A router that could not read the file admitted everyone. Otherwise it read the disk at each login, and skipped bad lines.
- **Fix.** It reads the file once after each start or reload, and keeps its rules if the new file has an error. If it may not read it, or as a superuser finds it newer than the reload, it refuses other machines, and says what to do. `cleave init` names the grant.
- **Cost.** A fifth grant. An edit that is not loaded can keep other machines from a router that starts after it. Without a superuser, an edit before the first login after a reload is still taken for loaded.
- **Test.** `access/router-admits-by-rules-that-are-not-loaded.py`.
