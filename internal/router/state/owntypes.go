package state

import (
	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// The router's maps of OIDs know only what is committed. A transaction that has changed the schema reads its own.

type ownTypes struct {
	of   *analyze.Cache // the transaction's schema when they were read
	maps map[*store.Store]*oidmap.Map
}

// MapOwnTypes follows replan.
func (s *Session) MapOwnTypes(r *Request) error {
	own := &s.pins.types
	if !s.Tx.ChangedSchema || s.Tx.Analyzer == nil || !IsAnalysed(r.Plan) && r.Kind != analyze.CopyOut || r.Kind == analyze.DDL {
		return nil
	}
	if own.of != s.Tx.Analyzer {
		*own = ownTypes{s.Tx.Analyzer, map[*store.Store]*oidmap.Map{}}
	}
	homes, err := s.Route(r.Plan, nil)
	if err != nil {
		return err
	}
	for _, at := range homes {
		if at.Index == 0 || own.maps[at] != nil {
			continue
		}
		var lists [2][]byte
		for i, from := range []*store.Store{s.Stores.First(), at} {
			results, err := s.Tx.Exec(s.Tx.Participant(from), wire.Text(oidmap.ObjectsSQL))
			if err != nil {
				return err
			}
			lists[i] = results[0].Rows[0][0]
		}
		if own.maps[at], err = oidmap.Between(lists[0], lists[1]); err != nil {
			return err
		}
	}
	return nil
}

// useOwnTypes holds for the pipeline that is being queued.
func (s *Session) useOwnTypes(p *txn.Participant) {
	if m := s.pins.types.maps[p.Store]; m != nil && s.pins.types.of == s.Tx.Analyzer {
		p.Conn().Translator = m
	}
}
