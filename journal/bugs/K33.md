# One password opened the metrics and the dashboard, and loopback had none

- **Found by** the project's own records.
- **How it showed.** Prometheus's password, which it sends without checking a certificate, also opened the dashboard and its keys of real rows. On loopback any user of the machine could read those.
- **Cause.** One guard served every page.
- **Fix.** `/metrics` has a password of its own. On loopback the other pages ask for theirs unless the kernel says that the client's socket is root's or the process's own user's.
- **Test.** `TestOnlyTheMetricsAreOpenToOtherUsersOfTheMachine`, and `test/e2e/access_test.go`.
- **Cost.** Someone who reaches a loopback dashboard through SSH as another user must give the password.
