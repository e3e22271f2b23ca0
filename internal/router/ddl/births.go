package ddl

import (
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// births are the groups that a DDL statement's new tables join, as the first store has listed them.
type births struct{ admissions []wire.Query }

// place comes after the statement in each store, the first store first.
func (b *births) place(s *state.Session, p *txn.Participant) error {
	if p.Store.Index == 0 {
		results, err := s.Tx.Exec(p, wire.Text(`SELECT cleave.place_newborns($1)`, s.Token()))
		if err == nil && results[0].Rows[0][0] != nil {
			b.admissions = append(b.admissions, wire.Text(`SELECT cleave.admit_newborns($1, $2)`, s.Token(), string(results[0].Rows[0][0])))
		}
		return err
	}
	if b.admissions == nil {
		return nil
	}
	_, err := s.Tx.Exec(p, b.admissions...)
	return err
}
