package state

import (
	"cleave/internal/base/fields"
	"cleave/internal/base/shortcut"
)

// These are all that a session may have while it runs the plain program. The rest, such as a pinned connection or a statement_timeout,
// needs a mechanism that the program lacks.
var (
	plainSession = fields.Allow[Session](
		"Shared", "PID", "Login", "Startup", "Options", "Settings", "Defaults", "Env", "Channels", "Off", "Tx", "Attempt", "Out", "killed",
		"UnseenCursors", "pins.opened", "pins.changed",
	)
	plainEnv = fields.Allow[Env](
		"SearchPath", "Path", "Role", "Isolation", "Encoding", "Reported", "Scope", "Reading",
		"Timeouts.IdleInTransaction", "Timeouts.Idle", "Timeouts.Lock", "Timeouts.ClientCheck",
	)
)

// IsPlain says whether the session, which is between transactions, has nothing that needs the general program.
func (s *Session) IsPlain() bool {
	return s.Off&shortcut.PlainProgram == 0 && s.Env.Isolation == "read committed" && len(s.Tx.Participants()) == 0 &&
		plainSession.Admits(s) && plainEnv.Admits(s.Env)
}
