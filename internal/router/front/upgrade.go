package front

import (
	"cleave/internal/base/shortcut"
	"cleave/internal/router/state"
)

// forgoInUpgrade turns the newer shortcuts off, if older routers may be at work.
func (s *session) forgoInUpgrade() {
	if s.Stores.Upgrading() {
		s.forgone = shortcut.Newer &^ s.Off
		s.Off |= s.forgone
	}
}

// resumeAfterUpgrade turns them on again, between two transactions.
func (s *session) resumeAfterUpgrade() {
	if s.Tx.State == state.NoTransaction && !s.Stores.Upgrading() {
		s.Off, s.forgone = s.Off&^s.forgone, 0
	}
}
