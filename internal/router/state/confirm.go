package state

import (
	"cleave/internal/router/txn"
)

// Confirming runs a statement, or a read of a cursor, which fails if a flip has overtaken one of its runs. The client is sent
// nothing that it has read since.
func (s *Session) Confirming(runs []txn.Run, statement func() (string, error)) (tag string, err error) {
	holds := func() (bool, error) {
		for i := range runs {
			if ok, err := s.Tx.ConfirmSoFar(&runs[i]); !ok {
				return false, err
			}
		}
		return true, nil
	}
	err = s.Out.Provided(holds, func() (stands bool, err error) {
		tag, err = statement()
		stands = true
		for _, run := range runs {
			var fresh bool
			fresh, err = s.Tx.ConfirmAnswer(run, err)
			stands = stands && fresh
		}
		return stands, err
	})
	return tag, err
}
